package copying

import (
	"context"
	"errors"
	"iter"
	"slices"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// contents is one of this region's repositories, deleted or not, at one state.
type contents struct {
	state *pb.State
	place router.Place
	// refs yields all the references, in order.
	refs iter.Seq[*pb.Ref]
	// head is nil in a tombstone. Landmarks are commits of its history, at growing distances.
	head      *pb.Ref
	landmarks [][]byte
}

// contentsOf returns the contents at a state that router.Current gave, or at a later one.
func (cp *Copier) contentsOf(ctx context.Context, place router.Place, state *pb.State) (c contents, err error) {
	c = contents{state: state, place: place, refs: slices.Values([]*pb.Ref(nil))}
	if protocol.Exists(state) {
		var view *refs.View
		if c.place, view, err = cp.Transfers.Repos.Refs.Current(ctx, place.Repo, refs.Everything); err != nil {
			return c, err
		}
		c.state, c.head, c.landmarks = view.State, view.Head().Raw(), view.Landmarks()
		c.refs = func(yield func(*pb.Ref) bool) { view.From("")(func(ref refs.Ref) bool { return yield(ref.Raw()) }) }
	}
	if !protocol.Exists(c.state) && c.state.GetMeta().GetStorageId() != 0 { // The cache shows nothing of a tombstone.
		var all []*pb.Ref
		c.state, all, err = cp.Lister.Refs(ctx, refs.Source(c.place))
		if c.refs, c.head, c.landmarks = slices.Values(all), nil, nil; err == nil && !protocol.MatchesDigest(c.state, all) {
			err = errors.New("a replica's references do not match their digest")
		}
	}
	c.place.Position, c.place.Reopening, c.place.Early = c.state.GetPosition(), c.state.GetReopening(), router.Early{}
	return c, err
}

// values returns those of HEAD's branch and of the first references, up to about a number, leaving some out.
func (c contents) values(most int, except map[string][]byte) (ids [][]byte) {
	if _, left := except[c.head.GetName()]; !left {
		ids = append(ids, c.head.GetId())
	}
	for ref := range c.refs {
		if len(ids) > most {
			break
		} else if _, left := except[ref.Name]; !left {
			ids = append(ids, ref.Id)
		}
	}
	return ids
}
