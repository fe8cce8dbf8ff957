package push

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

// A push up to wholeRelayBytes goes on with its length, so the connection to the primary stays open for the next.
const wholeRelayBytes = 256 << 10

// Relay passes a push on to a follower's primary as it arrives, and gives the client the primary's report.
// Send's size is below zero if it is not known. Its error has gateway.ErrUnknown in it if the push may apply.
func (svc *Service) Relay(s *gateway.Session, send func(body io.Reader, size int64) (io.ReadCloser, error)) error {
	var start bytes.Buffer
	held := gateway.Charged{To: &start, Memory: &s.Memory}
	p, err := wire.ReadPush(wire.NewReader(io.TeeReader(s, held)), func(p *wire.Push, _ *pb.Update) error {
		if len(p.Updates) > svc.limits.MaxUpdates {
			return svc.tooManyUpdates()
		}
		return nil
	})
	if len(p.Updates) == 0 {
		return err
	}
	s.NoteAgent(p.Agent)
	rest, size := io.NopCloser(s), int64(start.Len())
	if err == nil && p.HasPack() {
		if s.Stateful {
			rest = untilPackEnd(s, formatOf(p.IDBytes))
			defer rest.Close()
		}
		size = -1
		if _, err = io.CopyN(held, rest, wholeRelayBytes); errors.Is(err, io.EOF) {
			size, err = int64(start.Len()), nil
		}
	}
	if err == nil { // The primary goes by what the name means once it hears of the push.
		err = s.CheckRights()
	}
	if err == nil && (s.Ctx.Err() != nil || connlimit.HasLeft(s.Ctx)) { // The primary cannot see the client.
		err = sender.ErrGone
	}
	var answer []byte
	if err == nil {
		answer, err = exchange(s, p, start.Bytes(), rest, size, send)
	}
	record := request.From(s.Ctx)
	if answer != nil {
		svc.recordRelayed(record, p, answer)
	}
	if err == nil && size >= 0 {
		return s.Answer(answer)
	}
	if gateway.End(record, err); errors.Is(err, errNotAllSent) || err != nil && (size < 0 || !s.Stateful) {
		s.Interrupt(nil)
	}
	switch {
	case answer != nil:
		return s.Answer(answer)
	case errors.Is(err, gateway.ErrUnknown):
		return reportUnknown(s, p, "", gateway.ErrUnknown)
	}
	return report(s, p, failed(err), "")
}

// recordRelayed counts a push as the primary's answer says that it ended.
func (svc *Service) recordRelayed(record *request.Request, p *wire.Push, answer []byte) {
	ref := p.Updates[0].Ref
	record.Pushed = &request.Pushed{Ref: strings.Clone(ref[:min(len(ref), svc.limits.MaxRefNameBytes)])}
	outcome, reason := outcomeIn(p, answer)
	if record.End(outcome, reason); outcome == request.OK {
		record.Pushed.Verdict = verdictName(pb.Verdict_ACCEPTED)
	}
}

// outcomeIn reads the report of a push, which is all or nothing. A client that asks for none is counted as served.
func outcomeIn(p *wire.Push, answer []byte) (_ request.Outcome, reason string) {
	if p.SideBand {
		bands := wire.NewReader(bytes.NewReader(answer))
		defer bands.Release()
		answer = nil
		for kind, data, err := bands.Next(); err == nil && kind == wire.Data; kind, data, err = bands.Next() {
			if len(data) > 0 && wire.Band(data[0]) == wire.BandData {
				answer = append(answer, data[1:]...)
			}
		}
	}
	lines := wire.NewReader(bytes.NewReader(answer))
	defer lines.Release()
	_, _, _ = lines.Line() // It is about the pack. Any failure shows in the next too.
	_, status, _ := lines.Line()
	if !p.Report || bytes.HasPrefix(status, []byte("ok ")) {
		return request.OK, ""
	}
	switch reason = strings.TrimPrefix(string(status), "ng "+p.Updates[0].Ref+" "); {
	case reason == "":
		return request.Unknown, gateway.ErrUnknown.Error()
	case strings.HasPrefix(reason, admission.ErrBusy.Error()):
		return request.Busy, reason
	case strings.HasPrefix(reason, router.ErrNoQuorum.Error()):
		return request.NoQuorum, reason
	}
	return request.Rejected, reason
}

var errNotAllSent = wire.Error("the primary answered before it had all of the push")

// exchange sends the start of a push and, unless its size is known, the rest. It returns the whole answer.
func exchange(s *gateway.Session, p *wire.Push, start []byte, rest io.Reader, size int64, send func(io.Reader, int64) (io.ReadCloser, error)) ([]byte, error) {
	var answer []byte
	var sending errgroup.Group
	out, in := io.Pipe() // Only this goroutine reads the session, so nothing does once it has returned.
	begin := func(body io.Reader) {
		sending.Go(func() error {
			defer out.CloseWithError(errNotAllSent)
			reply, err := send(body, size)
			if err != nil {
				return err
			}
			defer reply.Close()
			if answer, err = io.ReadAll(reply); err != nil {
				return gateway.ErrUnknown
			}
			return nil
		})
	}
	var unsent error
	if size < 0 {
		begin(io.MultiReader(bytes.NewReader(start), out))
		_, unsent = io.Copy(in, rest)
	}
	if unsent == nil {
		keepAlive := startKeepAlive(s, p)
		defer keepAlive.Stop()
		keepAlive.Begin() // Before the push can apply, or Git may send it again.
	}
	if in.CloseWithError(unsent); size >= 0 {
		begin(bytes.NewReader(start))
	}
	switch err := sending.Wait(); {
	case unsent != nil && !errors.Is(unsent, errNotAllSent):
		return nil, unsent
	case err != nil:
		return nil, err
	}
	return answer, unsent
}
