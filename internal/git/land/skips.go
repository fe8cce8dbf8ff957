package land

// Levels 4 and 5 kept the last commits that were left out in the branch's Rewinds, as skips. Later ones keep them in rows.
// So a landing adds no skip, and heeds those that are stored.

import (
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// skipsOf returns what the branch remembers of the landings that left a commit out. After a restore there may be one of each cluster.
func (l *Landing) skipsOf(id git.ID) (found []*pb.Skip) {
	for _, skip := range l.Rewinds.GetSkips() {
		if skip.Commit == rewindID(id) {
			found = append(found, skip)
		}
	}
	return found
}

// keepSkips copies the skips to the rewinds of a forced move by push.
func keepSkips(after, before *pb.Rewinds, loss *graph.Loss, to git.ID, push *pb.Push) {
	after.Skips, after.SkipsWholeFrom = before.GetSkips(), before.GetSkipsWholeFrom()
	if len(after.SkipsWholeFrom) == 0 || !loss.Partial && !slices.Contains(loss.Listed, git.IDOf(after.SkipsWholeFrom)) {
		return
	}
	after.SkipsWholeFrom = to.Append(nil) // A mark that is off the branch would stop nobody.
	// A forgotten commit may build on the new mark itself, and only its date can tell it now.
	after.WholeFrom = max(after.WholeFrom, push.TimeMs/1000+1)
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
	if len(mark) == 0 {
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
