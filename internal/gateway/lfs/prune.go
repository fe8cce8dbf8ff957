package lfs

// A client uploads its files before it pushes their commits, and is told to skip those that the repository has. So a prune
// may find no pointer to a file that a push is about to name. It therefore removes no row, but marks it as dropped.
// Such a file is still served. If a pointer has come, the next sweep or prune takes the row back.

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/gateway"
	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

// Prune drops the rows of a repository that no reference leads to, and takes back any dropped ones that one does.
// The repository must just have been pruned, as the commits that were forced away count for nothing here.
func (s *Service) Prune(ctx context.Context, route gateway.Route) error {
	c := &Call{Ctx: ctx, Repo: route.Stored, Route: route, Transfer: true}
	if err := s.open(c); errors.Is(err, gateway.ErrNoRepository) { // It has been deleted since.
		return nil
	} else if err != nil {
		return err
	}
	t := c.upkeep()
	pointers := s.namedByRefs(t, false)
	return s.eachPage(ctx, t, git.Format(c.meta.Format), func(ids []string, rows tables.Rows) error {
		named, err := pointers.among(ctx, ids)
		if err != nil {
			return err
		}
		var files []file
		for _, id := range ids {
			f, _, err := rowIn(rows, id)
			if err != nil {
				return err
			}
			files = append(files, f)
		}
		return s.markDropped(ctx, t, files, named)
	})
}

// eachPage calls do with the ids of all a table's files, some at a time and in order.
func (s *Service) eachPage(ctx context.Context, t tables.Table, format git.Format, do func(ids []string, _ tables.Rows) error) error {
	listing := tables.Listing{Format: format, Limit: maxBatch}
	for more := true; more; more = listing.After != "" {
		page, err := s.Tables.List(ctx, t, listing)
		if ids := slices.DeleteFunc(page.Keys, func(key string) bool { return !isID(key) }); err == nil && len(ids) > 0 {
			err = do(ids, page.Rows)
		}
		if listing.After = page.Next; err != nil {
			return err
		}
	}
	return nil
}

// markDropped leaves those of some files dropped that are not named. It makes writes for each payer, as an update names all its rows beforehand.
func (s *Service) markDropped(ctx context.Context, t tables.Table, files []file, named map[string]bool) error {
	byPayer := map[string][]string{}
	for _, f := range files {
		if f.Dropped == named[f.ID] {
			byPayer[f.Payer] = append(byPayer[f.Payer], f.ID)
		}
	}
	for payer, all := range byPayer {
		for ids := range slices.Chunk(all, maxBatch) {
			edit := func(rows tables.Rows) (tables.Rows, error) { return withDropped(rows, payer, ids, named) }
			if err := s.Tables.Update(ctx, t, append(slices.Clip(ids), protocol.LFSPayersKey(payer)), edit); err != nil {
				return err
			}
		}
	}
	return nil
}

func withDropped(rows tables.Rows, payer string, ids []string, named map[string]bool) (tables.Rows, error) {
	usageKey := protocol.LFSPayersKey(payer)
	used, err := usageAt(rows, usageKey)
	if err != nil {
		return nil, err
	}
	changed := tables.Rows{}
	for _, id := range ids {
		f, found, err := rowIn(rows, id)
		if err != nil {
			return nil, err
		} else if !found || f.Dropped != named[id] || f.Payer != payer { // Another payer has just uploaded it again.
			continue
		}
		freed := f.Size
		if f.Dropped = !f.Dropped; !f.Dropped {
			freed = -freed
		}
		used.Bytes, used.Dropped, used.DroppedSum = used.Bytes-freed, max(used.Dropped+freed, 0), used.DroppedSum^xxhash.Sum64String(id)
		changed[id], changed[usageKey] = encodeRow(f), encodeRow(used)
	}
	return changed, nil
}
