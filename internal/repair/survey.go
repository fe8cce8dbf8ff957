package repair

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	// surveyGrace lets the live stream deliver what a peer had a moment sooner.
	surveyGrace = 100 * time.Millisecond
	// surveyTimeout bounds the wait for comparisons, which a long backlog holds back.
	surveyTimeout = 2 * time.Second
	// pingWait is long enough for a peer that does not answer a ping to be found down.
	pingWait = 750 * time.Millisecond
	maxNamed = 20
)

// sumDigests answers with one digest for each peer, from which the asker can tell the pairs that need no comparison.
func (f *Finder) sumDigests(answer func(protocol.Body)) {
	digests := map[string]uint64{}
	for _, peer := range f.Peers() {
		for _, group := range f.shared[peer] {
			digests[peer] += f.Disk.GroupDigest(group)
		}
	}
	answer(&pb.Message_Surveyed{Surveyed: &pb.Surveyed{Disk: f.Disk.Watermark().Disk, Digests: digests}})
}

// survey compares the node now with its peers, and counts its stale replicas. Of a
// peer that is known to be alike, it checks only that the link works.
func (f *Finder) survey(alike []string, answer func(protocol.Body)) {
	peers := f.Peers()
	unchecked := slices.Clone(peers)
	targets := map[string]uint64{}
	left, ended := len(peers), false
	end := func() {
		if ended {
			return
		}
		ended = true
		maps.Copy(targets, f.Replica.Unsettled())
		report := func() {
			stale := slices.DeleteFunc(slices.Sorted(maps.Keys(targets)), func(repo string) bool { return f.Replica.Reached(repo, targets[repo]) })
			awaited, waiting := f.Awaited()
			answer(&pb.Message_Surveyed{Surveyed: &pb.Surveyed{
				Awaited: awaited, WaitingGroups: uint32(waiting),
				Disk: f.Disk.Watermark().Disk, Stale: uint64(len(stale)), Names: stale[:min(len(stale), maxNamed)], Unchecked: unchecked,
				SlowPeers: slices.DeleteFunc(f.Peers(), func(peer string) bool { return !f.Env.Health(peer).IsLastinglySlow() }),
			}})
		}
		if len(targets) == 0 {
			report()
		} else {
			f.Env.After(surveyGrace, report)
		}
	}
	f.Env.After(surveyTimeout, end)
	for _, peer := range peers {
		// A survey of a whole fleet is a burst of work, in which a sound peer can seem silent for a moment.
		mayRetry := f.Env.UpFor(peer) > 0
		var compared func(*comparison)
		compared = func(c *comparison) {
			if ended {
				return
			}
			for repo, position := range c.ahead {
				targets[repo] = max(targets[repo], position)
			}
			if c.complete {
				unchecked = slices.DeleteFunc(unchecked, func(p string) bool { return p == peer })
			} else if mayRetry {
				mayRetry = false
				f.Env.After(retryGap, func() { f.compare(peer, compared) })
				return
			}
			left--
			if left == 0 {
				end()
			}
		}
		if !slices.Contains(alike, peer) {
			f.compareInTurn(peer, compared)
			continue
		}
		f.Env.Ping(peer) // An idle link may have been broken for minutes.
		f.Env.After(pingWait, func() {
			if f.Env.UpFor(peer) > 0 {
				compared(&comparison{complete: true})
			} else {
				f.compare(peer, compared)
			}
		})
	}
	if left == 0 {
		end()
	}
}
