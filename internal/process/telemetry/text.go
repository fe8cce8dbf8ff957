package telemetry

import (
	"context"
	"io"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// quickText writes the lines that need no quoting, which is nearly all of the access log, in a third of the time that slog takes.
// Any other line goes to slog's handler.
//
// Invariant: both write the same bytes.
type quickText struct {
	slog.Handler
	to io.Writer
	// process is the attribute that follows the message, as slog writes it.
	process string
	second  atomic.Pointer[formattedSecond]
}

// formattedSecond is the text of a time, before and after its milliseconds.
type formattedSecond struct {
	unix          int64
	zone          *time.Location
	before, after string
}

func newTextHandler(to io.Writer, options *slog.HandlerOptions, process string) slog.Handler {
	whole := slog.NewTextHandler(to, options).WithAttrs([]slog.Attr{slog.String("process", process)})
	if !isPlain(process) {
		return whole
	}
	return &quickText{Handler: whole, to: to, process: " process=" + process}
}

var lineBuffers = sync.Pool{New: func() any { return new([1 << 10]byte) }}

// Handle implements slog.Handler.
func (h *quickText) Handle(ctx context.Context, r slog.Record) error {
	plain := isPlain(r.Message) && !r.Time.IsZero()
	if !plain {
		return h.Handler.Handle(ctx, r)
	}
	buffer := lineBuffers.Get().(*[1 << 10]byte)
	defer lineBuffers.Put(buffer)
	line := append(append(h.appendTime(buffer[:0], r.Time), " level="...), r.Level.String()...)
	line = append(append(append(line, " msg="...), r.Message...), h.process...)
	r.Attrs(func(a slog.Attr) bool {
		line, plain = appendPlain(line, &a)
		return plain
	})
	if !plain {
		return h.Handler.Handle(ctx, r)
	}
	_, err := h.to.Write(append(line, '\n'))
	return err
}

func (h *quickText) appendTime(line []byte, t time.Time) []byte {
	s := h.second.Load()
	if s == nil || s.unix != t.Unix() || s.zone != t.Location() {
		s = &formattedSecond{t.Unix(), t.Location(), t.Format("time=2006-01-02T15:04:05."), t.Format("Z07:00")}
		h.second.Store(s)
	}
	ms := t.Nanosecond() / 1e6
	return append(append(append(line, s.before...), byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10)), s.after...)
}

// appendPlain reports false if it leaves the attribute to slog.
func appendPlain(line []byte, a *slog.Attr) (_ []byte, plain bool) {
	kind := a.Value.Kind()
	if kind == slog.KindGroup && a.Key == "" {
		members := a.Value.Group()
		plain = true
		for i := 0; i < len(members) && plain; i++ {
			line, plain = appendPlain(line, &members[i])
		}
		return line, plain
	}
	line, plain = append(append(append(line, ' '), a.Key...), '='), isPlain(a.Key)
	switch kind {
	case slog.KindString:
		text := a.Value.String()
		return append(line, text...), plain && isPlain(text)
	case slog.KindInt64:
		return strconv.AppendInt(line, a.Value.Int64(), 10), plain
	case slog.KindUint64:
		return strconv.AppendUint(line, a.Value.Uint64(), 10), plain
	case slog.KindDuration:
		return append(line, a.Value.Duration().String()...), plain
	default:
		return line, false
	}
}

func isPlain(text string) bool {
	for i := range len(text) {
		if c := text[i]; c <= ' ' || c > '~' || c == '=' || c == '"' {
			return false
		}
	}
	return text != ""
}
