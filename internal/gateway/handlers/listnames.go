package handlers

// Nodes list rows by their stored names. In a listing by present names an alias stands for its repository, at the cost of a read.
// The rows are not of one moment, so a repository that is being renamed may show only under an old name, or under two.
// Each of its rows therefore stands for it, and it is listed once, under the latest name that any has led to.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// listedRow is a row of a page, and then the repository that has its name. Its state is nil if there is none to show.
type listedRow struct {
	name, stored string
	state        *pb.State
	size         *inspect.Size
}

// listNamed calls each for the repositories of one page that the caller may read, under the names that it goes by.
func (s *Server) listNamed(c *call, listing inspect.Listing, omitted func(), each func(types.ListedRepo)) (next string, _ error) {
	var rows []listedRow
	listing.PresentNames = !c.asStored()
	next, err := s.listSized(c.Context(), listing, omitted, func(name string, state *pb.State, size *inspect.Size) {
		if c.token.Allows(name, auth.Read) { // A fork of unsent pushes is for admins.
			rows = append(rows, listedRow{name, name, state, size})
		}
	})
	if err != nil {
		return "", err
	}
	var parents map[string]*pb.Meta
	if listing.PresentNames {
		var parentsErr error
		rows, err = s.underPresentNames(c.Context(), listing, next, rows)
		parents, parentsErr = s.parentsOf(c.Context(), rows)
		if err = errors.Join(err, parentsErr); err != nil && omitted == nil {
			return "", err
		} else if err != nil {
			omitted()
		}
	}
	for _, row := range rows {
		readable := c.token.Allows(row.name, auth.Read) && c.token.IsFor(row.stored, row.state.Meta)
		if !readable || protocol.IsBare(row.state.Meta) || protocol.Exists(row.state) == listing.Deleted {
			continue
		}
		listed := types.ListedRepo{Summary: c.describe(row.stored, row.state, row.state.Meta.Head)}
		if parent := listed.ForkOf; parent != "" && listing.PresentNames {
			listed.ForkOf = c.nameOfParent(parent, parents[parent])
			keptFor := cmp.Or(row.state.Meta.Naming.GetKeptFor(), listed.ForkOf)
			if _, unsent := protocol.CutUnsent(row.name); unsent && (!c.token.Allows(listed.ForkOf, auth.Admin) || !c.token.Allows(keptFor, auth.Admin)) {
				continue // Its repository or its pushes are another owner's.
			}
		}
		if row.size != nil && (!row.size.Secret || c.token.Allows(row.name, auth.Admin)) {
			listed.SizeBytes = &row.size.Bytes
		}
		each(listed)
	}
	return next, nil
}

// underPresentNames returns, in order, the repositories that some rows lead to and whose present names belong in the page
// that ends with last. After an error it leaves some out.
func (s *Server) underPresentNames(ctx context.Context, listing inspect.Listing, last string, rows []listedRow) ([]listedRow, error) {
	var reads errgroup.Group
	reads.SetLimit(listReads)
	aliases := map[string]string{}
	for i := range rows {
		if row := &rows[i]; protocol.IsAlias(row.state.Meta) {
			aliases[row.name] = row.state.Meta.Naming.AliasOf
			reads.Go(func() error { return s.followAlias(ctx, row, listing) })
		} else if row.state.Meta.GetNaming().GetName() != "" {
			row.name = protocol.NameIn(row.state.Meta) // A purged one has none.
		}
	}
	err := reads.Wait()
	rows = slices.DeleteFunc(rows, func(row listedRow) bool {
		return row.state == nil || !strings.HasPrefix(row.name, listing.Prefix) || row.name <= listing.After || last != "" && row.name > last
	})
	slices.SortStableFunc(rows, func(a, b listedRow) int {
		return cmp.Or(cmp.Compare(a.stored, b.stored), cmp.Compare(b.state.Position, a.state.Position))
	})
	rows = slices.CompactFunc(rows, func(a, b listedRow) bool { return a.stored == b.stored })
	for i := range rows {
		// The alias is newer than the page, or a reopening has lost it. Then the name may be another repository's.
		if row := &rows[i]; row.name != row.stored && aliases[row.name] != row.stored {
			reads.Go(func() error {
				alias, _, err := s.state(ctx, row.name)
				if alias.GetMeta().GetNaming().GetAliasOf() != row.stored {
					row.state = nil
				}
				return err
			})
		}
	}
	err = errors.Join(err, reads.Wait())
	rows = slices.DeleteFunc(rows, func(row listedRow) bool { return row.state == nil })
	slices.SortFunc(rows, func(a, b listedRow) int { return cmp.Compare(a.name, b.name) })
	return rows, err
}

// parentsOf returns the rows of some repositories' parents, by their stored names.
func (s *Server) parentsOf(ctx context.Context, rows []listedRow) (map[string]*pb.Meta, error) {
	var reads errgroup.Group
	reads.SetLimit(listReads)
	parents := map[string]*pb.Meta{}
	for _, row := range rows {
		parents[row.stored] = row.state.Meta
	}
	var mu sync.Mutex
	unread := map[string]bool{}
	for _, row := range rows {
		if parent := row.state.GetMeta().GetForkOf(); parent != "" && parents[parent] == nil {
			unread[parent] = true
		}
	}
	for parent := range unread {
		reads.Go(func() error {
			state, _, err := s.state(ctx, parent)
			mu.Lock()
			defer mu.Unlock()
			parents[parent] = state.GetMeta()
			return err
		})
	}
	return parents, reads.Wait()
}

// followAlias puts the repository in the place of its alias. One that no longer counts stays if it is also a purged repository's row.
func (s *Server) followAlias(ctx context.Context, row *listedRow, listing inspect.Listing) error {
	stored := row.state.Meta.Naming.AliasOf
	state, head, err := s.Repos.Head(ctx, stored)
	if err != nil {
		row.state = nil
		return err
	} else if state.GetMeta().GetStorageId() == 0 || !protocol.HoldsName(state.Meta, row.name) && !protocol.IsBare(row.state.Meta) {
		return nil
	}
	row.name, row.size = protocol.PresentName(stored, state.Meta), nil
	row.stored, row.state = stored, &pb.State{Position: state.Position, Timelines: state.Timelines, Meta: state.Meta.CloneVT()}
	if !protocol.Exists(state) {
		return nil
	}
	if row.state.Meta.Head = head.Name; listing.Sizes && strings.HasPrefix(row.name, listing.Prefix) {
		if size, _, err := router.SizeBytes(ctx, s.Cluster, stored); err == nil {
			row.size = &inspect.Size{Bytes: size, Secret: protocol.StoresUnreadable(state.Meta)}
		}
	}
	return nil
}
