package wire

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol/pb"
)

// FetchCapabilities is what ReadWants and AppendFetched support in protocol 0.
const FetchCapabilities = "multi_ack thin-pack side-band side-band-64k ofs-delta shallow deepen-since deepen-not " +
	"deepen-relative no-progress include-tag multi_ack_detailed allow-tip-sha1-in-want allow-reachable-sha1-in-want filter"

const (
	// A fetch with more wants or more haves is General, and the rest are not kept.
	maxIDs      = 8192
	maxPrefixes = 65536
)

// The commands of protocol 2.
const (
	CommandList  = "ls-refs"
	CommandFetch = "fetch"
)

// AppendCommands adds the whole capability advertisement of protocol 2.
func AppendCommands(dst []byte, agent string, idBytes int) []byte {
	dst = Append(dst, "version 2\n")
	dst = Append(dst, "agent=", agent, "\n")
	dst = Append(dst, CommandList, "=unborn\n")
	dst = Append(dst, CommandFetch, "=shallow wait-for-done filter\n")
	dst = Append(dst, "server-option\n")
	dst = Append(dst, "object-format=", FormatName(idBytes), "\n")
	return append(dst, FlushPacket...)
}

// Request is what a reader asks for, in either protocol.
type Request struct {
	Command string
	V2      bool
	// Format is the object format that the client named, if any.
	Format string

	// The arguments of a listing.
	Prefixes              []string
	Symrefs, Peel, Unborn bool

	// Fetch holds what a replica needs to answer a plain fetch.
	Fetch pb.Fetch
	// General says that the fetch needs more than that: it is shallow or
	// filtered, or comes from a client of an older dialect.
	General bool
	// Deepens says that the answer begins with a list of shallow commits.
	Deepens bool

	// ByRefs says that those commits depend on the references, and not only on the wants.
	ByRefs bool
	// Detailed says that a client of protocol 0 chose multi_ack_detailed.
	Detailed bool

	sideBand, noDone bool
}

// ReadCommand reads one request of protocol 2.
func ReadCommand(r *Reader) (*Request, error) {
	q := &Request{V2: true}
	end, err := r.Section(func(line []byte) error {
		switch key, value, _ := bytes.Cut(line, []byte("=")); string(key) {
		case "command":
			if q.Command != "" || (string(value) != CommandList && string(value) != CommandFetch) {
				return malformed("invalid command", value)
			}
			q.Command = string(value)
		case "object-format":
			q.Format = string(value)
		case "agent", "server-option", "session-id":
		default:
			return malformed("unknown capability", line)
		}
		return nil
	})
	if err != nil || end == Flush {
		q.General = true
		return q, requested(q.Command != "", err)
	}
	argument := q.fetchArgument
	if q.Command == CommandList {
		argument = q.listArgument
	}
	if end, err = r.Section(argument); err == nil && (end != Flush || q.Command == "") {
		err = Error("protocol error: expected a command, its arguments and a flush")
	}
	// With no haves there is nothing to negotiate.
	q.Fetch.Done = q.Fetch.Done || len(q.Fetch.Haves) == 0
	q.General = q.General || len(q.Fetch.Wants) == 0
	return q, cutOff(err)
}

func (q *Request) listArgument(line []byte) error {
	switch word, value, _ := bytes.Cut(line, []byte(" ")); string(word) {
	case "symrefs":
		q.Symrefs = true
	case "peel":
		q.Peel = true
	case "unborn":
		q.Unborn = true
	case "ref-prefix":
		if len(q.Prefixes) < maxPrefixes {
			q.Prefixes = append(q.Prefixes, string(value))
		} else {
			q.Prefixes[0] = "" // Prefixes are only a hint, so list everything.
		}
	default:
		return malformed("unexpected line", line)
	}
	return nil
}

func (q *Request) fetchArgument(line []byte) (err error) {
	switch word, value, _ := bytes.Cut(line, []byte(" ")); string(word) {
	case "want":
		q.Fetch.Wants, err = q.appendParsed(q.Fetch.Wants, value)
	case "have":
		q.Fetch.Haves, err = q.appendParsed(q.Fetch.Haves, value)
	case "done":
		q.Fetch.Done = true
	case "deepen", "deepen-since":
		q.General, q.Deepens = true, true
	case "deepen-not":
		q.General, q.Deepens, q.ByRefs = true, true, true
	case "shallow", "filter", "wait-for-done":
		q.General = true
	default:
		if !q.choose(line) {
			err = malformed("unexpected line", line)
		}
	}
	return err
}

// choose takes a choice that is a capability in protocol 0 and an argument in protocol 2.
func (q *Request) choose(name []byte) bool {
	switch string(name) {
	case "thin-pack":
		q.Fetch.Thin = true
	case "include-tag":
		q.Fetch.IncludeTag = true
	case "deepen-relative":
		q.ByRefs = true
	case "no-progress", "ofs-delta": // A pack made in process shows none, and names every base by its id.
	default:
		return false
	}
	return true
}

func (q *Request) appendParsed(ids [][]byte, text []byte) ([][]byte, error) {
	id, err := parseID(text)
	if len(ids) == maxIDs {
		q.General = true
		return ids, err
	}
	return append(ids, id), err
}

