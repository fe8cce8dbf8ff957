package wire

import (
	"encoding/hex"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Object ids are this long.
const (
	SHA1Bytes   = 20
	SHA256Bytes = 32
)

// maxReasonBytes keeps a reason and the longest name within one packet.
const maxReasonBytes = 4000

// FormatName returns the object-format value for ids of that length.
func FormatName(idBytes int) string {
	if idBytes == SHA256Bytes {
		return "sha256"
	}
	return "sha1"
}

// MismatchedFormat is the error for ids that are not of a repository's length.
func MismatchedFormat(idBytes int) error {
	return Error("mismatched object format: this repository uses " + FormatName(idBytes))
}

// ZeroID returns what stands for "no value" among ids of that length. It is shared.
func ZeroID(idBytes int) []byte { return zeros[:idBytes:idBytes] }

var zeros [SHA256Bytes]byte

func parseID(text []byte) ([]byte, error) {
	if len(text) == 2*SHA1Bytes || len(text) == 2*SHA256Bytes {
		if id, err := hex.AppendDecode(make([]byte, 0, len(text)/2), text); err == nil {
			return id, nil
		}
	}
	return nil, malformed("bad object id", text)
}

// Printable makes text safe for a terminal: of the control characters it keeps newlines and tabs.
func Printable(text string) string {
	if strings.Contains(text, "\x1b") {
		text = colours.ReplaceAllString(text, "")
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return -1
		}
		return r
	}, text)
}

// colours matches the escape sequences that only set how text looks, and colour one at the start.
var (
	colours = regexp.MustCompile(`\x1b\[[0-9;:]*m`)
	colour  = regexp.MustCompile("^" + colours.String())
)

// forTerminal is Printable for what a hook has printed. It also keeps colours, the carriage returns of progress lines,
// and the letters of an encoding such as Latin-1. It keeps nothing that could give a terminal a command.
func forTerminal(text string) string {
	const firstLatinLetter = 0xa0
	var kept strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		keep := !unicode.IsControl(r) || r == '\n' || r == '\t' || r == '\r'
		if r == utf8.RuneError && size == 1 {
			keep = text[0] >= firstLatinLetter
		} else if r == '\x1b' {
			n := len(colour.FindString(text))
			keep, size = n > 0, max(n, 1)
		}
		if keep {
			kept.WriteString(text[:size])
		}
		text = text[size:]
	}
	return kept.String()
}

func oneLine(text string) string {
	return strings.ReplaceAll(Printable(text[:min(len(text), maxReasonBytes)]), "\n", " ")
}
