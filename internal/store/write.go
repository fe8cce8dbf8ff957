package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"unsafe"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// manyRefs take about a millisecond to set.
const manyRefs = 2048

// Record implements replica.Store.
func (s *Store) Record(repo string, recorded *pb.Recorded, checks []replica.Checked) error {
	if err := s.space.Allows(space.Last, 0); err != nil {
		return err
	}
	return s.update(repo, inLog, func(c *change) error {
		for i, v := range recorded.Entry.Pushes {
			withoutObjects := c.row.Diverged && (i >= len(checks) || checks[i] == nil) // A purge waits behind it.
			if err := s.admit(c.was, v.Push); err != nil && !withoutObjects {
				return err
			}
		}
		if err := c.keepIfOverruled(recorded.Entry); err != nil {
			return err
		}
		own, packs, err := c.takeIn(recorded.Entry, checks)
		if err == nil {
			c.setRow(&pb.Row{State: c.row.State, Recorded: recorded, Diverged: c.row.Diverged}, packs, own)
		}
		return err
	})
}

// Publish implements replica.Store.
func (s *Store) Publish(repo string, state *pb.State, entry *pb.Entry, checks []replica.Checked) error {
	return s.PublishAll(repo, []replica.Step{{State: state, Entry: entry, Checked: checks}}, false)
}

// PublishAll implements replica.Store.
func (s *Store) PublishAll(repo string, steps []replica.Step, farBehind bool) error {
	if err := s.space.Allows(space.Last, 0); err != nil {
		return err
	}
	return s.update(repo, lazily, func(c *change) error {
		if farBehind {
			c.r.noteCatchUp()
		}
		return c.publish(steps)
	})
}

// publish applies entries in a row. One that changes the meta must be alone.
func (c *change) publish(steps []replica.Step) error {
	if err := c.keepIfOverruled(steps[0].Entry); err != nil {
		return err
	}
	var rewinds []*pb.Rewinds
	for i, step := range steps {
		if at := c.row.State.Position + uint64(i); step.Entry.Position != at+1 {
			return fmt.Errorf("entry %d cannot follow position %d", step.Entry.Position, at)
		}
		own, packs, err := c.takeIn(step.Entry, step.Checked)
		if err != nil {
			return err
		}
		c.entries = append(c.entries, publishedEntry{&db.StoredEntry{Entry: step.Entry, Packs: packs}, own})
		rewinds = append(rewinds, protocol.RewindsSetBy(step.Entry)...)
	}
	state := steps[len(steps)-1].State
	c.adopt(state.Meta)
	defaultBranch, err := c.setRefs(state.Meta.GetHead())
	if err != nil {
		return err
	}
	if err := c.setRewinds(rewinds); err != nil {
		return err
	}
	for i, step := range steps {
		c.publishConsumed(step.State, step.Entry)
		c.putEntry(c.entries[i].StoredEntry)
		c.planAfterAdoption(step.Entry)
	}
	c.setRow(&pb.Row{State: state, Diverged: c.row.Diverged}, nil, nil)
	if err := c.publishObjects(); err != nil {
		return err
	}
	if defaultBranch.GetNew() != nil {
		c.follow(defaultBranch.Ref, defaultBranch.New)
	} else if !c.followsDefault() {
		c.followHead()
	}
	for _, step := range steps {
		c.noteForced(step.Entry)
	}
	c.r.inFlightUntil.Store(0)
	return nil
}

// publishedEntry is an entry that a change publishes, with the check of each of its pushes.
type publishedEntry struct {
	*db.StoredEntry
	checks []*checked
}

// setRefs sets the references that the entries change, and returns what they last do to the default branch, or nil.
func (c *change) setRefs(defaultName string) (defaultBranch *pb.Update, _ error) {
	var updates []*pb.Update
	var tags []*pb.Ref
	for _, e := range c.entries {
		for _, v := range e.Entry.Pushes {
			if updates == nil {
				updates, tags = slices.Clip(protocol.AppliedUpdates(v)), slices.Clip(v.Outcome.Tags)
			} else {
				updates, tags = append(updates, protocol.AppliedUpdates(v)...), append(tags, v.Outcome.Tags...)
			}
		}
	}
	if len(updates) > manyRefs {
		loop.Detach()
		c.batch.Grow(2 * c.entries[0].SizeVT()) // It takes the references and the entry.
	}
	for _, u := range updates {
		if u.Ref == defaultName {
			defaultBranch = u
		}
	}
	return defaultBranch, c.tableChange.SetRefs(updates, tags)
}

