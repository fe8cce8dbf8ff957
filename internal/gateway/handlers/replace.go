package handlers

import (
	"cmp"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// maxOvertaken is how often a forced replacement lets other writes get ahead of it. It then blocks the repository.
	maxOvertaken = 4
	// maxCarriedBytes is what one replacement adds to the branches' Rewinds, and again to their rows of landings, at most.
	maxCarriedBytes = 8 << 20
)

var (
	errTargetChanged = problem(http.StatusPreconditionFailed, "the repository has changed since it was read")
	errOtherFamily   = invalid("fork_of must name another repository of the same family")
	errStageChanged  = problem(http.StatusPreconditionFailed, "the stage is gone, or does not have the references of that digest")
)

// replacement is a request to replace a repository's contents (rule 21).
type replacement struct {
	types.ReplaceRequest
	meta   *pb.Meta
	digest []byte
	// stage is nil if the repository is to keep its references. Otherwise refs and rows are the stage's.
	stage *pb.Staging
	refs  []*pb.Ref
	rows  []*pb.Consumed
	// linked is the storage id whose packs the stage began with, if those were the repository's own.
	linked *uint64
}

func (s *Server) replaceRepo(c *call) error {
	r, err := s.readReplacement(c)
	if err != nil {
		return err
	}
	for overtaken := 0; overtaken <= maxOvertaken; overtaken++ {
		push, err := s.replacing(c, r)
		if err != nil {
			return err
		}
		if overtaken == maxOvertaken {
			push.Updates, push.Replace.Unfinished, push.Replace.AtAnyState = nil, true, true
		}
		answer, err := s.submit(c, push, nil)
		switch verdict := answer.Outcome.GetVerdict(); {
		case err != nil:
			return err
		case verdict == pb.Verdict_STALE:
			continue
		case verdict == pb.Verdict_MISSING_OBJECT:
			return errStageNotReady
		case verdict != pb.Verdict_ACCEPTED:
			return rejection(push, answer.Outcome)
		}
		if r.stage != nil && !push.Replace.Unfinished {
			_ = s.destroyStage(c, r.stage.Generation) // The replacement holds either way, and a stage expires.
		}
		return reply(c, http.StatusOK, types.Replaced{Generation: answer.Outcome.Meta.Generation, Finished: !push.Replace.Unfinished})
	}
	return errTargetChanged
}

func (s *Server) readReplacement(c *call) (r replacement, err error) {
	if r.ReplaceRequest, err = decode[types.ReplaceRequest](c); err != nil {
		return r, err
	}
	r.meta = &pb.Meta{Head: branches + "main", Settings: &pb.Settings{}}
	if r.meta.Format, err = parseFormat(r.ObjectFormat); err != nil {
		return r, err
	}
	switch r.digest, err = hex.DecodeString(r.Digest); {
	case err != nil:
		return r, invalid("digest is not hexadecimal")
	case r.AfterPosition > protocol.MaxJump:
		return r, invalid("after_position must be at most %d", uint64(protocol.MaxJump))
	case len(r.Names) > 0 && !c.route.AsStored, len(r.Names) > protocol.MaxFormerNames+2, slices.ContainsFunc(r.Names, func(name string) bool { return checkNewName(name) != nil }):
		return r, invalid("names needs the header %s, and at most %d valid names", types.StoredNamesHeader, protocol.MaxFormerNames+2)
	case r.ForkOf != "":
		if r.meta.ForkOf, err = s.parentOfReplacement(c, r.ForkOf); err != nil {
			return r, err
		}
	}
	if err := c.applyPatch(r.meta, r.Settings); err != nil || r.Stage == 0 {
		return r, err
	}
	name := protocol.StageOf(c.repo)
	stage, staged, err := s.Repos.Refs(c.Context(), name, "refs/", "", math.MaxInt, refs.FullSight)
	if err != nil {
		return r, err
	}
	if !protocol.Exists(stage) || stage.Meta.Generation != r.Stage || stage.Meta.Format != r.meta.Format || !protocol.SameDigest(stage.Digest, r.digest) {
		return r, errStageChanged
	}
	origin := protocol.OriginOfStage(stage.Meta)
	if !c.token.Allows(cmp.Or(origin.Owner, c.route.Name), auth.Admin) {
		return r, errStageChanged
	} else if stage.Meta.ForkOf == c.repo {
		r.linked = &origin.Storage
	}
	r.stage, r.refs = &pb.Staging{Generation: r.Stage, Position: stage.Position}, staged
	if protocol.SharesWithRelative(c.repo, stage.Meta) {
		r.meta.ForkDonor, r.meta.ForkPosition = stage.Meta.ForkOf, stage.Meta.ForkPosition
	}
	r.rows, err = s.allRows(c.Context(), name, stage.Consumed.GetCount())
	return r, err
}

