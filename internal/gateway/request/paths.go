package request

import (
	"regexp"
	"strings"
)

var absolutePath = regexp.MustCompile(`(^|[\s'"=(\[])/[^\s'":,)\]]+/[^\s'":,)\]]*`)

// WithoutPaths returns the text of a server's failure as a client may see it. The log keeps the original.
// A node's error arrives as text, and may quote stock Git, so the paths cannot be found by type.
func WithoutPaths(text string) string {
	if !strings.Contains(text, "/") { // Refusals are many just when processor time is short.
		return text
	}
	return absolutePath.ReplaceAllString(text, "${1}[path]")
}
