package handlers

// Nodes list rows by their stored names. In a listing by present names an alias stands for its repository, at the cost of a read.

import (
	"cmp"
	"context"
	"errors"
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
		if parents, err = s.followAliases(c.Context(), listing, rows); err != nil && omitted == nil {
			return "", err
		} else if err != nil {
			omitted()
		}
	}
	for _, row := range rows {
		if row.state == nil || protocol.IsBare(row.state.Meta) || protocol.Exists(row.state) == listing.Deleted {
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

// followAliases gives each row the repository that has its name now, and returns the rows of their parents. After an error it leaves some out.
func (s *Server) followAliases(ctx context.Context, listing inspect.Listing, rows []listedRow) (map[string]*pb.Meta, error) {
	var reads errgroup.Group
	reads.SetLimit(listReads)
	for i := range rows {
		if row := &rows[i]; row.state.Meta.GetNaming().GetName() != "" {
			row.state = nil
		} else if protocol.IsAlias(row.state.Meta) {
			reads.Go(func() error { return s.followAlias(ctx, row, listing) })
		}
	}
	err := reads.Wait()
	parents := map[string]*pb.Meta{}
	for _, row := range rows {
		if row.state != nil {
			parents[row.stored] = row.state.Meta
		}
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
	return parents, errors.Join(err, reads.Wait())
}

func (s *Server) followAlias(ctx context.Context, row *listedRow, listing inspect.Listing) error {
	stored := row.state.Meta.Naming.AliasOf
	state, head, err := s.Repos.Head(ctx, stored)
	if err != nil || protocol.HoldsName(state.GetMeta(), row.name) {
		row.state, row.size = nil, nil
	}
	if err != nil || protocol.NameIn(state.GetMeta()) != row.name {
		return err
	}
	row.stored, row.state = stored, &pb.State{Position: state.Position, Timelines: state.Timelines, Meta: state.Meta.CloneVT()}
	if !protocol.Exists(state) {
		return nil
	}
	if row.state.Meta.Head = head.Name; listing.Sizes {
		if size, _, err := router.SizeBytes(ctx, s.Cluster, stored); err == nil {
			row.size = &inspect.Size{Bytes: size, Secret: protocol.StoresUnreadable(state.Meta)}
		}
	}
	return nil
}
