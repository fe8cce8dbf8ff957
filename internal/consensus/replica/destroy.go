package replica

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// A repository can be deleted or purged even if every replica has diverged (rule 13). The doubt is about
// references and objects, and such a push is decided by the state alone, which proves itself. So a diverged
// replica votes on it, records it and publishes it. It does the same for what may have to be committed
// first: an entry with no accepted push, and the entry that it has recorded already.
//
// A purge also waits behind an entry that no majority can run, as when its packs are lost or the disks are full.
// While a gateway says that a purge waits, a replica marks itself diverged and takes such an entry without its objects.

const (
	// purgeWaitsFor is how long a gateway's word that a purge waits holds.
	purgeWaitsFor = 1500 * time.Millisecond
	// hopelessAfter outlasts an entry's first proposal and one attempt to adopt it, which may find a majority without it.
	hopelessAfter = 6 * time.Second
)

// obstacle is an entry that the replica could not run, and what it knows of a purge behind that.
type obstacle struct {
	id                  []byte
	since, purgeWaitsAt time.Time
}

// hearOfPurge runs the purge first. Nothing may be given up for one that names another generation, repeats a key,
// or comes by a token that has been revoked (rule 27).
func (p *repo) hearOfPurge(purge *pb.Push) {
	if purge.GetOp() != pb.Op_OP_PURGE || p.replica.revokedAmong(purge.Credentials) != nil {
		return
	}
	t := p.trial([]*pb.Push{purge})
	work(p.replica, "", func() ([]verdict, error) {
		return t.run(func(View) ([][]byte, error) { return [][]byte{nil}, nil })
	}, func(verdicts []verdict, err error) {
		if err != nil || !mayDestroy(verdicts[0].Outcome.Verdict) {
			return
		}
		p.obstacle.purgeWaitsAt = p.env.Now()
		if o := p.offers[p.published()+1]; o != nil {
			o.failedDiverged = false
		}
		p.advance()
	})
}

// mayDestroy is true also where there is no repository yet, as the entry in the purge's way may be the one that creates it.
func mayDestroy(v pb.Verdict) bool { return v == pb.Verdict_ACCEPTED || v == pb.Verdict_NO_REPOSITORY }

func (p *repo) awaitsPurge() bool {
	return !p.obstacle.purgeWaitsAt.IsZero() && p.env.Now().Sub(p.obstacle.purgeWaitsAt) < purgeWaitsFor
}

// givesUpOn takes note that a run of an entry has failed, and reports whether to take it without its objects.
func (p *repo) givesUpOn(o *offer) bool {
	if !bytes.Equal(p.obstacle.id, o.Entry.Id) {
		p.obstacle.id, p.obstacle.since = o.Entry.Id, p.env.Now()
	}
	durableElsewhere := o.committed && (p.row.Diverged || len(o.Packs) > 0)
	return p.awaitsPurge() && (durableElsewhere || p.env.Now().Sub(p.obstacle.since) >= hopelessAfter)
}

func isDestructive(push *pb.Push) bool {
	return push.Op == pb.Op_OP_DELETE || push.Op == pb.Op_OP_PURGE
}

// needsNoData reports whether pushes can be run without references or objects.
func needsNoData(pushes []*pb.Push) bool {
	return !slices.ContainsFunc(pushes, func(push *pb.Push) bool { return !isDestructive(push) })
}

// takesWhileDiverged reports whether the replica should try an entry though it has diverged. It tries
// once each time that it is asked, so that an entry which it cannot run leaves time for its repair.
func (p *repo) takesWhileDiverged(o *offer) bool {
	needsData := func(v *pb.Voted) bool { return v.Outcome.Verdict == pb.Verdict_ACCEPTED && !isDestructive(v.Push) }
	if p.awaitsPurge() && !o.unvoted() {
		return !o.failedDiverged
	}
	return !o.failedDiverged && (!slices.ContainsFunc(o.Entry.Pushes, needsData) || bytes.Equal(o.Entry.Id, p.row.Recorded.GetEntry().GetId()))
}

// hurry keeps an entry that a diverged replica takes from waiting out the pause after a failed repair.
func (p *repo) hurry(o *offer) {
	if p.row.Diverged && p.takesWhileDiverged(o) {
		p.pausedUntil = time.Time{}
	}
}

// checkIfPurged ends the suspicion as soon as nothing is left to suspect.
func (p *repo) checkIfPurged() {
	if p.row.Diverged && p.row.State.GetMeta().GetStorageId() == 0 {
		p.checkSelf(func() {})
	}
}
