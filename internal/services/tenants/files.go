package tenants

// A file of Git LFS is stored once for a family, and counts for the repository that it was uploaded to. A fork's table starts
// with its parent's rows, among them the sum of each ancestor's uploads. Once the parent is purged or pruned, the fork answers for those.
// Siblings that have dropped the same files have the same ones, so a tenant pays their sum once, at the largest that any has.
// Those that have dropped others may each keep other files. Their sums are added, up to all that was ever uploaded.
// Nothing is written for this, so it holds from the moment of the purge, and restarts no fork's expiry.

import (
	"encoding/json"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

// maxUploaders is how many ancestors' sums are read of one table.
const maxUploaders = 1000

// uploader is a repository that files were uploaded to. One that has the name of a purged one is another.
type uploader struct {
	family, key string
	generation  uint64
}

// uploads is the size of the files that a table has from one uploader.
type uploads struct {
	by uploader
	share
}

// share is a sum, and what prunes have taken off it.
type share struct{ bytes, dropped, droppedSum uint64 }

// lender is the parent of forks that have inherited files. It may be another tenant's.
type lender struct {
	// written is set by the first write since it was read.
	written *atomic.Bool
	holds   []uploads
	// forks says of each whether it answers for something that it has inherited.
	forks map[string]bool
}

// covers reports whether a fork has nothing in u that the lender has given up, by a purge or a prune.
func (l *lender) covers(u uploads) bool {
	return slices.ContainsFunc(l.holds, func(held uploads) bool { return held.by == u.by && held.bytes >= u.bytes })
}

// answersFor returns the uploads that count for a repository: its own, and those that its parent no longer has.
func (s *Service) answersFor(c *census, name string, size store.Size) (owed []uploads, inherits bool, _ error) {
	all, err := s.uploadsIn(name, size.Files)
	own := protocol.LFSUsageKey(name)
	if err != nil || size.ForkOf == "" || !slices.ContainsFunc(all, func(u uploads) bool { return u.by.key != own }) {
		return all, false, err
	}
	parent := c.lenders[size.ForkOf]
	if parent == nil {
		parent = &lender{forks: map[string]bool{}}
		if err := s.readLender(size.ForkOf, parent); err != nil {
			return nil, false, err
		}
		c.lenders[size.ForkOf] = parent
	}
	isInherited := func(u uploads) bool { return u.by.key != own }
	owed = slices.Clone(slices.DeleteFunc(all, func(u uploads) bool { return isInherited(u) && parent.covers(u) }))
	parent.forks[name] = slices.ContainsFunc(owed, isInherited)
	return owed, true, nil
}

// leaveLender undoes what answersFor has noted of a fork.
func (c *census) leaveLender(name, parent string) {
	if l := c.lenders[parent]; l != nil {
		if delete(l.forks, name); len(l.forks) == 0 {
			delete(c.lenders, parent)
		}
	}
}

func (s *Service) readLender(name string, l *lender) error {
	written, _ := s.watched.LoadOrStore(name, new(atomic.Bool)) // First, so that no write is missed.
	size, err := s.Store.SizeOf(name)
	if err != nil {
		return err
	}
	all, err := s.uploadsIn(name, size.Files)
	if err != nil {
		return err
	}
	l.written, l.holds = written.(*atomic.Bool), all
	return nil
}

// markHeirs marks the forks that may answer for more or less than they did. An upload to a parent with a thousand forks marks none.
func (s *Service) markHeirs(c *census) error {
	for name, l := range c.lenders {
		if !l.written.Load() {
			continue
		}
		held := l.holds
		if err := s.readLender(name, l); err != nil {
			return err
		} else if slices.Equal(held, l.holds) {
			continue
		}
		hasLess := slices.ContainsFunc(held, func(u uploads) bool { return !l.covers(u) })
		for fork, answers := range l.forks {
			if hasLess || answers {
				c.repos[fork].parentChanged = true
				c.mark(fork)
			}
		}
	}
	return nil
}

// charge counts some uploads for one more repository, or with times at minus one for one less. It returns the change of the tenant's bytes.
func (c *census) charge(u uploads, times uint64) uint64 {
	sizes := c.charged[u.by]
	if sizes == nil {
		sizes = map[share]uint64{}
		c.charged[u.by] = sizes
	}
	before := bytesOf(sizes)
	if sizes[u.share] += times; sizes[u.share] == 0 {
		delete(sizes, u.share)
	}
	if len(sizes) == 0 {
		delete(c.charged, u.by)
	}
	return bytesOf(sizes) - before
}

// bytesOf returns no less than the size of the files that some tables have between them from one uploader.
func bytesOf(shares map[share]uint64) uint64 {
	var sum, ever uint64
	largest := map[[2]uint64]uint64{}
	for s := range shares {
		pruned := [2]uint64{s.dropped, s.droppedSum}
		sum += s.bytes - min(s.bytes, largest[pruned])
		largest[pruned], ever = max(largest[pruned], s.bytes), max(ever, s.bytes+s.dropped)
	}
	return min(sum, ever)
}

// uploadsIn reads the sums in a repository's table.
func (s *Service) uploadsIn(name string, table []byte) (all []uploads, _ error) {
	if len(table) == 0 {
		return nil, nil
	}
	view, err := s.Store.Read(name)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	own := protocol.RowPath(protocol.LFSUsageKey(name))
	folder, paths := path.Dir(own), []string{own}
	found, err := view.Browse(askRows(4<<20, folder))
	if err != nil || len(found.Objects) == 0 {
		return nil, err
	}
	format := git.Format(view.Row().State.Meta.GetFormat())
	for entry := format.Entries(found.Objects[0].Data); entry.Exists() && len(paths) < maxUploaders; entry.Next() {
		if row := folder + "/" + string(entry.Name()); row != own {
			paths = append(paths, row)
		}
	}
	found, err = view.Browse(askRows(1<<10, paths...))
	for i, row := range found.GetObjects() {
		var usage protocol.LFSUsage
		if json.Unmarshal(row.Data, &usage) == nil {
			key := strings.ReplaceAll(paths[i], "/", "")
			has := share{uint64(max(usage.Bytes, 0)), uint64(max(usage.Dropped, 0)), usage.DroppedSum}
			all = append(all, uploads{uploader{protocol.FamilyOf(name), key, usage.Generation}, has})
		}
	}
	return all, err
}

func askRows(maxBytes uint64, paths ...string) *pb.Browse {
	rows, q := &pb.Browse_Objects{MaxBytes: maxBytes, FromEvents: true}, &pb.Browse{SeeHidden: true}
	for _, p := range paths {
		q.Revs, rows.Paths = append(q.Revs, []byte(protocol.LFSFilesRef)), append(rows.Paths, []byte(p))
	}
	q.What = &pb.Browse_Objects_{Objects: rows}
	return q
}

// AskFileBytes returns the question for the sum of what was uploaded to the repository with a stored name.
func AskFileBytes(name string) *pb.Browse {
	return askRows(1<<10, protocol.RowPath(protocol.LFSUsageKey(name)))
}

// FileBytesIn reads the answer to AskFileBytes.
func FileBytesIn(found *pb.Browsed) uint64 {
	var usage protocol.LFSUsage
	for _, object := range found.GetObjects() {
		_ = json.Unmarshal(object.Data, &usage)
	}
	return uint64(max(usage.Bytes, 0))
}
