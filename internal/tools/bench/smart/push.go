package smart

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"quorate/internal/git/wire"
	"quorate/internal/tools/bench/content"
)

// Update asks for one reference to go from Old to New.
type Update struct {
	Ref      string
	Old, New content.ID
	// Stale is set by Push if the server said that Ref did not hold Old.
	Stale bool
}

// Outcome is what a pusher was told.
type Outcome uint8

// The outcomes. A push that is lost or refused never applies; an unknown one may.
const (
	Acknowledged Outcome = iota
	Lost
	Refused
	Unknown
)

func (o Outcome) String() string { return [...]string{"acknowledged", "lost", "refused", "unknown"}[o] }

// Answer is the result of a push.
type Answer struct {
	Outcome Outcome
	// Reason is set unless the push was acknowledged.
	Reason string
	// Landed is the commit that the server says it made, if it made one.
	Landed content.ID
	// Split says that the report accepted some references and not others.
	Split bool
	// Reported says that the server answered with a report.
	Reported bool
}

// postBufferBytes is Git's http.postBuffer. Git sends a larger request in chunks, and, as it could not
// send that again, an empty one first.
const postBufferBytes = 1 << 20

// Push sends updates, with the session's Pack unless all are deletes. It sends them once.
func (s *Session) Push(repo string, updates []Update) Answer {
	r := request{
		method:  http.MethodPost,
		path:    [3]string{"/", repo, ".git/git-receive-pack"},
		headers: "Content-Type: application/x-git-receive-pack-request\r\nAccept: application/x-git-receive-pack-result\r\n" + s.narrow,
	}
	if slices.ContainsFunc(updates, func(u Update) bool { return !u.New.IsZero() }) {
		r.pack = s.Pack.Bytes()
	}
	if len(r.pack) > postBufferBytes {
		s.body = append(s.body[:0], wire.FlushPacket...)
		if err := s.once(request{method: r.method, path: r.path, headers: r.headers}, &s.answer); err != nil {
			return Answer{Outcome: Refused, Reason: err.Error()}
		}
	}
	s.body = s.body[:0]
	capabilities := "\x00 report-status-v2 side-band-64k quiet atomic object-format=sha1 agent=" + agent
	for _, u := range updates {
		s.body = wire.AppendID(s.body, "", u.Old[:], " ", hex.EncodeToString(u.New[:]), " ", u.Ref, capabilities)
		capabilities = ""
	}
	s.body = append(s.body, wire.FlushPacket...)

	var report []byte
	err := s.once(r, &s.answer)
	if err == nil {
		report, err = joinBand(s.answer.Bytes())
	}
	var status *StatusError
	switch {
	case err == nil:
		answer := parseReport(report, updates)
		if answer.Outcome == Refused {
			s.hangUp() // See isRefusal.
		}
		return answer
	case errors.Is(err, errUnsent),
		errors.As(err, &status) && (status.Code < http.StatusInternalServerError || status.Code == http.StatusServiceUnavailable):
		return Answer{Outcome: Refused, Reason: err.Error()}
	}
	return Answer{Outcome: Unknown, Reason: err.Error()}
}

func parseReport(report []byte, updates []Update) Answer {
	answer := Answer{Outcome: Refused, Reported: true}
	var accepted, failed int
	for len(report) > 0 {
		var line []byte
		line, report = cutPacket(report)
		word, rest, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		name, detail, _ := bytes.Cut(rest, []byte(" "))
		switch string(word) {
		case "ok":
			accepted++
		case "option":
			if string(name) == "new-oid" {
				answer.Landed, _ = content.ParseID(detail)
			}
		case "ng":
			failed++
			if answer.Reason == "" || string(detail) != "atomic push failed" {
				answer.Reason = string(detail)
			}
			i := slices.IndexFunc(updates, func(u Update) bool { return u.Ref == string(name) })
			if i >= 0 && (wire.IsLostRace(string(detail)) || bytes.HasPrefix(detail, []byte("already at your value"))) {
				updates[i].Stale, answer.Outcome = true, Lost
			}
		}
	}
	switch {
	case accepted == len(updates) && failed == 0:
		answer.Outcome = Acknowledged
	case accepted > 0 || failed != len(updates):
		answer.Outcome, answer.Split = Unknown, accepted > 0
		answer.Reason = fmt.Sprintf("the report has %d ok and %d ng for %d references", accepted, failed, len(updates))
	}
	return answer
}
