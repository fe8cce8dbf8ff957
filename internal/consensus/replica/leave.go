package replica

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// The map may be old, restored or wrong, so its word alone deletes nothing (rule 15). A node that is no longer a member
// keeps a group until, for each repository, a majority of the present members has shown that it has the node's last entry.
// Only a member that is not leaving shows that, so two nodes with different maps cannot rely on each other.

const (
	// maxAsking bounds the groups whose members are being asked, as a node may leave thousands at once.
	maxAsking = 16
	// leaveTimeout is how long silent members are waited for at first. That doubles whenever one of them
	// was up, as a large group or a slow disk would otherwise be late at every attempt.
	leaveTimeout, maxLeaveTimeout = 2 * time.Second, time.Minute
	// The pause between two attempts to leave doubles from failurePause up to maxLeavePause.
	maxLeavePause = 4 * time.Second
)

var errChanged = errors.New("the group has changed since its members were asked")

// departure is a group's progress toward being deleted.
type departure struct {
	// due is set from the start of an attempt until it has succeeded or the pause after it has ended.
	due            bool
	pause, timeout time.Duration
	// heldElsewhere is the listing that the members have shown to hold.
	heldElsewhere []*pb.Summary
	// leaving is set while the group's data is being deleted.
	leaving, dropping bool
}

// departures is the groups that ask their members, or wait for their turn to.
type departures struct {
	queued []*group
	asking int
	// spareAt has the digest of each group whose last attempt found it held, until it is deleted.
	spareAt map[uint32]uint64
}

// member reports whether the replica should hold the group. A promise newer
// than the map comes from a coordinator that knows better.
func (g *group) member() bool {
	config := g.replica.Map.Config(g.id)
	return !g.leaving && (g.promised.GetVersion() > config.GetVersion() || slices.Contains(protocol.NodesOf(config), g.replica.Self))
}

// Leave keeps trying to delete a group's data while the node is no longer a member. Holds says
// whether the store has published anything of the group. It reports whether nothing is left.
func (r *Replica) Leave(id uint32, holds bool) (gone bool) {
	if g := r.groups[id]; !holds && (g == nil || g.promised.GetRound() == 0 && len(g.loaded)+g.resting.Len() == 0) {
		return g == nil || !g.leaving
	}
	switch g := r.group(id); {
	case g.leaving || g.member():
	case !holds || r.Store.Superseded(id):
		g.leave(nil)
	case !g.due:
		g.due, r.departures.queued = true, append(r.departures.queued, g)
		r.askForDepartures()
	}
	return false
}

// IsSpare reports whether the members have shown that they hold all that this node, which is none of them, has of a group.
// Only the deletion is then left, which a broken disk may never make.
func (r *Replica) IsSpare(id uint32) bool {
	digest := r.departures.spareAt[id]
	return digest != 0 && digest == r.Recovery.Disk.GroupDigest(id) && !slices.Contains(protocol.NodesOf(r.Map.Config(id)), r.Self)
}

// SpareGroups returns, in order, those for which IsSpare holds.
func (r *Replica) SpareGroups() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.departures.spareAt)), func(id uint32) bool { return !r.IsSpare(id) })
}

func (r *Replica) askForDepartures() {
	for d := &r.departures; len(d.queued) > 0 && d.asking < maxAsking; {
		g := d.queued[0]
		d.queued = d.queued[1:]
		d.asking++
		config, digest := r.Map.Config(g.id), r.Recovery.Disk.GroupDigest(g.id)
		work(r, "", func() ([]*pb.Summary, error) { return publishedIn(r.Store, g.id) }, func(own []*pb.Summary, err error) {
			done := func(held bool) {
				d.asking--
				if held && config == r.Map.Config(g.id) && !g.leaving && !g.member() {
					g.due, d.spareAt[g.id] = false, digest
					g.leave(own)
				} else {
					delete(d.spareAt, g.id)
					g.leaveLater()
				}
				r.askForDepartures()
			}
			if err != nil {
				r.failed("list", "", err)
			}
			if err != nil || g.member() {
				done(false)
			} else {
				g.askMembers(config, own, done)
			}
		})
	}
}

func publishedIn(store Store, group uint32) ([]*pb.Summary, error) {
	repos, err := store.List(group)
	return slices.DeleteFunc(repos, func(s *pb.Summary) bool { return s.Position == 0 }), err
}

