package handlers

import (
	"context"

	"quorate/internal/api/types"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// EachFork calls each for the stored names in a family but its first, with tombstones. It may do so more than once for a name.
//
// Those that exist and those that are deleted are listed apart, so one that is undeleted between the two would be in neither.
// Each listing is therefore made twice.
func (s *Server) EachFork(ctx context.Context, family string, each func(name string, state *pb.State)) error {
	for _, deleted := range []bool{false, true, false, true} {
		listing := inspect.Listing{Prefix: family + "~", Limit: types.MaxRepoPage, Deleted: deleted}
		for more := true; more; more = listing.After != "" {
			var err error
			if listing.After, err = s.listPage(ctx, listing, nil, each); err != nil {
				return err
			}
		}
	}
	return nil
}
