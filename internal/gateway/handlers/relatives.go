package handlers

// Relatives share objects and files, so an erasure must look in each. After a rename their names no longer show that they are related.

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/protocol"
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
			if listing.After, err = s.listPage(ctx, listing, each); err != nil {
				return err
			}
		}
	}
	return nil
}

// lastStateOf is stateOf for a call that follows a purge. That frees the name, but the call means the repository that had it.
func (s *Server) lastStateOf(c *call) (*pb.State, error) {
	state, _, err := s.stateOf(c)
	if purged := c.route.Purged; err == nil && purged != "" {
		c.take(gateway.Route{Address: c.route.Address, Stored: purged, Name: c.route.Name, Found: true, AsStored: true})
		if state, _, err = s.stateOf(c); state.GetMeta().GetStorageId() != 0 && !protocol.IsStage(purged) {
			err = cmp.Or(err, gateway.ErrRenamed)
		}
	}
	return state, err
}

func (s *Server) listRelatives(c *call) error {
	if _, err := s.lastStateOf(c); err != nil {
		return err
	}
	names, err := s.RenamedRelatives(c.Context(), c.repo, c.route.Name)
	if err != nil {
		return err
	}
	staged, unreachable, err := s.stagesAround(c)
	if err != nil {
		return err
	}
	relatives := types.Relatives{StoredName: c.repo, Others: unreachable}
	administered := func(all []string) []string {
		own := slices.DeleteFunc(append([]string{}, all...), func(name string) bool { return !c.token.Allows(name, auth.Admin) })
		relatives.Others = relatives.Others || len(own) < len(all)
		return own
	}
	relatives.Names, relatives.Staged = administered(names), administered(staged)
	return reply(c, http.StatusOK, relatives)
}

// stagesAround looks at the stages in the families of a repository's two names, but for its own. It returns the names of those that
// have no repository, as no listing of repositories leads to them. It also reports whether any is beyond the caller's reach,
// and would so pass for absent: one that was opened for another owner, or whose name leads to a renamed repository by now.
func (s *Server) stagesAround(c *call) (names []string, unreachable bool, _ error) {
	isOperator := c.token.Allows(auth.Everything, auth.Admin)
	for _, family := range slices.Compact([]string{protocol.FamilyOf(c.repo), protocol.FamilyOf(c.route.Name)}) {
		listing := inspect.Listing{Prefix: family + "~", Limit: types.MaxRepoPage, Stages: true}
		for more := true; more; more = listing.After != "" {
			var targets []string
			var err error
			listing.After, err = s.listPage(c.Context(), listing, func(row string, state *pb.State) {
				if target, isStage := protocol.CutStage(row); isStage && target != c.repo {
					owner := protocol.OriginOfStage(state.GetMeta()).Owner
					targets, unreachable = append(targets, target), unreachable || owner != "" && !c.token.Allows(owner, auth.Admin)
				}
			})
			for i := 0; i < len(targets) && err == nil; i++ {
				var state *pb.State
				state, _, err = s.state(c.Context(), targets[i])
				unreachable = unreachable || protocol.IsAlias(state.GetMeta()) && !isOperator
				if state.GetMeta().GetStorageId() == 0 && targets[i] != c.route.Name {
					names = append(names, targets[i])
				}
			}
			if err != nil {
				return nil, false, err
			}
		}
	}
	return names, unreachable, nil
}

// RenamedRelatives returns the present names of a repository's relatives, even deleted or purged ones,
// but for those that its own present name would lead one to expect.
func (s *Server) RenamedRelatives(ctx context.Context, stored, name string) (names []string, _ error) {
	family := protocol.FamilyOf(stored)
	add := func(row string, state *pb.State) {
		meta := state.GetMeta()
		theirs := cmp.Or(meta.GetNaming().GetName(), row)
		if row != stored && meta.GetGeneration() != 0 && !protocol.IsBare(meta) && protocol.FamilyOf(theirs) != protocol.FamilyOf(name) {
			names = append(names, theirs)
		}
	}
	root, _, err := s.state(ctx, family)
	if add(family, root); err == nil {
		err = s.EachFork(ctx, family, add)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