// parentOfReplacement returns the stored name of a parent, or "" if the caller may not read it. The repository then shares no objects.
func (s *Server) parentOfReplacement(c *call, name string) (string, error) {
	if protocol.ValidRepoName(name) != nil {
		return "", errOtherFamily
	}
	parent, hidden, err := s.Names.Follow(c.asker(), s.guess(c, name).Outdated(), auth.Read) // No state of it is read later.
	switch {
	case err != nil:
		return "", err
	case !protocol.MayBeForkOf(c.repo, parent.Stored):
		return "", errOtherFamily
	case hidden || !c.token.Allows(parent.Name, auth.Read):
		return "", nil
	}
	return parent.Stored, nil
}

// keepingTables returns the replacement of a repository that has the present references. Each table that it has stays as it is,
// whatever the caller has staged: users upload files and take locks while a stage is filled, and every row was confirmed.
// The entry applies only to the state that was listed, so no row comes between. Only a table that it lacks is the stage's.
func (r replacement) keepingTables(present []*pb.Ref) replacement {
	if r.stage == nil {
		return r
	}
	digest, staged := protocol.ParseDigest(r.digest), slices.Clone(r.refs)
	for _, table := range present {
		if !protocol.IsTable(table.Name) {
			continue
		}
		at, found := slices.BinarySearchFunc(staged, table.Name, func(ref *pb.Ref, name string) int { return strings.Compare(ref.Name, name) })
		if !found {
			staged = slices.Insert(staged, at, nil)
		}
		digest.Change(table.Name, staged[at].GetId(), table.Id)
		staged[at] = table
	}
	r.digest, r.refs = digest.Bytes(), staged
	return r
}

// versionOf is empty for a name never used, which may have entries that changed nothing.
func versionOf(state *pb.State) string {
	if state.GetMeta().GetGeneration() == 0 || protocol.IsBare(state.Meta) {
		return ""
	}
	return hex.EncodeToString(state.Id)
}

// replacing returns the push that takes the repository from its present state to the replacement, or as far as one entry can.
func (s *Server) replacing(c *call, r replacement) (*pb.Push, error) {
	state, present, err := s.refsOf(c, "refs/", "", math.MaxInt, refs.FullSight)
	if err != nil {
		return nil, err
	}
	r = r.keepingTables(present)
	generation, err := c.generation()
	switch forced := r.Force && protocol.Exists(state); {
	case err != nil:
		return nil, err
	case generation != 0 && generation != state.GetMeta().GetGeneration():
		return nil, errGeneration
	case !forced && r.Version != versionOf(state), r.stage == nil && !protocol.SameDigest(state.GetDigest(), r.digest):
		return nil, errTargetChanged
	case r.linked != nil && (*r.linked == 0 || *r.linked != state.GetMeta().GetStorageId()):
		// A fork's stage that outlasts its purge still has the parent's packs, which a plain repository would show whole.
		return nil, errStageChanged
	case state.GetMeta().GetStorageId() != 0 && state.Meta.Format != r.meta.Format:
		return nil, problem(http.StatusConflict, "the repository has another object format: purge it first")
	}
	isFork := protocol.IsFork(r.meta)
	if state.GetMeta().GetStorageId() != 0 {
		isFork = protocol.IsFork(state.Meta)
	}
	if r.meta.ForkDonor != "" && !isFork { // Any other repository would show all that the donor's packs hold.
		return nil, errNoFork
	}
	if s.wasTransferredSince(c, r.Names, state.GetMeta()) {
		r.meta = r.meta.CloneVT()
		r.meta.Settings = withoutServers(r.meta.Settings)
	}
	merged := policy.RestoredSettings(state.GetMeta(), r.meta.Settings)
	if merged.SizeVT() > maxSettingsBytes || len(merged.Protections) > types.MaxPage {
		return nil, invalid("the settings would be larger than %d bytes, or have over %d rules", maxSettingsBytes, types.MaxPage)
	}
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: r.meta.CloneVT(), Staging: r.stage, Replace: &pb.Replace{At: protocol.ContentsID(state), Digest: r.digest}}
	if r.AfterPosition != 0 {
		push.NewTimeline = protocol.NewReset(rand.Uint64(), time.Now(), protocol.Position(r.AfterPosition))
	}
	var added []*pb.Rewinds
	if state.GetMeta().GetStorageId() == 0 { // One that exists keeps its names, or an old backup would undo a transfer.
		push.Meta.Naming = namingAtCreate(c.repo, state.GetMeta(), r.Names)
	} else {
		push.Op, push.OldSettings = pb.Op_OP_UNDELETE, cmp.Or(state.Meta.Settings, &pb.Settings{})
		if protocol.Exists(state) {
			push.Op, push.Generation, push.Meta.Owed = pb.Op_OP_CONFIGURE, state.Meta.Generation, true
		}
		if added, err = s.newlyWatched(c, state, &pb.Meta{Head: r.meta.Head, Settings: merged}); err != nil {
			return nil, err
		}
	}
	switch {
	case protocol.SameDigest(state.GetDigest(), r.digest):
	case push.Op == pb.Op_OP_UNDELETE: // Nobody can list its references until then.
		push.Replace.Unfinished = true
	default:
		push.Updates, push.Replace.Unfinished = gateway.OneEntryOf(s.Repos.Limits(), protocol.UpdatesBetween(present, r.refs))
	}
	rewinds, err := s.lackedRewinds(c, state, r.stage, added)
	if err != nil {
		return nil, err
	}
	push.Rewinds = oneEntryOfRewinds(rewinds, added)
	rows, err := s.lackedRows(c.Context(), c.repo, r.rows)
	for size := 0; len(rows) > 0 && size < maxCarriedBytes; rows = rows[1:] {
		push.Consumed, size = append(push.Consumed, rows[0]), size+rows[0].SizeVT()
	}
	push.Replace.Unfinished = push.Replace.Unfinished || len(push.Rewinds) < len(rewinds) || len(rows) > 0
	return push, err
}

