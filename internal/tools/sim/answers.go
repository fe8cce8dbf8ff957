package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// window returns the versions that were the latest at some moment of the op.
func (o *op) window() []*version { return o.versions[o.floor:] }

func (o *op) checkAnswer(a router.Answer) {
	o.answer = &a
	o.w.tracef(o.gateway.name, "END %s %s %s", o.repo.name, o.name, answerText{&a})
	switch {
	case o.void && o.entered == 0:
	case a.Status == router.Unknown:
		// A replica may have given up objects for a purge before its token was revoked, and the gateway cannot know (rule 13).
		o.excused = o.excused || o.revoked && o.push.Op == pb.Op_OP_PURGE && errors.Is(a.Err, router.ErrRevoked)
		o.failed("pushes unknown", a.Err.Error())
	case a.Status == router.Refused && o.entered != 0:
		o.w.failf("promise 5: %s was refused, but is in entry %d", o.name, o.entered)
	case a.Status == router.Refused:
		o.excused = o.excused || o.stranded || o.revoked && errors.Is(a.Err, router.ErrRevoked)
		o.failed("pushes refused", a.Err.Error())
	case !o.truthful(a):
		o.w.failf("promise 2: %s was told %s, which was true at no moment from position %d to %d", o.name, answerText{&a}, o.floor, o.head().Position)
	case a.Outcome.Verdict == pb.Verdict_ACCEPTED:
		o.succeeded("pushes ACCEPTED")
		o.checkDurable()
	default:
		o.succeeded("pushes " + a.Outcome.Verdict.String())
	}
}

func (o *op) succeeded(what string) {
	o.w.counts[what]++
	if !o.excused && !o.w.calm && o.w.struck > 0 {
		o.w.counts["ops that had to succeed after a fault"]++
		if o.w.now-o.began > time.Second {
			o.w.counts["ops that had to succeed, and took over 1 s"]++
		}
	}
}

func (o *op) failed(what, reason string) {
	o.w.counts[what]++
	if !o.excused {
		o.w.failf("promise 6: %s failed although a quorum was there: %s", o.name, reason)
	}
}

// truthful reports whether a decided push was told what its entry says, what the
// first use of its key was told, or a rejection that held at some moment.
func (o *op) truthful(a router.Answer) bool {
	says := func(v *version, match func(*pb.Push) bool) bool {
		outcome := v.voted(match).GetOutcome()
		return outcome.Verdict == a.Outcome.Verdict && outcome.Landed.EqualVT(a.Outcome.Landed) && a.Position == v.Position && a.Shown == protocol.Shown(v.State)
	}
	if o.entered != 0 {
		return says(o.versions[o.entered], func(p *pb.Push) bool { return nameOf(p) == o.name })
	}
	return slices.ContainsFunc(o.window(), func(v *version) bool {
		if o.push.Key != "" && protocol.Exists(v.State) {
			if first := o.keyed(v); first != nil {
				return says(first, func(p *pb.Push) bool { return p.Key == o.push.Key })
			}
		}
		return a.Outcome.Verdict != pb.Verdict_ACCEPTED && o.justified(v, a.Outcome)
	})
}

