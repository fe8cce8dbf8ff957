package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// pageGroups is how many groups one question names.
	pageGroups = 256
	// askAgainAfter is how long the node lacks something before it checks that the peer still has it.
	askAgainAfter = 5 * time.Second
)

// holdings is what a peer had beyond this node's own disk, less what the node has caught up with since.
type holdings struct {
	// groups has no empty item. A node that was away for long lacks many repositories, so no routine step goes through them all.
	groups map[uint32]heldGroup
	// promises has those that are not yet durable here.
	promises map[uint32]*pb.Epoch
	askedAt  time.Time
	// prunedAt is the count of the map's changes when every one of the groups was last known to apply, or zero.
	prunedAt uint64
}

type heldGroup struct {
	// entries has the furthest entry of each repository.
	entries map[string]*pb.Held
	// lineage is the group's at that time. Positions of different lineages cannot be compared.
	lineage uint64
}

func newHoldings(now time.Time) *holdings {
	return &holdings{groups: map[uint32]heldGroup{}, promises: map[uint32]*pb.Epoch{}, askedAt: now}
}

// add takes a later answer about some groups.
func (h *holdings) add(more *holdings) {
	maps.Copy(h.groups, more.groups)
	maps.Copy(h.promises, more.promises)
	h.prunedAt = min(h.prunedAt, more.prunedAt)
}

func (h *holdings) forget(group uint32, repo string) {
	if delete(h.groups[group].entries, repo); len(h.groups[group].entries) == 0 {
		delete(h.groups, group)
	}
}

// compareHeld orders entries as a new coordinator does: by position, a published one above any that is only recorded, and then by epoch.
func compareHeld(a, b *pb.Held) int {
	switch byPosition := cmp.Compare(a.GetPosition(), b.GetPosition()); {
	case byPosition != 0:
		return byPosition
	case a.GetRecordedIn() == nil && b.GetRecordedIn() != nil:
		return 1
	case a.GetRecordedIn() != nil && b.GetRecordedIn() == nil:
		return -1
	}
	return protocol.CompareEpochs(a.GetRecordedIn(), b.GetRecordedIn())
}

// Lacks returns the furthest entry of a repository that a member had and this node may have lost, or nil.
func (r *Recovery) Lacks(repo string, published uint64) (furthest *pb.Held) {
	for member, theirs := range r.lacking {
		group := r.Map.Group(repo)
		held := theirs.groups[group].entries[repo]
		if held.GetPosition() > published && r.stillApplies(member, group, theirs) && compareHeld(held, furthest) > 0 {
			furthest = held
		}
	}
	return furthest
}

// IsIncomplete reports whether the node's list of a group's repositories may miss some.
func (r *Recovery) IsIncomplete(group uint32) bool {
	for member, theirs := range r.lacking {
		if _, lacks := theirs.groups[group]; lacks && r.stillApplies(member, group, theirs) {
			return true
		}
	}
	return r.Waits(group)
}

// stillApplies is false after a reopening, and after a move that either node has left the group by. A move puts every
// committed entry on a majority of the new members.
func (r *Recovery) stillApplies(member protocol.Peer, group uint32, theirs *holdings) bool {
	config := r.Map.Config(group)
	return config.Lineage == theirs.groups[group].lineage && r.isMember(config) && votesIn(config, member)
}

// Published tells the recovery how far the replica has come in a repository.
func (r *Recovery) Published(repo string, position uint64) {
	for _, theirs := range r.lacking {
		group := r.Map.Group(repo)
		if held := theirs.groups[group].entries[repo]; held != nil && held.Position <= position {
			theirs.forget(group, repo)
		}
	}
}

// forgetReached is Published for holdings that are not in lacking.
func (r *Recovery) forgetReached(theirs *holdings) {
	for group, held := range theirs.groups {
		for repo, e := range held.entries {
			if r.Replica.Position(repo) >= e.Position {
				theirs.forget(group, repo)
			}
		}
	}
}

// caughtUp takes up a peer's promises, forgets the groups that no longer apply, and reports whether nothing is left.
func (r *Recovery) caughtUp(member protocol.Peer, theirs *holdings) bool {
	for _, group := range slices.Sorted(maps.Keys(theirs.promises)) {
		if r.Replica.Promise(group, theirs.promises[group]) {
			delete(theirs.promises, group)
		}
	}
	var doubted []uint32
	if theirs.prunedAt == 0 {
		theirs.prunedAt, doubted = r.Map.ChangesOf(r.Self), slices.Collect(maps.Keys(theirs.groups))
	} else {
		doubted, theirs.prunedAt = r.Map.ChangedSince(r.Self, theirs.prunedAt)
	}
	for _, group := range doubted {
		if _, lacks := theirs.groups[group]; lacks && !r.stillApplies(member, group, theirs) {
			delete(theirs.groups, group)
		}
	}
	return len(theirs.groups)+len(theirs.promises) == 0
}

