package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/wire"
	"quorate/internal/tools/client"
)

// errOverLimit is wrapped by the refusal of a push that might pass in smaller pieces.
var errOverLimit = errors.New("too large for one push")

// errTooMany is wrapped by the refusal of a push or a fetch that might pass with fewer references.
var errTooMany = errors.New("too many references for one request")

// errDeepDeltas is wrapped by the refusal of a push that might pass with shorter chains of deltas.
var errDeepDeltas = errors.New("the pack's deltas are too deep")

// errMadeAnew is the refusal of a write that was meant for an earlier generation.
var errMadeAnew = errors.New("the repository was deleted, and made anew or undeleted, meanwhile")

// errGone is the refusal of a push to a repository that does not exist.
var errGone = errors.New("the repository was deleted meanwhile")

// errNoObject is wrapped by the refusal of a fetch, and errMoved by that of a push whose references have changed.
var errNoObject, errMoved = errors.New("the cluster lacks the object"), errors.New("another push has changed it")

// remote is a repository in the cluster.
type remote struct {
	*Transfer
	name   string
	format git.Format
	// generation is the one that was read, and so the only one that may be written.
	generation uint64
	// staged says that the objects of its pushes are in its stage.
	staged bool
	// start is what a new stage of it begins with.
	start stageStart
}

// relative returns another repository of the same family and format.
func (r remote) relative(name string) remote {
	return remote{Transfer: r.Transfer, name: name, format: r.format}
}

func (r remote) sameGeneration() client.Header { return client.IfGeneration(r.generation) }

// inBatches calls do for up to size items at a time, and for half as many once it is told errTooMany.
func inBatches[T any](items []T, size int, do func([]T) error) error {
	for len(items) > 0 {
		n := min(size, len(items))
		switch err := do(items[:n:n]); {
		case errors.Is(err, errTooMany) && n > 1:
			size = n / 2
		case err != nil:
			return err
		default:
			items = items[n:]
		}
	}
	return nil
}

func (t *Transfer) remote(name, format string) (remote, error) {
	parsed, err := parseFormat(format)
	return remote{Transfer: t, name: name, format: parsed}, err
}

// ask sends a request and has read take the answer.
func (r remote) ask(ctx context.Context, service string, request []byte, pack *io.SectionReader, read func(*wire.Reader) error) error {
	body, size := io.Reader(bytes.NewReader(request)), int64(len(request))
	if pack != nil {
		body, size = io.MultiReader(body, io.TeeReader(pack, counter{&r.moved})), size+pack.Size()
	}
	answer, err := r.Client.Transfer(ctx, r.name, service, body, size, r.sameGeneration(), func(h http.Header) {
		if r.staged {
			h.Set(types.StagedHeader, "true")
		}
	})
	if err != nil {
		return err
	}
	defer answer.Close()
	if err := read(wire.NewReader(bufio.NewReader(answer))); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, answer) // So that the connection is kept.
	return nil
}

type counter struct{ *atomic.Int64 }

func newCounter() counter { return counter{&atomic.Int64{}} }

