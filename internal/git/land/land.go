// Package land replays a push's commits on a branch that has moved on.
//
// Invariants:
//   - The result depends only on the Landing's settings and on commits, trees and
//     blobs by their ids. What is cached, or stored but unreachable, changes only the cost.
//   - The new tip has the tree that git pull --rebase would give, had the pusher first dropped
//     the commits that earlier landings consumed. Wherever that is in doubt, the landing is refused.
//   - No commit is left out without proof that the branch has had its change, nor without a word to the pusher.
//   - Replicas vote on the result, so a change to it needs a new protocol.RulesVersion.
package land

import (
	"fmt"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/git/signing"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// MaxCommits is the most that one landing replays. A fast-forward has no limit.
	MaxCommits = 1000
	// MaxBehind is how many commits, by first parents, the branch may have gained since a landing's base.
	MaxBehind = 50_000
	// A walk that has not met the branch after trustDatesCommits doubts their
	// dates, and reads deepenCommits more of the branch's past at each step.
	trustDatesCommits = 8
	deepenCommits     = 64
)

// Stored is where objects are read.
type Stored interface {
	git.Source
	// Size returns the length of a stored object.
	Size(id git.ID) (uint64, error)
}

// Objects is where a landing reads objects and puts those that it makes.
type Objects interface {
	Stored
	// Fresh reports whether the push is the first to bring an object, so that no branch reaches it.
	Fresh(id git.ID) bool
	// Add adds an object, unless it is stored.
	Add(Made) (git.ID, error)
}

// Made is an object that a landing has made.
type Made struct {
	git.Object
	// Delta makes it from Base, unless either is zero.
	Base  git.ID
	Delta []byte
	// Child, unless it is zero, is an object that it refers to. If that is not stored, neither is this one.
	Child git.ID
}

// Landing is one push to land.
type Landing struct {
	Objects Objects
	Graph   *graph.Cache
	// Branch names the repository and the branch in Graph.
	Branch string
	Index  graph.Index
	// Origins, unless nil, opens the other stored index.
	Origins func() Origins
	// Only and Scratch are as in a graph.Repo.
	Only    func(tip, other git.ID) ([]git.ID, error)
	Scratch pack.Scratch
	// MayDefer makes a landing fail with git.ErrUnindexed, rather than read a long history that an index lacks.
	MayDefer bool
	// HidesFiles makes it a conflict if a file's lines merge into a pointer of Git LFS. The gateway has checked only the pushed
	// pointers, and two texts that are none could merge into one that publishes a hidden file.
	HidesFiles   bool
	Pusher       string
	TimeMs       int64
	MaxTreeDepth int
	// Settings are the repository's, and Rewinds the branch's. Either may be nil.
	Settings *pb.Settings
	Rewinds  *pb.Rewinds
	// Signer returns the key that the push names. It is nil if the push names none.
	Signer func() (*signing.Signer, error)
	// HeadPaths, unless it is zero, is the PathsHash of the commit that is to land.
	HeadPaths uint32
	// Consumed is nil if the branch has no rows.
	Consumed protocol.FindConsumed

	// IndexLags is set by Land, if an index lacks many of the commits since the base.
	IndexLags bool

	// known has what the branch remembers of the push's commits.
	known map[git.ID]past
	// proofBytes is what isReplay has read, which has one budget for the landing.
	proofBytes int
	// traced has the commits that mayBuildOnForcedOff has cleared, and tracedReads counts those that it has read.
	traced      map[git.ID]bool
	tracedReads int
}

// Result is what a landing did.
type Result struct {
	Tip git.ID
	// Before is set if all of the push was on the branch already, and says how it got there.
	Before struct{ Old, New git.ID }
	// Skipped has a sentence for each commit that was left out.
	Skipped []string
	// Consumed has the rows to add, which do not name the branch.
	Consumed []*pb.Consumed
}

type commit struct {
	id git.ID
	git.CommitHeader
}

func (l *Landing) readCommit(id git.ID) (commit, error) {
	header, err := git.ReadBrief(l.Objects, id)
	return commit{id, header}, err
}

// whole returns a commit with its message and all its fields, which readCommit may leave out.
func (l *Landing) whole(c commit) (commit, error) {
	header, err := c.Whole(l.Objects, c.id)
	return commit{c.id, header}, err
}