func (r *Recovery) reviewLacking() {
	for _, member := range inOrder(r.lacking) {
		theirs := r.lacking[member]
		if r.isWaived(member) {
			if len(theirs.groups) > 0 {
				r.waive(member)
			}
			clear(theirs.groups)
		}
		switch {
		case r.peer(member).busy:
		case r.caughtUp(member, theirs):
			delete(r.lacking, member)
		case r.isUp(member) && r.Env.Now().Sub(theirs.askedAt) >= askAgainAfter:
			r.askAgain(member, theirs)
		}
	}
}

// askAgain forgets the entries that a peer no longer has, as when their packs are damaged. It never adds one, so it ends under any load.
func (r *Recovery) askAgain(member protocol.Peer, before *holdings) {
	r.peer(member).busy = true
	r.askHoldings(member, slices.Sorted(maps.Keys(before.groups)), func(*pb.AskHoldings) {}, func(page []*pb.Config, _ *pb.Holdings, now *holdings) {
		for _, config := range page {
			group := config.Group
			for _, repo := range slices.Sorted(maps.Keys(before.groups[group].entries)) {
				earlier := before.groups[group].entries[repo]
				if held := now.groups[group].entries[repo]; held == nil {
					before.forget(group, repo)
				} else if compareHeld(held, earlier) < 0 {
					before.groups[group].entries[repo] = held
				} else if held.RecordedIn == nil { // The member with which the node has compared the group may lack this too.
					r.Replica.Learn(&pb.Summary{Repo: repo, Position: held.Position, Id: held.Id}, member.Node)
				}
			}
		}
	}, func() { r.peer(member).busy, before.askedAt = false, r.Env.Now() })
}

// eachPage is given the configurations that a question named, the answer, and what that shows beyond this node's disk.
type eachPage func(asked []*pb.Config, said *pb.Holdings, theirs *holdings)

// askHoldings asks what a peer holds, a page of groups at a time, and then calls done. Amend completes each question.
// The replica has taken up the peer's promises by the time that a page is handed on.
func (r *Recovery) askHoldings(member protocol.Peer, groups []uint32, amend func(*pb.AskHoldings), each eachPage, done func()) {
	if len(groups) == 0 {
		done()
		return
	}
	page := groups[:min(len(groups), pageGroups)]
	question := &pb.AskHoldings{}
	for _, group := range page {
		question.Digests = append(question.Digests, r.Disk.GroupDigest(group))
		question.Configs = append(question.Configs, r.Map.Config(group))
	}
	amend(question)
	r.askRepeatedly(member, message(&pb.Message_AskHoldings{AskHoldings: question}), askTimeout, func(m *pb.Message) {
		answer := m.GetHoldings()
		r.peer(member).failing = answer == nil && r.isUp(member)
		if answer.GetDisk() != member.Disk { // The node may have restarted on another disk since it was asked.
			done()
			return
		}
		var ahead []*pb.Held
		var err error
		r.Env.Go("", func() { ahead, err = r.aheadOfDisk(answer.Entries) }, func() {
			if err != nil {
				r.Log.Error("could not list a group", "error", err)
				done()
				return
			}
			each(question.Configs, answer, r.takeHoldings(member, answer, ahead))
			r.askHoldings(member, groups[len(page):], amend, each, done)
		})
	})
}

// withNoLaterPromise returns the configurations past which a member has promised none.
func withNoLaterPromise(asked []*pb.Config, said *pb.Holdings) []*pb.Config {
	promised := map[uint32]uint64{}
	for _, promise := range said.Promises {
		promised[promise.Group] = promise.Epoch.GetVersion()
	}
	return slices.DeleteFunc(slices.Clone(asked), func(config *pb.Config) bool { return promised[config.Group] > config.Version })
}

// patience is how long a question's first copy is given. A round trip that was measured during a fault may be very long.
func (r *Recovery) patience() time.Duration { return min(reviewGap+4*r.Env.RoundTrip(), askTimeout) }

// askRepeatedly calls done with the answer to any copy of a question, or with nil. Messages are often lost
// while the connections of a node that has just started come up, and its groups must not wait out a timeout for one.
func (r *Recovery) askRepeatedly(member protocol.Peer, m *pb.Message, timeout time.Duration, done func(*pb.Message)) {
	gap, deadline := r.patience(), r.Env.Now().Add(timeout)
	c := &call.Call{Node: member.Node}
	c.Answer = func(_ protocol.Peer, answer *pb.Message) {
		r.calls.Close(c)
		done(answer)
	}
	c.Late = func() {
		left := deadline.Sub(r.Env.Now())
		if left <= 0 || !r.isUp(member) {
			c.Answer(protocol.Peer{}, nil)
			return
		}
		gap *= 2
		r.Env.Send(member.Node, m)
		r.calls.Wait(c, min(gap, left))
	}
	m.Id = r.calls.Open(c, gap)
	r.Env.Send(member.Node, m)
}

