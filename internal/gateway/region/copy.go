package region

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// maxLargePacks is how many packs that did not come with their changes cross to one gateway at a time.
	maxLargePacks = 32
	// maxHaves is how many references say what such a pack may leave out, unless all of them are being compared anyway.
	maxHaves = 8192
	// maxCarriedBytes is what one entry has of Rewinds.
	maxCarriedBytes = 8 << 20
	// pusher is whom a repository's history names for a verbatim write.
	pusher = "region"
)

// mayCopy returns the standing under which to copy. Whatever this gateway read before the call has no write of a later term.
func (r *Region) mayCopy() (*standing, error) {
	s, err := r.confirmed()
	if err == nil && (s.leads() || s.Phase == opening || s.Fencing) {
		err = errSwitching
	}
	return s, err
}

// sync brings a repository to a state that the primary had after the call.
func (r *Region) sync(ctx context.Context, repo string) error {
	repo = strings.Clone(repo) // The work outlasts its request.
	_, err := r.copies.do(ctx, repo, func() (_ struct{}, err error) {
		for range maxTries {
			if err = r.copyOnce(r.life, repo); !errors.Is(err, errMoved) {
				break
			}
		}
		return struct{}{}, err
	})
	return err
}

// copying is one attempt to take a repository to a state of the primary's.
type copying struct {
	*Region
	ctx      context.Context
	standing *standing
	repo     string
	// local is the state that was read before the primary was asked, with this attempt's writes.
	local  *pb.State
	place  router.Place
	source *regionpb.Changes
}

