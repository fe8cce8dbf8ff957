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

// parent is one of forks that have inherited files. It may be another tenant's.
type parent struct {
	// written is set by the first write since it was read.
	written *atomic.Bool
	holds   []uploads
	// lineage has its own name, and those of the ancestors from which it has some of these.
	lineage []string
	// forks says of each whether it answers for something that it has inherited.
	forks map[string]bool
}

// covers reports whether a fork has nothing in u that the parent has given up, by a purge or a prune.
func (p *parent) covers(u uploads) bool { return covers(p.holds, u) }

func covers(holds []uploads, u uploads) bool {
	return slices.ContainsFunc(holds, func(held uploads) bool { return held.by == u.by && held.bytes >= u.bytes })
}

// answered says who answers for the files in a repository's table.
type answered struct {
	// owed counts for the repository: its own uploads, and those that its parent no longer has. Ancestors answer for the others.
	owed      []uploads
	ancestors []string
	// inherits says that some were uploaded to an ancestor, and owesInherited that owed has one of those.
	inherits, owesInherited bool
}

func (s *Service) filesOf(name string, size store.Size, parentNamed func(string) (*parent, error)) (answered, error) {
	all, err := s.uploadsIn(name, size.Files)
	own := protocol.LFSUsageKey(name)
	isInherited := func(u uploads) bool { return u.by.key != own }
	if protocol.IsStage(name) { // Its other rows are its repository's, or those of a backup that the operator is restoring.
		all = slices.DeleteFunc(all, isInherited)
	}
	if err != nil || size.ForkOf == "" || !slices.ContainsFunc(all, isInherited) {
		return answered{owed: all}, err
	}
	p, err := parentNamed(size.ForkOf)
	if err != nil {
		return answered{}, err
	}
	files := answered{inherits: true}
	for _, u := range all {
		if isInherited(u) && p.covers(u) {
			files.ancestors = p.lineage
		} else {
			files.owed, files.owesInherited = append(files.owed, u), files.owesInherited || isInherited(u)
		}
	}
	return files, nil
}

// noteFork has markHeirs watch over a fork for as long as it has inherited files.
func (c *census) noteFork(name, formerParent, parent string, files answered) {
	if files.inherits {
		c.parents[parent].forks[name] = files.owesInherited
	}
	if p := c.parents[formerParent]; p != nil && (!files.inherits || parent != formerParent) {
		if delete(p.forks, name); len(p.forks) == 0 {
			delete(c.parents, formerParent)
		}
	}
}

// watchedParent returns the parent as the census has last read it.
func (s *Service) watchedParent(c *census, name string) (*parent, error) {
	if c.parents[name] == nil {
		p := &parent{forks: map[string]bool{}}
		if err := s.watch(name, p); err != nil {
			return nil, err
		}
		c.parents[name] = p
	}
	return c.parents[name], nil
}

func (s *Service) watch(name string, p *parent) error {
	written, _ := s.watched.LoadOrStore(name, new(atomic.Bool)) // First, so that no write is missed.
	fresh, err := s.freshParent(name)
	if err == nil {
		p.written, p.holds, p.lineage = written.(*atomic.Bool), fresh.holds, fresh.lineage
	}
	return err
}

func (s *Service) freshParent(name string) (*parent, error) {
	p := new(parent)
	// Names are used again, so a repository may be among its own ancestors.
	for name != "" && !slices.Contains(p.lineage, name) && len(p.lineage) < maxUploaders {
		size, err := s.Store.SizeOf(name)
		if err != nil {
			return nil, err
		}
		holds, err := s.uploadsIn(name, size.Files)
		if err != nil {
			return nil, err
		}
		if p.lineage == nil {
			p.holds = holds
		} else if !slices.ContainsFunc(p.holds, func(u uploads) bool { return covers(holds, u) }) {
			break
		}
		p.lineage, name = append(p.lineage, name), size.ForkOf
	}
	return p, nil
}

// markHeirs marks the forks that may answer for more or less than they did. An upload to a parent with a thousand forks marks none.
func (s *Service) markHeirs(c *census) error {
	for name, p := range c.parents {
		if !p.written.Load() {
			continue
		}
		held, lineage := p.holds, p.lineage
		if err := s.watch(name, p); err != nil {
			return err
		}
		lendsOtherwise := !slices.Equal(lineage, p.lineage) || slices.ContainsFunc(held, func(u uploads) bool { return !p.covers(u) })
		if !lendsOtherwise && slices.Equal(held, p.holds) {
			continue
		}
		for fork, answers := range p.forks {
			if lendsOtherwise || answers {
				c.repos[fork].read.outdated = true
				c.mark(fork)
			}
		}
	}
	return nil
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
