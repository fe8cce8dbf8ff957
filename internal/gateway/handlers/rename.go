package handlers

// A rename first points the new name to the repository with an alias, and then writes the name in the repository's own row.
// Only the second write counts, so a gateway that dies between the two leaves an alias that leads nowhere. See protocol/naming.go.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// A claim waits between one and two rivalsTime for another to finish, and looks every rivalsGap. Then it stops that one.
	// Without the wait, two renames to one name could keep stopping each other. Nothing but progress depends on it.
	rivalsTime, rivalsGap = time.Second, 50 * time.Millisecond
	// maxClaimWrites bounds the writes of one claim that others overtake.
	maxClaimWrites = 16
	// drawnBytes of random text follow protocol.DrawnMark.
	drawnBytes = 16
)

// errTaken is wrapped by the failure of a claim to a name that another repository has.
var errTaken = errors.New("the name is taken")

func (s *Server) renameRepo(c *call) error {
	asked, err := decode[types.RenameRequest](c)
	if err != nil {
		return err
	}
	name, err := s.newName(c, asked.Name)
	if err != nil {
		return err
	}
	state, head, err := s.headOf(c.Context(), c)
	old := protocol.PresentName(c.repo, state.GetMeta())
	mendsDeleted := undeletable(state) && name == old && c.admin() // Without its alias, no undelete or purge finds it.
	if err != nil {
		return err
	} else if !protocol.Exists(state) && !mendsDeleted {
		return errNoRepo
	} else if err := s.checkRename(c, state, name); err != nil {
		return err
	}
	removed, err := s.removedByRename(c, state, name, asked.SameOwner)
	if err != nil {
		return err
	}
	if name == old { // An earlier try may have died before the lease was over, or an alias may have been lost since.
		err = s.mendNames(c, state.Meta, name)
		time.Sleep(gateway.ReadLease)
	} else {
		state, err = s.rename(c, state, name, len(removed) > 0)
	}
	if errors.Is(err, errTaken) {
		return errNameTaken(name)
	} else if err != nil {
		return err
	}
	c.audit("repository renamed", "from", old, "to", name, "removed_settings", removed)
	c.route.Name = name
	c.tag(state)
	summary := s.describeWhole(c, state, head.GetName())
	summary.RemovedSettings = removed
	return reply(c, http.StatusOK, summary)
}

// newName returns the name that a rename asks for, if the caller may make a repository of it.
func (s *Server) newName(c *call, asked string) (string, error) {
	token, name, err := s.Access.Admit(c.Request, asked, auth.Create) // A forge's yes covers only the name that it was asked about.
	if err != nil {
		return "", err
	}
	_, unsent := protocol.CutUnsent(c.repo)
	switch err := checkNewName(name); {
	case err != nil:
		return "", err
	case unsent:
		return "", invalid("a fork of unsent pushes keeps its name")
	case !token.Allows(name, auth.Create):
		return "", fmt.Errorf("%w: this needs a token with create scope over %s too", auth.ErrForbidden, name)
	case token.GainsAdmin(c.route.Name, name) && !c.admin():
		return "", fmt.Errorf("%w: this would make the caller, or the maker of its token, the repository's admin, so it needs admin scope over %s too",
			auth.ErrForbidden, c.route.Name)
	}
	return name, nil
}

func checkNewName(name string) error {
	if _, reserved := protocol.CutUnsent(name); reserved {
		return invalid("invalid repository name: use only letters, digits and . _ - ~ /")
	} else if err := protocol.ValidRepoName(name); err != nil {
		return invalid("%v", err)
	}
	return nil
}

// checkRename refuses one that the repository's present state does not allow.
func (s *Server) checkRename(c *call, state *pb.State, name string) error {
	generation, err := c.generation()
	switch settings, freed := state.Meta.Settings, freedByRename(c.repo, state.Meta, name); {
	case err != nil:
		return err
	case generation != 0 && generation != state.Meta.Generation:
		return errGeneration
	case !c.admin() && (settings.GetBlocked() || settings.GetReadOnly()):
		return problem(http.StatusForbidden, "it takes admin scope over %s to rename it while it is blocked or read-only", c.route.Name)
	case !c.admin() && (settings.GetPreReceive().GetUrl() != "" || s.Hooks.Get().PreReceive.GetUrl() != ""):
		// A webhook may choose its rules by the name. The caller could rename the repository, push past them, and rename it back.
		return problem(http.StatusForbidden, "it takes admin scope over %s to rename it while a pre-receive webhook decides on its pushes", c.route.Name)
	case freed && s.Hooks.Get().PreReceive.GetUrl() != "" && !c.token.Allows(auth.Everything, auth.Admin):
		// The hook server finds a repository's own scripts under any of its names, so enough renames would shed them.
		return problem(http.StatusForbidden, "it has %d former names, and while the cluster has a pre-receive webhook only an admin of %s may give it another",
			protocol.MaxFormerNames, auth.Everything)
	case !c.admin() && freed:
		// The caller could rename it until a name that clones use is free, and put a fork there that has no protection.
		return problem(http.StatusForbidden, "it takes admin scope over %s to give it another new name, as it keeps only %d and the oldest would be free again",
			c.route.Name, protocol.MaxFormerNames)
	case !c.route.Moved() || name == c.route.Name:
		return nil
	}
	// The caller may not know of the last rename. But if the present name has lost its alias, only an old address can mend that.
	present, err := s.Names.Find(c.asker(), c.route.Name)
	if err == nil && present.Stored == c.repo {
		err = problem(http.StatusConflict, "%s is now named %s: rename that", c.route.Address, c.route.Name)
	}
	return err
}

