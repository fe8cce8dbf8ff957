package wire

import (
	"bytes"
	"fmt"

	"quorate/internal/protocol/pb"
)

// PushCapabilities is what ReadPush and Report support.
const PushCapabilities = "report-status report-status-v2 delete-refs side-band-64k quiet atomic ofs-delta push-options"

const (
	// maxOptionBytes bounds a push's options together.
	maxOptionBytes      = 1 << 20
	optionOverheadBytes = 16
)

// Push is what a pusher sends before its pack.
type Push struct {
	// Updates have no id where the client sent zeros.
	Updates []*pb.Update
	// IDBytes is the length of every id.
	IDBytes int
	Options []string
	// OptionBytes is the memory that Options take.
	OptionBytes int
	// Agent is what the client calls itself, if anything.
	Agent string

	// The capabilities that the client chose.
	Report, ReportV2, SideBand, Quiet, hasOptions bool
}

// ReadPush reads a push up to its pack. It calls admit for each update
// once that is in the push, and stops at an error. Even then it returns what it has read.
func ReadPush(r *Reader, admit func(*Push, *pb.Update) error) (*Push, error) {
	p := &Push{}
	_, err := r.Section(func(line []byte) error {
		// Replicas find out for themselves whether they have a shallow client's history.
		if id, ok := bytes.CutPrefix(line, []byte("shallow ")); ok {
			_, err := parseID(id)
			return err
		}
		line, capabilities, _ := bytes.Cut(line, []byte{0})
		p.choose(capabilities)
		u, err := p.parseUpdate(line)
		if err != nil {
			return err
		}
		p.Updates = append(p.Updates, u)
		return admit(p, u)
	})
	err = requested(len(p.Updates) > 0, err)
	if err != nil || !p.hasOptions {
		return p, err
	}
	_, err = r.Section(func(line []byte) error {
		p.OptionBytes += optionOverheadBytes + len(line)
		if p.OptionBytes > maxOptionBytes {
			return Error(fmt.Sprintf("push options are over the limit of %d bytes", maxOptionBytes))
		}
		p.Options = append(p.Options, string(line))
		return nil
	})
	return p, cutOff(err)
}

func (p *Push) choose(capabilities []byte) {
	for name := range bytes.FieldsSeq(capabilities) {
		switch string(name) {
		case "report-status":
			p.Report = true
		case "report-status-v2":
			p.Report, p.ReportV2 = true, true
		case "side-band-64k":
			p.SideBand = true
		case "quiet":
			p.Quiet = true
		case "push-options":
			p.hasOptions = true
		default:
			if agent, found := bytes.CutPrefix(name, []byte("agent=")); found {
				p.Agent = string(agent)
			}
		}
	}
}

func (p *Push) parseUpdate(line []byte) (*pb.Update, error) {
	from, rest, _ := bytes.Cut(line, []byte(" "))
	to, name, _ := bytes.Cut(rest, []byte(" "))
	if p.IDBytes == 0 {
		p.IDBytes = len(from) / 2
	}
	if len(from) != 2*p.IDBytes || len(to) != len(from) || len(name) == 0 {
		return nil, malformed("expected old, new and name", line)
	}
	u := &pb.Update{Ref: string(name)}
	var err error
	u.Old, err = parseValue(from)
	if err == nil {
		u.New, err = parseValue(to)
	}
	return u, err
}

func parseValue(text []byte) ([]byte, error) {
	id, err := parseID(text)
	if err != nil || bytes.Equal(id, ZeroID(len(id))) {
		return nil, err
	}
	return id, nil
}

// HasPack reports whether a pack follows: it does unless every update is a delete.
func (p *Push) HasPack() bool {
	for _, u := range p.Updates {
		if u.New != nil {
			return true
		}
	}
	return false
}

// Report is the answer to a push, which is all or nothing.
type Report struct {
	// Reason says why the push failed, for one of its references. Nil means that it succeeded.
	Reason func(ref string) string
	// Landed is what became of a push of one update that the server rewrote.
	Landed *pb.Update
	// Message is shown to the pusher.
	Message string
}

// AppendReport adds all of the answer to p, in the form that the client chose.
func (p *Push) AppendReport(dst []byte, report Report) []byte {
	if !p.SideBand {
		return p.appendStatus(dst, report)
	}
	dst = p.AppendMessage(dst, BandProgress, report.Message)
	dst = AppendBand(dst, BandData, p.appendStatus(make([]byte, 0, 256), report))
	return append(dst, FlushPacket...)
}

// AppendMessage adds text for the pusher to see, if its client can show any.
func (p *Push) AppendMessage(dst []byte, band Band, text string) []byte {
	if !p.SideBand || text == "" {
		return dst
	}
	return AppendBand(dst, band, append(bytes.TrimRight([]byte(forTerminal(text)), "\n"), '\n'))
}

func (p *Push) appendStatus(dst []byte, report Report) []byte {
	if !p.Report {
		return dst
	}
	dst = Append(dst, "unpack ok\n")
	for _, u := range p.Updates {
		if report.Reason == nil {
			dst = Append(dst, "ok ", u.Ref, "\n")
		} else {
			dst = Append(dst, "ng ", u.Ref[:min(len(u.Ref), MaxPayloadBytes-2*maxReasonBytes)], " ", oneLine(report.Reason(u.Ref)), "\n")
		}
	}
	if landed := report.Landed; landed != nil && p.ReportV2 {
		// Given the branch's name too, Git would try to track a commit that it may not have, and print an error.
		if len(landed.Old) > 0 {
			dst = AppendID(dst, "option old-oid ", landed.Old, "\n")
		}
		dst = AppendID(dst, "option new-oid ", landed.New, "\n")
	}
	return append(dst, FlushPacket...)
}
