package hooks

// This file has the server's calls to the cluster.

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

const (
	// A read that fails is tried this often, so that it can go on to another gateway.
	maxTries, tryGap = 4, 50 * time.Millisecond
)

// reader reads the cluster with one token: the server's own, or that of a pre-receive call.
type reader struct {
	api   *client.Client
	token string
	// operator says that the token may see hidden references.
	operator bool
}

func (r reader) authorize(h http.Header) {
	h.Set("Authorization", "Bearer "+r.token)
	h.Set(types.HooksHeader, "1")
	if !r.operator {
		h.Del(types.TransferHeader)
	}
}

// isRefusal reports whether the cluster has answered that a call will not work.
func isRefusal(err error) bool {
	status := client.Status(err)
	return status/100 == 4 && status != http.StatusTooManyRequests
}

// isGone reports whether the cluster has answered that a repository is purged, or never was.
func isGone(err error) bool {
	e, answered := errors.AsType[*types.Error](err)
	return answered && e.Status == http.StatusNotFound && e.Message == "no such repository"
}

// try repeats some reads until they work or are refused.
func (r reader) try(ctx context.Context, reads func(context.Context) error) error {
	for tries := 1; ; tries++ {
		err := r.api.UnlessHung(ctx, reads)
		if err == nil || isRefusal(err) || tries == maxTries || wake.After(ctx, tryGap<<tries) != nil {
			return err
		}
	}
}

// describe takes any name that leads to a repository.
func (r reader) describe(ctx context.Context, name string, params types.ShowExcerptSourceParams) (source types.ExcerptSource, err error) {
	err = r.try(ctx, func(ctx context.Context) (err error) {
		source, err = r.api.ShowExcerptSource(ctx, name, params, r.authorize)
		return err
	})
	for _, name := range append([]string{source.Name}, source.Names...) {
		if err == nil {
			err = protocol.ValidStoredName(name) // It becomes a path.
		}
	}
	return source, err
}

// changedAfterRename reports whether a repository's references may have changed after its first rename since a push.
func (r reader) changedAfterRename(ctx context.Context, name string, since place) (changed bool, _ error) {
	params, renamed := types.ListEventsParams{After: since.position, Generation: since.generation, All: true}, false
	err := r.try(ctx, func(ctx context.Context) error {
		for {
			page, err := r.api.ListEvents(ctx, name, params, r.authorize)
			for _, e := range page.Events {
				renamed = renamed || e.Op == types.Rename
				changed = changed || renamed && len(e.Updates) > 0 || e.Op == types.Reset
			}
			if err != nil || changed || page.Next >= page.Position {
				return err
			}
			params.After = page.Next
		}
	})
	if client.Status(err) == http.StatusGone { // Its events since then are not kept.
		return true, nil
	}
	return changed || !renamed, err // A follower's feed may have a copy in place of the rename.
}

// command sends one of Git's protocol version 2, and gives read the answer.
func (r reader) command(ctx context.Context, source types.ExcerptSource, name string, args []byte, read func(*wire.Reader) error) error {
	request := wire.Append(wire.Append(nil, "command=", name, "\n"), "object-format=", source.ObjectFormat, "\n")
	request = append(append(append(request, wire.DelimPacket...), args...), wire.FlushPacket...)
	answer, err := r.api.Transfer(ctx, source.Name, "git-upload-pack", bytes.NewReader(request), int64(len(request)), r.authorize)
	if err != nil {
		return err
	}
	defer answer.Close()
	in := wire.NewReader(bufio.NewReaderSize(answer, wire.MaxPayloadBytes))
	defer in.Release()
	if err = read(in); err == nil {
		_, err = io.Copy(io.Discard, answer) // Its connection can then be used again.
	}
	return err
}

// listRefs returns a repository's references as lines of a packed-refs file.
func (r reader) listRefs(ctx context.Context, source types.ExcerptSource) (refs []byte, _ error) {
	err := r.command(ctx, source, "ls-refs", nil, func(in *wire.Reader) error {
		_, err := in.Section(func(line []byte) error {
			switch id, name, _ := bytes.Cut(line, []byte(" ")); {
			case string(id) == "ERR":
				return errors.New(string(name))
			case string(name) != "HEAD" && !protocol.IsTable(string(name)):
				refs = append(append(refs, line...), '\n')
			}
			return nil
		})
		return err
	})
	return refs, err
}

// notServed is the error of a fetch that wants an object which is destroyed, or which the token may not read.
type notServed struct{ id string }

func (e *notServed) Error() string { return "the cluster does not serve the object " + e.id }

// fetch gives take a thin pack of all that wants reach and haves do not.
func (r reader) fetch(ctx context.Context, source types.ExcerptSource, wants, haves []string, take func(pack io.Reader) error) error {
	var args []byte
	for _, id := range wants {
		args = wire.Append(args, "want ", id, "\n")
	}
	for _, id := range haves {
		args = wire.Append(args, "have ", id, "\n")
	}
	for _, word := range []string{"thin-pack", "ofs-delta", "done"} {
		args = wire.Append(args, word, "\n")
	}
	return r.command(ctx, source, "fetch", args, func(in *wire.Reader) error {
		_, line, err := in.Line()
		if _, id, unknown := strings.Cut(string(line), "not our ref "); unknown {
			return &notServed{id}
		} else if err != nil {
			return err
		} else if string(line) != "packfile" {
			return fmt.Errorf("the fetch failed: %.200s", line)
		}
		pack := &dataBand{in: in}
		if err = take(pack); err != nil && pack.err != nil && !errors.Is(pack.err, io.EOF) {
			return pack.err // Git can only say that its input has ended.
		}
		return err
	})
}

// dataBand reads the data of a side-band stream.
type dataBand struct {
	in   *wire.Reader
	rest []byte
	err  error
}

func (b *dataBand) Read(p []byte) (int, error) {
	for len(b.rest) == 0 && b.err == nil {
		switch kind, payload, err := b.in.Next(); {
		case err != nil:
			b.err = err
		case kind != wire.Data:
			b.err = io.EOF
		case len(payload) == 0 || wire.Band(payload[0]) == wire.BandProgress:
		case wire.Band(payload[0]) == wire.BandData:
			b.rest = payload[1:]
		default:
			b.err = fmt.Errorf("the fetch failed: %.200s", payload[1:])
		}
	}
	n := copy(p, b.rest)
	b.rest = b.rest[n:]
	return n, b.err
}

// readPush gives take the pack of what a held push adds, unless that is nothing, and returns the commits that it builds on.
func (r reader) readPush(ctx context.Context, name string, take func(pack io.Reader) error) (needs []string, _ error) {
	body, err := r.api.ReadExcerpt(ctx, name, types.ExcerptRequest{AddedOnly: true}, r.authorize)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	answer, added := bufio.NewReader(body), ""
	for line := ""; line != "\n"; {
		if line, err = answer.ReadString('\n'); err != nil {
			return nil, err
		}
		switch word, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); word {
		case "added":
			added = rest
		case "needs":
			needs = append(needs, rest)
		}
	}
	switch added {
	case "":
		return nil, errors.New("a node is older than the hook server: upgrade the cluster first")
	case "0":
		_, err = io.Copy(io.Discard, answer)
		return needs, err
	}
	return needs, take(answer)
}
