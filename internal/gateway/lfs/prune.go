package lfs

// A client uploads its files before it pushes their commits, and is told to skip those that the repository has. So a prune
// may find no pointer to a file that a push is about to name. It therefore removes no row, but marks it as dropped.
// Such a file is still served, and the sweep keeps it if a pointer has come.

import (
	"context"
	"errors"
	"log/slog"
	"slices"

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
	t := c.table(protocol.LFSFilesRef)
	if exists, err := s.Tables.Exists(ctx, t); !exists || err != nil {
		return err
	}
	named, err := s.namedByRefs(ctx, t)
	if tooMany, is := errors.AsType[*Refusal](err); is { // To try again would not help, and the prune of its objects is done.
		slog.Warn("a prune keeps all of a repository's files of Git LFS", "repo", route.Name, "reason", tooMany)
		return nil
	}
	listing := tables.Listing{Format: git.Format(c.meta.Format), Limit: maxBatch}
	for more := true; more && err == nil; more = listing.After != "" {
		var page tables.Page
		if page, err = s.Tables.List(ctx, t, listing); err == nil {
			err = s.prunePage(ctx, t, page, named)
		}
		listing.After = page.Next
	}
	return err
}

// prunePage makes a write for each payer, as an update names all its rows beforehand.
func (s *Service) prunePage(ctx context.Context, t tables.Table, page tables.Page, named pointers) error {
	byPayer := map[string][]string{}
	for _, id := range slices.DeleteFunc(page.Keys, func(key string) bool { return !isID(key) }) {
		f, _, err := fileIn(page.Rows, id)
		if err != nil {
			return err
		}
		byPayer[f.Payer] = append(byPayer[f.Payer], id)
	}
	for payer, ids := range byPayer {
		if err := s.markDropped(ctx, t, payer, ids, named); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) markDropped(ctx context.Context, t tables.Table, payer string, ids []string, named pointers) error {
	usageKey := protocol.LFSPayersKey(payer)
	return s.Tables.Update(ctx, t, append(slices.Clip(ids), usageKey), func(rows tables.Rows) (tables.Rows, error) {
		used, err := usageAt(rows, usageKey)
		if err != nil {
			return nil, err
		}
		changed := tables.Rows{}
		for _, id := range ids {
			f, found, err := fileIn(rows, id)
			if err != nil {
				return nil, err
			} else if !found || f.Dropped != named.has(id) || f.Payer != payer { // Another payer has just uploaded it again.
				continue
			}
			if f.Dropped = !f.Dropped; f.Dropped {
				used.Bytes -= f.Size
			} else {
				used.Bytes += f.Size
			}
			changed[id], changed[usageKey] = encodeRow(f), encodeRow(used)
		}
		return changed, nil
	})
}
