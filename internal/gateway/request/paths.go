package request

import (
	"regexp"
	"strings"
)

var absolutePath = regexp.MustCompile(`(^|[\s'"=(\[])/[^\s'":,)\]]+/[^\s'":,)\]]*`)

// storedFile is a place in a bucket, or a key in the store of Git LFS. That has a stored name, which may be a former owner's.
var storedFile = regexp.MustCompile(`s3://[^\s'":]*|[^\s'"]*(\+|%2B)[0-9a-f]{16}/[^\s'":]*`)

// WithoutPaths returns the text of a server's failure as a client may see it. The log keeps the original.
// A node's error arrives as text, and may quote stock Git, so the paths cannot be found by type.
func WithoutPaths(text string) string {
	if !strings.Contains(text, "/") { // Refusals are many just when processor time is short.
		return text
	}
	return absolutePath.ReplaceAllString(storedFile.ReplaceAllString(text, "[path]"), "${1}[path]")
}