// justified is the specification: it reports whether the push may have that outcome on v.
func (o *op) justified(v *version, outcome *pb.Outcome) bool {
	push, objects := o.push, &o.w.objects
	revives := push.Op == pb.Op_OP_CREATE || push.Op == pb.Op_OP_UNDELETE
	empties := protocol.IsVerbatim(push) && protocol.IsUnfinished(push.Meta) && push.Meta.StorageId != v.Meta.GetStorageId()
	taken := !empties && (protocol.Exists(v.State) || push.Op == pb.Op_OP_CREATE && v.Meta.GetStorageId() != 0)
	found := protocol.Exists(v.State) || push.Op == pb.Op_OP_CREATE || v.Meta.GetStorageId() != 0 && (revives || push.Op == pb.Op_OP_PURGE)
	sameGeneration := push.Generation == 0 || push.Generation == v.Meta.GetGeneration()
	holds := func(ref string, id []byte) bool { return bytes.Equal(v.refs[refIndex(ref)].ID(), id) }
	readOnly := protocol.ChangesRefs(push) && v.Meta.GetSettings().GetReadOnly()
	otherSettings := push.OldSettings != nil && !push.OldSettings.EqualVT(v.Meta.GetSettings())
	unexpected := func(u *pb.Update) bool { return !holds(u.Ref, u.Old) }

	if protocol.Follows(v.State) && !protocol.IsVerbatim(push) {
		return outcome.Verdict == pb.Verdict_FOLLOWS
	} else if protocol.IsVerbatim(push) && push.Meta.Origin.Term < v.Meta.GetOrigin().GetTerm() {
		return outcome.Verdict == pb.Verdict_DENIED
	}
	misnamed := v.Meta.GetStorageId() != 0 && push.Name != v.Meta.Naming.GetName() && !protocol.IsVerbatim(push)
	if push.Op == pb.Op_OP_NAME {
		misnamed = push.Meta.Naming.Count != v.Meta.GetNaming().GetCount()+1
	}
	if misnamed || outcome.Verdict == pb.Verdict_RENAMED {
		return misnamed && outcome.Verdict == pb.Verdict_RENAMED
	}
	switch outcome.Verdict {
	case pb.Verdict_NO_REPOSITORY:
		return !found
	case pb.Verdict_EXISTS:
		return revives && taken
	case pb.Verdict_WRONG_GENERATION:
		return !sameGeneration
	case pb.Verdict_INVALID:
		return string(o.pack) == badPack || o.bringsErased(v)
	case pb.Verdict_DENIED:
		return push.Rejected != nil || readOnly
	case pb.Verdict_OVERTAKEN:
		return o.wasOvertaken(v)
	case pb.Verdict_NAME_CLASH:
		return o.updated(v.refs, push.Updates).clash()
	case pb.Verdict_STALE:
		if push.IfLastEntry != nil {
			return !bytes.Equal(push.IfLastEntry, v.Id)
		}
		if otherSettings {
			return true
		}
		if push.Replace != nil {
			return !bytes.Equal(push.Replace.At, protocol.ContentsID(v.State))
		}
		return protocol.Exists(v.State) && slices.ContainsFunc(push.Updates, unexpected) &&
			!slices.ContainsFunc(outcome.Seen, func(seen *pb.Ref) bool { return !holds(seen.Name, seen.Id) })
	case pb.Verdict_MISSING_OBJECT: // Only what is reachable is sure to be kept.
		if protocol.MakesFork(push) {
			return o.mayLackObjects(o.parent, push.Meta.ForkPosition)
		} else if push.Staging != nil {
			return o.mayLackStage()
		}
		return !v.refs.reach().plus(objects.unpack(o.pack)).covers(o.updated(refs{}, push.Updates).reach())
	case pb.Verdict_CONFLICT:
		return v.refs[refMain] == nil || objects.conflict(v.refs[refMain], objects.find(push.Updates[0].New))
	}
	if outcome.Verdict != pb.Verdict_ACCEPTED || !found || !sameGeneration || revives && taken || string(o.pack) == badPack {
		return false
	}
	if readOnly || otherSettings || push.Rejected != nil || o.bringsErased(v) {
		return false
	}
	if push.Op == pb.Op_OP_LAND {
		tip, pushed := v.refs[refMain], objects.find(push.Updates[0].New)
		return tip != nil && !objects.conflict(tip, pushed) && outcome.Landed.EqualVT(update(refMain, tip, objects.replay(tip, pushed)))
	}
	return protocol.MakesFork(push) || !slices.ContainsFunc(push.Updates, unexpected) && !o.updated(v.refs, push.Updates).clash()
}

// checkWithin demands a position that was the latest at some moment of the op.
func (o *op) checkWithin(what string, position uint64) bool {
	if o.void {
		return false
	}
	if position < o.floor || position > o.head().Position {
		o.w.failf("promise 4: %s %s position %d of %s, not %d to %d", o.name, what, position, o.repo.name, o.floor, o.head().Position)
	}
	return o.w.failure == nil
}

