package repair

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
)

// A new disk, or a new member of a group, lacks thousands of repositories, and nearly all are small. To repair each by itself
// would cost far more than its bytes do. So each waits as a name, in the line of a peer that has it, and one request copies a batch.
// A full batch takes as much of the pace as one repair that can wait does, so refills give way to pushes in the same way.

const (
	// batchRepos small repositories take a few milliseconds to read, and as long to store.
	batchRepos = 24
	// A batch's request and its sync cost about as much as batchOverhead of those.
	batchOverhead = 4
	// maxBatches are in progress at once, and two while pushes have to wait. One source has half of them at most, so one that hangs holds up only its own line.
	maxBatches = 4
	// familyGap spaces the looks at the families whose forks wait. A head that is copied by itself ends no batch.
	familyGap = 100 * time.Millisecond
)

// Ahead is a position that is known to be committed.
type Ahead struct {
	Position uint64
	ID       []byte
	// Lineage is the one in which it was heard of.
	Lineage uint64
}

type refill struct {
	Ahead
	repo, from string
	// first says which of the source's lines it is in.
	first bool
}

// source is the refills that wait for one peer. Its lines may hold some that have since moved or ended. They are skipped.
type source struct {
	node        string
	first, rest []*refill
	batches     int
}

// Refills holds the empty replicas that wait to be copied in a batch. It is not safe for concurrent use.
type Refills struct {
	env      protocol.Env
	queue    *Queue
	start    func(source string, repos []string, done func())
	isComing func(head string) bool

	waiting map[string]*refill
	// sources take turns, from the first on.
	sources []*source
	// batches counts those in progress, and copying their repositories.
	batches, copying int
	pacing           bool
	// credit is what is left of the last turn of the pace, in repositories. The moves of small groups bring only a few at a time.
	credit int
	// forks has, by family, those whose turn has come before their head has. They are in no line. Looking is set while a look at them is due.
	forks   map[string][]*refill
	looking bool
}

// NewRefills returns refills that keep q's pace and count toward its length. Start is called for each batch, and calls done when that has ended.
// A fork is in no batch while isComing holds for the head of its family.
func NewRefills(env protocol.Env, q *Queue, start func(source string, repos []string, done func()), isComing func(head string) bool) *Refills {
	return &Refills{env: env, queue: q, start: start, isComing: isComing, waiting: map[string]*refill{}, forks: map[string][]*refill{}}
}

// Add queues a repository, or moves it up. Those that something waits for go first. It starts nothing: Proceed does.
func (r *Refills) Add(repo string, ahead Ahead, node string, first bool) {
	if old := r.waiting[repo]; old != nil && (old.first || !first) {
		if ahead.Lineage != old.Lineage || ahead.Position > old.Position {
			old.Ahead = ahead
		}
		return
	}
	r.waiting[repo] = &refill{Ahead: ahead, repo: repo, from: node, first: first}
	r.line(r.waiting[repo])
}

// line puts a refill at the end of its line.
func (r *Refills) line(added *refill) {
	i := slices.IndexFunc(r.sources, func(s *source) bool { return s.node == added.from })
	if i < 0 {
		i, r.sources = len(r.sources), append(r.sources, &source{node: added.from})
	}
	if s := r.sources[i]; added.first {
		s.first = append(s.first, added)
	} else {
		s.rest = append(s.rest, added)
	}
}

// Remove ends a repository's wait.
func (r *Refills) Remove(repo string) {
	delete(r.waiting, repo)
	r.publishLength()
}

// Has reports whether a repository waits.
func (r *Refills) Has(repo string) bool { return r.waiting[repo] != nil }

// Find returns what is known of a repository that waits and who has said so, or nil.
func (r *Refills) Find(repo string) (_ *Ahead, source string) {
	if found := r.waiting[repo]; found != nil {
		return &found.Ahead, found.from
	}
	return nil, ""
}

// Len counts the repositories that wait or are in a batch.
func (r *Refills) Len() int { return len(r.waiting) + r.copying }

// Positions returns the position that each waiting repository is known to have.
func (r *Refills) Positions() map[string]uint64 {
	positions := make(map[string]uint64, len(r.waiting))
	for repo, waiting := range r.waiting {
		positions[repo] = waiting.Position
	}
	return positions
}

func (r *Refills) publishLength() {
	r.queue.refilling = r.Len()
	r.queue.publishLength()
}

// Proceed starts batches as the pace allows.
func (r *Refills) Proceed() {
	r.publishLength()
	if r.pacing || r.nextSource() < 0 {
		return
	}
	r.pacing = true
	next := func() {
		if i := r.nextSource(); i >= 0 {
			s := r.sources[i]
			r.sources = append(slices.Delete(r.sources, i, i+1), s)
			r.startBatch(s)
		}
		r.pacing = false
		r.Proceed()
	}
	if r.credit > 0 {
		next()
		return
	}
	r.queue.Pace(func() {
		r.credit += batchRepos + batchOverhead
		next()
	})
}

// nextSource returns the index of the source whose turn it is, or -1. It forgets those that have nothing left.
func (r *Refills) nextSource() int {
	r.sources = slices.DeleteFunc(r.sources, func(s *source) bool {
		s.first, s.rest = r.skipEnded(s.first), r.skipEnded(s.rest)
		return len(s.first)+len(s.rest)+s.batches == 0
	})
	most := min(max(r.queue.slots(), 2), maxBatches)
	if r.batches >= most {
		return -1
	}
	return slices.IndexFunc(r.sources, func(s *source) bool { return len(s.first)+len(s.rest) > 0 && s.batches < most/2 })
}

func (r *Refills) skipEnded(line []*refill) []*refill {
	for len(line) > 0 && r.waiting[line[0].repo] != line[0] {
		line = line[1:]
	}
	return line
}

// startBatch leaves the repositories waiting, so that start can find what is known of them. It removes each.
func (r *Refills) startBatch(s *source) {
	var repos []string
	for _, line := range []*[]*refill{&s.first, &s.rest} {
		for *line = r.skipEnded(*line); len(*line) > 0 && len(repos) < batchRepos; *line = r.skipEnded((*line)[1:]) {
			next := (*line)[0]
			if head := protocol.FamilyOf(next.repo); head != next.repo && r.isComing(head) {
				r.forks[head] = append(r.forks[head], next)
			} else {
				repos = append(repos, next.repo)
			}
		}
	}
	r.credit -= len(repos) + batchOverhead
	s.batches, r.batches, r.copying = s.batches+1, r.batches+1, r.copying+len(repos)
	r.start(s.node, repos, func() {
		s.batches, r.batches, r.copying = s.batches-1, r.batches-1, r.copying-len(repos)
		r.lineForks()
	})
}

// lineForks puts back the forks that need wait no longer, and goes on.
func (r *Refills) lineForks() {
	for _, head := range slices.Sorted(maps.Keys(r.forks)) {
		if !r.isComing(head) {
			for _, fork := range r.forks[head] {
				r.line(fork)
			}
			delete(r.forks, head)
		}
	}
	if len(r.forks) > 0 && !r.looking {
		r.looking = true
		r.env.After(familyGap, func() {
			r.looking = false
			r.lineForks()
		})
	}
	r.Proceed()
}
