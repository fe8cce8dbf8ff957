package copying

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

const (
	// maxCarriedBytes is what one entry has of Rewinds, of rows, or of carried entries.
	maxCarriedBytes = 8 << 20
	// maxTries is how often a copy starts again because one of the regions has changed meanwhile.
	maxTries = 3
	// aliasTimeout bounds the wait for the copy of an alias, which is one small write.
	aliasTimeout = 30 * time.Second
	// pusher is whom a repository's history names for a verbatim write.
	pusher = types.RegionPusher
)

// Sync brings a repository to a state that the primary had after the call, or discards it if it has left this follower's prefixes.
func (cp *Copier) Sync(ctx context.Context, repo string) error {
	if err := cp.sync(ctx, repo); !errors.Is(err, ErrOutside) {
		return err
	}
	return nil
}

// sync is Sync for a reader, who must learn of ErrOutside.
func (cp *Copier) sync(ctx context.Context, repo string) error {
	repo = strings.Clone(repo) // The work outlasts its request.
	_, err := cp.copies.Do(ctx, repo, func() (_ struct{}, err error) {
		for range maxTries {
			if err = cp.copyOnce(cp.life, repo); !wasOvertaken(err) {
				break
			}
		}
		return struct{}{}, err
	})
	return err
}

// wasOvertaken reports whether an attempt has failed only for a change in either region.
func wasOvertaken(err error) bool {
	refusal, refused := errors.AsType[*types.Error](err)
	return errors.Is(err, errMoved) || errors.Is(err, reads.ErrGeneration) || refused && refusal.Status == http.StatusConflict
}

// Writer is push.Service, as far as a region needs it.
type Writer interface {
	Copy(ctx context.Context, repo string, position uint64, push *pb.Push, pack io.Reader, memory *admission.Budget) router.Answer
	Relay(s *gateway.Session, send func(body io.Reader, size int64) (io.ReadCloser, error)) error
}

// attempt is one try to take a repository to a state of the primary's.
type attempt struct {
	*Copier
	ctx  context.Context
	own  *terms.Record
	repo string
	// local is the state that was read before the primary was asked, with this attempt's writes.
	local  *pb.State
	place  router.Place
	source *regionpb.Changes
	// askedAsGoal says that the source is an answer to asGoal.
	askedAsGoal bool
	// past and owedFrom are those of the primary's present state.
	past     protocol.Past
	owedFrom uint64
	// voidThrough, marksFrom and carriedTo are the Origin's.
	voidThrough, marksFrom uint64
	carriedTo              *pb.Mark
	// carried goes with the next write.
	carried []*pb.Entry
	// dropsRows says that the source's Rows and laterRows are all that it has, and replace the copy's from the next write of references on.
	dropsRows bool
	// laterRows and laterRewinds follow the source's.
	laterRows, laterRewinds spool
	// release is nil until the attempt has claimed its family.
	release func()
}

func (c *attempt) close() {
	c.laterRows.close()
	c.laterRewinds.close()
	if c.release != nil {
		c.release()
	}
}

