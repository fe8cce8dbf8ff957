package model_test

// This file is the model of the repositories and their tenants. It calls no cluster.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	acme, newco = "acme/", "newco/"
	// Each tenant has room for maxRepos and for maxFiles of Git LFS.
	maxRepos, maxFiles = 3, 4
	// fileBytes is over twice all that a tenant has in Git, so its bytes tell how many files it pays for.
	fileBytes = 256 << 10
	maxBytes  = maxFiles*fileBytes + fileBytes/2
)

var (
	tenants = []string{acme, newco}
	// names are few, so that each is used again and again. Those with a ~ can be the stored names of forks.
	names = []string{"acme/a", "acme/a~f", "acme/b", "acme/c", "newco/a", "newco/b", "newco/b~f", "newco/c"}
)

func tenantOf(name string) string { return name[:strings.Index(name, "/")+1] }

type set[T comparable] map[T]bool

// holding is how a repository has a file of Git LFS. A later one promises more.
type holding int

const (
	// dropped by a prune. It no longer counts, but may be served until it is swept.
	dropped holding = iota + 1
	// kept by a restore or a pull request. It may not count: a relative may pay for it, and one that was dropped counts again only from a sweep.
	kept
	inherited
	uploaded
)

func (h holding) String() string {
	return []string{"none", "dropped", "kept", "inherited", "uploaded"}[h]
}

// repo is a repository that has not been purged.
type repo struct {
	// id is new at each create, and generation also at each undelete. A restore keeps the id of what it has restored.
	id, generation int
	name, stored   string
	former         []string
	deleted        bool
	// parent is the id of the repository that it was forked from, if isFork.
	parent int
	isFork bool
	// answersForInherited says that it or an ancestor was pruned, purged or restored, so that it may pay for what it has inherited.
	answersForInherited bool
	refs                map[string]*commit
	// seen has every commit that its references have reached.
	seen  set[*commit]
	files map[*file]holding
	locks set[string]
}

func (r *repo) clone() *repo {
	c := *r
	c.former, c.refs, c.seen = slices.Clone(r.former), maps.Clone(r.refs), maps.Clone(r.seen)
	c.files, c.locks = maps.Clone(r.files), maps.Clone(r.locks)
	return &c
}

func (r *repo) owner() string { return tenantOf(r.name) }

func (r *repo) family() string {
	family, _, _ := strings.Cut(r.stored, "~")
	return family
}

func (r *repo) holds(name string) bool {
	return name == r.name || name == r.stored || slices.Contains(r.former, name)
}

// point sets a reference, or deletes it if tip is nil.
func (r *repo) point(ref string, tip *commit) {
	if r.refs[ref] = tip; tip == nil {
		delete(r.refs, ref)
	}
	maps.Copy(r.seen, r.reached())
}

// reached returns the commits that its references lead to.
func (r *repo) reached() set[*commit] {
	all := set[*commit]{}
	for _, c := range r.refs {
		for ; c != nil; c = c.parent {
			all[c] = true
		}
	}
	return all
}

// needed returns the files that its references lead to.
func (r *repo) needed() set[*file] {
	all := set[*file]{}
	for c := range r.reached() {
		if c.file != nil {
			all[c.file] = true
		}
	}
	return all
}

func (r *repo) tips() map[string]string {
	tips := map[string]string{}
	for ref, c := range r.refs {
		tips[ref] = c.id
	}
	return tips
}

func (r *repo) count(how holding) (n int) {
	for _, h := range r.files {
		if h == how {
			n++
		}
	}
	return n
}

// state is all repositories, by their ids.
type state struct {
	repos map[int]*repo
	// last is the last id or generation that was given out.
	last int
}

func (s *state) clone() *state {
	c := &state{repos: map[int]*repo{}, last: s.last}
	for id, r := range s.repos {
		c.repos[id] = r.clone()
	}
	return c
}

func (s *state) String() string {
	var text strings.Builder
	for _, r := range s.all() {
		fmt.Fprintf(&text, "%d %s: stored as %s, once %v, deleted %v, parent %d, %v, files %v, locks %v\n",
			r.id, r.name, r.stored, r.former, r.deleted, r.parent, r.refs, r.files, r.locks)
	}
	return text.String()
}

func (s *state) next() int {
	s.last++
	return s.last
}

func (s *state) add(name string) *repo {
	r := &repo{
		id: s.next(), generation: s.next(), name: name, stored: name,
		refs: map[string]*commit{}, seen: set[*commit]{}, files: map[*file]holding{}, locks: set[string]{},
	}
	s.repos[r.id] = r
	return r
}

func (s *state) all() (all []*repo) {
	for _, id := range slices.Sorted(maps.Keys(s.repos)) {
		all = append(all, s.repos[id])
	}
	return all
}

func (s *state) live() []*repo {
	return slices.DeleteFunc(s.all(), func(r *repo) bool { return r.deleted })
}

// holder returns the repository that a name leads to, which may be deleted, or nil if the name is free.
func (s *state) holder(name string) *repo {
	for _, r := range s.repos {
		if r.holds(name) {
			return r
		}
	}
	return nil
}

// listing returns the present names under a prefix, in order.
func (s *state) listing(prefix string, deleted bool) (listed []string) {
	for _, r := range s.repos {
		if r.deleted == deleted && strings.HasPrefix(r.name, prefix) {
			listed = append(listed, r.name)
		}
	}
	slices.Sort(listed)
	return listed
}

// descendants returns the forks of a repository, and theirs.
func (s *state) descendants(of *repo) (all []*repo) {
	for _, r := range s.all() {
		if r.parent == of.id {
			all = append(append(all, r), s.descendants(r)...)
		}
	}
	return all
}

// disinherit is for a repository that may stop paying for files that its forks have.
func (s *state) disinherit(r *repo) {
	for _, heir := range append(s.descendants(r), r) {
		heir.answersForInherited = true
	}
}

func (s *state) prune(r *repo) {
	needed := r.needed()
	for f := range r.files {
		if !needed[f] {
			r.files[f] = dropped
		}
	}
	s.disinherit(r)
}

func (s *state) purge(r *repo) {
	s.disinherit(r)
	for _, fork := range s.repos {
		if fork.parent == r.id {
			fork.parent = 0
		}
	}
	delete(s.repos, r.id)
}

// paidFiles returns the fewest and the most files that docs/tenants.md lets a tenant be charged for. They differ only among forks.
func (s *state) paidFiles(tenant string) (fewest, most int) {
	shared, orphaned := set[*file]{}, 0
	for _, r := range s.repos {
		if r.owner() != tenant {
			continue
		}
		heirs := slices.DeleteFunc(s.descendants(r), func(fork *repo) bool { return fork.deleted || fork.owner() != tenant })
		if r.deleted && len(heirs) == 0 {
			continue
		}
		most += r.count(uploaded) + r.count(kept)
		if !r.deleted || slices.ContainsFunc(heirs, func(fork *repo) bool { return fork.parent == r.id && fork.count(inherited) > 0 }) {
			fewest += r.count(uploaded)
		}
		if !r.deleted && r.parent == 0 {
			orphaned = max(orphaned, r.count(inherited))
		}
		for f, how := range r.files {
			if how == inherited && r.answersForInherited {
				shared[f] = true
			}
		}
	}
	// The orphans' files may have been uploaded to an ancestor that is counted above.
	return max(fewest, orphaned), most + len(shared)
}
