package visible

// A repository keeps what was deleted or forced away for as long as its history, so that a writer can bring
// it back. A reader who may not write gets it only for a short grace. This file serves such a reader's fetch by id.

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/fetch"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// goneOf returns those of the objects that a request asks for which nothing has reached within the grace.
func goneOf(v Replica, repo *browse.Repo, asked git.IDSet, budget fetch.Budget, unreached ReachTest) ([]git.ID, error) {
	// On a busy branch the listed tip has often just been replaced, and this spares a look at every reference.
	for _, entry := range v.NewestEntries() {
		eachJustReplaced(v, entry, func(id git.ID) { delete(asked, id) })
	}
	ids, err := unreached(repo, slices.Collect(maps.Keys(asked)))
	switch {
	case err != nil || len(ids) == 0:
		return nil, err
	case budget == fetch.Quick:
		return nil, git.ErrLarge // A busy repository has many entries within the grace.
	default:
		return pastGrace(v, repo, ids, unreached)
	}
}

// pastGrace returns those of some unreached ids that no value reaches which was replaced within the grace.
func pastGrace(v Replica, repo *browse.Repo, ids []git.ID, unreached ReachTest) ([]git.ID, error) {
	var replaced [][]byte
	err := v.EntriesSince(time.Now().Add(-protocol.ReadersGrace).UnixMilli(), func(entry *pb.Entry) {
		eachJustReplaced(v, entry, func(id git.ID) { replaced = append(replaced, id.Append(nil)) })
	})
	if err != nil {
		return ids, err
	}
	held, err := stored(v, replaced)
	if err != nil || len(held) == 0 {
		return ids, err
	}
	withReplaced := *repo
	withReplaced.Pushed = held
	return unreached(&withReplaced, ids)
}

// eachJustReplaced calls each for the values that an entry replaced, if that is within the grace and no prune has followed.
// A copy goes by the time at which its primary replaced them. A time from a clock that is far ahead gets no grace, and not a longer one.
func eachJustReplaced(v Replica, entry *pb.Entry, each func(git.ID)) {
	now, prunedMs := time.Now(), v.Meta().GetPurgedMs()
	for _, voted := range entry.Pushes {
		for _, u := range protocol.AppliedUpdates(voted) {
			if ms := protocol.ReplacedMs(entry, u); len(u.Old) > 0 && ms > prunedMs && now.Sub(time.UnixMilli(ms)).Abs() <= protocol.ReadersGrace {
				each(git.IDOf(u.Old))
			}
		}
	}
}