func (cp *Copier) copyOnce(ctx context.Context, repo string) (err error) {
	c := &attempt{Copier: cp, ctx: ctx, repo: repo, source: new(regionpb.Changes)}
	defer c.close()
	if c.local, c.place, err = router.Current(ctx, cp.Cluster, repo); err != nil {
		return err
	}
	if c.own, err = cp.Region.MayCopy(); err != nil {
		return err
	}
	if err := c.askSource(); err != nil {
		return err
	}
	if err := cp.Region.MatchRights(ctx, c.source.Rights); err != nil {
		return err
	}
	c.past, c.owedFrom = protocol.PastOf(c.source.State).Moved(c.own.Primary, c.own.Self), uint64(protocol.OwedFrom(c.source.State))
	if isOutside(cp.Region.Self().Prefixes, c.source.Summary) {
		return cmp.Or(c.letGo(), ErrOutside)
	} else if c.source.State == nil {
		return nil
	}
	c.inherit()
	for _, step := range []func() error{c.copyAlias, c.fetchRewinds, c.setAside, c.purge, c.create, c.copyEarlier, c.copyRows, c.copyState} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// copyAlias brings the alias of a new name across before the name itself. Otherwise a forced promotion
// between the two would leave a repository that its name does not lead to.
func (c *attempt) copyAlias() error {
	name := protocol.NameIn(c.source.State.Meta)
	if name == "" || name == protocol.NameIn(c.local.GetMeta()) || !c.Region.Self().Holds(name) {
		return nil
	}
	// The name may be a repository's by now, which may in turn be waiting for this one.
	theirs, err := c.Peek(c.ctx, name)
	if err != nil || theirs.Naming.GetAliasOf() != c.repo {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, aliasTimeout)
	defer cancel()
	return c.Sync(ctx, name)
}

// askSource asks the primary for its state. The answer leaves out the keys and events at positions that the copy has had.
// If the copy cannot keep its own, the primary is asked again for all. One that disowns the state sends all at once.
func (c *attempt) askSource() error {
	if err := c.askChanges(c.local, c.source); err != nil {
		return err
	}
	have := summarize(c.repo, c.local)
	hasHadNone := len(protocol.PastOf(c.local)) == 0 && !isWholeCopy(have)
	if c.source.State.GetMeta().GetStorageId() == 0 || c.source.Disowned || hasHadNone || c.keepsEntries() {
		return nil
	}
	c.source, c.askedAsGoal = new(regionpb.Changes), true
	err := c.askChangesWith(asGoal(have), nil, c.source)
	c.source.Disowned = false // Without a past, it could not tell the copy's timeline from another.
	return err
}

// asGoal describes a state only by its mark. The primary then looks it up, and starts no delta there.
func asGoal(have *regionpb.Summary) *regionpb.Summary {
	s := have.CloneVT()
	s.Origin = cmp.Or(s.Origin, new(pb.Origin))
	s.Id, s.Origin.Id, s.Origin.Goal = nil, nil, markOf(have)
	return s
}

// keepsEntries reports whether the primary's history has the writes of all the keys and events that the copy has.
func (c *attempt) keepsEntries() bool {
	return c.isFound() && (c.local.GetMeta().GetOrigin().GetCarriedTo() == nil || c.source.FoundCarried)
}

// inherit keeps this region's marks, keys and events only as far as the primary's history is known to go on from them.
func (c *attempt) inherit() {
	origin := c.local.GetMeta().GetOrigin()
	c.voidThrough, c.marksFrom = c.local.GetPosition(), c.local.GetPosition()+1
	if c.isFound() {
		c.marksFrom, c.past = marksFrom(c.local), c.past.With(protocol.PastOf(c.local))
	}
	if c.keepsEntries() {
		c.voidThrough, c.carriedTo = origin.GetVoidThrough(), origin.GetCarriedTo()
	}
	c.past = c.past.Trimmed(time.Now(), keyAge)
}

// askChanges asks the primary what has changed since a state of this region's.
func (c *attempt) askChanges(since *pb.State, answer *regionpb.Changes) error {
	return c.askChangesWith(summarize(c.repo, since), protocol.PastOf(since).Moved(c.own.Self, c.own.Primary), answer)
}

func (c *attempt) askChangesWith(have *regionpb.Summary, past protocol.Past, answer *regionpb.Changes) error {
	q := &regionpb.ChangesRequest{Have: have, Past: past, PagesRewinds: true, Prefixes: c.Region.Self().Prefixes}
	return c.Peers.Ask(c.ctx, c.own, "changes", c.repo, q, answer)
}

// commit is write for a step towards the primary's state. The step that reaches it takes the marks.
func (c *attempt) commit(push *pb.Push, pack io.Reader) error {
	push.Replace = &pb.Replace{Marks: c.takeMarks(push.Meta), DropsRows: push.Replace.GetDropsRows()}
	return c.write(push, pack)
}

// write makes a verbatim write, if the repository is still as this attempt knows it.
func (c *attempt) write(push *pb.Push, pack io.Reader) error {
	replace := cmp.Or(push.Replace, new(pb.Replace))
	replace.At, replace.Digest = protocol.ContentsID(c.local), digestAfter(c.local.GetDigest(), push.Updates)
	replace.Verbatim, replace.Carried = true, c.carried
	push.Pusher, push.Replace = pusher, replace
	answer := c.Pushes.Copy(c.ctx, c.repo, c.local.GetPosition(), push, pack, c.Memory)
	if err := errorIn(answer); err != nil {
		return err
	}
	_, c.local = protocol.NextEntry(c.local, []*pb.Voted{{Push: push, Outcome: answer.Outcome}}, 0)
	c.local.Position, c.place.Position, c.carried = answer.Position, answer.Position, nil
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
func (c *attempt) contents() (contents, error) {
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
func (c *attempt) purge() error {
	had, storageID := c.local.GetMeta().GetStorageId(), c.source.Summary.StorageId
	if storageID != 0 && (had == 0 || had == storageID) {
		return nil
	} else if storageID != 0 && isEmptied(c.local) && c.level() >= protocol.Level14 {
		return c.empty(storageID) // An attempt that died in startAfresh has left it so.
	}
	meta := c.meta()
	if storageID != 0 {
		meta = &pb.Meta{
			Generation: c.local.Meta.Generation, DeletedMs: time.Now().UnixMilli(), Naming: c.local.Meta.Naming,
			PositionOffset: meta.PositionOffset, EarlierOffsets: meta.EarlierOffsets, Origin: c.unfinished().Origin,
		}
	}
	return c.destroy(pb.Op_OP_PURGE, meta)
}

// destroy first purges any stage from this region's time as the primary, as it may have the same objects.
func (c *attempt) destroy(op pb.Op, meta *pb.Meta) error {
	purge := &pb.Push{Op: pb.Op_OP_PURGE, Pusher: pusher}
	if answer := c.Pushes.Copy(c.ctx, protocol.StageOf(c.repo), 0, purge, nil, c.Memory); answer.Status != router.Decided {
		return answer.Err
	}
	return c.commit(&pb.Push{Op: op, Meta: meta}, nil)
}

func (c *attempt) create() error {
	switch state := c.source.State; {
	case c.local.GetMeta().GetStorageId() == state.Meta.GetStorageId():
		return nil
	case len(c.source.Refs)+len(c.source.Updates)+len(c.source.Earlier)+len(c.source.Rewinds)+len(c.source.Replaced) == 0 &&
		state.Consumed == nil && c.carryAlong():
		return c.commit(&pb.Push{Op: pb.Op_OP_CREATE, Meta: c.meta()}, nil)
	case protocol.IsFork(state.Meta):
		if err := c.createFromRelative(); !errors.Is(err, errLacksObjects) {
			return err
		}
	}
	return c.commit(&pb.Push{Op: pb.Op_OP_CREATE, Meta: c.unfinished()}, nil)
}

func (c *attempt) copyEarlier() (err error) {
	last := c.source
	for i := 0; i < len(last.Earlier) && err == nil; i++ {
		c.source = last.Earlier[i]
		if c.source.Summary.Generation = last.Summary.Generation; c.source.State.Meta == nil {
			c.source.State.Meta = c.local.Meta.CloneVT()
			c.source.State.Meta.PurgedMs = protocol.PrunedMs(c.local.Meta)
		}
		err = c.copyState()
	}
	c.source = last
	return err
}

// copyState gives the repository the primary's references, Rewinds and settings. That is one entry, unless they are too many,
// a prune is owed, or some replaced values must cross too. Those are held by references of their own until the last entry.
func (c *attempt) copyState() error {
	updates, released, err := c.updates()
	if err != nil {
		return err
	}
	if !protocol.SameDigest(digestAfter(digestAfter(c.local.Digest, updates), released), c.source.State.Digest) {
		return errors.New("the primary's references do not match their digest")
	}
	if err := c.carry(); err != nil {
		return err
	}
	meta := c.meta()
	if len(released) > 0 {
		meta = c.unfinished()
	}
	if err := c.setRefs(updates, c.source.Rewinds, c.beforePrune(meta.CloneVT())); err != nil {
		return err
	}
	if c.owesPrune() {
		if err := c.destroy(pb.Op_OP_PRUNE, meta); err != nil {
			return err
		}
	}
	return c.setRefs(released, nil, c.meta())
}

// updates returns those that lead to the primary's references and hold its replaced values, and those that then release the latter.
func (c *attempt) updates() (updates, released []*pb.Update, _ error) {
	if c.source.Delta || protocol.SameDigest(c.local.Digest, c.source.State.Digest) && len(c.source.Replaced) == 0 {
		return c.source.Updates, nil, nil
	}
	var had []*pb.Ref
	if !protocol.SameDigest(c.local.Digest, nil) {
		have, err := c.contents()
		if err != nil {
			return nil, nil, err
		}
		had = slices.Collect(have.refs)
	}
	updates, released = updatesHolding(had, c.source.Refs, c.source.Replaced, c.owesPrune())
	return updates, released, nil
}

// setRefs makes as many entries as the updates, the Rewinds and the rows take, of which the last has a Meta.
func (c *attempt) setRefs(updates []*pb.Update, rewinds []*pb.Rewinds, last *pb.Meta) error {
	for !last.EqualVT(c.local.Meta) || len(updates)+len(rewinds)+len(c.source.Rows) > 0 || c.dropsRows {
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: last, Consumed: c.source.Rows, Replace: &pb.Replace{DropsRows: c.dropsRows}}
		next, err := c.laterRows.take()
		if err != nil {
			return err
		}
		c.source.Rows, c.dropsRows = next.GetRows(), false
		push.Updates, _ = gateway.OneEntryOf(&c.config.Limits, updates)
		for size := 0; len(rewinds) > 0 && size < maxCarriedBytes; rewinds = rewinds[1:] {
			push.Rewinds, size = append(push.Rewinds, rewinds[0]), size+rewinds[0].SizeVT()
		}
		if len(rewinds) == 0 {
			if next, err = c.laterRewinds.take(); err != nil {
				return err
			}
			rewinds = next.GetRewinds()
		}
		if updates = updates[len(push.Updates):]; len(updates)+len(rewinds)+len(c.source.Rows) > 0 {
			push.Meta, c.source.Pack = c.beforePrune(c.unfinished()), nil
		}
		if err := c.commitWithObjects(push); err != nil {
			return err
		}
		c.source.Pack = nil
	}
	return nil
}
