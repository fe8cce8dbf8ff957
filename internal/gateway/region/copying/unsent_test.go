package copying

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// history is a cluster that has only "app", which has no references left.
type history struct {
	router.Cluster
	state   *pb.State
	entries []*pb.Entry
}

func (h *history) add(push *pb.Push) {
	entry, next := protocol.NextEntry(h.state, []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: push.Meta}}}, 1)
	h.state, h.entries = next, append(h.entries, entry)
}

func (h *history) Locate(_ context.Context, repo string, _ *pb.Read) (router.Place, error) {
	if repo != "app" {
		return router.Place{Repo: repo}, nil
	}
	return router.Place{Repo: repo, Position: h.state.Position}, nil
}

func (h *history) Read(_ context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	if place.Repo != "app" {
		return new(pb.Reading), nil
	}
	return &pb.Reading{State: h.state, Entries: h.entries[read.GetEntries().GetAfter():]}, nil
}

func (h *history) Refs(context.Context, reads.Source) (*pb.State, []*pb.Ref, error) {
	return h.state, nil, nil
}

func (h *history) attemptAt(t *testing.T) *attempt {
	c := attemptAt("east", h.state, "west", new(pb.State), 2)
	c.Copier, c.ctx, c.place = &Copier{Parts: &Parts{Cluster: h, Lister: h}}, t.Context(), router.Place{Repo: "app", Position: h.state.Position}
	return c
}

// withDeletedBranch returns the history of a repository that is deleted too, so that no cache of references is asked.
func withDeletedBranch(branch *pb.Ref) *history {
	h := new(history)
	h.add(&pb.Push{Meta: &pb.Meta{Generation: 2, StorageId: 2, DeletedMs: 1}})
	h.add(&pb.Push{Updates: []*pb.Update{{Ref: branch.Name, New: branch.Id}}})
	h.add(&pb.Push{Updates: []*pb.Update{{Ref: branch.Name, Old: branch.Id}}})
	return h
}

func TestAnUnsentForkKeepsItsNameWhileACopyAddsRows(t *testing.T) {
	h := withDeletedBranch(&pb.Ref{Name: "refs/heads/topic", Id: bytes.Repeat([]byte{1}, 20)})
	for range 3 {
		fork, err := h.attemptAt(t).unsentFork()
		require.NoError(t, err)
		require.Equal(t, "app~unsent@3", fork.repo)
		h.add(&pb.Push{Meta: h.state.Meta, Replace: &pb.Replace{Verbatim: true}})
	}
}
