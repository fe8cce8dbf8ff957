package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"quorate/internal/consensus/witness"
	"quorate/internal/protocol/pb"
)

const (
	heededFile = "REOPENINGS"
	heededLine = "%d after %d doublings from " + unconfirmedLine
)

// ReadHeeded returns what WriteHeeded last wrote. A file that is missing or damaged proves nothing.
func ReadHeeded(dir string) witness.Heeded {
	text, _ := os.ReadFile(filepath.Join(dir, heededFile))
	h := witness.Heeded{From: &pb.Watermark{}}
	_, _ = fmt.Sscanf(string(text), heededLine, &h.Reopenings, &h.Doublings, &h.From.Disk, &h.From.Starts, &h.From.Writes) // A failure shows below.
	if !bytes.Equal(text, heededText(h)) {
		return witness.Heeded{}
	}
	return h
}

// WriteHeeded durably notes in a data folder which reopenings it follows.
func WriteHeeded(dir string, h witness.Heeded) error {
	return replaceFile(dir, heededFile, heededText(h))
}

func heededText(h witness.Heeded) []byte {
	return withChecksum(fmt.Appendf(nil, heededLine, h.Reopenings, h.Doublings, h.From.Disk, h.From.Starts, h.From.Writes))
}
