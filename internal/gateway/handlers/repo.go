package handlers

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/visible"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	branches = "refs/heads/"
	// maxHeadBytes is small because HEAD travels with every state.
	maxHeadBytes = 1024
	// showTimeout bounds the wait for a quorum, without which show still describes the replicas.
	showTimeout = 2 * time.Second
	// publishLag is how long a replica on the live stream may take to publish what is committed.
	publishLag = 250 * time.Millisecond
)

// shown returns the position that clients see for a state.
func shown(state *pb.State) uint64 { return uint64(protocol.Shown(state)) }

// summarize describes a repository whose HEAD points to head. It names a hidden branch only to an admin.
func summarize(name string, state *pb.State, head string, admin bool) types.Summary {
	meta := state.GetMeta()
	if !admin && protocol.HidesFromReaders(meta.GetSettings(), head) {
		head = ""
	}
	summary := types.Summary{
		Name: name, Generation: meta.GetGeneration(), Head: types.EscapeRef(head),
		Position: shown(state), ObjectFormat: git.Format(meta.GetFormat()).String(),
		ForkOf: meta.GetForkOf(),
	}
	if meta.GetDeletedMs() != 0 {
		summary.Deleted, summary.Purged = time.UnixMilli(meta.DeletedMs).UTC(), meta.StorageId == 0
	}
	return summary
}

func (s *Server) state(ctx context.Context, repo string) (*pb.State, router.Place, error) {
	return router.Current(ctx, s.Cluster, repo)
}

var errDeleted = problem(http.StatusConflict,
	"a deleted repository has this name: bring it back with `quorate repo undelete`, or free the name with `quorate repo purge`, which destroys it")

func undeletable(state *pb.State) bool {
	return !protocol.Exists(state) && state.GetMeta().GetStorageId() != 0
}

func (s *Server) createRepo(c *call) error {
	request, err := decode[types.CreateRequest](c)
	if err != nil {
		return err
	}
	if err := checkNewName(c.repo); err != nil {
		return err
	}
	meta := &pb.Meta{Settings: &pb.Settings{}}
	meta.Head, err = c.head(cmp.Or(request.DefaultBranch, "main"))
	if err != nil {
		return err
	}
	if meta.Format, err = parseFormat(request.ObjectFormat); err != nil {
		return err
	}
	if request.ForkOf != "" {
		end, err := s.forking.take(c.Context(), c.route.Name, s.Repos.Limits().QueueTime.Duration)
		if err != nil {
			return err
		}
		defer end()
		endLoan, err := s.Limits.Borrow(c.Context(), c.route.Name)
		if err != nil {
			return err
		}
		defer endLoan()
	}
	// The replicas check this too. Asking first spares a fork the reading of its parent.
	before, _, err := s.stateOf(c)
	if err != nil || undeletable(before) {
		return cmp.Or[error](err, errDeleted)
	}
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: meta}
	if request.ForkOf != "" || request.ForkRefs != "" {
		if err := s.startFromParent(c, request, push); err != nil && !protocol.Exists(before) {
			return s.fence(c, push.Op, err)
		} else if err != nil {
			return err
		}
	}
	if err := s.startSettings(c, request, meta); err != nil {
		return err
	}
	if request.ForkOf != "" {
		if err := s.inheritPast(c.Context(), push); err != nil {
			return err
		}
	}
	meta.Naming = namingAtCreate(c.repo, before.GetMeta(), nil)
	if request.ForkOf != "" && protocol.Exists(before) && !protocol.MayBeForkOf(c.repo, meta.ForkOf) {
		return errNoForkOf(request.ForkOf)
	} else if request.ForkOf != "" && !protocol.Exists(before) {
		if err := s.nameFork(c, before.GetMeta(), push); err != nil {
			return err
		}
	}
	answer, err := s.submit(c, push, nil)
	if err != nil {
		return err
	}
	status, position, state := http.StatusCreated, answer.Shown, &pb.State{Meta: answer.Outcome.Meta}
	head := &pb.Ref{Name: protocol.HeadAmong(meta, namesOf(push.Updates))}
	verdict := answer.Outcome.Verdict
	if verdict == pb.Verdict_INVALID && request.ForkOf != "" && protocol.Exists(before) { // Its parent has outgrown the limits since.
		verdict = pb.Verdict_EXISTS
	}
	switch verdict {
	case pb.Verdict_EXISTS:
		status = http.StatusOK
		state, head, err = s.headOf(c.Context(), c)
		position = protocol.Shown(state)
		if err == nil && !protocol.Exists(state) {
			return errDeleted
		}
		if err == nil && request.ForkOf != "" && meta.ForkOf != state.Meta.ForkOf {
			return errNoForkOf(request.ForkOf)
		}
	case pb.Verdict_MISSING_OBJECT:
		return errParentNotReady
	default:
		err = rejection(push, answer.Outcome)
	}
	if err != nil {
		return err
	}
	c.tag(state)
	summary := c.describe(c.repo, state, head.Name)
	if summary.ForkOf != "" && request.ForkOf == "" {
		summary = s.describeWhole(c, state, head.Name)
	} else if summary.ForkOf != "" {
		summary.ForkOf = request.ForkOf
	}
	summary.Position = uint64(position)
	return reply(c, status, summary)
}

