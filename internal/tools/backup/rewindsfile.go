package backup

// Every branch that was ever deleted may have Rewinds. So a manifest holds only a few, and the others are in a file that later states share.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	rewindsSuffix = ".rewinds"
	// maxHeldRewindsBytes of them may be in a manifest.
	maxHeldRewindsBytes = 4 << 20
)

var errManyRewinds = errors.New("the manifest would hold too many rewinds")

// rewindsFile has a page of Rewinds on each line, in order.
type rewindsFile struct {
	stored
	// Changed are those that differ since.
	Changed []types.RewindsPage `json:"changed,omitempty"`
}

func (m manifest) neededLayout() int {
	if len(m.Names) > 0 {
		return namedLayout
	} else if m.RewindsFile != nil {
		return filedLayout
	}
	return layout
}

func (m manifest) hasRewinds() bool { return m.Rewinds != nil || m.RewindsFile != nil }

// saveRewinds gives m the repository's Rewinds. It builds on m's file, if there is one.
func (s *saver) saveRewinds(ctx context.Context, f folder, r remote, m *manifest) error {
	changed, size := []types.RewindsPage{}, 0
	err := f.withFiled(*m, func(filed protocol.RewindsPages) error {
		find := filed.Finder()
		return r.rewinds(ctx).Each(func(page []*pb.Rewinds) error {
			var differing []*pb.Rewinds
			for _, rewinds := range page {
				if had, err := find(rewinds.Ref); err != nil {
					return err
				} else if !rewinds.EqualVT(had) {
					differing, size = append(differing, rewinds), size+rewinds.SizeVT()
				}
			}
			if size > maxHeldRewindsBytes {
				return errManyRewinds
			} else if len(differing) > 0 {
				changed = append(changed, types.EncodeRewinds(differing))
			}
			return nil
		})
	})
	switch {
	case errors.Is(err, errManyRewinds), isLoss(err):
		m.RewindsFile = new(rewindsFile)
		m.RewindsFile.stored, err = f.putLines(m.Position, rewindsSuffix, func(lines *json.Encoder) error {
			return r.rewinds(ctx).Each(func(page []*pb.Rewinds) error { return lines.Encode(types.EncodeRewinds(page)) })
		})
	case m.RewindsFile != nil:
		m.RewindsFile = &rewindsFile{m.RewindsFile.stored, changed}
	default:
		m.Rewinds = changed
	}
	return err
}

// withFiled calls use with the Rewinds in m's file, or with none.
func (f folder) withFiled(m manifest, use func(protocol.RewindsPages) error) error {
	if m.RewindsFile == nil {
		return use(func(string) ([]*pb.Rewinds, error) { return nil, nil })
	}
	file, err := f.download(m.Name, m.RewindsFile.stored)
	if err != nil {
		return err
	}
	defer file.Close()
	var lines *json.Decoder
	return use(func(after string) ([]*pb.Rewinds, error) {
		if after == "" {
			lines = json.NewDecoder(io.NewSectionReader(file, 0, m.RewindsFile.Bytes))
		}
		var page types.RewindsPage
		if err := lines.Decode(&page); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		return types.DecodeRewinds(page)
	})
}

// eachSavedRewinds calls each for the pages of m's Rewinds, of which some may be empty.
func (f folder) eachSavedRewinds(m manifest, each func([]*pb.Rewinds) error) error {
	held := m.Rewinds
	if m.RewindsFile != nil {
		held = m.RewindsFile.Changed
	}
	changed := map[string]bool{}
	for _, page := range held {
		all, err := types.DecodeRewinds(page)
		for i := 0; i < len(all) && m.RewindsFile != nil; i++ {
			changed[all[i].Ref] = true
		}
		if err == nil {
			err = each(all)
		}
		if err != nil {
			return err
		}
	}
	return f.withFiled(m, func(filed protocol.RewindsPages) error {
		return filed.Each(func(page []*pb.Rewinds) error {
			return each(slices.DeleteFunc(page, func(r *pb.Rewinds) bool { return changed[r.Ref] }))
		})
	})
}