// ReadWants reads the first part of a fetch in protocol 0.
func ReadWants(r *Reader) (*Request, error) {
	q := &Request{}
	_, err := r.Section(func(line []byte) error {
		if want, ok := bytes.CutPrefix(line, []byte("want ")); ok {
			id, capabilities, _ := bytes.Cut(want, []byte(" "))
			q.Command, line = CommandFetch, line[:len("want ")+len(id)]
			q.chooseAll(capabilities)
		}
		return q.fetchArgument(line)
	})
	q.General = q.General || !q.Detailed || !q.sideBand
	return q, requested(q.Command != "", err)
}

func (q *Request) chooseAll(capabilities []byte) {
	for name := range bytes.FieldsSeq(capabilities) {
		q.choose(name)
		q.Detailed = q.Detailed || string(name) == "multi_ack_detailed"
		q.sideBand = q.sideBand || string(name) == "side-band-64k"
		q.noDone = q.noDone || string(name) == "no-done"
		if format, ok := bytes.CutPrefix(name, []byte("object-format=")); ok {
			q.Format = string(format)
		}
	}
}

// ReadHaves reads one round of negotiation in protocol 0, and adds it to q.
func (q *Request) ReadHaves(r *Reader) error {
	for !q.Fetch.Done {
		kind, line, err := r.Line()
		if err != nil || kind != Data {
			return err
		}
		if string(line) != "done" && !bytes.HasPrefix(line, []byte("have ")) {
			return malformed("expected have or done", line)
		}
		if err := q.fetchArgument(line); err != nil {
			return err
		}
	}
	return nil
}

// AppendHaves adds the haves of a client that is done, as ReadHaves reads them.
func (q *Request) AppendHaves(dst []byte) []byte {
	for _, id := range q.Fetch.Haves {
		dst = AppendID(dst, "have ", id, "\n")
	}
	return Append(dst, "done\n")
}

// Check reports whether q suits a repository with ids of that length.
func (q *Request) Check(idBytes int) error {
	ok := q.Format == "" || q.Format == FormatName(idBytes)
	for _, ids := range [][][]byte{q.Fetch.Wants, q.Fetch.Haves} {
		for _, id := range ids {
			ok = ok && len(id) == idBytes
		}
	}
	if !ok {
		return MismatchedFormat(idBytes)
	}
	return nil
}

// AppendFetched adds the answer to one round of a fetch that is not General.
func (q *Request) AppendFetched(dst []byte, f *pb.Fetched) []byte {
	dst, _ = q.StreamFetched(dst, f, nil) // Only writing can fail.
	return dst
}

// StreamFetched is AppendFetched, but if dst would have to grow for a packet of the pack, it first empties it into w.
func (q *Request) StreamFetched(dst []byte, f *pb.Fetched, w io.Writer) ([]byte, error) {
	if len(f.Unknown) > 0 {
		return AppendError(dst, fmt.Sprintf("upload-pack: not our ref %x", f.Unknown)), nil
	}
	acknowledge := q.acknowledgeV0
	if q.V2 {
		acknowledge = q.acknowledgeV2
	}
	dst, packFollows := acknowledge(dst, f.Common, len(f.Pack) > 0 && len(f.Common) > 0)
	if !packFollows {
		return dst, nil
	}
	for piece := range slices.Chunk(f.Pack, MaxPayloadBytes-1) {
		if w != nil && len(dst)+len(piece)+2*len(FlushPacket) >= cap(dst) {
			if _, err := w.Write(dst); err != nil {
				return nil, err
			}
			dst = dst[:0]
		}
		dst = AppendBand(dst, BandData, piece)
	}
	return append(dst, FlushPacket...), nil
}

func (q *Request) acknowledgeV2(dst []byte, common [][]byte, ready bool) (_ []byte, packFollows bool) {
	if !q.Fetch.Done {
		dst = Append(dst, "acknowledgments\n")
		if len(common) == 0 {
			dst = Append(dst, "NAK\n")
		}
		for _, id := range common {
			dst = AppendID(dst, "ACK ", id, "\n")
		}
		if !ready {
			return append(dst, FlushPacket...), false
		}
		dst = append(Append(dst, "ready\n"), DelimPacket...)
	}
	return Append(dst, "packfile\n"), true
}

func (q *Request) acknowledgeV0(dst []byte, common [][]byte, ready bool) (_ []byte, packFollows bool) {
	var last []byte
	for _, last = range common {
		dst = AppendID(dst, "ACK ", last, " common\n")
	}
	if ready && !q.Fetch.Done {
		dst = AppendID(dst, "ACK ", last, " ready\n")
	}
	if last == nil || !q.Fetch.Done {
		dst = Append(dst, "NAK\n")
	}
	packFollows = q.Fetch.Done || (ready && q.noDone)
	if packFollows && last != nil {
		dst = AppendID(dst, "ACK ", last, "\n")
	}
	return dst, packFollows
}

// AppendHead adds HEAD to a listing. The id is in hexadecimal, and empty if target is unborn.
func (q *Request) AppendHead(dst []byte, id, target string) []byte {
	if !q.Symrefs {
		return Append(dst, id, " HEAD\n")
	}
	return Append(dst, cmp.Or(id, "unborn"), " HEAD symref-target:", target, "\n")
}

// WantsV2 reports whether a Git-Protocol header or GIT_PROTOCOL variable asks for protocol 2.
func WantsV2(parameters string) bool {
	for parameter := range strings.SplitSeq(parameters, ":") {
		if parameter == "version=2" {
			return true
		}
	}
	return false
}
