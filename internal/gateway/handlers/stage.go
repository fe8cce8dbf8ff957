package handlers

import (
	"crypto/sha256"
	"fmt"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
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
	stage.Header.Del("If-Match")
	return &stage
}

// openStage makes the stage a fork of a repository that has references, so that only what is new need be sent.
func (s *Server) openStage(c *call) error {
	request, err := decode[types.StageRequest](c)
	if err != nil {
		return err
	}
	format, err := parseFormat(request.ObjectFormat)
	if err != nil {
		return err
	}
	target, present, err := s.Repos.Refs(c.Context(), c.repo, "refs/", "", s.Repos.Limits().MaxUpdates, refs.FullSight)
	if err != nil {
		return err
	}
	own := protocol.OwnSettings(target.GetMeta())
	meta := &pb.Meta{
		Format: format, Head: stageHead, Settings: &pb.Settings{PreReceive: own.PreReceive, HiddenFromFetch: own.HiddenFromFetch},
		Stage: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, request.Source, format, target.GetMeta().GetGeneration(), target.GetDigest()))),
	}
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: meta}
	if protocol.Exists(target) && len(present) > 0 && target.Meta.Format == format {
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
	return reply(c, http.StatusOK, types.Summary{Name: stage.repo, Generation: state.Meta.Generation, ObjectFormat: request.ObjectFormat})
}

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
