package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

// The members go on without an entry that was committed only after a fault that the protocol cannot mask, such as an
// operator's wrong word for a disk. A replica that returns with such an entry keeps a copy before it gives the entry up.

// keepIfOverruled is for a change that puts another entry, the same or none in the place of the recorded one.
// It is common for a recorded entry to lose, so only one from before an operator's word is kept.
func (c *change) keepIfOverruled(successor *pb.Entry) error {
	recorded := c.row.Recorded.GetEntry()
	if recorded == nil || samePushes(recorded, successor) || !acceptsAPush(recorded) || !c.precedesAWord(recorded.TimeMs) {
		return nil
	}
	loop.Detach()
	return (&View{s: c.s, r: c.r, state: c.was}).keepOverruled(recorded.Id)
}

// precedesAWord reports whether the replica's furthest entry, which a coordinator dated timeMs, may be older than an operator's word.
// Clocks differ, so it also is if the node has heard of a word since it took the entry.
func (c *change) precedesAWord(timeMs int64) bool {
	return c.s.options.LastWordMs() >= max(min(timeMs, cmp.Or(c.was.unheardFromMs, timeMs)), 1)
}

func furthestID(row *pb.Row) []byte {
	if row.Recorded != nil {
		return row.Recorded.Entry.Id
	}
	return row.State.GetId()
}

// samePushes holds for an entry and itself, and for one that a reopening has joined to a reset.
func samePushes(a, b *pb.Entry) bool {
	return bytes.Equal(a.Parent, b.GetParent()) &&
		slices.EqualFunc(a.Pushes, b.GetPushes(), func(a, b *pb.Voted) bool { return bytes.Equal(a.Vote, b.Vote) })
}

func acceptsAPush(entry *pb.Entry) bool {
	return slices.ContainsFunc(entry.Pushes, func(v *pb.Voted) bool { return v.Outcome.Verdict == pb.Verdict_ACCEPTED })
}

// keepIfLeftOut is for a snapshot of another state. Once its history no longer reaches back to the published entry, nothing shows
// that it includes that. After an operator's word it may not, so the published references are then kept too.
// Another storage id does not show that they were purged: the other history may have created the name itself.
func (c *change) keepIfLeftOut(snapshot *pb.Snapshot) error {
	published := c.row.State
	successor, err := c.entryAt(snapshot, published.Position+1)
	if err != nil {
		return err
	}
	if bytes.Equal(successor.GetParent(), published.Id) {
		return c.keepIfOverruled(successor)
	}
	ours, ourErr := c.entryAt(nil, published.Position)
	theirs, theirErr := c.entryAt(snapshot, snapshot.State.GetPosition())
	// Of two histories, one has ended before the word. An entry that has been trimmed may be of any time.
	if err := errors.Join(ourErr, theirErr); err != nil || !c.precedesAWord(min(ours.GetTimeMs(), theirs.GetTimeMs())) {
		return cmp.Or(err, c.keepIfOverruled(successor))
	}
	return (&View{s: c.s, r: c.r, state: c.was}).keepOverruled(published.Id)
}

// entryAt returns the entry that a snapshot brings for a position, or else the stored one, or nil.
func (c *change) entryAt(snapshot *pb.Snapshot, position uint64) (*pb.Entry, error) {
	if i := slices.IndexFunc(snapshot.GetEntries(), func(e *pb.Entry) bool { return e.Position == position }); i >= 0 {
		return snapshot.Entries[i], nil
	}
	if successor := snapshot.GetSuccessor(); successor != nil && successor.Position == position {
		return successor, nil
	}
	var stored db.StoredEntry
	if position > c.row.State.Position { // AddHistory has stored the beginning of a long snapshot.
		_, err := c.s.db.Get(c.r.keys.Numbered(db.EntryPart, position), &stored)
		return stored.Entry, err
	}
	err := (&View{s: c.s, r: c.r, state: c.was}).kept(position-1, func(kept *db.StoredEntry) bool {
		if kept.Entry.Position == position {
			stored.Entry = kept.Entry
		}
		return false
	})
	return stored.Entry, err
}

// Overruled implements repair.Disk.
func (s *Store) Overruled() []*pb.AsideCopy { return s.quarantine.Overruled() }

// KeepOverruled implements replica.Store.
func (s *Store) KeepOverruled(repo string) error {
	loop.Detach()
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	return v.keepOverruled(v.Row().State.Id)
}

func (v *View) keepOverruled(last []byte) error {
	if v.state.storageID() == 0 { // There are no objects.
		return nil
	}
	r := v.asReplica()
	r.Refs = v.Refs
	return v.s.quarantine.KeepOverruled(v.s.ctx, r, last)
}
