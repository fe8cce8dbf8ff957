package refs

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

const tagPrefix = "refs/tags/"

// Tables is the sets of one repository after one write.
type Tables struct {
	Refs Set
	// Rewinds has, by branch, an encoded pb.Rewinds in place of an id.
	Rewinds Set
	// RewindsTable is the name of the db.Contents.RewindsTable that has them, or empty.
	RewindsTable []byte
	// tags has the annotated tags, each named by what it peels to and then by its own name.
	// Every fetch asks for the tags of what it sends, and most repositories' tags are old.
	tags Set
}

// NewTables returns tables that are empty until they are loaded.
func NewTables(database *db.DB, keys db.Contents) Tables {
	inner, size := slices.Concat(keys, []byte{db.RewindsPart}, keys, []byte{db.DerivedPart}), len(keys)+1 // Both of keys.Inner, in one allocation.
	return Tables{Refs: New(database, keys), Rewinds: New(database, inner[:size:size]), tags: New(database, slices.Clip(inner[size:]))}
}

// LoadRewinds is Set.LoadAll for the rewinds.
func (t *Tables) LoadRewinds() error {
	_, err := t.Refs.db.Value(t.Refs.keys.RewindsInUse(), func(name []byte) error {
		t.RewindsTable, t.Rewinds.keys = slices.Clone(name), t.Refs.keys.RewindsTable(name)
		return nil
	})
	if err != nil {
		return err
	}
	return t.Rewinds.LoadAll()
}

// LoadTag is Set.Load for the index of tags.
func (t *Tables) LoadTag(key, value []byte) error { return t.tags.Load(key, value) }

// MemoryBytes estimates the memory held.
func (t *Tables) MemoryBytes() int {
	return t.Refs.MemoryBytes() + t.Rewinds.MemoryBytes() + t.tags.MemoryBytes()
}

// Applied is Set.Applied for all the tables.
func (t *Tables) Applied() {
	t.Refs.Applied()
	t.Rewinds.Applied()
	t.tags.Applied()
}

// AwaitDatabase reports whether Applied would free memory.
func (t *Tables) AwaitDatabase() bool {
	return t.Refs.awaitsDatabase() || t.Rewinds.awaitsDatabase() || t.tags.awaitsDatabase()
}

// Tags calls each for the annotated tags under refs/tags/ that finally point to an object, but for those under hidden prefixes.
func (t *Tables) Tags(peeled git.ID, hidden []string, each func(tag git.ID)) error {
	if t.tags.since == nil && t.tags.tree.len() == 0 {
		return nil
	}
	return t.tags.Each(string(peeled.Bytes()), "", func(tag *pb.Ref) bool {
		if !hides(hidden, tag) {
			each(git.IDOf(tag.Id))
		}
		return true
	})
}

// AllTags calls each for every annotated tag under refs/tags/ and no hidden prefix, with the object that it finally points to.
func (t *Tables) AllTags(hidden []string, each func(tag, peeled git.ID)) error {
	return t.tags.Each("", "", func(tag *pb.Ref) bool {
		if !hides(hidden, tag) {
			each(git.IDOf(tag.Id), git.IDOf([]byte(tag.Name[:len(tag.Id)])))
		}
		return true
	})
}

// hides reports whether the reference of an item in the index of tags has one of the prefixes.
func hides(prefixes []string, tag *pb.Ref) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(tagPrefix+tag.Name[len(tag.Id):], prefix) })
}

// tagOf returns a reference's item in the index of tags, or nil.
func tagOf(ref *pb.Ref) *pb.Ref {
	if len(ref.GetPeeled()) == 0 || !strings.HasPrefix(ref.Name, tagPrefix) {
		return nil
	}
	return &pb.Ref{Name: string(ref.Peeled) + ref.Name[len(tagPrefix):], Id: ref.Id}
}

// IndexTags fills a batch with the index of a repository's tags, which folders of format 1 lack.
func IndexTags(database *db.DB, keys db.Contents, batch db.Batch) error {
	t := NewTables(database, keys)
	index := t.tags.Change(batch)
	return database.Scan(keys.Ref(tagPrefix), func(name, value []byte) error {
		if tag := tagOf(parse(tagPrefix+string(name), value)); tag != nil {
			index.write(record{name: tag.Name, id: tag.Id})
		}
		return nil
	})
}

// TablesChange is Change for all the tables.
type TablesChange struct {
	tables              *Tables
	refs, rewinds, tags Change
}

// Change begins a change of t, which no reader may have yet.
func (t *Tables) Change(batch db.Batch) TablesChange {
	return TablesChange{t, t.Refs.Change(batch), t.Rewinds.Change(batch), t.tags.Change(batch)}
}

func (c *TablesChange) all() [3]*Change { return [...]*Change{&c.refs, &c.rewinds, &c.tags} }

