package land

// Versions 4 and 5 of the rules kept the last commits that were left out in the branch's Rewinds. Stored entries
// may name those versions, so this code must not change. Later versions add no skip, and heed those that there are.

import (
	"bytes"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// skipsOf returns what the branch remembers of the landings that left a commit out. After a restore there may be one of each cluster.
func (l *Landing) skipsOf(id git.ID) (found []*pb.Skip) {
	for _, skip := range l.Rewinds.GetSkips() {
		if skip.Commit == rewindID(id) && l.Version >= 4 {
			found = append(found, skip)
		}
	}
	return found
}

// rememberSkips returns the rewinds with those skips of a landing from tip to result that nothing else shows.
func (u *upstream) rememberSkips(skips []skipped, result git.ID) (*pb.Rewinds, error) {
	var traceless []git.ID
	for _, s := range skips {
		// A skip is its landing's answer, so a later landing does not replace it.
		if remembered, err := u.standingSkip(s.id); err != nil {
			return nil, err
		} else if remembered == nil && !s.known {
			traceless = append(traceless, s.id)
		}
	}
	return u.landing.remember(u.line, traceless, u.tip, result)
}

// remember returns the rewinds with commits, oldest first, that a move of the branch has left out. It returns nil for none.
func (l *Landing) remember(line *graph.Line, commits []git.ID, from, to git.ID) (*pb.Rewinds, error) {
	if len(commits) == 0 || l.Version < 4 {
		return nil, nil
	}
	rewinds := &pb.Rewinds{}
	if l.Rewinds != nil {
		rewinds = l.Rewinds.CloneVT()
	}
	for _, id := range commits {
		skip := &pb.Skip{Commit: rewindID(id), Old: from.Append(nil), New: to.Append(nil)}
		rewinds.Skips = append(slices.DeleteFunc(rewinds.Skips, func(s *pb.Skip) bool { return s.Commit == skip.Commit }), skip)
	}
	over := len(rewinds.Skips) - protocol.MaxSkips
	if over <= 0 {
		return rewinds, nil
	}
	dropped := rewinds.Skips[:over]
	rewinds.Skips = rewinds.Skips[over:]
	if l.Version < 5 {
		rewinds.SkipsWholeFrom = dropped[over-1].Old
		return rewinds, nil
	}
	return l.forget(line, rewinds, dropped, from)
}

// forget returns rewinds that still refuse the commits of skips that they have dropped.
// The mark does that only while it is on the branch, so a commit whose landing has been forced off counts as forced off itself.
func (l *Landing) forget(line *graph.Line, rewinds *pb.Rewinds, dropped []*pb.Skip, tip git.ID) (_ *pb.Rewinds, err error) {
	forcedOff, stands := &pb.Rewinds{}, false
	for i, skip := range dropped {
		if old := git.IDOf(skip.Old); i == 0 || !bytes.Equal(skip.Old, dropped[i-1].Old) {
			if stands, _ = line.Find(old); !stands {
				stands, err = graph.Reaches(l.Objects, tip, old)
			}
			if err != nil {
				return nil, err
			}
		}
		if stands {
			rewinds.SkipsWholeFrom = skip.Old
		} else { // A skip has no date, but its commit was made before now.
			forcedOff.Commits, forcedOff.Dates = append(forcedOff.Commits, skip.Commit), append(forcedOff.Dates, l.TimeMs/1000)
		}
	}
	if len(forcedOff.Commits) == 0 {
		return rewinds, nil
	}
	return protocol.JoinRewinds(rewinds, forcedOff), nil
}

// keepSkips copies the skips to the rewinds of a forced move by push.
func keepSkips(after, before *pb.Rewinds, loss *graph.Loss, to git.ID, push *pb.Push) {
	after.Skips, after.SkipsWholeFrom = before.GetSkips(), before.GetSkipsWholeFrom()
	if len(after.SkipsWholeFrom) == 0 || !loss.Partial && !slices.Contains(loss.Listed, git.IDOf(after.SkipsWholeFrom)) {
		return
	}
	after.SkipsWholeFrom = to.Append(nil) // A mark that is off the branch would stop nobody.
	if push.Rules.GetVersion() >= 5 {
		// A forgotten commit may build on the new mark itself, and only its date can tell it now.
		after.WholeFrom = max(after.WholeFrom, push.TimeMs/1000+1)
	}
}

// standingSkip returns the skip of a commit whose landing has not been forced off since, or nil.
func (u *upstream) standingSkip(id git.ID) (*pb.Skip, error) {
	for _, skip := range u.landing.skipsOf(id) {
		if stands, err := u.gained(git.IDOf(skip.New)); err != nil {
			return nil, err
		} else if stands {
			return skip, nil
		}
	}
	return nil, nil
}

// skippedBefore answers a push whose head an earlier landing left out.
func (u *upstream) skippedBefore() (result Result, found bool, err error) {
	skip, err := u.standingSkip(u.head)
	if skip == nil {
		return Result{}, false, err
	}
	return repeat(u.tip, asRow(u.head, skip)), true, nil
}

func asRow(id git.ID, skip *pb.Skip) *pb.Consumed {
	return &pb.Consumed{Commit: id.Append(nil), Old: skip.Old, New: skip.New, LeftOut: true}
}

// refuseForgotten refuses a push that may have a commit of which the branch has forgotten that it was left out.
// The base of such a commit is older than the tip on which it was to land.
func (u *upstream) refuseForgotten() error {
	mark := u.landing.Rewinds.GetSkipsWholeFrom()
	if len(mark) == 0 || u.landing.Version < 4 {
		return nil
	}
	gained, err := u.gained(git.IDOf(mark))
	if gained && err == nil {
		return forgotten(u.head)
	}
	return err
}

func forgotten(head git.ID) error {
	return conflict("the base of %s is too old to tell what has landed since (over %d commits were left out): git pull --rebase, and land again", head, protocol.MaxSkips)
}
