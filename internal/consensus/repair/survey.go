package repair

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// surveyTimeout bounds the wait for comparisons, and then for replicas to catch up, which are looked at every settleGap.
	surveyTimeout = 2 * time.Second
	settleGap     = 100 * time.Millisecond
	maxNamed      = 20
)

// leftovers returns the groups that the node holds though it is no member. The members have not shown that they hold them too (rule 15).
func (f *Finder) leftovers() (groups []uint32) {
	for group := range f.Map.Groups() {
		if f.Disk.GroupDigest(group) != 0 && f.isLeftover(group) { // Most of a fleet's configurations need no look.
			groups = append(groups, group)
		}
	}
	return groups
}

func (f *Finder) isLeftover(group uint32) bool {
	_, nodes := f.Map.ConfigAndNodes(group)
	return f.Disk.GroupDigest(group) != 0 && !slices.Contains(nodes, f.Self) && !f.Replica.IsSpare(group)
}

// namesIn returns some of the repositories of groups. It blocks.
func (f *Finder) namesIn(groups []uint32) (names []string) {
	for _, group := range groups[:min(len(groups), maxNamed)] {
		repos, _ := f.Disk.List(group) // The groups are counted even so.
		for _, s := range repos[:min(len(repos), maxNamed-len(names))] {
			names = append(names, s.Repo)
		}
	}
	return names
}

func (f *Finder) isSlow(peer string) bool { return f.Env.Health(peer).IsLastinglySlow() }

// survey is one question of status.
type survey struct {
	began time.Time
	// targets holds, for each replica that may be stale, a position that a peer had during the survey.
	targets   map[string]uint64
	unchecked []string
	// leftovers holds those from the start of the survey, so a node that leaves one group after another is not blamed.
	leftovers []uint32
	answer    func(protocol.Body)
}

// sharedDigests lets the asker find the pairs of nodes that hold the same, with one message a node instead of one a pair.
func (f *Finder) sharedDigests() *pb.Surveyed {
	surveyed := &pb.Surveyed{Peers: f.Peers()}
	for _, peer := range surveyed.Peers {
		var sum uint64
		for _, group := range f.sharedGroups()[peer] {
			sum += f.Disk.GroupDigest(group)
		}
		surveyed.SharedDigests = append(surveyed.SharedDigests, sum)
	}
	surveyed.Doublings = f.Map.Doublings()
	return surveyed
}

// survey counts the node's stale replicas. First it compares the node with its peers that may differ, unless so much
// is known to be stale that comparisons are put off.
func (f *Finder) survey(equal []string, answer func(protocol.Body)) {
	peers := slices.DeleteFunc(f.Peers(), func(peer string) bool { return slices.Contains(equal, peer) && f.Env.UpFor(peer) > 0 })
	s := &survey{began: f.Env.Now(), targets: map[string]uint64{}, unchecked: peers, leftovers: f.leftovers(), answer: answer}
	end := func() {
		maps.Copy(s.targets, f.Replica.Unsettled())
		if len(s.targets) == 0 {
			f.settle(s)
		} else {
			f.Env.After(settleGap, func() { f.settle(s) })
		}
	}
	if f.putsOff() || len(s.unchecked) == 0 {
		s.unchecked = slices.DeleteFunc(s.unchecked, func(peer string) bool { return !f.isUnchecked(peer) })
		end()
	} else {
		f.compareAll(s, end)
	}
}

// compareAll calls done once, when every comparison has ended or the time is up.
func (f *Finder) compareAll(s *survey, done func()) {
	left := len(s.unchecked)
	end := func() {
		if left >= 0 {
			left = -1
			done()
		}
	}
	f.Env.After(surveyTimeout, end)
	for _, peer := range slices.Clone(s.unchecked) {
		// A survey is a burst of work, in which a sound peer can seem silent for a moment.
		mayRetry := f.Env.UpFor(peer) > 0
		var compared func(*comparison)
		compared = func(c *comparison) {
			if left < 0 {
				return
			}
			for repo, position := range c.ahead {
				s.targets[repo] = max(s.targets[repo], position)
			}
			if c.complete {
				s.unchecked = slices.DeleteFunc(s.unchecked, func(p string) bool { return p == peer })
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
		f.compareInTurn(peer, compared)
	}
}

// settle answers once the replicas have reached their targets, or have had their time. The targets stand still, so a replica
// that follows the live stream reaches its own however busy it is. A long backlog is not worth the wait.
func (f *Finder) settle(s *survey) {
	reached := func(repo string) bool { return f.Replica.Reached(repo, s.targets[repo]) }
	stale := slices.DeleteFunc(slices.Sorted(maps.Keys(s.targets)), reached)
	s.leftovers = slices.DeleteFunc(s.leftovers, func(group uint32) bool { return !f.isLeftover(group) })
	if len(stale)+len(s.leftovers) > 0 && f.Replica.Backlog() < stormBacklog && f.Env.Now().Sub(s.began) < surveyTimeout {
		f.Env.After(settleGap, func() { f.settle(s) })
		return
	}
	f.Replica.WhenDurable("", func(durable bool) {
		if !durable && len(stale) == 0 && f.Env.Now().Sub(s.began) < surveyTimeout {
			f.Env.After(settleGap, func() { f.settle(s) })
		} else {
			f.conclude(s, stale, durable)
		}
	})
}

func (f *Finder) conclude(s *survey, stale []string, durable bool) {
	for _, group := range s.leftovers { // A member that is out of reach cannot show what it holds.
		_, members := f.Map.ConfigAndNodes(group)
		for _, member := range members {
			if f.Env.UpFor(member) == 0 && !slices.Contains(s.unchecked, member) {
				s.unchecked = append(s.unchecked, member)
			}
		}
	}
	stale = append(stale, f.Disk.ShortHistories()...) // Such a replica cannot stand in for another either.
	slices.Sort(stale)
	stale = slices.Compact(stale)
	awaited, waiting := f.Awaited()
	overruled := f.Disk.Overruled()
	surveyed := &pb.Surveyed{
		Overruled: overruled[:min(len(overruled), maxNamed)], OverruledCount: uint32(len(overruled)),
		Disk: f.Disk.Watermark().Disk, Stale: uint64(len(stale)), Names: stale[:min(len(stale), maxNamed)], Unchecked: s.unchecked,
		Awaited: awaited, OldDisk: f.IsOld(), WaitingGroups: uint32(waiting), LeftoverGroups: uint32(len(s.leftovers)), Repaired: f.Replica.Repaired(),
		HeldGroups: f.HeldGroups(), Doublings: f.Map.Doublings(),
		SlowPeers: slices.DeleteFunc(f.Peers(), func(peer string) bool { return !f.isSlow(peer) }),
	}
	if !durable { // A crash would set at least one replica back.
		surveyed.Stale = max(surveyed.Stale, 1)
	}
	answer := func() { s.answer(&pb.Message_Surveyed{Surveyed: surveyed}) }
	if len(s.leftovers) == 0 {
		answer()
		return
	}
	f.Env.Go("", func() { surveyed.LeftoverNames = f.namesIn(s.leftovers) }, answer)
}