func (c commit) signed() bool {
	sha1, _ := c.Field("gpgsig ")
	sha256, _ := c.Field("gpgsig-sha256 ")
	return sha1 != nil || sha256 != nil
}

func (l *Landing) history() graph.Repo {
	return graph.Repo{Source: l.Objects, Scratch: l.Scratch, Only: l.Only}
}

func (l *Landing) newReader() reader { return reader{objects: l.Objects, maxDepth: l.MaxTreeDepth} }

func (l *Landing) newMerger() *merger {
	if l.Settings.GetLandingStrict() {
		return &merger{reader: l.newReader(), made: l.Objects, rule: byContent}
	}
	return &merger{reader: l.newReader(), made: l.Objects, rule: byLine, makesNoPointer: l.HidesFiles}
}

// Land puts on tip the commits that head reaches and tip does not. Both must be stored commits.
func (l *Landing) Land(head, tip git.ID) (result Result, err error) {
	l.known = map[git.ID]past{}
	err = l.Graph.With(l.Objects, l.Index, l.Branch, tip, func(line *graph.Line) error {
		result, err = l.land(line, head, tip)
		return err
	})
	// Commits that keep their ids need no row to be known again, but the answer does.
	if err == nil && result.Tip != tip && result.Consumed == nil {
		result.Consumed = []*pb.Consumed{l.row(head, tip, result.Tip, false)}
	}
	return result, err
}

func (l *Landing) land(line *graph.Line, head, tip git.ID) (Result, error) {
	if err := l.recall(line, tip, commit{id: head}); err != nil {
		return Result{}, err
	}
	if first := l.known[head].answer; first != nil {
		return repeat(tip, first), nil
	}
	chain, err := l.descend(line, head)
	if err != nil {
		return Result{}, err
	}
	branch := &upstream{landing: l, line: line, head: head, tip: tip}
	if fork, err := findFork(line, chain, head); err != nil {
		return Result{}, err
	} else if fork.IsZero() {
		return l.landFromAfar(branch)
	}
	chain = offLine(line, chain)
	commits, err := unreached(line, chain, func(id git.ID) (bool, error) { return branch.reaches(chain, id) })
	if err == nil {
		err = l.recall(line, tip, commits...)
	}
	if err != nil {
		return Result{}, err
	}
	forward, err := l.isForward(commits, tip)
	if err != nil {
		return Result{}, err
	}
	if forward {
		return l.fastForward(line, commits, tip)
	}
	branch.fork, err = findFork(line, chain, head)
	if err != nil {
		return Result{}, err
	}
	return l.landBehind(branch, commits)
}

// landBehind lands a head that does not reach the tip. Commits are its first parents, newest first, as far as the tip does not reach them.
func (l *Landing) landBehind(branch *upstream, commits []commit) (Result, error) {
	branch.firsts = commits
	switch {
	case len(commits) == 0:
		return branch.reachedBefore()
	case len(commits) > MaxCommits:
		return Result{}, conflict("more than %d commits land only by fast-forward", MaxCommits)
	case slices.ContainsFunc(commits, commit.IsMerge):
		return l.landMerges(branch, commits)
	case commits[len(commits)-1].FirstParent().IsZero():
		return Result{}, conflict("the commits share no history with the branch")
	default:
		return l.rebase(branch, commits)
	}
}

// fastForward lands a head that reaches tip. Firsts are its first parents, newest first, at least as far as tip does not reach them.
func (l *Landing) fastForward(line *graph.Line, firsts []commit, tip git.ID) (Result, error) {
	err := l.refuseRewound(line, firsts, tip)
	if err == nil && isLinear(firsts) {
		err = l.refuseLeftOut(firsts)
	} else if err == nil {
		err = l.refuseRepeated(line, firsts[0].id, tip)
	}
	return Result{Tip: firsts[0].id}, err
}

