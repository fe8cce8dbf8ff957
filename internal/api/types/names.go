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
func UnescapeRef(text string) string { return unescape(escapedByte, text) }

func unescape(escapes *regexp.Regexp, text string) string {
	if !strings.Contains(text, `\`) {
		return text
	}
	return escapes.ReplaceAllStringFunc(text, func(escape string) string {
		raw, _ := hex.DecodeString(escape[2:]) // The pattern matches only digits.
		return string(raw)
	})
}

var pathEscape = regexp.MustCompile(`\\x(?:5[cC]|[89a-fA-F][0-9a-fA-F])`)

// EscapePath is EscapeRef for a file's name, which may hold a backslash. One that would be read as the start of an escape becomes \x5c.
func EscapePath(path []byte) string {
	text := string(path)
	if strings.Contains(text, `\`) {
		text = pathEscape.ReplaceAllStringFunc(text, func(escape string) string { return `\x5c` + escape[1:] })
	}
	return EscapeRef(text)
}

// UnescapePath undoes EscapePath.
func UnescapePath(text string) []byte { return []byte(unescape(pathEscape, text)) }
