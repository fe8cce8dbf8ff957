package handlers

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

// showRemains asks every node, as one that has left the group may have set a copy aside.
// A removed node cannot be asked, and may have left with anything, so it counts as down until its disk has been wiped.
func (s *Server) showRemains(c *call) error {
	now, err := s.lastStateOf(c)
	if err != nil || now.GetMeta().GetGeneration() == 0 || protocol.IsBare(now.Meta) {
		return cmp.Or[error](err, errNoRepo)
	}
	var objects [][]byte
	for _, text := range c.URL.Query()["object"] {
		id, _ := parseID(text)
		if len(id) == 0 || now.Meta.StorageId != 0 && len(id) != git.Format(now.Meta.Format).Size() {
			return invalid("%q is not a full id of an object of this repository's format", text)
		}
		objects = append(objects, id)
	}
	for {
		view := s.Control.View()
		found, newest := s.askRemains(c, slices.DeleteFunc(view.AllNodes(), (*clustermap.Node).GetWiped), now, objects)
		if newest <= view.NodesVersion() {
			return reply(c, http.StatusOK, types.Remains{Nodes: found})
		}
		ctx, cancel := context.WithTimeout(c.Context(), mapWait)
		err := s.Control.Await(ctx, func(v *clustermap.View) bool { return v.NodesVersion() >= newest })
		cancel()
		if err != nil {
			return types.Errorf(http.StatusServiceUnavailable, "this gateway's list of nodes is out of date, so it could miss a copy; use one that reaches control")
		}
	}
}

// askRemains also returns the newest version of the list of nodes that one of them has.
func (s *Server) askRemains(c *call, nodes []*clustermap.Node, now *pb.State, objects [][]byte) (found []types.NodeRemains, newest uint64) {
	members := protocol.NodesOf(s.Map.Config(s.Map.Group(c.repo)))
	found, versions := make([]types.NodeRemains, len(nodes)), make([]uint64, len(nodes))
	var asking errgroup.Group
	asking.SetLimit(4 * listReads)
	for i, node := range nodes {
		asking.Go(func() error {
			name := node.Info.Name
			found[i] = types.NodeRemains{Node: name, Replica: slices.Contains(members, name), State: types.Down}
			if node.State == clustermap.State_REMOVED {
				found[i].Removed, found[i].Replica = true, false
			} else if r, err := s.Inspect.Remains(c.Context(), name, c.repo, now, objects); err == nil {
				describeRemains(&found[i], r.Remains, now)
				versions[i] = r.NodesVersion
			}
			return nil
		})
	}
	_ = asking.Wait() // A node that fails is reported as down.
	found = slices.DeleteFunc(found, func(n types.NodeRemains) bool {
		return !n.Replica && n.State == types.Erased && len(n.Objects)+len(n.Quarantined) == 0
	})
	return found, slices.Max(append(versions, 0))
}

func describeRemains(n *types.NodeRemains, r store.Remains, now *pb.State) {
	theirs := r.State.GetMeta()
	heard := theirs.GetStorageId() == now.Meta.StorageId && theirs.GetPurgedMs() >= now.Meta.PurgedMs
	switch {
	case !heard && (n.Replica || r.State.GetPosition() > 0):
		n.State = types.Stale
	case r.Purging:
		n.State = types.Erasing
	default:
		n.State = types.Erased
	}
	n.Quarantined = r.Quarantined
	for _, id := range r.Objects {
		n.Objects = append(n.Objects, hex.EncodeToString(id))
	}
}