func (r *Region) copyOnce(ctx context.Context, repo string) (err error) {
	c := &copying{Region: r, ctx: ctx, repo: repo, source: new(regionpb.Changes)}
	if c.local, c.place, err = router.Current(ctx, r.Cluster, repo); err != nil {
		return err
	}
	if c.standing, err = r.mayCopy(); err != nil {
		return err
	}
	if err := r.ask(ctx, c.standing, "changes", repo, &regionpb.ChangesRequest{Have: summarize(repo, c.local)}, c.source); err != nil {
		return err
	}
	if err := r.matchRights(ctx, c.source.Rights); err != nil || c.source.State == nil {
		return err
	}
	for _, step := range []func() error{c.keepUnsent, c.purge, c.create, c.copyRows, c.copyEarlier, c.copyRefs, c.prune} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// meta returns the primary's Meta as this region stores it. Unless it is whole, it does not yet stand for the primary's state.
func (c *copying) meta(whole bool) *pb.Meta {
	local, from := c.local.GetMeta(), c.source.Summary
	meta := c.source.State.Meta.CloneVT()
	if from.Generation == 0 { // The primary has never had the name.
		meta, whole = &pb.Meta{Generation: local.GetGeneration(), DeletedMs: time.Now().UnixMilli()}, false
	}
	meta.Delivered, meta.Owed, meta.ExpiredBy, meta.ForkPosition = 0, false, nil, 0
	meta.PositionOffset, meta.EarlierOffsets = local.GetPositionOffset(), local.GetEarlierOffsets()
	if meta.ForkOf == local.GetForkOf() {
		meta.ForkPosition = local.GetForkPosition()
	}
	meta.Origin = &pb.Origin{Follows: true, Term: c.standing.Term, Earlier: handedDown(meta.Origin)}
	if whole {
		meta.Origin.Id, meta.Origin.Position, meta.Origin.Shown, meta.Origin.Digest = from.Id, from.Position, from.Shown, from.Digest
	}
	return meta
}

// unfinished returns the Meta for references that the primary never had. If the region is promoted meanwhile, the repository stays blocked.
func (c *copying) unfinished() *pb.Meta {
	meta := c.meta(false)
	policy.Suspend(meta, protocol.OwnSettings(meta))
	return c.beforePrune(meta)
}

// owesPrune reports whether the primary has destroyed unreachable objects since the copy did.
func (c *copying) owesPrune() bool {
	theirs := c.source.State.Meta.GetPurgedMs()
	return c.local.GetMeta().GetStorageId() != 0 && theirs != 0 && theirs != c.local.Meta.PurgedMs
}

// beforePrune keeps a write from beginning the prune, which must come after the references have moved.
func (c *copying) beforePrune(meta *pb.Meta) *pb.Meta {
	if c.owesPrune() {
		meta.PurgedMs = min(c.local.Meta.PurgedMs, meta.PurgedMs-1)
	}
	return meta
}

// commit makes a verbatim write, if the repository is still as this attempt knows it.
func (c *copying) commit(push *pb.Push, pack io.Reader) error {
	push.Pusher = pusher
	push.Replace = &pb.Replace{At: protocol.ContentsID(c.local), Digest: digestAfter(c.local.GetDigest(), push.Updates), Verbatim: true}
	answer := c.Pushes.Copy(c.ctx, c.repo, c.local.GetPosition(), push, pack, c.Memory)
	if err := errorIn(answer); err != nil {
		return err
	}
	_, c.local = protocol.NextEntry(c.local, []*pb.Voted{{Push: push, Outcome: answer.Outcome}}, 0)
	c.local.Position, c.place.Position = answer.Position, answer.Position
	return nil
}

var errLacksObjects = errors.New("the replicas lack some of the objects")

// errorIn returns nil for a write that was accepted.
func errorIn(answer router.Answer) error {
	switch o := answer.Outcome; {
	case answer.Status != router.Decided:
		return answer.Err
	case o.Verdict == pb.Verdict_ACCEPTED:
		return nil
	case o.Verdict == pb.Verdict_STALE:
		return errMoved
	case o.Verdict == pb.Verdict_MISSING_OBJECT:
		return fmt.Errorf("%w: %s", errLacksObjects, o.Reason)
	default:
		return fmt.Errorf("this region's replicas refuse the copy as %v: %s", o.Verdict, o.Reason)
	}
}

// contents returns the copy's references, as this attempt knows them.
func (c *copying) contents() (contents, error) {
	state, place, err := router.Current(c.ctx, c.Cluster, c.repo)
	if err != nil {
		return contents{}, err
	}
	have, err := c.contentsOf(c.ctx, place, state)
	if err == nil && !bytes.Equal(protocol.ContentsID(have.state), protocol.ContentsID(c.local)) {
		err = errMoved
	}
	return have, err
}

// purge destroys contents that the primary no longer has.
func (c *copying) purge() error {
	had, storageID := c.local.GetMeta().GetStorageId(), c.source.Summary.StorageId
	if storageID != 0 && (had == 0 || had == storageID) {
		return nil
	}
	meta := c.meta(storageID == 0)
	if storageID != 0 {
		meta = &pb.Meta{
			Generation: c.local.Meta.Generation, DeletedMs: time.Now().UnixMilli(),
			PositionOffset: meta.PositionOffset, EarlierOffsets: meta.EarlierOffsets, Origin: meta.Origin,
		}
	}
	return c.destroy(pb.Op_OP_PURGE, meta)
}

func (c *copying) prune() error {
	if !c.owesPrune() {
		return nil
	}
	return c.destroy(pb.Op_OP_PRUNE, c.meta(true))
}

// destroy first purges any stage from this region's time as the primary, as it may have the same objects.
func (c *copying) destroy(op pb.Op, meta *pb.Meta) error {
	purge := &pb.Push{Op: pb.Op_OP_PURGE, Pusher: pusher}
	if answer := c.Pushes.Copy(c.ctx, protocol.StageOf(c.repo), 0, purge, nil, c.Memory); answer.Status != router.Decided {
		return answer.Err
	}
	return c.commit(&pb.Push{Op: op, Meta: meta}, nil)
}

func (c *copying) create() error {
	switch state := c.source.State; {
	case c.local.GetMeta().GetStorageId() == state.Meta.GetStorageId():
		return nil
	case len(c.source.Refs)+len(c.source.Updates)+len(c.source.Earlier)+len(c.source.Rewinds) == 0 && state.Consumed == nil:
		return c.commit(&pb.Push{Op: pb.Op_OP_CREATE, Meta: c.meta(true)}, nil)
	case protocol.IsFork(state.Meta):
		if err := c.createFromRelative(); !errors.Is(err, errLacksObjects) {
			return err
		}
	}
	return c.commit(&pb.Push{Op: pb.Op_OP_CREATE, Meta: c.unfinished()}, nil)
}

// copyRows brings what landing remembers, unless a delta has it. A row may come early, as it counts only once its branch reaches its result.
func (c *copying) copyRows() error {
	goal := c.source.State.Consumed
	if c.source.Delta || goal == nil {
		return nil
	}
	// Most often the copy has the first of the rows, in their order.
	for _, from := range slices.Compact([]uint64{c.local.Consumed.GetCount(), 0}) {
		for from < goal.Count && !goal.EqualVT(c.local.Consumed) {
			page := new(regionpb.Rows)
			if err := c.ask(c.ctx, c.standing, "rows", c.repo, &regionpb.Rows{Repo: c.repo, From: from}, page); err != nil || len(page.Rows) == 0 {
				return cmp.Or(err, errMoved)
			}
			rows := page.Rows[:min(uint64(len(page.Rows)), goal.Count-from)]
			if err := c.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: c.local.Meta, Consumed: rows}, nil); err != nil {
				return err
			}
			from += uint64(len(rows))
		}
	}
	return nil
}