// Keep says that the log has taken the batch.
func (c *TablesChange) Keep() {
	for _, one := range c.all() {
		one.Keep()
	}
}

// Cancel says that the batch will never reach the database. After Keep it does nothing.
func (c *TablesChange) Cancel() {
	for _, one := range c.all() {
		one.Cancel()
	}
}

// Clear empties the tables.
func (c *TablesChange) Clear() {
	c.refs.Clear()
	c.tags.Clear()
	c.clearRewinds()
}

func (c *TablesChange) clearRewinds() {
	c.rewinds.Clear()
	if t := c.tables; len(t.RewindsTable) > 0 {
		c.rewinds.batch.Delete(t.Refs.keys.RewindsInUse())
		t.RewindsTable, t.Rewinds.keys = nil, t.Refs.keys.Inner(db.RewindsPart)
	}
}

// UseRewinds follows Replace, and makes a table the rewinds. The database must have all of it by the time that the change shows.
func (c *TablesChange) UseRewinds(table []byte) {
	t := c.tables
	c.rewinds.batch.Set(t.Refs.keys.RewindsInUse(), table)
	t.RewindsTable, t.Rewinds = table, Stored(t.Refs.db, t.Refs.keys.RewindsTable(table))
}

// SetRefs applies updates, whose old values must be right. Tags has those of the new values that are annotated tags.
func (c *TablesChange) SetRefs(updates []*pb.Update, tags []*pb.Ref) error {
	updates = inOrder(updates, (*pb.Update).GetRef, func(earlier, later *pb.Update) *pb.Update {
		return &pb.Update{Ref: later.Ref, Old: earlier.Old, New: later.New}
	})
	oldTags, err := c.tagsBefore(updates)
	if err != nil {
		return err
	}
	var newTags tagsByPlace
	for _, tag := range tags {
		i, found := slices.BinarySearchFunc(updates, tag.Name, func(u *pb.Update, name string) int { return strings.Compare(u.Ref, name) })
		if found && bytes.Equal(updates[i].New, tag.Id) {
			newTags.set(i, tag)
		}
	}
	if err := c.reindex(oldTags, newTags); err != nil {
		return err
	}
	c.refs.update(
		func(i int) record { return record{updates[i].Ref, updates[i].Old, oldTags.peeled(i)} },
		records{len(updates), func(i int) record { return record{updates[i].Ref, updates[i].New, newTags.peeled(i)} }})
	return nil
}

// tagsByPlace has annotated tags in the places of their updates. It ends after the last.
type tagsByPlace []*pb.Ref

func (t *tagsByPlace) set(i int, tag *pb.Ref) {
	*t = append(*t, make([]*pb.Ref, max(i+1-len(*t), 0))...)
	(*t)[i] = tag
}

func (t tagsByPlace) peeled(i int) []byte {
	if i >= len(t) {
		return nil
	}
	return t[i].GetPeeled()
}

// tagsBefore returns the annotated tags that updates replace. Only the set knows their peeled ids.
func (c *TablesChange) tagsBefore(updates []*pb.Update) (tags tagsByPlace, _ error) {
	mayBeTag := func(i int) string {
		if u := updates[i]; len(u.Old) > 0 && !strings.HasPrefix(u.Ref, "refs/heads/") {
			return u.Ref
		}
		return ""
	}
	err := c.refs.set.newestValues(len(updates), mayBeTag, func(i int, r record) {
		if len(r.peeled) > 0 {
			tags.set(i, &pb.Ref{Name: r.name, Id: updates[i].Old, Peeled: slices.Clone(r.peeled)})
		}
	})
	return tags, err
}

// reindex replaces some tags by others in the index.
func (c *TablesChange) reindex(old, added []*pb.Ref) error {
	var items []*pb.Ref
	for _, ref := range old {
		if tag := tagOf(ref); tag != nil {
			items = append(items, &pb.Ref{Name: tag.Name})
		}
	}
	for _, ref := range added {
		if tag := tagOf(ref); tag != nil {
			items = append(items, tag)
		}
	}
	return c.tags.Set(items...)
}

// SetRewinds sets branches' rewinds, which are encoded in place of the ids, and deletes those that are empty.
func (c *TablesChange) SetRewinds(branches []*pb.Ref) error { return c.rewinds.Set(branches...) }

// Replace replaces all the references, and empties the rewinds.
func (c *TablesChange) Replace(all []*pb.Ref) error {
	c.clearRewinds()
	if err := c.refs.Replace(all); err != nil {
		return err
	}
	var tags []*pb.Ref
	c.refs.set.tree.ascend(tagPrefix, func(ref *pb.Ref) bool {
		if tag := tagOf(ref); tag != nil {
			tags = append(tags, tag)
		}
		return true
	})
	return c.tags.Replace(tags)
}
