package types

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// EscapeRef returns a reference's name as JSON carries it. Git allows bytes that are not UTF-8, and
// each becomes \xNN. Git forbids a backslash, so no two names read alike. An escaped name stays as it is.
func EscapeRef(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	var text strings.Builder
	for name != "" {
		c, size := utf8.DecodeRuneInString(name)
		if c == utf8.RuneError && size == 1 {
			fmt.Fprintf(&text, `\x%02x`, name[0])
		} else {
			text.WriteString(name[:size])
		}
		name = name[size:]
	}
	return text.String()
}

var escapedByte = regexp.MustCompile(`\\x[89a-fA-F][0-9a-fA-F]`)

// UnescapeRef undoes EscapeRef.
func UnescapeRef(text string) string {
	if !strings.Contains(text, `\`) {
		return text
	}
	return escapedByte.ReplaceAllStringFunc(text, func(escape string) string {
		raw, _ := hex.DecodeString(escape[2:]) // The pattern matches only digits.
		return string(raw)
	})
}