func (c *copying) copyEarlier() (err error) {
	last := c.source
	for i := 0; i < len(last.Earlier) && err == nil; i++ {
		c.source = last.Earlier[i]
		meta := cmp.Or(c.source.State.Meta, c.local.Meta).CloneVT()
		c.source.State.Meta, meta.PurgedMs, c.source.Summary.Generation = meta, c.local.Meta.PurgedMs, last.Summary.Generation
		err = c.copyRefs()
	}
	c.source = last
	return err
}

// copyRefs gives the repository the primary's references, Rewinds and settings. That is one entry, unless they are too many.
func (c *copying) copyRefs() error {
	updates, rewinds := c.source.Updates, c.source.Rewinds
	if !c.source.Delta && !protocol.SameDigest(c.local.Digest, c.source.State.Digest) {
		var had []*pb.Ref
		if !protocol.SameDigest(c.local.Digest, nil) {
			have, err := c.contents()
			if err != nil {
				return err
			}
			had = slices.Collect(have.refs)
		}
		updates = protocol.UpdatesBetween(had, c.source.Refs)
	}
	if !protocol.SameDigest(digestAfter(c.local.Digest, updates), c.source.State.Digest) {
		return errors.New("the primary's references do not match their digest")
	}
	last := c.beforePrune(c.meta(!c.owesPrune()))
	for !last.EqualVT(c.local.Meta) || len(updates)+len(rewinds) > 0 {
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: last, Consumed: c.source.Rows}
		push.Updates, _ = gateway.OneEntryOf(&c.config.Limits, updates)
		for size := 0; len(rewinds) > 0 && size < maxCarriedBytes; rewinds = rewinds[1:] {
			push.Rewinds, size = append(push.Rewinds, rewinds[0]), size+rewinds[0].SizeVT()
		}
		if updates = updates[len(push.Updates):]; len(updates)+len(rewinds) > 0 {
			push.Meta, c.source.Pack = c.unfinished(), nil
		}
		if err := c.commitWithObjects(push); err != nil {
			return err
		}
	}
	return nil
}

func (c *copying) commitWithObjects(push *pb.Push) error {
	if len(c.source.Pack) > 0 {
		return c.commit(push, bytes.NewReader(c.source.Pack))
	}
	if wants, _ := wantsAndHaves(push.Updates, nil); len(wants) == 0 {
		return c.commit(push, nil)
	}
	defer c.claim(c.ctx, protocol.FamilyOf(c.repo))()
	have, err := c.contents() // It fails if another gateway has brought them meanwhile.
	if err != nil {
		return err
	}
	most := math.MaxInt
	if c.source.Delta {
		most = maxHaves
	}
	q := &regionpb.PackRequest{Repo: c.repo, Generation: c.source.Summary.Generation}
	if q.Wants, q.Haves = wantsAndHaves(push.Updates, have.values(most, nil)); len(q.Wants) == 0 {
		return c.commit(push, nil)
	}
	c.largePacks <- struct{}{}
	defer func() { <-c.largePacks }()
	response, err := primary{Region: c.Region, standing: c.standing, key: c.repo, repeats: true, long: true}.RoundTrip(newCall(c.ctx, c.standing, "pack", q))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := refusalIn(response); err != nil {
		return err
	}
	return c.commit(push, response.Body)
}