// freedByRename reports whether a repository would lose one of its names.
func freedByRename(stored string, meta *pb.Meta, name string) bool {
	next := &pb.Meta{StorageId: meta.StorageId, Naming: protocol.Renamed(stored, meta, name)}
	return slices.ContainsFunc(protocol.AliasNames(meta), func(old string) bool { return !protocol.HoldsName(next, old) })
}

// mendNames writes each alias that a repository has lost, and gives up the former names that others have taken meanwhile.
func (s *Server) mendNames(c *call, meta *pb.Meta, present string) error {
	by, naming := protocol.Claimant{Stored: c.repo, Meta: meta}, protocol.NextNaming(meta)
	if err := s.claim(c, by, present); err != nil {
		return err
	} else if err := s.claimFormer(c, by, naming, func(string) bool { return true }); err != nil {
		return err
	} else if len(naming.Former) == len(meta.GetNaming().GetFormer()) {
		return nil
	}
	return s.writeNaming(c, c.repo, protocol.NamePush(meta, naming))
}

// claimFormer claims those of a Naming's former names that are in doubt, and takes out the ones that others have.
func (s *Server) claimFormer(c *call, by protocol.Claimant, naming *pb.Naming, inDoubt func(name string) bool) (err error) {
	naming.Former = slices.DeleteFunc(naming.Former, func(name string) bool {
		if !inDoubt(name) {
			return false
		}
		failure := s.claim(c, by, name)
		if !errors.Is(failure, errTaken) {
			err = cmp.Or(err, failure)
		}
		return failure != nil
	})
	return err
}

// rename returns the state that it leads to.
func (s *Server) rename(c *call, state *pb.State, name string, removesServers bool) (*pb.State, error) {
	by, naming := protocol.Claimant{Stored: c.repo, Meta: state.Meta}, protocol.Renamed(c.repo, state.Meta, name)
	if err := s.claimFormer(c, by, naming, s.mayHaveLostAlias); err != nil {
		return nil, err
	}
	push := protocol.NamePush(state.Meta, naming)
	// The old owner may add a webhook, or an admin a block, while the name is claimed.
	push.Generation, push.OldSettings = state.Meta.Generation, cmp.Or(state.Meta.Settings, &pb.Settings{})
	if removesServers {
		push.Meta.Settings = withoutServers(state.Meta.Settings)
	}
	room, err := s.claimRoomToAdopt(c, protocol.PresentName(c.repo, state.Meta), name)
	if err != nil {
		return nil, err
	}
	if err = s.claim(c, by, name); err == nil {
		push.Meta.Erased, err = s.erasedUnder(c, name)
	}
	if err != nil {
		room.End(false)
		return nil, err
	}
	answer, err := s.submit(c, push, nil)
	room.End(answer.Status == router.Unknown || answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED)
	if verdict := answer.Outcome.GetVerdict(); verdict == pb.Verdict_STALE || verdict == pb.Verdict_WRONG_GENERATION {
		return nil, gateway.ErrRenamed // It begins again with the new state.
	} else if _, err := written(push, answer, err); err != nil {
		return nil, err
	}
	renamed := state.CloneVT()
	renamed.Meta, renamed.Position = answer.Outcome.Meta, answer.Position
	return renamed, nil
}

// claim returns nil once a row may take a name, at the count that it had when it was read.
func (s *Server) claim(c *call, by protocol.Claimant, name string) error {
	if name == by.Stored && by.Meta.GetStorageId() != 0 {
		return nil
	}
	patience := time.Now().Add(rivalsTime + mathrand.N(rivalsTime))
	for writes := 0; writes < maxClaimWrites; {
		row, target, err := s.aliasAndTarget(c, name)
		if err != nil {
			return err
		}
		switch step := by.NextStep(name, row, target); {
		case step == protocol.NameTaken:
			return errTaken
		case step == protocol.NameClaimed:
			return nil
		case step == protocol.ClaimantChanged:
			return gateway.ErrRenamed
		case step == protocol.WriteAlias:
			alias := protocol.NamePush(row, by.Alias(row))
			alias.Meta.Erased = policy.ErasedUnder(name, row, target) // Nothing will lead from the name to that tombstone any more.
			writes, err = writes+1, s.writeNaming(c, name, alias)
		case time.Now().Before(patience):
			err = wake.After(c.Context(), rivalsGap)
		default:
			writes, err = writes+1, s.writeNaming(c, row.Naming.AliasOf, protocol.NamePush(target, protocol.NextNaming(target)))
		}
		if err != nil {
			return err
		}
	}
	return gateway.ErrRenamed
}

