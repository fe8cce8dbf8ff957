package land

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
)

// maxUnindexed is how many commits a landing that may be deferred summarizes in place of the index. In a monorepo they take a tenth of a second.
const maxUnindexed = 512

// upstream is what the branch has gained since a push's base. A commit of the push
// may be among that already: landed before, or as another commit with the same patch.
type upstream struct {
	landing   *Landing
	line      *graph.Line
	head, tip git.ID
	// firsts are head and its first parents, as far as tip does not reach them.
	firsts []commit
	// fork is where head's first parents meet the line, or zero if that is out of reach.
	// If they meet it only through a merge, it may be that merge. UpToFork then has what that reaches and the base does not.
	fork     git.ID
	upToFork []graph.Stop
	// direct says that the push is one line of commits that starts at the fork.
	direct bool
}

// pushed is a commit of the push, with what the branch has of it.
type pushed struct {
	commit
	graph.Summary
	// landedAs is the commit that an earlier landing made of it, if any.
	landedAs commit
	// alike holds the branch's commits that may have the same patch.
	alike []*graph.Stop
}

// lookFor compares commits with all that the branch has gained, in one pass.
func (u *upstream) lookFor(commits []commit) ([]pushed, error) {
	if u.fork.IsZero() {
		return nil, conflict("the base of %s is too old to tell what has landed since (over %d commits): git pull --rebase, and land again", u.head, MaxBehind)
	}
	all := make([]pushed, len(commits))
	for i, c := range commits {
		summary, err := u.landing.summaryOf(c, u.head)
		if err != nil {
			return nil, err
		}
		all[i] = pushed{commit: c, Summary: summary}
	}
	if err := u.needAll(); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(all, u.mayHave) {
		return all, nil
	}
	var wanted [1 << 12]bool
	for _, p := range all {
		wanted[p.Paths%uint32(len(wanted))], wanted[p.Origin%uint32(len(wanted))] = true, true
	}
	for stop := range u.allGained() {
		if !wanted[stop.Paths%uint32(len(wanted))] && !wanted[stop.Origin%uint32(len(wanted))] {
			continue
		}
		for i := range all {
			if err := u.compare(&all[i], stop); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// mayHave reports false only if no commit of allGained can be a copy of p. The line knows only those after the fork.
func (u *upstream) mayHave(p pushed) bool {
	return len(u.upToFork) > 0 || u.line.MayHave(u.fork, p.Paths) || u.line.MayHave(u.fork, p.Origin)
}

// summaryOf returns the summary that a copy of one of the push's commits has, if a landing made it.
func (l *Landing) summaryOf(c commit, head git.ID) (summary graph.Summary, err error) {
	summary = graph.Summary{Paths: l.HeadPaths, Origin: shortID(c.id)}
	if c.id != head || l.HeadPaths == 0 {
		summary.Paths, err = pathsHash(l.Objects, c.CommitHeader)
	}
	return summary, err
}

func (u *upstream) compare(p *pushed, stop *graph.Stop) error {
	if stop.Paths == p.Paths && p.Paths != noPatch {
		p.alike = append(p.alike, stop)
	}
	if stop.Origin != p.Origin || !p.landedAs.id.IsZero() {
		return nil
	}
	c, err := u.landing.readCommit(stop.ID)
	if err != nil {
		return err
	}
	replayed, err := u.landing.isReplay(c, p.id)
	if replayed {
		p.landedAs = c
	}
	return err
}

// withBrought yields stops, each after the commits that it has merged.
func withBrought(stops []graph.Stop) iter.Seq[*graph.Stop] {
	return func(yield func(*graph.Stop) bool) {
		for i := range stops {
			brought := stops[i].Brought()
			for j := range brought {
				if !yield(&brought[j]) {
					return
				}
			}
			if !yield(&stops[i]) {
				return
			}
		}
	}
}

// allGained yields every commit that the branch has gained. It needs their summaries.
func (u *upstream) allGained() iter.Seq[*graph.Stop] {
	return func(yield func(*graph.Stop) bool) {
		for i := range u.upToFork {
			if !yield(&u.upToFork[i]) {
				return
			}
		}
		withBrought(u.since())(yield)
	}
}

// since returns the line after the fork, or nothing if that is out of reach.
func (u *upstream) since() []graph.Stop {
	if u.fork.IsZero() {
		return nil
	}
	return u.line.After(u.fork)
}

// summarize gives each commit since the fork its summary, from the index if that has it. It stops at a merge that is too large.
func (u *upstream) summarize() (tooLarge git.ID, _ error) {
	lacking, err := u.line.Recall(u.fork)
	if err != nil {
		return git.ID{}, err
	}
	if lacking > maxUnindexed {
		u.landing.IndexLags = true
		if u.landing.MayDefer {
			return git.ID{}, git.ErrUnindexed
		}
	}
	s := newSummarizer(u.landing.Objects)
	return u.line.Summarize(u.fork, s.summarize)
}

// needAll is summarize, but refuses the landing unless the summaries list all that the branch has gained.
func (u *upstream) needAll() error {
	tooLarge, err := u.summarize()
	if tooLarge.IsZero() {
		return err
	}
	return conflict("%s merged too many commits since your base to tell what has landed: git pull --rebase, and land again", tooLarge)
}

// gained reports whether a commit has come to the branch since the fork. It need not be stored.
func (u *upstream) gained(id git.ID) (bool, error) {
	if err := u.needAll(); err != nil {
		return false, err
	}
	for stop := range u.allGained() {
		if stop.ID == id {
			return true, nil
		}
	}
	return false, nil
}

// reaches reports whether the tip reaches one of a chain of first parents, which are off the line. Only a merge since
// their fork can have brought it, and a chain with no merge needs those merges' summaries in any case. So that takes no walk.
func (u *upstream) reaches(chain []commit, id git.ID) (bool, error) {
	if u.landing.Objects.Fresh(id) {
		return false, nil
	}
	fork := chain[len(chain)-1].FirstParent()
	if found, _ := u.line.Find(fork); found && isLinear(chain) && len(u.line.After(fork)) <= MaxBehind {
		u.fork = fork
		if tooLarge, err := u.summarize(); err != nil {
			return false, err
		} else if tooLarge.IsZero() {
			return u.gained(id)
		}
	}
	return u.landing.history().Reaches(u.tip, id)
}

// samePatch returns a commit that the branch has gained and that makes p's change, or the zero ID.
func (u *upstream) samePatch(p pushed) (git.ID, error) {
	if len(p.alike) == 0 {
		return git.ID{}, nil
	}
	mine, err := patchOf(u.landing.Objects, p.id)
	if err != nil {
		return git.ID{}, err
	}
	for _, stop := range p.alike {
		if stop.Patch != 0 && stop.Patch != mine.short() {
			continue
		}
		theirs, err := patchOf(u.landing.Objects, stop.ID)
		if err != nil {
			return git.ID{}, err
		}
		stop.Patch = theirs.short()
		if theirs != mine {
			continue
		}
		// A commit that the push builds on is no news to it: making its change again is deliberate.
		if known, err := u.buildsOn(stop.ID); !known || err != nil {
			return stop.ID, err
		}
	}
	return git.ID{}, nil
}

// buildsOn reports whether head reaches a commit that the branch has gained since the fork.
func (u *upstream) buildsOn(id git.ID) (bool, error) {
	// Where dates are wrong, a merge may seem to bring commits from before the fork.
	if onLine, _ := u.line.Find(id); onLine && u.direct && len(u.line.After(id)) < len(u.since()) {
		return false, nil
	}
	return u.landing.history().Reaches(u.head, id)
}

// reachedBefore answers a push whose head the branch reaches: by fast-forward, or under a merge.
func (u *upstream) reachedBefore() (Result, error) {
	head, err := u.landing.readCommit(u.head)
	if err != nil {
		return Result{}, err
	}
	landedAs := head
	if onLine, _ := u.line.Find(u.head); !onLine {
		for i, since := 0, u.since(); i < len(since) && landedAs.id == u.head; i++ {
			if stop := &since[i]; stop.Paths != 0 && stop.Origin != shortID(u.head) {
				continue
			}
			c, err := u.landing.readCommit(since[i].ID)
			if err != nil {
				return Result{}, err
			}
			merges := slices.Contains(slices.Collect(c.Parents()), u.head)
			if merges && originOf(u.landing.Objects.Format(), c.CommitHeader) == u.head {
				landedAs = c
			}
		}
	}
	return u.firstAnswer([]pushed{{commit: head, landedAs: landedAs}}), nil
}

// replayedBefore answers a push whose head the branch has a replay of, unless it may lack a commit below that.
func (u *upstream) replayedBefore(all []pushed) (result Result, found bool) {
	if all[0].landedAs.id.IsZero() {
		return Result{}, false
	}
	result = u.firstAnswer(all)
	for _, p := range slices.Backward(all) {
		row := u.landing.consumedAs(p)
		if row == nil {
			return Result{}, false
		}
		result.Skipped = append(result.Skipped, protocol.Skipped(row))
	}
	return result, true
}

// firstAnswer answers a push whose commits, newest first, start with one that has landed.
func (u *upstream) firstAnswer(commits []pushed) Result {
	result, last := Result{Tip: u.tip}, commits[0].landedAs
	result.Before.New, result.Before.Old = last.id, cmp.Or(last.FirstParent(), last.id)
	committer, _ := last.Field("committer ")
	for _, p := range commits[1:] {
		if theirs, _ := p.landedAs.Field("committer "); p.landedAs.id == result.Before.Old && bytes.Equal(theirs, committer) {
			result.Before.Old = p.landedAs.FirstParent()
		}
	}
	return result
}
