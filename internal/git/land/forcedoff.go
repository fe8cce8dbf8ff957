package land

// A commit lands only if the branch's Rewinds prove that it was never forced off. No date is believed:
// one serves only as a part of its commit, by which that differs from those that were.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxTracedCommits is how many of the branch's own commits a landing reads to learn whether it builds on one that was forced off.
const maxTracedCommits = 10_000

func (l *Landing) wasForcedOff(c commit) bool {
	return slices.Contains(l.Rewinds.GetCommits(), rewindID(c.id))
}

// dropFrom returns the commit from which to rebase, so as to be rid of c and of all that went with it. A copy of any would pass.
// So would the one that a pull with --rebase makes of a commit that landed under another id.
func (l *Landing) dropFrom(c commit, firsts []commit) git.ID {
	if i := slices.IndexFunc(firsts, func(c commit) bool { return l.wasForcedOff(c) || l.wasLeftOut(c) }); i >= 0 {
		return firsts[i].id
	}
	return c.id
}

// checkRewound refuses a commit, which the branch does not reach, if it once did or may have. Firsts are the push's first parents, newest first.
func (l *Landing) checkRewound(c commit, firsts []commit) error {
	switch {
	case l.Rewinds == nil:
		return nil
	case l.wasForcedOff(c):
		return conflict("%s was forced off the branch: git rebase --onto the branch from %s, and land again", c.id, l.dropFrom(c, firsts))
	case l.dateOnBranch(c) < l.Rewinds.WholeFrom && protocol.StopsLandings(l.Rewinds, l.seconds()):
		return conflict("%s is too old to tell whether it was forced off the branch, as is any commit dated before %s: %s, "+
			"or ask an admin for `quorate repo resume-landings`",
			c.id, time.Unix(l.Rewinds.WholeFrom, 0).UTC().Format(time.RFC3339), pushPlainly)
	case l.dateOnBranch(c) < l.Rewinds.WholeFrom:
		return conflict("%s is too old to tell whether it was forced off the branch: if it belongs there, git rebase --force-rebase, and land again", c.id)
	}
	doubted, err := l.mayBeUnnamed(c)
	if doubted && err == nil {
		return conflict("too many commits with dates in the future were forced off the branch to tell whether %s is one: %s", c.id, pushPlainly)
	}
	return err
}

const pushPlainly = "if it belongs there, git pull --rebase, and push to the branch itself"

// mayBeUnnamed reports whether c, or its replay, may be among the commits from the future that were forced off and have no name.
func (l *Landing) mayBeUnnamed(c commit) (bool, error) {
	unnamed, descendants := protocol.Dates(l.Rewinds.Unnamed), protocol.Dates(l.Rewinds.Descendants)
	wasReplayedThen := func(row *pb.Consumed) bool { return unnamed.Has(row.Date) || descendants.Has(row.Date) }
	if known := l.known[c.id]; unnamed.Has(c.Time()) || known.answer == nil && slices.ContainsFunc(known.rows, wasReplayedThen) {
		return true, nil
	}
	// Version 9 stored no ranges. It named the newest, and left others out only for want of room.
	if named := l.Rewinds.Dates; len(named) > protocol.MaxRewound && named[protocol.MaxRewound-1] > l.seconds() {
		descendants = descendants.Union(protocol.Dates{l.seconds() + 1, named[0]})
	}
	if !descendants.Has(c.Time()) {
		return false, nil
	}
	doubted, err := l.mayBuildOnForcedOff(c, descendants)
	if doubted { // The landing goes on if the branch reaches c.
		clear(l.traced)
	}
	return doubted, err
}

// mayBuildOnForcedOff reports false only if no path from c, through commits of some dates, leads to one that may have been forced off.
func (l *Landing) mayBuildOnForcedOff(c commit, through protocol.Dates) (bool, error) {
	if l.traced == nil {
		l.traced = map[git.ID]bool{}
	}
	l.traced[c.id] = true
	for queue := slices.Collect(c.Parents()); len(queue) > 0; queue = queue[1:] {
		if l.traced[queue[0]] {
			continue
		}
		if l.tracedReads++; l.tracedReads > maxTracedCommits {
			return true, nil
		}
		loop.Compute()
		below, err := l.readCommit(queue[0])
		if err != nil {
			return false, err
		}
		l.traced[below.id] = true
		if !through.Has(below.Time()) {
			continue
		}
		if l.wasForcedOff(below) || protocol.MayLackName(l.Rewinds, below.Time()) {
			return true, nil
		}
		queue = slices.AppendSeq(queue, below.Parents())
	}
	return false, nil
}

// dateOnBranch returns the date under which c would have been forced off. A replay has the date of its landing.
func (l *Landing) dateOnBranch(c commit) int64 {
	date := c.Time()
	if known := l.known[c.id]; known.answer == nil {
		for _, row := range known.rows {
			date = min(date, row.Date)
		}
	}
	return date
}

// refuseRewound is checkRewound for all that a fast-forward adds to tip. Firsts are its first parents.
func (l *Landing) refuseRewound(line *graph.Line, firsts []commit, tip git.ID) error {
	if l.Rewinds == nil {
		return nil
	}
	commits := firsts
	if !isLinear(firsts) {
		nodes, _, err := l.history().Difference(firsts[0].id, tip, math.MaxInt)
		if err != nil {
			return err
		}
		commits = nil
		for _, node := range nodes {
			commits = append(commits, commit{node.ID, node.CommitHeader})
		}
	}
	if err := l.recall(line, tip, commits...); err != nil {
		return err
	}
	for _, c := range slices.Backward(commits) {
		if refusal := l.checkRewound(c, firsts); refusal != nil {
			if reached, err := l.reaches(tip, c.id); !reached {
				return cmp.Or(err, refusal)
			}
		}
	}
	return nil
}