// takeIn makes sure that an entry's checks still hold and that its inline
// packs are in the log, once, and returns their addresses.
func (c *change) takeIn(entry *pb.Entry, checks []replica.Checked) ([]*checked, []uint64, error) {
	own, packs := make([]*checked, len(entry.Pushes)), make([]uint64, len(entry.Pushes))
	for i, v := range entry.Pushes {
		packs[i] = c.recordedPack(v.Push, i)
		if i >= len(checks) || checks[i] == nil {
			if v.Push.Pack != nil && len(protocol.AppliedUpdates(v)) > 0 && !c.row.Diverged {
				return nil, nil, replica.ErrRecheck
			}
			continue
		}
		one := checks[i].(*checked)
		if err := c.upholds(one); err != nil {
			return nil, nil, err
		}
		if one.staged != nil && !one.staged.Touch() {
			return nil, nil, replica.ErrRecheck
		}
		own[i] = one
		c.r.pruning.rely(one)
		if len(one.pack) == 0 || packs[i] != 0 && c.trusts(packs[i], one) {
			continue
		}
		err := c.s.space.Admit(0)
		if err == nil {
			c.s.space.Buffer(int64(len(one.pack)))
			packs[i], err = c.s.log.Put(c.r.name, one.pack)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return own, packs, nil
}

// upholds returns replica.ErrRecheck unless all that a check relied on is still
// here. The edge of a check made on top of another is not the whole of that.
func (st *repoState) upholds(one *checked) error {
	switch {
	case one.storageID != st.storageID(), one.era != st.era && one.stacked:
		return replica.ErrRecheck
	case one.era == st.era:
		return nil
	}
	source := st.source()
	for _, id := range one.Edge() {
		if held, err := source.Has(id); !held {
			return cmp.Or(err, replica.ErrRecheck)
		}
	}
	return nil
}

// recordedPack returns the address of a push's inline pack if the recorded
// entry has it, or zero. Hint is its likely place there.
func (st *repoState) recordedPack(push *pb.Push, hint int) uint64 {
	return packAddress(st.row.Recorded.GetEntry(), st.recordedPacks, push, hint)
}

func packAddress(entry *pb.Entry, addresses []uint64, push *pb.Push, hint int) uint64 {
	if protocol.IsInline(push.Pack) {
		for i := range addresses {
			i = (i + hint) % len(addresses)
			if addresses[i] != 0 && bytes.Equal(entry.Pushes[i].Push.Pack.GetHash(), push.Pack.Hash) {
				return addresses[i]
			}
		}
	}
	return 0
}

// trusts reports whether the log has a recorded pack intact. One from before
// the state was loaded may have been damaged since, and fetched again.
func (c *change) trusts(address uint64, one *checked) bool {
	if c.recordedChecks != nil {
		return true
	}
	logged := make([]byte, len(one.pack))
	return c.s.log.ReadAt(logged, address) == nil && bytes.Equal(logged, one.pack)
}

// publishObjects adds the objects of the entries' accepted pushes.
func (c *change) publishObjects() error {
	var apart apartObjects
	for _, e := range c.entries {
		for i, one := range e.checks {
			if one == nil || e.Entry.Pushes[i].Outcome.Verdict != pb.Verdict_ACCEPTED {
				continue
			}
			if err := c.publishStaged(one); err != nil {
				return err
			}
			// The pushes after one that was unpacked were given its objects, and so do not bring them again.
			mayRecur := i+1 < len(e.checks) && !one.unpacked
			if err := c.addObjects(one, e.Packs[i], mayRecur, &apart); err != nil {
				return err
			}
		}
	}
	if len(apart.streams) > 0 {
		address, err := c.s.log.Put(c.r.name, apart.streams)
		if err != nil {
			return err
		}
		for _, i := range apart.places {
			c.added[i].Address += address
		}
	}
	c.objectChange.AddRecents(c.added)
	return nil
}

// apartObjects is those that are not in a pack as it came: landed or rewritten ones.
type apartObjects struct {
	streams []byte
	// places has their indexes in change.added.
	places []int
}

// addObjects adds the objects of a push whose pack is at an address in the log. An object
// that is stored already is left alone, as two forms of it could make a cycle of deltas.
func (c *change) addObjects(one *checked, packAddress uint64, mayRecur bool, apart *apartObjects) error {
	// The check has looked among the objects of its own time, and mostly there are no others.
	newer := c.published().Since(&one.stored)
	for id, packed := range one.Objects() {
		if stored, err := newer.Has(id); err != nil {
			return err
		} else if stored || c.seen[id] {
			c.r.pruning.relyOn(id)
			continue
		}
		if mayRecur {
			c.seen[id] = true
		}
		offset, inside := offsetIn(one.pack, packed.Deflated)
		address := packAddress + offset
		if !inside {
			address = uint64(len(apart.streams))
			apart.streams, apart.places = append(apart.streams, packed.Deflated...), append(apart.places, len(c.added))
		}
		c.added = append(c.added, objects.NewSingle(id, packed, address))
	}
	return nil
}

// publishStaged gives the repository a check's staged pack, if it has one.
func (c *change) publishStaged(one *checked) error {
	if one.staged == nil {
		return nil
	}
	loop.Detach()
	p, err := c.objects.NewPack(c.storageID(), c.format(), func(base string) error {
		return objects.Link(pack.Sibling(one.file.Path(), ""), base, c.s.linkOrCopy)
	})
	if errors.Is(err, fs.ErrNotExist) { // The staged files have gone.
		return replica.ErrRecheck
	} else if err == nil {
		c.addPack(p)
	}
	return err
}

// offsetIn returns where part starts in whole, if it is a slice of it.
func offsetIn(whole, part []byte) (offset uint64, inside bool) {
	offset = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole))))
	return offset, offset < uint64(len(whole)) && offset+uint64(len(part)) <= uint64(len(whole))
}

