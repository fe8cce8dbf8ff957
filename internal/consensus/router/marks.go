package router

import (
	"context"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Includes reports whether the entry with a number and a protocol.ShortID led to a state, which must be from Current.
// It asks the next entry for its parent, since that is all that a reader who goes on needs to be kept. If it is not, the error is ErrTrimmed.
func Includes(ctx context.Context, c Cluster, place Place, state *pb.State, index, id uint64) (bool, error) {
	if index >= state.GetPosition() {
		return index == state.GetPosition() && protocol.ShortID(state.GetId()) == id, nil
	}
	next, err := Entry(ctx, c, place, index+1)
	return err == nil && protocol.ShortID(next.Parent) == id, err
}
