package protocol

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"quorate/internal/protocol/pb"
)

const (
	// MaxRewound is how many commits with dates in the past a branch's Rewinds name. The oldest are then known only by their date.
	// A landing refuses any commit that those dates cannot tell from them, so a smaller number costs needless refusals, and never safety.
	MaxRewound = 1024
	// maxRewoundInAll counts those from the future too. It lets a branch's Rewinds fit a page of the API.
	maxRewoundInAll = 16 * MaxRewound
	// maxDateRanges bounds each set of Dates that a branch stores.
	maxDateRanges = 32
)

// Move is an update that may take commits off a branch on which commits may land.
type Move struct {
	*pb.Update
	// Rewinds are the branch's before it, or nil.
	Rewinds *pb.Rewinds
	// Past and Future limit how many of those commits are named that are dated up to the push, and later.
	Past, Future int
	// Whole has a delete read all of its history.
	Whole bool
}

// MaxSkips is how many commits that were left out a branch remembers. Each such landing stores them all.
const MaxSkips = 256

// JoinRewinds returns Rewinds with the name of more, which remember all that both say was forced off. Before may be nil.
// They have all of before's skips, and more's too if those fit: see HasSkipsOf.
func JoinRewinds(before, more *pb.Rewinds) *pb.Rewinds {
	dates := map[uint64]int64{}
	for _, r := range []*pb.Rewinds{before, more} {
		for i, id := range r.GetCommits() {
			dates[id] = r.Dates[i]
		}
	}
	joined := &pb.Rewinds{Ref: more.Ref, WholeFrom: max(before.GetWholeFrom(), more.WholeFrom)}
	joined.Unnamed, joined.Descendants = Dates(before.GetUnnamed()).Union(more.Unnamed), Dates(before.GetDescendants()).Union(more.Descendants)
	joined.Skips, joined.SkipsWholeFrom = before.GetSkips(), before.GetSkipsWholeFrom()
	if all := slices.Concat(joined.Skips, lackedSkips(before, more)); len(all) <= MaxSkips {
		joined.Skips = all
		if len(joined.SkipsWholeFrom) == 0 {
			joined.SkipsWholeFrom = more.SkipsWholeFrom
		}
	}
	joined.Commits = slices.SortedFunc(maps.Keys(dates), func(a, b uint64) int { return cmp.Or(cmp.Compare(dates[b], dates[a]), cmp.Compare(a, b)) })
	for _, id := range joined.Commits {
		joined.Dates = append(joined.Dates, dates[id])
	}
	return joined
}

// StopsLandings reports whether r doubts dates well after a time in seconds, so that even a new commit is refused.
// Levels before 9 stored such a date when more commits from the future were forced off than a branch names.
// A gateway whose clock is far ahead does too, when it begins to watch a branch.
func StopsLandings(r *pb.Rewinds, now int64) bool { return r.WholeFrom > now+60 }

// AreValidRewinds reports whether r has the form that the functions here rely on.
func AreValidRewinds(r *pb.Rewinds) bool {
	isValid := func(d Dates) bool { return d.IsValid() && len(d) <= 2*maxDateRanges }
	return len(r.Commits) == len(r.Dates) && isValid(r.Unnamed) && isValid(r.Descendants)
}

// AddRewinds is JoinRewinds for what a push stores, which has a limit. A date
// after the push never goes into WholeFrom, where it would stop every landing until then.
func AddRewinds(before, more *pb.Rewinds, push *pb.Push) *pb.Rewinds {
	r, now, future := JoinRewinds(before, more), push.TimeMs/1000, 0
	for future < len(r.Dates) && r.Dates[future] > now {
		future++
	}
	unnamed := Dates(r.Unnamed).Widen(maxDateRanges, now)
	for ; MaxRewound+future > maxRewoundInAll; future-- { // The furthest off go first.
		unnamed = unnamed.Union(Dates{r.Dates[0], r.Dates[0]}).Widen(maxDateRanges, now)
		r.Commits, r.Dates = r.Commits[1:], r.Dates[1:]
	}
	r.Unnamed, r.Descendants = unnamed, Dates(r.Descendants).Widen(maxDateRanges, now)
	if keep := MaxRewound + future; len(r.Commits) > keep {
		r.WholeFrom = max(r.WholeFrom, r.Dates[keep]+1)
		r.Commits, r.Dates = r.Commits[:keep], r.Dates[:keep]
	}
	return r
}