// MarkDiverged implements replica.Store.
func (s *Store) MarkDiverged(repo string) error {
	return s.update(repo, durably, func(c *change) error {
		c.markDiverged()
		return nil
	})
}

// Superseded implements replica.Store.
func (s *Store) Superseded(group uint32) bool { return s.options.Superseded(group) }

// Drop implements replica.Store. Files, and bytes in the log, go soon after.
// What a reopening has superseded is quarantined first.
func (s *Store) Drop(group uint32) error {
	loop.Detach()
	repos, err := s.List(group)
	if err != nil {
		return err
	}
	b := s.db.NewBatch()
	defer b.Close()
	var changes []*change
	for _, summary := range repos {
		r, err := s.pin(summary.Repo)
		if err != nil {
			return err
		}
		defer r.unpin()
		r.writing.Lock()
		defer r.writing.Unlock()
		c := s.begin(r, b)
		defer c.end()
		if err := c.keepIfOverruled(nil); err != nil {
			return err
		}
		if s.options.Superseded(group) && c.storageID() != 0 {
			if err := s.setAside(r, c.was); err != nil {
				return err
			}
		}
		c.dropObjects(0)
		pending := s.purges.Of(r.name)
		c.purgeNow(&db.StoredPurge{Moved: pending == nil || pending.Moved})
		c.tableChange.Clear()
		c.repoState = repoState{row: emptyRow(), tables: c.tables, objects: c.objects, era: c.era, indexDrops: c.indexDrops}
		b.Delete(s.rowKey(r.name))
		b.Delete(db.NamedKey(db.NameKeys, r.name))
		b.DeletePrefix(r.keys)
		changes = append(changes, c)
	}
	end, err := s.log.Commit("", b.Bytes())
	if err == nil {
		for _, c := range changes {
			c.show(end)
		}
	}
	return err
}