// landFromAfar deals with a head whose first parents do not meet the branch within the limits.
// It has the branch's turn, and so does not look for where they do.
func (l *Landing) landFromAfar(branch *upstream) (Result, error) {
	var firsts []commit
	for id := branch.head; !id.IsZero() && len(firsts) <= MaxCommits; {
		c, err := l.readCommit(id)
		if err != nil {
			return Result{}, err
		}
		firsts, id = append(firsts, c), c.FirstParent()
	}
	if forward, err := graph.LeadsOn(l.Objects, branch.head, branch.tip, MaxBehind); err != nil {
		return Result{}, err
	} else if forward {
		return l.fastForward(branch.line, firsts, branch.tip)
	}
	if !l.Objects.Fresh(branch.head) {
		if reached, err := graph.ReachesWithin(l.Objects, branch.tip, branch.head, MaxBehind); err != nil {
			return Result{}, err
		} else if reached {
			return branch.reachedBefore()
		}
	}
	commits, err := branch.findMergedBase(firsts)
	if err == nil {
		err = l.recall(branch.line, branch.tip, commits...)
	}
	if err != nil {
		return Result{}, err
	} else if len(commits) > 0 {
		return l.landBehind(branch, commits)
	}
	return Result{}, conflict("%s has more than %d commits, which land only by fast-forward, or shares no history with the branch, "+
		"or its base is too old to tell what has landed since (over %d commits): git pull --rebase, and land again", branch.head, MaxCommits, MaxBehind)
}

// descend returns head and its first-parent ancestors, as far as they are
// not known to be on the line, and up to one more than MaxCommits.
func (l *Landing) descend(line *graph.Line, head git.ID) ([]commit, error) {
	var chain []commit
	for id := head; !id.IsZero() && len(chain) <= MaxCommits; {
		if found, _ := line.Find(id); found {
			break
		}
		c, err := l.readCommit(id)
		if err == nil && !l.Objects.Fresh(id) {
			err = line.Deepen(deepenCommits*min(1, len(chain)/trustDatesCommits), c.Time())
		}
		if err != nil {
			return nil, err
		}
		chain, id = append(chain, c), c.FirstParent()
	}
	return offLine(line, chain), nil
}

// offLine cuts a chain at the first commit that deepening has brought onto the line.
func offLine(line *graph.Line, chain []commit) []commit {
	for i, c := range chain {
		if found, _ := line.Find(c.id); found {
			return chain[:i]
		}
	}
	return chain
}

// unreached returns the start of a chain, for as long as the tip does not reach it.
func unreached(line *graph.Line, chain []commit, reaches func(git.ID) (bool, error)) ([]commit, error) {
	if len(chain) == 0 {
		return nil, nil
	}
	if _, straight := line.Find(chain[len(chain)-1].FirstParent()); straight {
		return chain, nil // Only a merge since the base could have brought in any of them.
	}
	// Tip reaches all that come after the first that it reaches.
	low, high := 0, len(chain)
	for low < high {
		middle := (low + high) / 2
		reached, err := reaches(chain[middle].id)
		if err != nil {
			return nil, err
		}
		if reached {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return chain[:low], nil
}

// reaches reports whether the branch's tip reaches a commit of the push.
func (l *Landing) reaches(tip, id git.ID) (bool, error) {
	if l.Objects.Fresh(id) {
		return false, nil
	}
	return l.history().Reaches(tip, id)
}

// isForward reports whether the unreached commits lead on from tip.
func (l *Landing) isForward(commits []commit, tip git.ID) (bool, error) {
	switch {
	case len(commits) == 0:
		return false, nil
	case commits[len(commits)-1].FirstParent() == tip:
		return true, nil
	case isLinear(commits):
		return false, nil
	default:
		return l.history().Reaches(commits[0].id, tip)
	}
}

// isLinear reports whether unreached first parents are all that a push adds.
func isLinear(commits []commit) bool {
	return len(commits) <= MaxCommits && !slices.ContainsFunc(commits, commit.IsMerge)
}

// findFork returns where head's first parents meet the line, or
// the zero ID if that is over MaxBehind or MaxCommits away, or nowhere.
func findFork(line *graph.Line, chain []commit, head git.ID) (git.ID, error) {
	fork := func() (git.ID, bool) {
		id := head
		if off := offLine(line, chain); len(off) > 0 {
			id = off[len(off)-1].FirstParent()
		}
		found, _ := line.Find(id)
		return id, found
	}
	id, found := fork()
	if !found { // The dates may have misled descend.
		if err := line.Deepen(MaxBehind, math.MaxInt64); err != nil {
			return git.ID{}, err
		}
		id, found = fork()
	}
	if !found || len(line.After(id)) > MaxBehind {
		return git.ID{}, nil
	}
	return id, nil
}

func conflict(format string, args ...any) error {
	return &git.Rejection{Verdict: pb.Verdict_CONFLICT, Reason: fmt.Sprintf(format, args...)}
}