func errNoForkOf(parent string) error {
	return problem(http.StatusConflict, "the repository exists, and is not a fork of %s", parent)
}

func parseFormat(name string) (pb.ObjectFormat, error) {
	switch name {
	case "", git.SHA1.String():
		return pb.ObjectFormat_SHA1, nil
	case git.SHA256.String():
		return pb.ObjectFormat_SHA256, nil
	}
	return 0, invalid(`object_format must be "sha1" or "sha256"`)
}

func namesOf(updates []*pb.Update) (names []string) {
	for _, u := range updates {
		names = append(names, u.Ref)
	}
	return names
}

// head returns the full name of a branch, which may be given in full.
func (c *call) head(branch string) (string, error) {
	name, err := c.refName("default_branch", branch)
	if err != nil {
		return "", err
	}
	short := strings.TrimPrefix(name, branches)
	if !git.ValidRefName(branches+short) || short == "HEAD" || short[0] == '-' || len(short) > maxHeadBytes {
		return "", invalid("default_branch is not a valid branch name")
	}
	if branches+short == protocol.RestoringHead {
		return "", invalid("that default_branch is reserved, as it marks an unfinished restore")
	}
	return branches + short, nil
}

// refName reads part of a reference's name in a setting. With an invisible character it would not match what its author meant.
func (c *call) refName(field, text string) (string, error) {
	if err := visible.Check(text); err != nil && !c.transfer() {
		return "", invalid(`%s %v: remove it or, if the reference has it too, write its bytes as \xNN`, field, err)
	}
	return types.UnescapeRef(text), nil
}

// tag gives the value that If-Match takes.
func (c *call) tag(state *pb.State) {
	c.w.Header().Set("ETag", fmt.Sprintf(`"%d"`, state.GetMeta().GetGeneration()))
}

func (s *Server) deleteRepo(c *call) error {
	push := &pb.Push{Op: pb.Op_OP_DELETE, Meta: &pb.Meta{Owed: true}}
	if err := s.holdToSettings(c, push); err != nil {
		return err
	}
	answer, err := s.decide(c, push, nil)
	if answer.Outcome.GetVerdict() == pb.Verdict_STALE {
		return problem(http.StatusConflict, "it was not deleted, as its settings have just changed: try again")
	}
	_, err = written(push, answer, err)
	return c.done(err)
}

func (s *Server) undeleteRepo(c *call) error { return s.perform(c, pb.Op_OP_UNDELETE) }
func (s *Server) purgeRepo(c *call) error    { return s.destroy(c, &pb.Push{Op: pb.Op_OP_PURGE}) }

// destroy carries out a purge or a prune. The stage goes first, as it may have any of the repository's objects.
func (s *Server) destroy(c *call, push *pb.Push) error {
	meant, err := c.generation()
	var state *pb.State
	if err == nil && meant != 0 {
		state, _, err = s.stateOf(c)
	}
	if err == nil {
		err = s.look(c)
	}
	if err == nil && meant == state.GetMeta().GetGeneration() { // Otherwise the write is refused, or gets its key's first answer.
		err = s.destroyStage(c, 0)
	}
	if err == nil && push.Op == pb.Op_OP_PRUNE && s.ForgetLocks != nil {
		if err := s.ForgetLocks(c.Context(), c.route); err != nil { // It is a write, and a prune must work on full disks too.
			slog.Warn("this prune leaves the room of released locks to the next", "repo", c.repo, "error", err)
		}
	}
	if err == nil {
		var answer router.Answer
		answer, err = s.decide(c, push, nil)
		if answer.Outcome.GetVerdict() == pb.Verdict_OVERTAKEN && c.Header.Get(types.VersionHeader) != "" {
			return errOvertaken
		}
		_, err = written(push, answer, err)
	}
	if err == nil && push.Op == pb.Op_OP_PRUNE && s.PruneFiles != nil {
		err = s.PruneFiles(c.Context(), c.route)
	}
	return c.done(err)
}

