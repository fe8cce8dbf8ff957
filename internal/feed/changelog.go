package feed

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/feed/feedpb"
	"quorate/internal/transport/streams"
)

// Log is one disk's change log. It is a *store.Store.
type Log interface {
	Watermark() *pb.Watermark
	NextChange() <-chan struct{}
	Changes(ctx context.Context, after uint64, limit int) (*feedpb.ChangePage, error)
	PositionAt(repo string, sequence uint64) (uint64, error)
}

var errOtherDisk = errors.New("the node runs on another disk")

// Service shows a node's change log to gateways.
type Service struct {
	feedpb.UnimplementedChangeLogServer
	Log Log
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { feedpb.RegisterChangeLogServer(r, s) }

// Changes answers Nodes.Changes.
func (s *Service) Changes(ctx context.Context, request *feedpb.ChangesRequest) (*feedpb.ChangePage, error) {
	if request.After.GetDisk() != s.Log.Watermark().Disk {
		return nil, errOtherDisk
	}
	timeout := time.After(time.Duration(request.WaitMs) * time.Millisecond)
	for {
		next := s.Log.NextChange()
		page, err := s.Log.Changes(ctx, request.After.GetSequence(), int(min(request.Limit, MaxPage)))
		if err != nil || page.Last > request.After.GetSequence() {
			return page, err
		}
		select {
		case <-next:
		case <-timeout:
			return page, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Positions answers Nodes.Positions.
func (s *Service) Positions(_ context.Context, request *feedpb.PositionsRequest) (*feedpb.PositionList, error) {
	if request.At.GetDisk() != s.Log.Watermark().Disk {
		return nil, errOtherDisk
	}
	list := &feedpb.PositionList{}
	for _, repo := range request.Repos {
		position, err := s.Log.PositionAt(repo, request.At.GetSequence())
		if err != nil {
			return nil, err
		}
		list.Positions = append(list.Positions, position)
	}
	return list, nil
}

// Nodes asks a node's Service.
type Nodes interface {
	Changes(ctx context.Context, node string, request *feedpb.ChangesRequest) (*feedpb.ChangePage, error)
	Positions(ctx context.Context, node string, request *feedpb.PositionsRequest) (*feedpb.PositionList, error)
}

// Remote returns the Nodes that are reached over the network.
func Remote(client *streams.Client) Nodes { return remote{client} }

type remote struct{ client *streams.Client }

func (r remote) Changes(ctx context.Context, node string, request *feedpb.ChangesRequest) (page *feedpb.ChangePage, err error) {
	err = streams.Call(ctx, r.client, node, streams.Narrow, feedpb.NewChangeLogClient, func(ctx context.Context, stub feedpb.ChangeLogClient) error {
		page, err = stub.Changes(ctx, request)
		return err
	})
	return page, err
}

func (r remote) Positions(ctx context.Context, node string, request *feedpb.PositionsRequest) (list *feedpb.PositionList, err error) {
	err = streams.Call(ctx, r.client, node, streams.Narrow, feedpb.NewChangeLogClient, func(ctx context.Context, stub feedpb.ChangeLogClient) error {
		list, err = stub.Positions(ctx, request)
		return err
	})
	return list, err
}
