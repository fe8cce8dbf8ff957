package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// The vote on a push shows that a commit is whole, and not that it is the one asked for. Stock Git does not hash
// what it reads, so from a damaged pack it can make a whole but wrong merge. Two replicas must therefore compute
// the same id before the API commits it. So must they a refusal, which an idempotency key would store.

const (
	// askNextAfter is how long the replicas that were asked get before one more is. It doubles each time.
	askNextAfter = 250 * time.Millisecond
	// maxPolls bounds how often a question is put while the references that it names keep moving.
	maxPolls = 20
)

var (
	errDisagree = errors.New("no two replicas computed the same result, so nothing was written: one may be damaged, or run another version of Git")
	errMoving   = errors.New("a reference that the request names keeps moving, so nothing was written: try again, or give a commit's id")
)

// makesCommit reports whether the answer to a question is to be committed.
func makesCommit(q *pb.Browse) bool {
	return q.GetCommit() != nil || q.GetMerge() != nil && !q.GetMerge().DryRun
}

// result is how one replica answered.
type result struct {
	node    string
	reading *pb.Reading
	err     error
}

func (r result) gaveUp() bool {
	return errors.Is(r.err, reads.ErrGitStopped) || errors.Is(r.err, reads.ErrTooCostly) ||
		r.reading.GetBrowsed().GetFailure() == pb.Browsed_OVER_LIMIT
}

// agrees ignores the pack, which the id vouches for, and a refusal's words, which depend on the version of Git.
func (r result) agrees(other result) bool {
	if r.err != nil || other.err != nil {
		return r.gaveUp() && other.gaveUp() || errors.Is(r.err, reads.ErrGeneration) && errors.Is(other.err, reads.ErrGeneration)
	}
	a, b := r.reading.Browsed, other.reading.Browsed
	return a.GetFailure() == b.GetFailure() && bytes.Equal(a.GetMade(), b.GetMade()) && r.sameRevisions(other)
}

func (r result) sameRevisions(other result) bool {
	return slices.EqualFunc(r.reading.Browsed.GetResolved(), other.reading.Browsed.GetResolved(), bytes.Equal)
}

// racedWith reports whether a push between two results may be why they differ.
func (r result) racedWith(other result) bool {
	return r.err == nil && other.err == nil && !r.sameRevisions(other) && r.reading.State.GetPosition() != other.reading.State.GetPosition()
}

// poll puts one question to a repository's replicas until two agree, or the only one has answered.
type poll struct {
	config *pb.Config
	// current lists, the best first, the nodes that may serve a read. The group's others can only confirm their results.
	current []string
	ask     func(ctx context.Context, node string) (*pb.Reading, error)
	// suspect is told of a node whose result another contradicts and none confirms.
	suspect func(node string)
	// discard is told that the question will be put again, and that no answer so far will be used.
	discard func()
}

func (p poll) run(ctx context.Context) (*pb.Reading, error) {
	nodes := slices.Concat(p.current, slices.DeleteFunc(protocol.NodesOf(p.config), p.isCurrent))
	atOnce := 2
	for range maxPolls {
		results := p.gather(ctx, nodes, atOnce)
		agreed, found := p.agreed(results)
		for _, r := range results {
			contradicts := func(other result) bool {
				return other.err == nil && !other.gaveUp() && !r.agrees(other) && !r.racedWith(other)
			}
			if r.err == nil && !r.gaveUp() && (!found || !r.agrees(agreed)) && slices.ContainsFunc(results, contradicts) {
				p.suspect(r.node)
			}
		}
		switch {
		case found:
			return agreed.reading, agreed.err
		case !p.raced(results):
			return nil, whyUndecided(results)
		}
		p.discard()
		atOnce = len(nodes) // Those that start together are the likeliest to see one state.
	}
	return nil, errMoving
}

func (p poll) isCurrent(node string) bool { return slices.Contains(p.current, node) }

// gather asks the first few nodes, and one more whenever those asked are late or have settled nothing.
func (p poll) gather(ctx context.Context, nodes []string, atOnce int) (results []result) {
	var asking sync.WaitGroup
	defer asking.Wait() // None may take the request's memory once that has been released.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrived, patience := make(chan result, len(nodes)), askNextAfter
	for asked := 0; len(results) < len(nodes); {
		for ; asked < min(max(atOnce, len(results)+1), len(nodes)); asked++ {
			node := nodes[asked]
			asking.Go(func() {
				reading, err := p.ask(ctx, node)
				arrived <- result{node, reading, err}
			})
		}
		select {
		case r := <-arrived:
			results = append(results, r)
			if _, found := p.agreed(results); found {
				return results
			}
		case <-time.After(patience):
			if p.raced(results) {
				return results
			}
			atOnce, patience = asked+1, 2*patience
		}
	}
	return results
}

// agreed returns a current replica's result that another confirms, or that needs none as the replica is a majority.
func (p poll) agreed(results []result) (_ result, found bool) {
	for _, r := range results {
		alone := protocol.HasMajority(p.config, func(m *pb.Member) bool { return m.Node == r.node })
		confirms := func(other result) bool { return other.node != r.node && other.agrees(r) }
		if p.isCurrent(r.node) && (alone || slices.ContainsFunc(results, confirms)) {
			return r, true
		}
	}
	return result{}, false
}

func (p poll) raced(results []result) bool {
	results = slices.DeleteFunc(slices.Clone(results), func(r result) bool { return !p.isCurrent(r.node) })
	return slices.ContainsFunc(results, func(r result) bool { return slices.ContainsFunc(results, r.racedWith) })
}

// whyUndecided never returns one replica's refusal, which the client would take as final.
func whyUndecided(results []result) (err error) {
	for _, r := range results {
		if !r.gaveUp() && !errors.Is(r.err, reads.ErrGeneration) {
			err = cmp.Or(err, r.err)
		}
	}
	return cmp.Or(err, errDisagree)
}
