package copier

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier/copierpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

const (
	// An answer of Small ends with the repository that takes it to smallBytes. The receiver's pushes wait for the sync of those.
	smallBytes = 1 << 20
	// maxSmallRepos bounds a request.
	maxSmallRepos = 1024
)

// Small sends the whole of many small repositories. Like Snapshot, it does not wait for the replicas to be current.
func (s *Service) Small(ctx context.Context, request *copierpb.SmallRequest) (*copierpb.SmallSnapshots, error) {
	if len(request.Repos) == 0 || len(request.Repos) > maxSmallRepos {
		return nil, fmt.Errorf("a batch must have 1 to %d repositories", maxSmallRepos)
	}
	answer, size := &copierpb.SmallSnapshots{}, 0
	err := s.Jobs.Run(ctx, repairOf(request.Repos[0]), func(ctx context.Context) error {
		for _, repo := range request.Repos {
			var snapshot *pb.Snapshot
			err := s.Views.With(&streamspb.At{Repo: repo}, func(view *store.View) (err error) {
				snapshot, err = view.Small()
				return err
			})
			if err != nil || snapshot == nil { // The repository's own repair meets the error again, or asks another peer.
				snapshot = &pb.Snapshot{}
			}
			answer.Snapshots, size = append(answer.Snapshots, snapshot), size+snapshot.SizeVT()
			if err := jobs.Yield(ctx); err != nil || size >= smallBytes {
				return err
			}
		}
		return nil
	})
	copiedBytes.Add(float64(size))
	return answer, err
}

func (p *peers) Small(node string, repos []string) ([]*pb.Snapshot, error) {
	loop.Detach()
	var answer *copierpb.SmallSnapshots
	err := streams.Call(p.ctx, p.streams, node, streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) (err error) {
		answer, err = stub.Small(ctx, &copierpb.SmallRequest{Repos: repos})
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(answer.Snapshots) == 0 || len(answer.Snapshots) > len(repos) {
		return nil, errors.New("its batch does not fit the request")
	}
	for i, snapshot := range answer.Snapshots {
		if !leadsToState(snapshot) || !hasItsLandings(snapshot) {
			answer.Snapshots[i] = &pb.Snapshot{}
		}
	}
	return answer.Snapshots, nil
}

// leadsToState reports whether a snapshot's entries are one chain, which ends in its state.
func leadsToState(s *pb.Snapshot) bool {
	id := s.State.GetId()
	for i := len(s.Entries) - 1; i >= 0; i-- {
		if !bytes.Equal(s.Entries[i].Id, id) {
			return false
		}
		id = s.Entries[i].Parent
	}
	return true
}

// hasItsLandings reports whether a snapshot's rows of landings are all those that its state counts.
func hasItsLandings(s *pb.Snapshot) bool {
	rows := make([]*pb.Consumed, len(s.Consumed))
	for i := range rows {
		if rows[i] = s.Consumed[uint64(i)]; rows[i] == nil {
			return false
		}
	}
	return len(rows) == 0 && s.State.GetConsumed().GetCount() == 0 || protocol.AddToTally(nil, rows).EqualVT(s.State.GetConsumed())
}
