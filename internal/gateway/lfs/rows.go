package lfs

import (
	"cmp"
	"context"
	"errors"

	"quorate/internal/gateway"
	"quorate/internal/gateway/tables"
	"quorate/internal/protocol"
)

// add gives the repository a row for each of some stored files that has none, if they all fit its quota. It returns the rows that they have.
func (s *Service) add(c *Call, files ...file) ([]file, error) {
	allowed, err := s.allowance(c)
	if err != nil {
		return nil, err
	}
	t, keys := c.table(protocol.LFSFilesRef), []string{protocol.LFSUsageKey(c.Repo)}
	var size int64
	for _, f := range files {
		if keys = append(keys, f.ID); !f.hasRow {
			size += f.Size + rowBytes
		}
		t.Upkeep = f.replaces != "" && c.restores() // A repository may be restored as blocked.
	}
	var named []file
	claim, err := s.claimRoom(c, size)
	if err == nil {
		err = s.Tables.Update(c.Ctx, t, keys, func(rows tables.Rows) (changed tables.Rows, err error) {
			changed, named, err = c.withFiles(rows, files, allowed)
			return changed, err
		})
	}
	claim.End(err == nil || errors.Is(err, gateway.ErrUnknown))
	if _, overQuota := errors.AsType[*Refusal](err); err != nil && !overQuota { // The rows may yet be written.
		return nil, err
	}
	for i, f := range files {
		if f.isNew && (err != nil || named[i].Suffix != f.Suffix) { // Another upload of the same file may have come first.
			s.discard(context.WithoutCancel(c.Ctx), f.key(c.Repo))
		}
	}
	return named, err
}

// withFiles returns the rows that change as some files are added, and the row that each of those then has.
func (c *Call) withFiles(rows tables.Rows, files []file, allowed int64) (changed tables.Rows, named []file, _ error) {
	changed, added, adds := tables.Rows{}, int64(0), false
	for _, f := range files {
		row, found, err := c.keptIn(rows, f.ID)
		switch {
		case err != nil:
			return nil, nil, err
		case !found:
			had, _, _ := fileIn(rows, f.ID, c.Repo)
			row = file{ID: f.ID, Size: f.Size, Suffix: f.Suffix, Payer: protocol.LFSPayer(c.Repo), Proven: f.proves}
			if had.OnlyFor == row.Payer { // It is as hidden as the dropped row was.
				row.OnlyFor = had.OnlyFor
			}
			changed[f.ID], added, adds = encodeRow(row), added+f.Size, true
		case row.Suffix == f.replaces:
			row.Suffix, row.Proven = f.Suffix, row.Proven || f.proves
			changed[f.ID] = encodeRow(row)
		case f.proves && !row.Proven:
			row.Proven = true
			changed[f.ID] = encodeRow(row)
		}
		named = append(named, row)
	}
	used, err := usageIn(rows, c.Repo)
	if err != nil || !adds {
		return changed, named, err
	} else if added > allowed-used.Bytes {
		return nil, nil, c.overQuota(added)
	}
	used.Bytes, used.Generation = used.Bytes+added, cmp.Or(used.Generation, c.meta.Generation)
	changed[protocol.LFSUsageKey(c.Repo)] = encodeRow(used)
	return changed, named, nil
}

// discard removes a file that this request has stored, and that no row names. If that fails, a sweep does it.
func (s *Service) discard(ctx context.Context, key string) {
	if store, err := s.Store.open(ctx); err == nil {
		defer store.Close()
		_ = store.Remove(ctx, key)
	}
}
