package region

import (
	"os"

	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol/pb"
)

// rowSpool holds rows in a file that has no name, as they may not fit in memory. Its zero value is empty.
type rowSpool struct {
	file *os.File
	// sizes are those of the pages that have not been taken, the first of which is at offset.
	sizes  []int
	offset int64
}

func (s *rowSpool) add(dir string, rows []*pb.Consumed) error {
	page, err := (&regionpb.Rows{Rows: rows}).MarshalVT()
	if err == nil && s.file == nil {
		if s.file, err = os.CreateTemp(dir, "spool-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		s.sizes = append(s.sizes, len(page))
		_, err = s.file.Write(page)
	}
	return err
}

// take returns as many of the next rows as one entry may have, or none at the end.
func (s *rowSpool) take() ([]*pb.Consumed, error) {
	size := 0
	for ; len(s.sizes) > 0 && size < maxCarriedBytes; s.sizes = s.sizes[1:] {
		size += s.sizes[0]
	}
	if size == 0 {
		return nil, nil
	}
	pages, all := make([]byte, size), new(regionpb.Rows)
	if _, err := s.file.ReadAt(pages, s.offset); err != nil {
		return nil, err
	}
	s.offset += int64(size)
	err := all.UnmarshalVT(pages) // Messages that follow each other decode as one, with their lists joined.
	return all.Rows, err
}

func (s *rowSpool) close() {
	if s.file != nil {
		s.file.Close()
	}
}
