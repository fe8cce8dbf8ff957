package gateway

import (
	"context"
	"io"
	"slices"

	"quorate/internal/base/admission"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
	"quorate/internal/services/reads/spool"
)

const (
	// answerCopies is how many times an answer is in memory: as a message, and as JSON.
	answerCopies = 2
	// quickCommits are read in about a millisecond.
	quickCommits = 100
)

// BrowseStreams answers the questions that are too large for a message. A *reads.Client is one.
type BrowseStreams interface {
	Browse(ctx context.Context, q reads.Question, answers *spool.Spool, take func(bytes int64) error) (*pb.Reading, io.ReadCloser, error)
}

// Browser puts the API's questions to replicas. It is safe for concurrent use.
type Browser struct {
	Repos    *Repos
	Streams  BrowseStreams
	Answers  *spool.Spool
	Erasures Erasures
	// Suspect has a node verify its replica of a repository. It does not wait for that.
	Suspect func(repo, node string)
}

// Browse implements handlers.Repos.
func (b Browser) Browse(ctx context.Context, repo string, q *pb.Browse, held *admission.Reservation, check func(*pb.State) error) (*pb.Reading, io.ReadCloser, error) {
	read := &pb.Read{}
	if q.SizeVT() <= protocol.MaxInlinePackBytes && !makesCommit(q) { // Only a stream goes to a replica of the caller's choice.
		read.What = &pb.Read_Browse{Browse: q}
	}
	var piggyback *pb.Read
	if isQuick(q) {
		piggyback = read
	}
	place, err := b.Repos.Locate(ctx, repo, piggyback)
	reading := &pb.Reading{}
	if err == nil && place.Position > 0 {
		reading, err = b.Repos.Cluster.Read(ctx, place, read)
	}
	if err == nil {
		err = check(reading.State)
	}
	if err != nil {
		return nil, nil, err
	}
	take := func(bytes int64) error { return held.Take(answerCopies * bytes) }
	if reading.Browsed != nil {
		return reading, nil, take(int64(reading.Browsed.SizeVT()))
	}
	encoded, err := q.MarshalVT()
	if err != nil {
		return nil, nil, err
	}
	record := request.From(ctx)
	defer record.Start(request.Read).Stop()
	question := reads.Question{From: refs.Source(place), Generation: reading.State.Meta.Generation, Subject: record.Subject, Body: encoded}
	question.Deleted = q.Deleted
	if makesCommit(q) {
		reading, err = b.compute(ctx, question, held)
		return reading, nil, err
	}
	reading, body, err := b.Streams.Browse(ctx, question, b.Answers, take)
	if err == nil && body != nil && q.Push == "" { // A push's objects are not stored yet.
		contents := Contents{Repo: repo, Generation: question.Generation, Roots: reading.Browsed.GetResolved()}
		b.Erasures.Watch(ctx, contents, func() { _ = body.Close() }) // It only reads.
	}
	return reading, body, err
}

// compute returns the answer on which replicas agree.
func (b Browser) compute(ctx context.Context, question reads.Question, held *admission.Reservation) (*pb.Reading, error) {
	repo, kept := question.From.Repo, newPolled(held)
	return poll{
		config: b.Repos.ConfigOf(repo), current: question.From.Nodes, discard: kept.discard,
		suspect: func(node string) { b.Suspect(repo, node) },
		ask: func(ctx context.Context, node string) (*pb.Reading, error) {
			own := question
			own.From.Nodes = []string{node}
			return kept.read(slices.Contains(question.From.Nodes, node), func(take func(bytes int64) error) (*pb.Reading, error) {
				reading, body, err := b.Streams.Browse(ctx, own, b.Answers, take)
				if err == nil {
					_ = body.Close() // It only reads.
				}
				return reading, err
			})
		},
	}.run(ctx)
}

// isQuick reports whether a question may be answered along with the quorum read. The
// repository's other requests wait for that, pushes too, so a walk of history may not.
func isQuick(q *pb.Browse) bool {
	switch what := q.What.(type) {
	case *pb.Browse_Raw_:
		return true
	case *pb.Browse_Tree_:
		return !what.Tree.LastCommits
	case *pb.Browse_Log_:
		return len(q.Revs) == 1 && len(q.Path) == 0 && q.Skip+q.Limit <= quickCommits
	default:
		return false
	}
}
