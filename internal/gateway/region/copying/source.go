package copying

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
)

// This file is what a primary tells its followers of its repositories.

const (
	// maxQuickHaves is how many references beside the changed ones say what a small pack may leave out.
	maxQuickHaves = 256
	// maxQuickIDs is the most wants and haves of a pack that comes with the changes.
	maxQuickIDs = 4096
)

var errMoved = errors.New("the repository has changed meanwhile")

func (cp *Copier) answerFeed(ctx context.Context, q *regionpb.FeedRequest) (_ *regionpb.FeedPage, err error) {
	reader, page := *cp.Feed, types.FeedPage{}
	if reader.Shard, reader.EveryEntry = shardOf(q.Scope), true; q.ToEnd {
		page, err = reader.ReadTowardEnd(ctx, q.Cursor)
	} else {
		page, err = reader.Read(ctx, q.Cursor, feed.MaxPage, min(time.Duration(q.WaitMs)*time.Millisecond, link.HelloTimeout))
	}
	if errors.Is(err, feed.ErrExpired) || errors.Is(err, feed.ErrReopened) || errors.Is(err, feed.ErrBadCursor) || errors.Is(err, feed.ErrOtherShard) {
		return nil, types.Errorf(http.StatusGone, "%v", err)
	}
	answer, named := &regionpb.FeedPage{Cursor: page.Cursor, More: page.More, Incomplete: page.Incomplete}, map[string]bool{}
	for _, e := range page.Events {
		if !named[e.Stored()] && inScope(q.Scope, e.Stored()) {
			named[e.Stored()] = true
			answer.Repos, answer.TimesMs = append(answer.Repos, e.Stored()), append(answer.TimesMs, e.Time.UnixMilli())
		}
	}
	return answer, err
}

func (cp *Copier) answerChanges(ctx context.Context, q *regionpb.ChangesRequest) (*regionpb.Changes, error) {
	have, repo := q.Have, q.Have.GetRepo()
	if err := protocol.ValidRepoName(repo); err != nil {
		return nil, err
	}
	state, place, err := router.Current(ctx, cp.Cluster, repo)
	answer := &regionpb.Changes{Summary: summarize(repo, state), Rights: cp.Region.RightsSum()}
	outside := isOutside(q.Prefixes, answer.Summary)
	if err != nil || q.Peek || isSame(have, answer.Summary) || outside && have.StorageId == 0 {
		return answer, err
	}
	if have.Shown > answer.Summary.Shown && cp.Region.Leads() && (!protocol.SameDigest(have.Digest, state.GetDigest()) || hasAdopted(cp.Region.Own(), repo, state)) {
		// Pushes have been lost, or webhooks would ignore the next. The reset tells them now, as the repository may never have another write.
		if err := cp.resetPast(ctx, have); err != nil {
			return nil, err
		}
	}
	now, err := cp.contentsOf(ctx, place, state)
	if err != nil {
		return nil, err
	}
	answer.State, answer.Summary = cmp.Or(now.state, &pb.State{}), summarize(repo, now.state)
	if err := cp.findCarried(ctx, answer, now, have.Origin.GetCarriedTo()); err != nil {
		return nil, err
	}
	if isOutside(q.Prefixes, answer.Summary) { // The follower must only learn whether it may discard its copy.
		return answer, cp.findCopy(ctx, answer, now, q)
	}
	if have.StorageId != answer.Summary.StorageId {
		have = &regionpb.Summary{}
	}
	var steps []*regionpb.Changes
	if answer.Summary.StorageId != 0 {
		steps, err = cp.stepsFrom(ctx, now, have)
	}
	if _, _, startsAtCopy := entryOf(have, now.state); err == nil && (steps == nil || !startsAtCopy) {
		err = cp.trace(ctx, answer, now, q, steps)
	}
	if err != nil || answer.Summary.StorageId == 0 {
		return answer, err
	} else if steps == nil {
		if answer.Disowned {
			q.Past = nil
		}
		return answer, cp.addWhole(ctx, answer, now, have, q)
	}
	cp.addPacks(ctx, now, steps)
	last := steps[len(steps)-1]
	last.Summary, last.Rights, last.State, last.Earlier = answer.Summary, answer.Rights, answer.State, steps[:len(steps)-1]
	last.Found, last.FoundCarried, last.Disowned = answer.Found, answer.FoundCarried, answer.Disowned
	return last, nil
}