// aliasAndTarget reads the row under a name and then, if that is an alias, the one that it points to.
func (s *Server) aliasAndTarget(c *call, name string) (row, target *pb.Meta, _ error) {
	state, _, err := s.state(c.Context(), name)
	if row = state.GetMeta(); err != nil || !protocol.IsAlias(row) {
		return row, nil, err
	}
	state, _, err = s.state(c.Context(), row.Naming.AliasOf)
	return row, state.GetMeta(), err
}

// writeNaming makes a write that no client can notice. Whether it applies is left to the next read, so even an unknown outcome is only a refusal.
func (s *Server) writeNaming(c *call, row string, push *pb.Push) error {
	push.Pusher = c.token.Subject
	switch answer := s.Repos.Write(c.Context(), row, push, nil); answer.Status {
	case router.Decided:
		return nil
	case router.Refused:
		return answer.Err
	default:
		return fmt.Errorf("%w: the name could not be claimed, so nothing has changed: %s", router.ErrNoQuorum, answer.Err.Error())
	}
}

// nameFork has a push make the call's repository, which is new, in its parent's family. Before is the row under its name.
// If the name is not of that family, the fork is stored under one that is drawn for it.
func (s *Server) nameFork(c *call, before *pb.Meta, push *pb.Push) error {
	name, parent := c.route.Name, push.Meta.ForkOf
	if protocol.MayBeForkOf(name, parent) {
		return nil
	}
	start := protocol.FamilyOf(parent) + protocol.DrawnMark
	stored, row := start+strings.ToLower(rand.Text()[:drawnBytes]), (*pb.Meta)(nil)
	if len(stored) > protocol.MaxRepoNameBytes {
		return invalid("the parent was first stored under a name of over %d bytes, so it has no room for such a fork", protocol.MaxRepoNameBytes-len(protocol.DrawnMark)-drawnBytes)
	}
	// An earlier try, or one at the same time, has drawn a name already. Only one create can succeed there.
	if drawn := before.GetNaming().GetAliasOf(); strings.HasPrefix(drawn, start) {
		state, _, err := s.state(c.Context(), drawn)
		if err != nil {
			return err
		} else if meta := state.GetMeta(); meta.GetGeneration() == 0 || protocol.IsBare(meta) && !protocol.IsAlias(meta) {
			stored, row = drawn, meta
		}
	}
	push.Meta.Naming = &pb.Naming{Count: row.GetNaming().GetCount() + 1, Name: name}
	c.take(gateway.Route{Address: name, Stored: stored, Name: name, Found: true})
	return nil
}

// claimNames claims all that a push which creates a repository with a Naming needs. It leaves out the former names that others have now.
func (s *Server) claimNames(c *call, push *pb.Push) (err error) {
	naming := push.Meta.GetNaming()
	if push.Op != pb.Op_OP_CREATE || naming == nil {
		return nil
	}
	by := protocol.Claimant{Stored: c.repo, Meta: &pb.Meta{Naming: &pb.Naming{Count: naming.Count - 1}}}
	for _, name := range slices.Compact([]string{c.repo, cmp.Or(naming.Name, c.repo)}) {
		if err := s.claim(c, by, name); errors.Is(err, errTaken) && c.route.AsStored {
			return problem(http.StatusConflict, "another repository has the name %s: rename or purge that first", name)
		} else if errors.Is(err, errTaken) {
			return gateway.ErrRenamed // The call is then about that repository.
		} else if err != nil {
			return err
		}
	}
	if push.Meta.Erased, err = s.erasedUnder(c, cmp.Or(naming.Name, c.repo)); err != nil {
		return err
	}
	return s.claimFormer(c, by, naming, func(string) bool { return true })
}

// namingAtCreate returns the Naming of a push that makes a repository over a row, with the names of a Summary if it has any.
func namingAtCreate(stored string, row *pb.Meta, names []string) *pb.Naming {
	if len(names) == 0 && !protocol.IsAlias(row) {
		return nil
	}
	naming := &pb.Naming{}
	for _, name := range names {
		naming = protocol.Renamed(stored, &pb.Meta{Naming: naming}, name)
	}
	naming.Count = row.GetNaming().GetCount() + 1
	return naming
}