// askMembers tells done whether a majority of the members holds each of own.
func (g *group) askMembers(config *pb.Config, own []*pb.Summary, done func(held bool)) {
	r, nodes := g.replica, protocol.NodesOf(config)
	lacking := map[protocol.Peer][]string{}
	held := func(s *pb.Summary) bool {
		return protocol.HasMajority(config, func(m *pb.Member) bool {
			names, answered := lacking[protocol.Peer{Node: m.Node, Disk: m.Disk}]
			_, lacks := slices.BinarySearch(names, s.Repo)
			return answered && !lacks
		})
	}
	asked, silent := &call.Call{Among: nodes}, slices.Clone(nodes)
	end := func(held bool) {
		r.calls.Close(asked)
		done(held)
	}
	g.timeout = max(g.timeout, leaveTimeout)
	asked.Late = func() {
		if slices.ContainsFunc(silent, func(node string) bool { return g.env.UpFor(node) >= g.timeout }) {
			g.timeout = min(2*g.timeout, maxLeaveTimeout)
		}
		end(false)
	}
	asked.Answer = func(from protocol.Peer, m *pb.Message) {
		if answer := m.GetLacking(); answer != nil {
			lacking[from] = answer.Repos
		}
		silent = slices.DeleteFunc(silent, func(node string) bool { return node == from.Node })
		if all := !slices.ContainsFunc(own, func(s *pb.Summary) bool { return !held(s) }); all || len(silent) == 0 {
			end(all)
		}
	}
	m := &pb.Message{
		Id: r.calls.Open(asked, g.timeout), To: pb.Role_REPLICA, From: pb.Role_REPLICA, Group: g.id,
		Body: &pb.Message_Leaving{Leaving: &pb.Leaving{Lineage: config.Lineage, Repos: own}},
	}
	for _, node := range nodes {
		g.env.Send(node, m)
	}
}

// showLacking answers a node that would leave.
func (g *group) showLacking(req request, theirs *pb.Leaving) {
	r := g.replica
	work(r, "", func() ([]string, error) { return lackingOf(r.Store, g.id, theirs.Repos) }, func(names []string, err error) {
		if err != nil || !g.member() || r.Map.Config(g.id).GetLineage() != theirs.Lineage {
			r.abstain(req)
			return
		}
		r.answer(req, &pb.Message_Lacking{Lacking: &pb.Lacking{Repos: names}})
	})
}

// lackingOf returns those of theirs of which the store has no sound copy that includes their last entry.
// Of an entry that is older than the history, only the position can be compared.
func lackingOf(store Store, group uint32, theirs []*pb.Summary) (names []string, _ error) {
	repos, err := store.List(group)
	if err != nil {
		return nil, err
	}
	listed := map[string]*pb.Summary{}
	for _, own := range repos {
		listed[own.Repo] = own
	}
	for _, s := range theirs {
		own := listed[s.Repo]
		ours := &pb.Publish{Position: s.Position, Id: own.GetId()}
		if own.GetPosition() > s.Position {
			v, err := store.View(s.Repo)
			if err != nil {
				return nil, err
			}
			ours = entryAt(v, s.Position)
			v.Close()
		}
		if own.GetPosition() < s.Position || own.GetDiverged() || differ(ours, &pb.Publish{Position: s.Position, Id: s.Id}) {
			names = append(names, s.Repo)
		}
	}
	return names, nil
}

// leave first promises the version that removed the node, so that it never tells anyone with an older map that the repositories do not exist.
func (g *group) leave(heldElsewhere []*pb.Summary) {
	g.leaving, g.heldElsewhere = true, heldElsewhere
	g.promised = protocol.MaxEpoch(g.promised, &pb.Epoch{Version: g.replica.Map.Config(g.id).Version})
	g.proceed()
}

func (g *group) drop() {
	g.dropping, g.securing = true, nil
	store, heldElsewhere := g.replica.Store, g.heldElsewhere
	g.replica.write(func() error {
		own, err := publishedIn(store, g.id)
		if err != nil {
			return err
		}
		if !store.Superseded(g.id) && !slices.EqualFunc(own, heldElsewhere, func(a, b *pb.Summary) bool { return a.Repo == b.Repo && bytes.Equal(a.Id, b.Id) }) {
			return errChanged
		}
		return store.Drop(g.id)
	}, func(err error) {
		if err != nil && !errors.Is(err, errChanged) {
			g.replica.failed("drop", "", err)
		}
		for _, name := range slices.Sorted(maps.Keys(g.loaded)) {
			g.loaded[name].evict()
		}
		g.replica.recent.Clear(&g.resting)
		g.left(err)
	})
}

// left ends a deletion, if there is one, and has another attempt follow if it failed.
func (g *group) left(err error) {
	if g.leaving && err != nil {
		g.leaveLater()
	} else if g.leaving {
		g.pause, g.timeout = 0, 0
		delete(g.replica.departures.spareAt, g.id)
	}
	g.leaving, g.dropping, g.heldElsewhere = false, false, nil
}

func (g *group) leaveLater() {
	g.due, g.pause = true, min(max(2*g.pause, failurePause), maxLeavePause)
	g.env.After(g.pause, func() {
		g.due = false
		g.replica.Leave(g.id, true)
	})
}
