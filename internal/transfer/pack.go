package transfer

import (
	"bytes"
	"fmt"
	"hash"
	"io"
	"os"

	"quorate/internal/git"
)

func emptyPack(format git.Format) []byte {
	header, sum := []byte("PACK\x00\x00\x00\x02\x00\x00\x00\x00"), format.Checksum()
	sum.Write(header)
	return sum.Sum(header)
}

// checkedPack passes a pack on, and then can tell whether it arrived whole.
type checkedPack struct {
	to  io.Writer
	sum hash.Hash
	// tail may be the checksum, and so is not in it yet.
	tail []byte
}

func (c *checkedPack) Write(p []byte) (int, error) {
	c.tail = append(c.tail, p...)
	if body := len(c.tail) - c.sum.Size(); body > 0 {
		c.sum.Write(c.tail[:body])
		c.tail = c.tail[:copy(c.tail, c.tail[body:])]
	}
	return c.to.Write(p)
}

func (c *checkedPack) check() error {
	if !bytes.Equal(c.sum.Sum(nil), c.tail) {
		return fmt.Errorf("the pack does not match its checksum: %w", errTransient)
	}
	return nil
}

// spool holds a pack of limited size, in a file with no name.
type spool struct {
	file        *os.File
	size, limit int64
}

func newSpool(limit int64) (*spool, error) {
	file, err := os.CreateTemp("", "quorate-pack-")
	if err != nil {
		return nil, err
	}
	return &spool{file: file, limit: limit}, os.Remove(file.Name())
}

func (s *spool) Write(p []byte) (int, error) {
	if s.size += int64(len(p)); s.size > s.limit {
		return 0, errOverLimit
	}
	return s.file.Write(p)
}
