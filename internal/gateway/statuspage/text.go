package statuspage

import (
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

func count(n int) string { return humanize.Comma(int64(n)) }

func size(bytes uint64) string { return humanize.IBytes(bytes) }

func clock(t time.Time) string { return t.UTC().Format(time.TimeOnly) }

// moment writes a time that is no later than now, and how long ago that was.
func moment(t, now time.Time) string {
	format := time.TimeOnly
	if now.Sub(t) > 12*time.Hour {
		format = time.DateTime
	}
	return t.UTC().Format(format) + " UTC (" + humanize.RelTime(t, now, "ago", "ago") + ")"
}

// forecast says how long the disks' room lasts.
func forecast(days float64) string {
	if days > 365 {
		return "over a year"
	}
	return amount(days) + " days"
}

// visible escapes what would not be drawn. Such a character can reorder or hide the rest of a name.
func visible(name string) string {
	quoted := strconv.Quote(name)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// amount writes a measurement with no more digits than it deserves.
func amount(x float64) string {
	if x >= 10 {
		return count(int(x + 0.5))
	}
	return humanize.FtoaWithDigits(x+0.05, 1)
}

// span is a stretch of advice: words, or a command.
type span struct {
	Text string
	Code bool
}

// spans splits advice at its backquotes.
func spans(advice string) (parts []span) {
	for i, text := range strings.Split(advice, "`") {
		parts = append(parts, span{text, i%2 == 1})
	}
	return parts
}
