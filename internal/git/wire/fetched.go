package wire

import (
	"fmt"
	"slices"

	"quorate/internal/protocol/pb"
)

// The answer to a round of a fetch is an opening and, if the opening says so,
// pieces of a pack and an end. Notices may stand anywhere between those pieces.

// The most data in one packet of side-band and of side-band-64k.
const (
	smallBandBytes = 1000 - headerBytes - 1
	largeBandBytes = MaxPayloadBytes - 1
)

// Refusal returns why an answer refuses its request, or nothing.
func Refusal(f *pb.Fetched) string {
	if len(f.Unknown) > 0 {
		return fmt.Sprintf("not our ref %x", f.Unknown)
	}
	return f.Refusal
}

// HasPack reports whether an answer has a pack, or says how to get it.
func HasPack(f *pb.Fetched) bool { return len(f.Pack) > 0 || f.Rest != nil }

// AppendOpening adds all that comes before the pack in an answer that is no refusal, and reports whether a pack follows.
func (q *Request) AppendOpening(dst []byte, f *pb.Fetched) (_ []byte, packFollows bool) {
	if q.V2 {
		return q.appendOpeningV2(dst, f, HasPack(f))
	}
	return q.AppendAcks(q.AppendShallows(dst, f), f.Common, HasPack(f))
}

func (q *Request) appendOpeningV2(dst []byte, f *pb.Fetched, ready bool) (_ []byte, packFollows bool) {
	if !q.Fetch.Done {
		dst = Append(dst, "acknowledgments\n")
		if len(f.Common) == 0 {
			dst = Append(dst, "NAK\n")
		}
		dst = appendIDs(dst, "ACK ", f.Common, "\n")
		if !ready {
			return append(dst, FlushPacket...), false
		}
		dst = append(Append(dst, "ready\n"), DelimPacket...)
	}
	if q.Fetch.Deepen != nil || len(q.Fetch.Shallows) > 0 {
		dst = append(appendShallowLines(Append(dst, "shallow-info\n"), f), DelimPacket...)
	}
	return Append(dst, "packfile\n"), true
}

// AppendShallows adds the list with which protocol 0 answers a request to deepen.
func (q *Request) AppendShallows(dst []byte, f *pb.Fetched) []byte {
	if q.Fetch.Deepen == nil {
		return dst
	}
	return append(appendShallowLines(dst, f), FlushPacket...)
}

// appendShallowLines ends no line with a newline. The protocol allows one, but Git sends none, and libgit2 takes none.
func appendShallowLines(dst []byte, f *pb.Fetched) []byte {
	return appendIDs(appendIDs(dst, "shallow ", f.Shallow, ""), "unshallow ", f.Unshallow, "")
}

func appendIDs(dst []byte, prefix string, ids [][]byte, suffix string) []byte {
	for _, id := range ids {
		dst = AppendID(dst, prefix, id, suffix)
	}
	return dst
}

// AppendAcks adds protocol 0's answer to a round of haves, and reports whether a pack follows.
func (q *Request) AppendAcks(dst []byte, common [][]byte, ready bool) (_ []byte, packFollows bool) {
	done := q.Fetch.Done
	if len(common) == 0 {
		return Append(dst, "NAK\n"), done
	}
	last := common[len(common)-1]
	switch q.Acks {
	case SingleAck:
		return AppendID(dst, "ACK ", common[0], "\n"), done
	case MultiAck:
		dst, ready = appendIDs(dst, "ACK ", common, " continue\n"), false
	case MultiAckDetailed:
		dst = appendIDs(dst, "ACK ", common, " common\n")
	}
	if ready && !done {
		dst = AppendID(dst, "ACK ", last, " ready\n")
	}
	if !done {
		dst = Append(dst, "NAK\n")
	}
	if !done && (!ready || !q.noDone) {
		return dst, false
	}
	return AppendID(dst, "ACK ", last, "\n"), true
}

// AppendPack adds a piece of the pack.
func (q *Request) AppendPack(dst, piece []byte) []byte {
	if q.bandBytes == 0 {
		return append(dst, piece...)
	}
	for part := range slices.Chunk(piece, q.bandBytes) {
		dst = AppendBand(dst, BandData, part)
	}
	return dst
}

// AppendNotice adds a line of progress or, for a client that shows none, a packet that only keeps its connection open.
func (q *Request) AppendNotice(dst []byte, text string) []byte {
	if q.Quiet && q.bandBytes > 0 {
		return append(dst, KeepAlive...)
	}
	return q.AppendWarning(dst, text)
}

// AppendWarning is AppendNotice for what even a quiet client should print.
func (q *Request) AppendWarning(dst []byte, text string) []byte {
	if q.bandBytes == 0 {
		return dst
	}
	return AppendBand(dst, BandProgress, []byte(text))
}

// AppendFailure ends an answer whose pack cannot be finished, and reports whether the client can be told why.
func (q *Request) AppendFailure(dst []byte, reason string) (_ []byte, told bool) {
	if q.bandBytes == 0 {
		return dst, false
	}
	reason = oneLine(reason)
	return AppendBand(dst, BandError, []byte(reason[:min(len(reason), q.bandBytes-1)]+"\n")), true
}

// AppendEnd ends an answer after its pack.
func (q *Request) AppendEnd(dst []byte) []byte {
	if q.bandBytes == 0 {
		return dst
	}
	return append(dst, FlushPacket...)
}
