package git

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// MaxLFSPointerBytes is the size of the largest blob that Git LFS takes for a pointer.
const MaxLFSPointerBytes = 1023

// LFSPointer is what a commit has in place of a file that Git LFS keeps.
type LFSPointer struct {
	// ID is the SHA-256 of the file, in hexadecimal.
	ID   string `json:"oid"`
	Size int64  `json:"size"`
}

// Blob returns the pointer as Git LFS writes it.
func (p LFSPointer) Blob() []byte {
	return fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", p.ID, p.Size)
}

// Spellings returns the blobs that stand for the file and that follow from its id and size: with each name of the format,
// and with each way in which editors and Git's own conversions end lines.
func (p LFSPointer) Spellings() (blobs [][]byte) {
	for _, version := range []string{"https://git-lfs.github.com/spec/v1", "https://hawser.github.com/spec/v1", "http://git-media.io/v/2"} {
		for _, end := range []string{"\n", "\r\n"} {
			for last := range 3 {
				blobs = append(blobs, fmt.Appendf(nil, "version %s%soid sha256:%s%[2]ssize %[4]d%s", version, end, p.ID, p.Size, strings.Repeat(end, last)))
			}
		}
	}
	return blobs
}

// IsLFSID reports whether text is a file's id.
var IsLFSID = regexp.MustCompile(`^[0-9a-f]{64}$`).MatchString

// lfsExtensions are lines that Git LFS takes anywhere before the size.
const lfsExtensions = `(?:ext-\S+ [^\r\n]+[\r\n]+)*`

// lfsPointer also takes what Git LFS reads but does not write: its earlier names, CRLF, blank lines, and a size with a sign.
var lfsPointer = regexp.MustCompile(`^` + lfsExtensions +
	`version (?:https://git-lfs\.github\.com/spec/v1|https://hawser\.github\.com/spec/v1|http://git-media\.io/v/2)[\r\n]+` + lfsExtensions +
	`oid sha256:([0-9a-f]{64})[\r\n]+` + lfsExtensions + `size \+?([0-9]+)$`)

// ParseLFSPointer returns the pointer that a blob is, if it is one.
func ParseLFSPointer(blob []byte) (_ LFSPointer, ok bool) {
	fields := lfsPointer.FindSubmatch(bytes.TrimSpace(blob))
	if fields == nil || len(blob) > MaxLFSPointerBytes {
		return LFSPointer{}, false
	}
	size, err := strconv.ParseInt(string(fields[2]), 10, 64)
	return LFSPointer{string(fields[1]), size}, err == nil
}