func (o *op) checkReading(read *pb.Read, reading *pb.Reading, err error) {
	o.w.tracef(o.gateway.name, "END %s %s at %d, error %v", o.repo.name, o.name, reading.GetState().GetPosition(), err)
	if err != nil {
		o.excused = o.excused || errors.Is(err, router.ErrTrimmed) && o.trimmed
		o.failed("reads refused", err.Error())
		return
	}
	if !o.checkWithin("read", reading.State.GetPosition()) {
		return
	}
	v := o.versions[reading.State.GetPosition()]
	o.checkNotFallen(reading.State)
	right := bytes.Equal(reading.State.GetId(), v.Id)
	switch what := read.What.(type) {
	case *pb.Read_Refs:
		right = right && o.showsRefs(what.Refs, reading, v)
	case *pb.Read_Entries:
		right = right && slices.EqualFunc(reading.Entries, o.versions[what.Entries.After+1:v.Position+1], func(e *pb.Entry, want *version) bool {
			return bytes.Equal(e.Id, want.Id) && protocol.ShownEntry(e) == protocol.Shown(want.State)
		})
	}
	o.succeeded("reads")
	if !right {
		o.w.failf("promise 4: %s read what %s did not hold at position %d: %v", o.name, o.repo.name, v.Position, reading)
	}
}

// showsRefs reports whether a reading has just the references of v that were asked for.
func (o *op) showsRefs(read *pb.ReadRefs, reading *pb.Reading, v *version) bool {
	var want refs
	if protocol.Exists(v.State) {
		want = v.refs
	}
	if reading.Delta {
		changed := o.versions[read.Have].refs
		for _, change := range reading.Changes {
			changed = o.w.objects.set(changed, slices.Values([]*pb.Ref{change.Ref}))
		}
		if changed != want {
			return false
		}
	}
	if len(read.Spans) == 0 && read.Have > 0 {
		return true
	}
	var listed refs
	inSpans := slices.DeleteFunc(want.list(), func(ref *pb.Ref) bool {
		return len(read.Spans) > 0 && !slices.ContainsFunc(reading.Spans, func(s *pb.Span) bool { return string(s.Start) <= ref.Name && ref.Name < string(s.End) })
	})
	return o.w.objects.set(listed, slices.Values(reading.Refs)) == o.w.objects.set(listed, slices.Values(inSpans))
}

// healthy reports whether a machine runs, and no fault has it for a victim.
func (m *machine) healthy() bool {
	return m.troubles == 0 && !m.process.dead && (m.disk == nil || m.process.serving)
}

// quorate reports whether an op's gateway and a majority of its replicas are in good
// order, by every map from the gateway's to control's: any of them may be the one in use.
func (w *world) quorate(o *op) bool {
	maps := w.control.versions[o.group][o.gateway.cluster.Config(o.group).Version-1:]
	sound := func(member *pb.Member) bool {
		m := w.named[member.Node]
		s := m.disk.current().copies[o.index]
		return m.healthy() && m.watermark().Disk == member.Disk && !s.damaged && !s.row.Diverged && m.countsIn(o.repo, maps[len(maps)-1])
	}
	return w.turmoil == 0 && o.gateway.healthy() &&
		!slices.ContainsFunc(maps, func(c *pb.Config) bool { return !protocol.HasMajority(c, sound) })
}

// packAtHand is false if a move has left the op's staged pack behind.
func (o *op) packAtHand() bool {
	pack := o.push.GetPack()
	return !pack.GetStaged() || slices.ContainsFunc(o.w.control.config(o.group).Members, func(m *pb.Member) bool {
		node := o.w.named[m.Node]
		_, err := node.disk.copyOf(o.repo.name).pack(0, pack)
		return err == nil && node.healthy()
	})
}

// excuse lets those ops fail that have no quorum just now.
func (w *world) excuse() {
	for _, o := range w.open {
		o.excuse()
	}
}

func (o *op) excuse() {
	o.excused = o.excused || !o.w.quorate(o)
	o.stranded = o.stranded || !o.packAtHand()
}
