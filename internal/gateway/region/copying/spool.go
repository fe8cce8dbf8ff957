package copying

import (
	"cmp"
	"os"

	"quorate/internal/config"
	"quorate/internal/gateway/region/regionpb"
)

// spool holds pages of rows or of Rewinds in a file that has no name, as they may not fit in memory. Its zero value is empty.
type spool struct {
	file *os.File
	// sizes are those of the pages that have not been taken, the first of which is at offset.
	sizes  []int
	offset int64
}

func (s *spool) add(settings *config.Gateway, changes *regionpb.Changes) error {
	page, err := changes.MarshalVT()
	if err == nil && s.file == nil {
		if s.file, err = os.CreateTemp(cmp.Or(settings.Spool, settings.State), "spool-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		s.sizes = append(s.sizes, len(page))
		_, err = s.file.Write(page)
	}
	return err
}

// take returns as many of the next pages as one entry may have, as one. It is nil at the end.
func (s *spool) take() (*regionpb.Changes, error) {
	size := 0
	for ; len(s.sizes) > 0 && size < maxCarriedBytes; s.sizes = s.sizes[1:] {
		size += s.sizes[0]
	}
	if size == 0 {
		return nil, nil
	}
	pages, all := make([]byte, size), new(regionpb.Changes)
	if _, err := s.file.ReadAt(pages, s.offset); err != nil {
		return nil, err
	}
	s.offset += int64(size)
	return all, all.UnmarshalVT(pages) // Messages that follow each other decode as one, with their lists joined.
}

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
}
