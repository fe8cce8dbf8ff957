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
		f.compare(peer, func(c *comparison) {
			if ended {
				return
			}
			if c.complete {
				unchecked = slices.DeleteFunc(unchecked, func(p string) bool { return p == peer })
			}
			for repo, position := range c.ahead {
				targets[repo] = max(targets[repo], position)
			}
			if left--; left == 0 {
				end()
			}
		})
	}
	if left == 0 {
		end()
	}
}