// trace looks for a copy's state that no delta starts at, and adds the marks since. Any steps start at the repository's creation.
func (cp *Copier) trace(ctx context.Context, answer *regionpb.Changes, now contents, q *regionpb.ChangesRequest, steps []*regionpb.Changes) error {
	if err := cp.findCopy(ctx, answer, now, q); err != nil {
		return err
	}
	first, through, since := answer, now.state.GetPosition(), uint64(0)
	if steps != nil {
		first, through = steps[0], now.state.Born-1
	}
	if answer.Found {
		since = markOf(q.Have).Position
	}
	marks, err := cp.lastMarks(ctx, now, through, since)
	first.Marks = append(marks, first.Marks...)
	return err
}

func byName[T any](named map[string]T) (values []T) {
	for _, name := range slices.Sorted(maps.Keys(named)) {
		values = append(values, named[name])
	}
	return values
}

func digestAfter(before []byte, updates []*pb.Update) []byte {
	digest := protocol.ParseDigest(before)
	for _, u := range updates {
		digest.Change(u.Ref, u.Old, u.New)
	}
	return digest.Bytes()
}

// addWhole fills in all that may differ from the copy.
func (cp *Copier) addWhole(ctx context.Context, answer *regionpb.Changes, now contents, have *regionpb.Summary, q *regionpb.ChangesRequest) (err error) {
	meta, past := now.state.Meta, protocol.Past(q.Past)
	if answer.Carried, err = cp.firstCarried(ctx, now, past); err != nil {
		return err
	}
	if answer.LastEvents, err = cp.lastEvents(ctx, now); err != nil {
		return err
	}
	if answer.Carried != nil { // Otherwise the copy lacks no recent entry.
		if answer.Replaced, err = cp.justReplaced(ctx, now, past); err != nil {
			return err
		}
	}
	if !protocol.SameDigest(have.Digest, now.state.Digest) || len(answer.Replaced) > 0 {
		answer.Refs = slices.Collect(now.refs)
	}
	if have.StorageId == 0 && protocol.IsFork(meta) {
		answer.Offered = cp.offeredBy(ctx, now)
	} else if protocol.SameDigest(have.Digest, nil) {
		all := new(regionpb.Changes)
		all.Updates, _ = updatesHolding(nil, answer.Refs, answer.Replaced, false)
		cp.addPacks(ctx, now, []*regionpb.Changes{all})
		answer.Pack = all.Pack
	}
	if !protocol.SameDigest(have.RewindsDigest, now.state.RewindsDigest) || cp.control.WatchedFrom(meta) != 0 {
		answer.Rewinds, answer.MoreRewinds, err = cp.rewindsAfter(ctx, &regionpb.RewindsPage{Repo: now.place.Repo, Meta: meta})
	}
	return err
}

// wantsAndHaves returns what a fetch for some updates names, for a copy that has their old values and some others.
func wantsAndHaves(updates []*pb.Update, others [][]byte) (wants, haves [][]byte) {
	named := map[string]bool{"": true}
	add := func(to *[][]byte, id []byte) {
		if !named[string(id)] {
			named[string(id)], *to = true, append(*to, id)
		}
	}
	for _, u := range updates {
		add(&haves, u.Old)
	}
	for _, id := range others {
		add(&haves, id)
	}
	for _, u := range updates {
		add(&wants, u.New)
	}
	return wants, haves
}

func fetchOf(wants, haves [][]byte) *pb.Fetch {
	return &pb.Fetch{Wants: wants, Haves: haves, Done: true, Thin: true, Offsets: true, SeeHidden: true}
}

func (cp *Copier) answerRows(ctx context.Context, q *regionpb.Rows) (_ *regionpb.Rows, err error) {
	if err = protocol.ValidRepoName(q.Repo); err == nil {
		_, q.Rows, err = router.ReadConsumed(ctx, cp.Cluster, q.Repo, &pb.ReadConsumed{Which: &pb.ReadConsumed_From{From: q.From}})
	}
	return q, err
}
