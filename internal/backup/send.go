package backup

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"quorate/internal/api/types"
)

const (
	// sliceRefs hold the slices of a history until its own references do, so an interrupted run need not send them again.
	sliceRefs = types.SliceRefs
	// maxUpdates is the most references in one push.
	maxUpdates = 50_000
	// atomically, in place of that, puts all in one push.
	atomically = math.MaxInt
)

func isSlice(u update) bool { return strings.HasPrefix(u.ref, sliceRefs) }

// sender pushes from a local repository to the cluster.
type sender struct {
	from local
	to   remote
	// haves are on both sides, with all that they reach.
	haves []string
	// cleanup deletes the slices' references.
	cleanup []update
	limit   int64
}

// send makes updates in the cluster, which has the objects in held. One push makes up to perPush of them.
func send(ctx context.Context, from local, to remote, held []string, updates []update, perPush int) (err error) {
	s := sender{from: from, to: to, limit: to.SliceBytes}
	s.haves, err = from.holds(ctx, held)
	if err != nil {
		return err
	}
	var others []update
	for _, u := range updates {
		if isSlice(u) && u.new == "" {
			s.cleanup = append(s.cleanup, u)
		} else {
			others = append(others, u)
		}
	}
	for len(others) > 0 {
		some := others[:min(perPush, len(others))]
		_, err = s.push(ctx, some, s.limit)
		if errors.Is(err, errOverLimit) {
			err = s.sendHistory(ctx, newValues(some))
			if err == nil {
				_, err = s.push(ctx, some, math.MaxInt64)
			}
		}
		switch {
		case errors.Is(err, errLongNames) && perPush != atomically && len(some) > 1:
			perPush = len(some) / 2
		case err != nil:
			return err
		default:
			others = others[len(some):]
		}
	}
	for some := range slices.Chunk(s.cleanup, maxUpdates) {
		if err := to.push(ctx, some, nil); err != nil {
			return err
		}
	}
	if len(s.cleanup) == 0 {
		return nil
	}
	return to.unhideSlices(ctx)
}

// push makes updates with one pack, and returns its size.
func (s *sender) push(ctx context.Context, updates []update, limit int64) (int64, error) {
	wants := newValues(updates)
	if len(wants) == 0 {
		return 0, s.to.push(ctx, updates, nil)
	}
	pack, err := newSpool(limit)
	if err != nil {
		return 0, err
	}
	defer pack.file.Close()
	if err := s.from.pack(ctx, wants, s.haves, pack); err != nil {
		return 0, err
	}
	err = s.to.push(ctx, updates, io.NewSectionReader(pack.file, 0, pack.size))
	switch {
	case errors.Is(err, errOverLimit):
		s.limit = min(s.limit, pack.size/2) // The cluster's limit is lower than ours.
	case err == nil:
		s.haves = append(s.haves, wants...)
	}
	return pack.size, err
}

// sendHistory sends the commits that wants reach, oldest first. How many fit
// in a slice is found by trying: a pack is given up as soon as it is too large.
func (s *sender) sendHistory(ctx context.Context, wants []string) error {
	commits, err := s.from.commits(ctx, wants, s.haves)
	if err == nil && len(commits) > 0 {
		err = s.to.hideSlices(ctx)
	}
	if err != nil {
		return err
	}
	for count := len(commits) / 2; len(commits) > 0; {
		count = min(max(count, 1), len(commits))
		updates, limit := holding(commits[:count]), s.limit
		if count == 1 {
			limit = math.MaxInt64 // It cannot be cut, but the cluster may take it.
		}
		size, err := int64(0), errOverLimit
		if len(updates) <= maxUpdates {
			size, err = s.push(ctx, updates, limit)
		}
		if errors.Is(err, errOverLimit) && count > 1 {
			count /= 2
			continue
		} else if err != nil {
			return err
		}
		for _, u := range updates {
			s.cleanup = append(s.cleanup, update{u.ref, u.new, ""})
		}
		commits = commits[count:]
		if size < s.limit/3 {
			count *= 2
		}
	}
	return nil
}

// holding returns the updates that make a slice's commits reachable.
func holding(commits []string) (updates []update) {
	tips := map[string]bool{}
	for _, commit := range commits {
		ids := strings.Fields(commit)
		tips[ids[0]] = true
		for _, parent := range ids[1:] {
			delete(tips, parent)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(tips)) {
		updates = append(updates, update{sliceRefs + id, "", id})
	}
	return updates
}