// HasRewinds reports whether adding more to a branch's stored Rewinds would gain nothing. That is so once it has been added.
func HasRewinds(stored, more *pb.Rewinds) bool {
	joined := JoinRewinds(stored, more)
	if joined.WholeFrom != stored.WholeFrom || !HasSkipsOf(stored, joined) {
		return false
	}
	if !Dates(stored.Unnamed).Covers(more.Unnamed) || !Dates(stored.Descendants).Covers(more.Descendants) {
		return false
	}
	for i, id := range more.Commits {
		forgotten := len(stored.Commits) >= MaxRewound && MayLackName(stored, more.Dates[i])
		if !forgotten && !slices.Contains(stored.Commits, id) {
			return false
		}
	}
	return true
}

// MayLackName reports whether a commit of some date may have been forced off without r naming it or any commit below it.
func MayLackName(r *pb.Rewinds, date int64) bool {
	return date < r.WholeFrom || Dates(r.Unnamed).Has(date)
}

// HasSkipsOf reports whether r stops every landing that other's skips do.
func HasSkipsOf(r, other *pb.Rewinds) bool {
	return len(lackedSkips(r, other)) == 0 && (len(other.SkipsWholeFrom) == 0 || bytes.Equal(r.SkipsWholeFrom, other.SkipsWholeFrom))
}

func lackedSkips(r, other *pb.Rewinds) []*pb.Skip {
	return slices.DeleteFunc(slices.Clone(other.Skips), func(s *pb.Skip) bool { return slices.ContainsFunc(r.GetSkips(), s.EqualVT) })
}

// AlwaysWatched returns, in order, the branches whose Rewinds are kept even while landing is off, given the default branch.
func AlwaysWatched(head string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(usualHeads[:], head))))
}

// HashRewinds returns what stands for a branch's Rewinds in a digest. It is empty for none.
func HashRewinds(r *pb.Rewinds) []byte {
	if r == nil {
		return nil
	}
	return new(newHasher().message(r).sum())[:]
}

// nextRewindsDigest returns the digest of the Rewinds after an outcome.
func nextRewindsDigest(digest []byte, o *pb.Outcome) []byte {
	if len(o.Rewound) == 0 {
		return digest
	}
	d := ParseDigest(digest)
	for _, change := range o.Rewound {
		d.Change(change.New.Ref, change.Old, HashRewinds(change.New))
	}
	return d.Bytes()
}

// RewindsSetBy returns the Rewinds that e sets, in order.
func RewindsSetBy(e *pb.Entry) (all []*pb.Rewinds) {
	for _, v := range e.Pushes {
		for _, change := range v.Outcome.Rewound {
			all = append(all, change.New)
		}
	}
	return all
}

// MatchesRewinds reports whether all are exactly the Rewinds of s.
func MatchesRewinds(s *pb.State, all iter.Seq[*pb.Rewinds]) bool {
	var d Digest
	for r := range all {
		d.Change(r.Ref, nil, HashRewinds(r))
	}
	return d == ParseDigest(s.GetRewindsDigest())
}

// MatchesSnapshot reports whether a snapshot's state vouches for its references and its Rewinds. Only the store can check those in a table, as it installs them.
func MatchesSnapshot(s *pb.Snapshot) bool {
	return MatchesDigest(s.State, s.Refs) && (len(s.RewindsTable) > 0 || MatchesRewinds(s.State, slices.Values(s.Rewinds)))
}
