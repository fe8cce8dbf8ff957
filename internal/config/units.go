package config

import (
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/xhit/go-str2duration/v2"
)

// Duration is a time.Duration written as "90s", "1h30m" or "30d".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = str2duration.ParseDuration(string(text))
	if err != nil {
		return misread(text, `a time with a unit, such as "500ms", "600s", "10m", "2h" or "30d"`)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) {
	if d.Duration > 0 && d.Duration%str2duration.Day == 0 {
		return fmt.Appendf(nil, "%dd", d.Duration/str2duration.Day), nil
	}
	return []byte(str2duration.String(d.Duration)), nil
}

// Size is a number of bytes, written as an integer or as "2GiB" or "1.5 GB".
type Size int64

// plainSize leaves out "1,5GB" and "1.000", which mean different numbers in different countries.
var plainSize = regexp.MustCompile(`^\d+((\.\d+)? ?[A-Za-z]+)?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	if err != nil || bytes > math.MaxInt64 || !plainSize.Match(text) {
		return misread(text, `a size, such as "512MiB", "2GiB" or "1.5GB"`)
	}
	*s = Size(bytes)
	return nil
}

// MarshalText implements encoding.TextMarshaler. It rounds nothing.
func (s Size) MarshalText() ([]byte, error) {
	units := []string{"", "KiB", "MiB", "GiB", "TiB"}
	for ; s != 0 && s%1024 == 0 && len(units) > 1; s /= 1024 {
		units = units[1:]
	}
	return fmt.Append(nil, int64(s), units[0]), nil
}

// misread returns the one type of error for which the decoder finds the line of a value that has no quotes.
func misread(text []byte, want string) error {
	return unstable.NewParserError(text, "%q is not %s", text, want)
}
