package telemetry

import (
	"bytes"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func slogsOwn(to io.Writer, process string) slog.Handler {
	return slog.NewTextHandler(to, nil).WithAttrs([]slog.Attr{slog.String("process", process)})
}

func TestTextLinesAreThoseOfSlog(t *testing.T) {
	plain := rapid.StringMatching(`[!#-<>-~]{1,8}`)
	texts := rapid.OneOf(plain, plain, plain, plain, rapid.StringMatching(`[a ="\n\x7fµ]{0,2}`), rapid.String())
	attrs := rapid.Custom(func(t *rapid.T) slog.Attr {
		number := rapid.Int64().Draw(t, "number")
		values := []any{texts.Draw(t, "text"), number, uint64(number), time.Duration(number), number > 0}
		return slog.Any(texts.Draw(t, "key"), rapid.SampledFrom(values).Draw(t, "value"))
	})
	zones := rapid.SampledFrom([]*time.Location{time.UTC, time.FixedZone("", -5400)})
	rapid.Check(t, func(t *rapid.T) {
		var got, want bytes.Buffer
		process := texts.Draw(t, "process")
		ours, theirs := newTextHandler(&got, nil, process), slogsOwn(&want, process)
		for range 4 {
			at := time.Unix(1.8e9, rapid.Int64Range(0, 2e9).Draw(t, "time")).In(zones.Draw(t, "zone"))
			r := slog.NewRecord(at, slog.Level(rapid.IntRange(-5, 9).Draw(t, "level")), texts.Draw(t, "message"), 0)
			r.AddAttrs(rapid.SliceOfN(attrs, 0, 2).Draw(t, "attrs")...)
			r.AddAttrs(slog.GroupAttrs(rapid.SampledFrom([]string{"", "", "group"}).Draw(t, "group"), rapid.SliceOfN(attrs, 0, 2).Draw(t, "members")...))
			require.NoError(t, ours.Handle(t.Context(), r))
			require.NoError(t, theirs.Handle(t.Context(), r))
		}
		require.Equal(t, want.String(), got.String())
	})
}

func BenchmarkAccessLine(b *testing.B) {
	r := slog.NewRecord(time.Now(), slog.LevelInfo, "list", 0)
	r.AddAttrs(slog.Group("", "request", "a9125640a9a2d2fc", "remote", "192.0.2.1:45712", "repo", "acme/app", "subject", "ada",
		"outcome", "ok", "bytes_in", 594, "bytes_out", 199, "took", 8508*time.Microsecond, "locate", 4684*time.Microsecond))
	for name, handler := range map[string]slog.Handler{"quick": newTextHandler(io.Discard, nil, "g1"), "slog": slogsOwn(io.Discard, "g1")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = handler.Handle(b.Context(), r)
			}
		})
	}
}