func (c counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

func (r remote) command(name string) []byte {
	return append(wire.Append(wire.Append(nil, "command=", name), "object-format=", r.format.String()), wire.DelimPacket...)
}

// refs lists the references, from one snapshot: all, or those with some prefixes.
func (r remote) refs(ctx context.Context, prefixes ...string) (refs, error) {
	all, request := refs{}, r.command(wire.CommandList)
	for _, prefix := range prefixes {
		request = wire.Append(request, "ref-prefix ", prefix)
	}
	return all, r.ask(ctx, "git-upload-pack", append(request, wire.FlushPacket...), nil, func(in *wire.Reader) error {
		_, err := in.Section(func(line []byte) error {
			if reason, ok := bytes.CutPrefix(line, []byte("ERR ")); ok {
				return fmt.Errorf("%s: %w", reason, errTransient)
			}
			all.add(string(line))
			return nil
		})
		return err
	})
}

// fetch writes a pack of what wants reach and haves do not. Argument is one of Git's protocol, such as thin-pack.
func (r remote) fetch(ctx context.Context, wants, haves []string, argument string, to io.Writer) error {
	if len(wants) == 0 {
		_, err := to.Write(emptyPack(r.format))
		return err
	}
	if len(wants)+len(haves) > maxFetchIDs {
		return errTooMany
	}
	request := r.fetchRequest(wants, haves, argument, "ofs-delta", "no-progress", "done")
	return r.ask(ctx, "git-upload-pack", request, nil, func(in *wire.Reader) error {
		_, line, err := in.Line()
		if _, id, unknown := strings.Cut(string(line), "not our ref "); unknown { // A prune may have overtaken the listing.
			return fmt.Errorf("%w %s: %w", errNoObject, id, errTransient)
		}
		if err != nil || string(line) != "packfile" {
			return cmp.Or(err, fetchRefusal(line))
		}
		sum := wire.NewPackSum(r.format.Checksum())
		err = readBand(in, io.MultiWriter(to, sum, counter{&r.moved}))
		if err == nil && !sum.Whole() {
			return fmt.Errorf("the pack does not match its checksum: %w", errTransient)
		}
		return err
	})
}

func fetchRefusal(line []byte) error {
	if bytes.Contains(line, []byte("max_fetch_request_bytes")) {
		return fmt.Errorf("%w: %s", errTooMany, line)
	}
	return fmt.Errorf("%s: %w", line, errTransient)
}

func (r remote) fetchRequest(wants, haves []string, arguments ...string) []byte {
	request := r.command(wire.CommandFetch)
	for _, id := range wants {
		request = wire.Append(request, "want ", id)
	}
	for _, id := range haves {
		request = wire.Append(request, "have ", id)
	}
	for _, word := range arguments {
		request = wire.Append(request, word)
	}
	return append(request, wire.FlushPacket...)
}

// common returns those of some commits that the cluster has.
func (r remote) common(ctx context.Context, commits []string) (held []string, _ error) {
	err := inBatches(commits, maxFetchIDs, func(some []string) error {
		return r.ask(ctx, "git-upload-pack", r.fetchRequest(nil, some, "wait-for-done"), nil, func(in *wire.Reader) error {
			_, err := in.Section(func(line []byte) error {
				if id, acknowledged := strings.CutPrefix(string(line), "ACK "); acknowledged {
					held = append(held, id)
				} else if bytes.HasPrefix(line, []byte("ERR ")) {
					return fetchRefusal(line)
				}
				return nil
			})
			return err
		})
	})
	return held, err
}

// newestCommon returns the newest that the cluster has of some commits, which are as local.commits lists them.
// It is known to have those in common. As Git does, it asks about ever more at a time.
func (r remote) newestCommon(ctx context.Context, commits, common []string) ([]string, error) {
	// A commit is covered if it is the parent of one that r has.
	has, covered := map[string]bool{}, map[string]bool{}
	var points []string
	for size := 256; len(commits) > 0; size *= 4 {
		round := commits[max(len(commits)-size, 0):]
		commits = commits[:len(commits)-len(round)]
		var asked []string
		for _, commit := range round {
			if id, _, _ := strings.Cut(commit, " "); !covered[id] {
				asked = append(asked, id)
			}
		}
		slices.Reverse(asked)
		found, err := r.common(ctx, asked)
		if err != nil {
			return nil, err
		}
		for _, id := range slices.Concat(found, common) {
			has[id] = true
		}
		for _, commit := range slices.Backward(round) {
			ids := strings.Fields(commit)
			if has[ids[0]] && !covered[ids[0]] {
				points = append(points, ids[0])
			}
			for _, parent := range ids[1:] {
				covered[parent] = covered[parent] || has[ids[0]] || covered[ids[0]]
			}
		}
	}
	return points, nil
}

// readBand copies the data band to its end.
func readBand(in *wire.Reader, to io.Writer) error {
	for {
		kind, payload, err := in.Next()
		switch {
		case err != nil || kind != wire.Data:
			return err
		case len(payload) == 0 || wire.Band(payload[0]) == wire.BandProgress:
		case wire.Band(payload[0]) != wire.BandData:
			return fmt.Errorf("%s: %w", strings.TrimSpace(wire.Printable(string(payload))), errTransient)
		default:
			if _, err := to.Write(payload[1:]); err != nil {
				return err
			}
		}
	}
}

// push makes all the updates or none. Pack is nil if they need no objects.
func (r remote) push(ctx context.Context, updates []update, pack *io.SectionReader) error {
	var request, report bytes.Buffer
	zero := strings.Repeat("0", 2*r.format.Size())
	capabilities := "\x00report-status side-band-64k quiet atomic object-format=" + r.format.String()
	for _, u := range updates {
		request.Write(wire.Append(request.AvailableBuffer(), cmp.Or(u.old, zero), " ", cmp.Or(u.new, zero), " ", u.ref, capabilities))
		capabilities = ""
	}
	request.WriteString(wire.FlushPacket)
	if len(newValues(updates)) == 0 {
		pack = nil
	} else if pack == nil {
		request.Write(emptyPack(r.format))
	}
	if err := r.ask(ctx, "git-receive-pack", request.Bytes(), pack, func(in *wire.Reader) error { return readBand(in, &report) }); err != nil {
		return err
	}
	accepted := 0
	_, err := wire.NewReader(&report).Section(func(line []byte) error {
		word, rest, _ := strings.Cut(string(line), " ")
		if word == "ok" {
			accepted++
		} else if ref, reason, _ := strings.Cut(rest, " "); word == "ng" && reason != "atomic push failed" {
			return refusal(ref, reason)
		}
		return nil
	})
	if err == nil && accepted != len(updates) {
		err = fmt.Errorf("the cluster accepted %d of %d references", accepted, len(updates))
	}
	return err
}

func refusal(ref, reason string) error {
	has := func(text string) bool { return strings.Contains(reason, text) }
	switch {
	case wire.IsLostRace(reason):
		return fmt.Errorf("%s: %w: %w", ref, errMoved, errTransient)
	case strings.HasPrefix(reason, "busy: "), strings.HasPrefix(reason, "no quorum: "):
		return fmt.Errorf("%s: %s: %w", ref, reason, errTransient)
	case has("max_pack_bytes"), has("max_objects"), has("max_expanded_bytes"):
		return fmt.Errorf("%w: %s", errOverLimit, reason)
	case has("max_update_bytes"), has("max_updates"):
		return fmt.Errorf("%w: %s", errTooMany, reason)
	case has("max_delta_depth"):
		return fmt.Errorf("%w: %s", errDeepDeltas, reason)
	case has("is now in generation"):
		return errMadeAnew
	case reason == "repository not found":
		return errGone
	}
	return fmt.Errorf("%s: %s", ref, reason)
}
