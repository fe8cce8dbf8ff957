package wire

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/protocol/pb"
)

// FetchCapabilities is what ReadWants and AppendOpening support in protocol 0.
const FetchCapabilities = "multi_ack thin-pack side-band side-band-64k ofs-delta shallow deepen-since deepen-not " +
	"deepen-relative no-progress include-tag multi_ack_detailed allow-tip-sha1-in-want allow-reachable-sha1-in-want filter"

const maxPrefixes = 65536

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

	// Fetch is what a replica needs to answer a fetch.
	Fetch pb.Fetch
	// Quiet says that the client shows no progress.
	Quiet bool
	// Acks is how a client of protocol 0 is told of common commits.
	Acks Acks

	// bandBytes is the most data in one packet of a side band, or zero if the client takes none.
	bandBytes        int
	noDone, relative bool
}

// Acks is a dialect of negotiation in protocol 0.
type Acks int

// The dialects, by the capability that chooses each.
const (
	SingleAck Acks = iota
	MultiAck
	MultiAckDetailed
)

// ReadCommand reads one request of protocol 2.
func ReadCommand(r *Reader) (*Request, error) {
	q := &Request{V2: true, bandBytes: largeBandBytes}
	end, err := r.Section(func(line []byte) error {
		switch key, value, _ := bytes.Cut(line, []byte("=")); string(key) {
		case "command":
			if q.Command != "" || (string(value) != CommandList && string(value) != CommandFetch) {
				return malformed("invalid command", value)
			}
			q.Command = usual(value)
		case "object-format":
			q.Format = usual(value)
		case "agent", "server-option", "session-id":
		default:
			return malformed("unknown capability", line)
		}
		return nil
	})
	if err != nil || end == Flush {
		return q, requested(q.Command != "", err)
	}
	argument := q.fetchArgument
	if q.Command == CommandList {
		argument = q.listArgument
	}
	end, err = r.Section(argument)
	if err == nil && (end != Flush || q.Command == "") {
		err = Error("protocol error: expected a command, its arguments and a flush")
	}
	// With no haves there is nothing to negotiate.
	q.Fetch.Done = q.Fetch.Done || len(q.Fetch.Haves) == 0 && !q.Fetch.WaitForDone
	return q, cmp.Or(cutOff(err), q.checkDeepen())
}

// usual returns text as a string, with no copy if it is one that most requests have.
func usual(text []byte) string {
	for _, known := range [...]string{CommandList, CommandFetch, "sha1", "HEAD", "refs/heads/", "refs/tags/"} {
		if string(text) == known {
			return known
		}
	}
	return string(text)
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
			q.Prefixes = append(slices.Grow(q.Prefixes, max(4-len(q.Prefixes), 0)), usual(value))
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
		q.Fetch.Wants, err = appendParsed(q.Fetch.Wants, value)
	case "have":
		q.Fetch.Haves, err = appendParsed(q.Fetch.Haves, value)
	case "done":
		q.Fetch.Done = true
	case "wait-for-done":
		q.Fetch.WaitForDone = true
	case "shallow":
		q.Fetch.Shallows, err = appendParsed(q.Fetch.Shallows, value)
	case "deepen", "deepen-since", "deepen-not":
		err = q.deepen(string(word), string(value))
	case "filter":
		filter := plainFilter(string(value))
		if q.Fetch.Filter != "" || filter == "" {
			err = malformed("filter is repeated, malformed or not supported", value)
		}
		q.Fetch.Filter = filter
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
		q.relative = true
	case "no-progress":
		q.Quiet = true
	case "ofs-delta":
		q.Fetch.Offsets = true
	default:
		return false
	}
	return true
}

func appendParsed(ids [][]byte, text []byte) ([][]byte, error) {
	id, err := parseID(text)
	return append(ids, id), err
}

func (q *Request) deepen(word, value string) error {
	if q.Fetch.Deepen == nil {
		q.Fetch.Deepen = &pb.Deepen{}
	}
	deepen := q.Fetch.Deepen
	number, err := parseNumber(value)
	switch {
	case word == "deepen-not":
		deepen.Excluded = append(deepen.Excluded, value)
	case err != nil || word == "deepen" && (number == 0 || number > math.MaxInt32):
		return malformed("invalid "+word, []byte(value))
	case word == "deepen":
		deepen.Depth = uint32(number)
	default:
		deepen.Since = max(int64(number), 0) // Git sends a date before 1970 as an unsigned number.
	}
	return nil
}

// parseNumber reads a number as Git does, in any of C's bases.
func parseNumber(text string) (uint64, error) {
	return strconv.ParseUint(strings.TrimPrefix(text, "+"), 0, 64)
}

// checkDeepen ends the reading of the arguments, which come in any order.
func (q *Request) checkDeepen() error {
	deepen := q.Fetch.Deepen
	if deepen == nil {
		return nil
	}
	if deepen.Depth > 0 && (deepen.Since > 0 || deepen.Excluded != nil) {
		return Error("deepen and deepen-since (or deepen-not) cannot be used together")
	}
	deepen.Relative = q.relative
	return nil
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
	return q, cmp.Or(requested(q.Command != "", err), q.checkDeepen())
}

func (q *Request) chooseAll(capabilities []byte) {
	for name := range bytes.FieldsSeq(capabilities) {
		q.choose(name)
		switch string(name) {
		case "multi_ack":
			q.Acks = max(q.Acks, MultiAck)
		case "multi_ack_detailed":
			q.Acks = MultiAckDetailed
		case "side-band":
			q.bandBytes = max(q.bandBytes, smallBandBytes)
		case "side-band-64k":
			q.bandBytes = largeBandBytes
		case "no-done":
			q.noDone = true
		}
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

// Check reports whether q suits a repository with ids of that length.
func (q *Request) Check(idBytes int) error {
	ok := q.Format == "" || q.Format == FormatName(idBytes)
	for _, ids := range [][][]byte{q.Fetch.Wants, q.Fetch.Haves, q.Fetch.Shallows} {
		for _, id := range ids {
			ok = ok && len(id) == idBytes
		}
	}
	if !ok {
		return MismatchedFormat(idBytes)
	}
	return nil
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
