package handlers

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// stageHead is a branch that no source has, as the default branch cannot be deleted.
const stageHead = branches + "quorate-stage"

// servesStage reports whether an endpoint takes a stage's name. The others would make it more than a stage.
func servesStage(path string) bool {
	return path == repoPath+"/-/rewinds" || path == repoPath+"/-/landings" || path == repoPath+"/-/remains"
}

// onStage returns the call as it would be to its repository's stage.
func (c *call) onStage() *call {
	stage := *c
	stage.repo, stage.Request = protocol.StageOf(c.repo), c.Clone(c.Context())
	stage.route.Stored, stage.route.Name = stage.repo, protocol.StageOf(c.route.Name)
	stage.Header.Del("If-Match")
	return &stage
}

// openStage makes the stage a fork of a repository that has references, or of the relative that is asked for, so that only what is new need be sent.
func (s *Server) openStage(c *call) error {
	request, err := decode[types.StageRequest](c)
	if err != nil {
		return err
	}
	format, err := parseFormat(request.ObjectFormat)
	if err != nil {
		return err
	}
	target, present, err := s.refsOf(c, "refs/", "", s.Repos.Limits().MaxUpdates, refs.FullSight)
	if err != nil {
		return err
	}
	own := protocol.OwnSettings(target.GetMeta())
	origin := protocol.StageOrigin{
		Source:  fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, request.Source, format, target.GetMeta().GetGeneration(), target.GetDigest()))),
		Storage: target.GetMeta().GetStorageId(), Owner: c.route.Name,
	}
	if c.route.AsStored {
		origin.Owner = protocol.OperatorsStage
	}
	meta := &pb.Meta{
		Format: format, Head: stageHead, Settings: &pb.Settings{PreReceive: own.PreReceive, HiddenFromFetch: own.HiddenFromFetch},
		Stage: origin.String(),
	}
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: meta}
	if request.ForkOf != "" || len(request.Updates) > 0 {
		if err := s.startFromRelative(c, request, target, push); err != nil {
			return err
		}
	} else if protocol.Exists(target) && len(present) > 0 && target.Meta.Format == format {
		meta.ForkOf, meta.ForkPosition = c.repo, target.Position
		push.Updates, _ = gateway.OneEntryOf(s.Repos.Limits(), protocol.UpdatesBetween(nil, present))
	}
	stage := c.onStage()
	state, _, err := s.state(c.Context(), stage.repo)
	if err != nil {
		return err
	}
	if left := state.GetMeta(); left.GetStage() != meta.Stage || !left.Settings.EqualVT(meta.Settings) {
		if protocol.Exists(state) {
			if err := s.destroyStage(c, left.Generation); err != nil {
				return err
			}
		}
		answer, err := s.submit(stage, push, nil)
		if verdict := answer.Outcome.GetVerdict(); verdict == pb.Verdict_EXISTS || verdict == pb.Verdict_MISSING_OBJECT {
			return errStageNotReady
		} else if _, err := written(push, answer, err); err != nil {
			return err
		}
		state = &pb.State{Meta: answer.Outcome.Meta}
	}
	return reply(c, http.StatusOK, types.Summary{Name: stage.route.Name, Generation: state.Meta.Generation, ObjectFormat: git.Format(format).String()})
}

// startFromRelative has push, which creates a stage, link a relative's packs and name some of their objects.
// It can name any, even a hidden one or one of a third relative. So only an admin of everything may ask for it.
func (s *Server) startFromRelative(c *call, request types.StageRequest, target *pb.State, push *pb.Push) error {
	if err := c.need(auth.Everything, auth.Admin); err != nil {
		return err
	}
	updates, err := parseUpdates(request.Updates)
	switch {
	case protocol.ValidRepoName(request.ForkOf) != nil || !protocol.MayBeForkOf(c.repo, request.ForkOf):
		return invalid("fork_of must name another repository of the same family")
	case err != nil:
		return err
	case target.GetMeta().GetStorageId() != 0 && !protocol.IsFork(target.Meta):
		return errNoFork
	}
	relative, _, err := s.state(c.Context(), request.ForkOf)
	if err != nil {
		return err
	} else if !protocol.Exists(relative) || relative.Meta.Format != push.Meta.Format { // A caller that tries again finds another.
		return errStageNotReady
	}
	push.Meta.ForkOf, push.Meta.ForkPosition = request.ForkOf, relative.Position
	push.Updates, _ = gateway.OneEntryOf(s.Repos.Limits(), updates)
	slices.SortFunc(push.Updates, func(a, b *pb.Update) int { return strings.Compare(a.Ref, b.Ref) })
	return nil
}

var errNoFork = problem(http.StatusConflict, "the repository is no fork, so it cannot take a stage that shares a relative's objects")

var errStageNotReady = problem(http.StatusServiceUnavailable, "another run, a repair or a prune has got in the way of the stage: try again")

func (s *Server) dropStage(c *call) error { return c.done(s.destroyStage(c, 0)) }

// destroyStage purges the stage, if there is one of that generation. Zero is any.
func (s *Server) destroyStage(c *call, generation uint64) error {
	push := &pb.Push{Op: pb.Op_OP_PURGE, Generation: generation}
	answer, err := s.submit(c.onStage(), push, nil)
	if verdict := answer.Outcome.GetVerdict(); err != nil || verdict == pb.Verdict_NO_REPOSITORY || verdict == pb.Verdict_WRONG_GENERATION {
		return err
	}
	return rejection(push, answer.Outcome)
}
