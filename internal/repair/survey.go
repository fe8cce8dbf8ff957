package repair

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
)

const (
	// surveyGrace lets the live stream deliver what a peer had a moment sooner.
	surveyGrace = 100 * time.Millisecond
	// surveyPatience bounds the wait for comparisons, which a long backlog holds back.
	surveyPatience = 2 * time.Second
	maxNamed       = 20
)

// survey compares the node with every peer now, and counts its stale replicas.
func (f *Finder) survey(answer func(protocol.Body)) {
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
			answer(&protocol.Message_Surveyed{Surveyed: &protocol.Surveyed{
				Disk: f.Disk.Mark().Disk, Stale: uint64(len(stale)), Names: stale[:min(len(stale), maxNamed)], Unchecked: unchecked,
			}})
		}
		if len(targets) == 0 {
			report()
		} else {
			f.Env.After(surveyGrace, report)
		}
	}
	f.Env.After(surveyPatience, end)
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
			if left--; left == 0 {
				end()
			}
		}
		f.compareInTurn(peer, compared)
	}
	if left == 0 {
		end()
	}
}