// aheadOfDisk returns the entries that this node has not published. It blocks.
func (r *Recovery) aheadOfDisk(theirs []*pb.Held) (ahead []*pb.Held, _ error) {
	listed, published := map[uint32]bool{}, map[string]uint64{}
	for _, held := range theirs {
		if group := r.Map.Group(held.Repo); !listed[group] {
			listed[group] = true
			repos, err := r.Disk.List(group)
			if err != nil {
				return nil, err
			}
			for _, own := range repos {
				published[own.Repo] = own.Position
			}
		}
		if held.Position > published[held.Repo] {
			ahead = append(ahead, held)
		}
	}
	return ahead, nil
}

func (r *Recovery) learn(configs []*pb.Config) {
	for _, config := range configs {
		if r.Map.Learn(config) {
			r.MapChanged()
		}
	}
}

func (r *Recovery) takeHoldings(member protocol.Peer, answer *pb.Holdings, ahead []*pb.Held) *holdings {
	r.learn(answer.Configs)
	r.Cluster.Waived(answer.WaivedMs)
	theirs := newHoldings(r.Env.Now())
	for _, promise := range answer.Promises {
		if r.isMember(r.Map.Config(promise.Group)) {
			theirs.promises[promise.Group] = promise.Epoch
		}
	}
	for _, held := range ahead {
		config := r.Map.Config(r.Map.Group(held.Repo))
		if votesIn(config, member) {
			if theirs.groups[config.Group].entries == nil {
				theirs.groups[config.Group] = heldGroup{map[string]*pb.Held{}, config.Lineage}
			}
			theirs.groups[config.Group].entries[held.Repo] = held
		}
	}
	r.forgetReached(theirs)
	r.caughtUp(member, theirs)
	return theirs
}

// listHoldings answers a peer, even while this node waits itself. Otherwise the nodes of a cluster that starts would wait for ever.
func (r *Recovery) listHoldings(asker protocol.Peer, question *pb.AskHoldings, answer func(protocol.Body)) {
	holdings := &pb.Holdings{Disk: r.self.Disk, Declared: r.confirm(asker, question.Declaration), WaivedMs: r.Cluster.Waived(0)}
	r.learn(question.Configs)
	if question.Restarted != nil {
		r.heardOfRestart(asker, question)
		holdings.Notes = r.notesNaming(asker, question.Configs)
	}
	for _, asked := range question.Configs {
		group := asked.Group
		if epoch := r.Replica.Promised(group); epoch != nil {
			holdings.Promises = append(holdings.Promises, &pb.GroupPromise{Group: group, Epoch: epoch})
		}
		if config := r.Map.Config(group); config.GetVersion() > asked.Version {
			holdings.Configs = append(holdings.Configs, config)
		}
		if r.mayLackPromises(group) {
			holdings.Waiting = append(holdings.Waiting, group)
		} else if r.IsIncomplete(group) {
			holdings.Lacking = append(holdings.Lacking, group)
		}
	}
	// These are found first. An entry that is published meanwhile then shows in its group's digest or list.
	unfinished := map[uint32]bool{}
	for _, repo := range r.Replica.Unfinished() {
		unfinished[r.Map.Group(repo)] = true
	}
	var err error
	r.Env.Go("", func() {
		for i, asked := range question.Configs {
			// A learner needs only the promises.
			if err == nil && votesIn(asked, asker) && (unfinished[asked.Group] || r.Disk.GroupDigest(asked.Group) != question.Digests[i]) {
				holdings.Entries, err = r.appendFurthest(holdings.Entries, asked.Group)
			}
		}
	}, func() {
		if err != nil {
			answer(protocol.Refuse(pb.Why_ABSTAIN, err.Error()))
		} else {
			answer(&pb.Message_Holdings{Holdings: holdings})
		}
	})
}

// appendFurthest appends the furthest entry of each repository in a group. It blocks.
func (r *Recovery) appendFurthest(entries []*pb.Held, group uint32) ([]*pb.Held, error) {
	repos, err := r.Disk.List(group)
	for _, s := range repos {
		held := &pb.Held{Repo: s.Repo, Position: s.Position, Id: s.Id}
		if s.Recorded {
			if held, err = r.Replica.Furthest(s.Repo); err != nil {
				break
			}
		}
		entries = append(entries, held)
	}
	return entries, err
}