// oneEntryOfRewinds returns the first of those that are lacked, and all that have a branch of added: after one entry, nothing shows what was watched before.
func oneEntryOfRewinds(lacked, added []*pb.Rewinds) (carried []*pb.Rewinds) {
	size := 0
	for _, rewinds := range lacked {
		if size < maxCarriedBytes || slices.ContainsFunc(added, func(r *pb.Rewinds) bool { return r.Ref == rewinds.Ref }) {
			carried, size = append(carried, rewinds), size+rewinds.SizeVT()
		}
	}
	return carried
}

// errOverOneEntry ends a search that has found enough.
var errOverOneEntry = errors.New("over one entry")

// lackedRewinds returns, in order, what a repository has yet to remember of a stage's Rewinds, and of some others.
// It leaves out later ones of the stage's once it has more than one entry holds.
func (s *Server) lackedRewinds(c *call, state *pb.State, stage *pb.Staging, added []*pb.Rewinds) ([]*pb.Rewinds, error) {
	lacked, size, hasSaved := map[string]*pb.Rewinds{}, 0, false
	for _, more := range added {
		lacked[more.Ref] = protocol.JoinRewinds(lacked[more.Ref], more)
	}
	present := protocol.RewindsPages(func(after string) (page []*pb.Rewinds, err error) {
		if state.GetMeta().GetStorageId() != 0 {
			_, page, err = router.ReadRewinds(c.Context(), s.Cluster, c.repo, &pb.ReadRewinds{After: after})
		}
		return page, err
	}).Finder()
	dropIfPresent := func(ref string) error { // An earlier entry may have carried it.
		had, err := present(ref)
		if had != nil && protocol.HasRewinds(had, lacked[ref]) {
			delete(lacked, ref)
		}
		return err
	}
	err := s.stagedRewinds(c, stage).Each(func(page []*pb.Rewinds) error {
		for _, more := range page {
			hasSaved, lacked[more.Ref] = true, protocol.JoinRewinds(lacked[more.Ref], more)
			if err := dropIfPresent(more.Ref); err != nil {
				return err
			}
			if lacked[more.Ref] != nil && size >= maxCarriedBytes {
				return errOverOneEntry
			}
			size += lacked[more.Ref].SizeVT()
		}
		return nil
	})
	if errors.Is(err, errOverOneEntry) {
		err = nil
	}
	for _, more := range added {
		if hasSaved && err == nil && lacked[more.Ref] != nil {
			err = dropIfPresent(more.Ref)
		}
	}
	return slices.SortedFunc(maps.Values(lacked), func(a, b *pb.Rewinds) int { return strings.Compare(a.Ref, b.Ref) }), err
}

// stagedRewinds returns those of a stage, which may be nil.
func (s *Server) stagedRewinds(c *call, stage *pb.Staging) protocol.RewindsPages {
	return func(after string) ([]*pb.Rewinds, error) {
		if stage == nil {
			return nil, nil
		}
		state, page, err := router.ReadRewinds(c.Context(), s.Cluster, protocol.StageOf(c.repo), &pb.ReadRewinds{After: after})
		if err == nil && (!protocol.Exists(state) || state.Meta.Generation != stage.Generation) {
			return nil, errStageChanged
		}
		return page, err
	}
}