// perform carries out an operation that takes no arguments.
func (s *Server) perform(c *call, op pb.Op) error {
	_, err := s.write(c, &pb.Push{Op: op})
	return c.done(err)
}

func (s *Server) showRepo(c *call) error {
	ctx, cancel := context.WithTimeout(c.Context(), showTimeout)
	defer cancel()
	state, head, doubt := s.headOf(ctx, c)
	if errors.Is(doubt, gateway.ErrRenamed) {
		return doubt
	} else if doubt == nil && !protocol.Exists(state) {
		return errNoRepo
	}
	inspection, err := s.inspect(c.Context(), c.repo, state.GetPosition())
	if err != nil {
		return err
	}
	repo := types.Repo{Quorum: doubt == nil, Coordinator: inspection.Coordinator}
	if size, _, err := router.SizeBytes(ctx, s.Cluster, c.repo); err == nil {
		repo.SizeBytes = &size
	}
	least, config := state.GetPosition(), s.Map.Config(s.Map.Group(c.repo))
	for _, r := range inspection.Replicas {
		if doubt != nil && r.State.GetPosition() > state.GetPosition() {
			state = r.State
		}
		replica := describeReplica(config, r.Node, r.State)
		if r.Down {
			replica.State = types.Down
		} else if r.Stale || r.State.GetPosition() < least {
			replica.State = types.Stale
		}
		repo.Replicas = append(repo.Replicas, replica)
	}
	if err := c.route.Check(state); err != nil || !protocol.Exists(state) {
		return cmp.Or(err, doubt)
	}
	slices.SortFunc(repo.Replicas, func(a, b types.Replica) int { return strings.Compare(a.Node, b.Node) })
	if branch := cmp.Or(head.GetName(), state.Meta.Head); doubt == nil {
		repo.Summary = s.describeWhole(c, state, branch)
	} else {
		repo.Summary = c.describe(c.repo, state, branch)
		repo.ForkOf = "" // Its parent's present name is not known.
	}
	repo.Position = uint64(protocol.ShownIn(config, state)) // Without a quorum it may owe a reset.
	if !c.admin() {
		leaveOutSums(&repo, state.Meta)
	}
	c.tag(state)
	return reply(c, http.StatusOK, repo)
}

// leaveOutSums removes what is summed over things that a reader may not see. A digest would confirm a guess at a
// hidden reference. A size would confirm one at an object, as it does not grow when that is pushed again.
func leaveOutSums(repo *types.Repo, meta *pb.Meta) {
	if protocol.StoresUnreadable(meta) {
		repo.SizeBytes = nil
	}
	if len(meta.Settings.GetHiddenFromFetch()) > 0 || meta.Settings.GetBlocked() {
		for i := range repo.Replicas {
			repo.Replicas[i].Digest = ""
		}
	}
}

func describeReplica(config *pb.Config, node string, state *pb.State) types.Replica {
	return types.Replica{Node: node, State: types.Current, Position: uint64(protocol.ShownIn(config, state)), Digest: hex.EncodeToString(state.GetDigest())}
}

// inspect gives replicas that think themselves current a moment to reach position.
func (s *Server) inspect(ctx context.Context, repo string, position uint64) (router.Inspection, error) {
	lagging := func(r router.Replica) bool { return !r.Down && !r.Stale && r.State.GetPosition() < position }
	for pause := publishLag / 64; ; pause *= 2 {
		inspection, err := s.Cluster.Inspect(ctx, repo)
		if err != nil || pause >= publishLag || !slices.ContainsFunc(inspection.Replicas, lagging) {
			return inspection, err
		}
		time.Sleep(pause)
	}
}
