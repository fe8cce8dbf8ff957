package inspect

import (
	"context"
	"math/rand/v2"

	"quorate/internal/services/inspect/inspectpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
)

// Condition is what may keep a node that answers from counting towards its groups' quorums.
type Condition struct {
	// Disk counts only in the groups that name it.
	Disk uint64
	// HeldGroups has, in order, the groups in which the node waits for a peer that is down. Their numbers are of so many Doublings.
	HeldGroups []uint32
	Doublings  uint32
	ReadOnly   bool
	// Run is drawn when the node's process starts. A node of release 0.8.0 has none.
	Run uint64
}

// run is this process's Condition.Run.
var run = rand.Uint64() | 1

// Condition compares nothing with the node's peers, so it is far cheaper than a survey.
func (s *Service) Condition(context.Context, *streamspb.Empty) (*inspectpb.NodeCondition, error) {
	disk := s.Views.Store
	return &inspectpb.NodeCondition{
		Disk: disk.Watermark().GetDisk(), HeldGroups: s.HeldGroups(), Doublings: s.Doublings, ReadOnly: !disk.Writable(), Run: run,
	}, nil
}

// Condition asks a node for its own. A node of a release before level 12 refuses.
func (c *Client) Condition(ctx context.Context, node string) (condition Condition, err error) {
	err = streams.Call(ctx, c.streams, node, streams.Narrow, inspectpb.NewInspectClient, func(ctx context.Context, stub inspectpb.InspectClient) error {
		said, err := stub.Condition(ctx, &streamspb.Empty{})
		condition = Condition{
			Disk: said.GetDisk(), HeldGroups: said.GetHeldGroups(), Doublings: said.GetDoublings(), ReadOnly: said.GetReadOnly(), Run: said.GetRun(),
		}
		return err
	})
	return condition, err
}
