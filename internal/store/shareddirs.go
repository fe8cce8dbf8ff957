package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/pack"
	"quorate/internal/store/gitdir"
	"quorate/internal/store/objects"
)

const (
	// shareDirFor is how long a folder for stock Git takes new users. It holds on to packs that a repack has replaced.
	shareDirFor = 20 * time.Second
	// maxSharedDirs bounds the folders that wait for users.
	maxSharedDirs = 128
)

// sharedDirs lets the API's reads share folders for stock Git. Making one rewrites all of a
// repository's recent objects, which takes far longer than most of the commands that run in it.
//
// A folder has no references, and with an object it has all that the object reaches. So it
// serves any question about objects that it has, however many pushes have come since.
type sharedDirs struct {
	mu sync.Mutex
	// byRepo has every folder that exists, the newest last.
	byRepo map[string][]*sharedDir
	count  int
}

type sharedDir struct {
	*gitdir.Dir
	owner *sharedDirs
	repo  string
	era   uint64
	// users counts the readers, and the timer while offered is set.
	users   int
	offered bool
}

// sharedGitDir returns a folder that has those objects, and must not be written to.
func (v *View) sharedGitDir(needs []git.ID) (string, browse.Dir, error) {
	if d := v.s.sharedDirs.newest(v.r.name, v.state.era); d != nil {
		if d.has(v.state.format(), needs) {
			return d.Path, d, nil
		}
		_ = d.Close() // What stays is removed at the next start.
	}
	dir, err := v.GitDirOfObjects()
	if err != nil {
		return "", nil, err
	}
	if v.state.published().GraphFile() == "" {
		v.withOrigin(func(origin *View) { origin.lendGraph(dir) })
	}
	return dir.Path, v.s.sharedDirs.add(&sharedDir{Dir: dir, repo: v.r.name, era: v.state.era}), nil
}

// lendGraph gives the view's commit-graph to the folder of a fork that is older than it. The graph may name commits that the fork
// lacks, so the fork cannot store it. But a read of the API gives Git only commits that are reached, and it goes from those to their parents.
func (v *View) lendGraph(to *gitdir.Dir) {
	if graph := v.state.published().GraphFile(); graph != "" {
		_ = v.link(graph, filepath.Join(to.Path, "objects", "info", "commit-graph")) // Git does without.
	}
}

func (s *sharedDirs) newest(repo string, era uint64) *sharedDir {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range slices.Backward(s.byRepo[repo]) {
		if d.offered && d.era == era {
			d.users++
			return d
		}
	}
	return nil
}

// add offers a folder that has one user, in place of the repository's others.
func (s *sharedDirs) add(d *sharedDir) *sharedDir {
	s.withdraw(d.repo)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRepo == nil {
		s.byRepo = map[string][]*sharedDir{}
	}
	s.byRepo[d.repo], s.count = append(s.byRepo[d.repo], d), s.count+1
	d.owner, d.users = s, 1
	if s.count <= maxSharedDirs {
		d.users, d.offered = 2, true
		time.AfterFunc(shareDirFor, d.withdraw)
	}
	return d
}

// withdraw removes a repository's folders, each once its last user has left.
func (s *sharedDirs) withdraw(repo string) {
	s.mu.Lock()
	dirs := slices.Clone(s.byRepo[repo])
	s.mu.Unlock()
	for _, d := range dirs {
		d.withdraw()
	}
}

func (d *sharedDir) withdraw() {
	d.owner.mu.Lock()
	offered := d.offered
	d.offered = false
	d.owner.mu.Unlock()
	if offered {
		_ = d.Close() // What stays is removed at the next start.
	}
}

// Close ends one use.
func (d *sharedDir) Close() error {
	s := d.owner
	s.mu.Lock()
	d.users--
	last := d.users == 0
	s.mu.Unlock()
	if !last {
		return nil
	}
	err := d.Dir.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byRepo[d.repo], s.count = slices.DeleteFunc(s.byRepo[d.repo], func(other *sharedDir) bool { return other == d }), s.count-1
	if len(s.byRepo[d.repo]) == 0 {
		delete(s.byRepo, d.repo)
	}
	return err
}

func (d *sharedDir) has(format git.Format, ids []git.ID) bool {
	packs := filepath.Join(d.Path, "objects", "pack")
	names, _ := fs.Glob(os.DirFS(packs), "*"+objects.PackExt) // The pattern is well formed.
	for _, name := range names {
		file, err := pack.Open(filepath.Join(packs, name), format)
		if err != nil {
			return false
		}
		ids = slices.DeleteFunc(slices.Clone(ids), func(id git.ID) bool {
			found, _ := file.Has(id)
			return found
		})
		_ = file.Close() // It was only read.
	}
	return len(ids) == 0
}
