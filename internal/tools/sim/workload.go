package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// op is one push or read by a client.
type op struct {
	*repo
	// name is also nameOf its push, which stays the same through its submissions.
	name    string
	gateway *process
	// floor is the position that had committed when the op began.
	floor uint64
	// shownFloor is the highest position that a client may have seen by then.
	shownFloor protocol.Position
	began      time.Duration
	// excused is set if a quorum was lost meanwhile, so that the op may fail.
	excused bool
	// void is set if its group was reopened meanwhile. What it is told may be of either history.
	void bool
	// revivable is set if the operator chose to apply the push at a reopening, or it had no answer then.
	// It may then apply though the lost history refused it.
	revivable bool
	// stranded is set if its staged pack was out of reach meanwhile. It may be refused, but not end as unknown.
	stranded bool
	// settled is set once a second send has had an answer that settles it. SettledIn is the group's ReopeningID when it was sent.
	settled   bool
	settledIn uint64
	// asked is set once replicas have been asked to vote on it, revoked once its token's revocation has returned, and votedInTime if in that order.
	asked, revoked, votedInTime bool

	// push is nil in a read.
	push *pb.Push
	pack []byte
	// entered is the position of the entry that holds the push, and answer what its client was told.
	entered uint64
	answer  *router.Answer
}

// offerLoad starts bursts of operations until there have been that many, and then heals.
func (w *world) offerLoad(ops int) {
	// Each seed leans on a few kinds of burst, so that the rare ones also meet each other.
	kinds := []func(*repo){(*repo).chain, (*repo).read}
	for range 1 + w.rng.IntN(5) {
		kinds = append(kinds, pick(w, (*repo).race, (*repo).race, (*repo).cross, (*repo).force, (*repo).force, (*repo).nest,
			(*repo).land, (*repo).repeat, (*repo).administer, (*repo).read, (*repo).reset, (*repo).resend, (*repo).resend, (*repo).revoke, (*repo).erase))
	}
	longestGap, crowd := w.between(5*time.Millisecond, 2*time.Second), pick(w, 0, 3, 10)
	var burst func()
	burst = func() {
		if len(w.open) > crowd && w.chance(0.9) { // Or one outage would swallow the whole load.
			w.after(w.between(time.Millisecond, 300*time.Millisecond), burst)
			return
		}
		ops--
		if len(w.ops) >= ops { // A burst counts too, or a run with no gateway would never end.
			w.after(w.upTo(longestGap), w.heal)
			return
		}
		// Some repositories are first used late, perhaps in the middle of a move.
		r := w.repos[min(w.rng.IntN(len(w.repos)), w.rng.IntN(len(w.repos)))]
		if r.aside != nil && protocol.Exists(r.aside.head().State) && w.chance(0.4) {
			r.restore()
		} else if head := r.head(); !protocol.Exists(head.State) && w.chance(0.03) {
			r.resend()
		} else if !protocol.Exists(head.State) && w.chance(0.9) {
			r.submit(pick(w, r.creation(), r.creation(), &pb.Push{Op: pb.Op_OP_UNDELETE}))
		} else {
			pick(w, kinds...)(r)
		}
		w.after(w.between(200*time.Microsecond, longestGap), burst)
	}
	w.after(w.between(time.Millisecond, 500*time.Millisecond), burst)
}

func creation() *pb.Push {
	return &pb.Push{Op: pb.Op_OP_CREATE, Meta: &pb.Meta{Head: refNames[refMain], Settings: &pb.Settings{Landing: true}}}
}

func update(ref int, from, to *commit) *pb.Update {
	return &pb.Update{Ref: refNames[ref], Old: from.ID(), New: to.ID()}
}

func pushOf(updates ...*pb.Update) *pb.Push { return &pb.Push{Updates: updates} }

// seen returns the state on which a client bases its push: the latest, or sometimes an earlier one.
func (r *repo) seen() *version {
	if r.w.chance(0.15) {
		return pick(r.w, r.versions...)
	}
	return r.head()
}

// child makes a commit on parent. Most have a path of their own.
func (r *repo) child(parent *commit) *commit {
	return r.w.objects.add(parent, pick(r.w, 0, 1+len(r.w.objects.all), 1+len(r.w.objects.all)))
}

func (r *repo) few() int { return 1 + r.w.rng.IntN(4) }

// race pushes rivals from one old value.
func (r *repo) race() {
	ref := pick(r.w, refMain, refX, refX, refX, refY)
	for range r.few() {
		old := r.seen().refs[ref]
		c := r.child(old)
		r.submit(pushOf(update(ref, old, c)), c)
	}
}

// chain has each push expect the one before it to have won.
func (r *repo) chain() {
	ref, pace := pick(r.w, refMain, refX, refX), r.w.between(100*time.Microsecond, 30*time.Millisecond)
	old := r.seen().refs[ref]
	for i := range r.few() {
		c := r.child(old)
		push := pushOf(update(ref, old, c))
		r.w.after(time.Duration(i)*pace, func() { r.submit(push, c) })
		old = c
	}
}

// cross pushes to two references at once, in both orders.
func (r *repo) cross() {
	for range 1 + r.few() {
		old := r.seen().refs
		c := r.child(old[refX])
		r.submit(pushOf(shuffled(r.w, []*pb.Update{update(refX, old[refX], c), update(refY, old[refY], c)})...), c)
	}
}

// force brings back values whose objects some replicas may have pruned, and pushes from both the old and the new.
func (r *repo) force() {
	r.steal()
	ref := pick(r.w, refX, refX, refY)
	now, then := r.seen().refs[ref], pick(r.w, r.versions[len(r.versions)/2:]...).refs[pick(r.w, ref, refX)]
	c := r.child(pick(r.w, then, nil))
	r.submit(pushOf(update(ref, now, then)))
	r.submit(pushOf(update(ref, pick(r.w, now, then), c)), c)
	if garbage := slices.Collect(r.w.objects.each(r.everReached().minus(r.head().refs.reach()))); garbage != nil {
		other := refX + refY - ref
		r.submit(pushOf(update(other, r.head().refs[other], pick(r.w, garbage...))))
	}
}

func (r *repo) everReached() (s objectSet) {
	for _, v := range r.versions {
		s = s.plus(v.refs.reach())
	}
	return s
}

// nest creates and deletes a, a/b and a/c, which cannot all exist.
func (r *repo) nest() {
	for range 1 + r.few() {
		old, ref := r.seen().refs, pick(r.w, refA, refA, refAB, refAC)
		if old[ref] != nil {
			r.submit(pushOf(update(ref, old[ref], nil)))
			continue
		}
		c := r.child(nil)
		push := pushOf(update(ref, nil, c))
		if ref != refA && old[refA] != nil && r.w.chance(0.5) {
			push.Updates = append(push.Updates, update(refA, old[refA], nil))
		}
		r.submit(push, c)
	}
}

// land has commits replayed on main, which is never forced.
func (r *repo) land() {
	for range 1 + r.few() {
		base := r.seen().refs[refMain]
		commits := []*commit{r.child(base)}
		if r.w.chance(0.2) {
			commits = append(commits, r.child(commits[0]))
		}
		push := pushOf(update(refMain, nil, commits[len(commits)-1]))
		if r.head().refs[refMain] != nil || base != nil {
			push.Op = pb.Op_OP_LAND
		}
		if r.w.chance(0.1) {
			push.Key = "k" + commits[0].String()
		}
		r.submit(push, commits...)
	}
}

// repeat sends one request several times under an idempotency key, and between them undoes it.
func (r *repo) repeat() {
	old := r.seen().refs[refY]
	c := r.child(old)
	for range r.few() {
		r.w.after(r.w.between(100*time.Microsecond, 300*time.Millisecond), func() {
			r.submit(&pb.Push{Op: pb.Op_OP_UPDATE, Key: "k" + c.String(), Updates: []*pb.Update{update(refY, old, c)}}, c)
			if r.w.chance(0.5) {
				r.submit(pushOf(update(refY, c, old)))
			}
		})
	}
}

// administer deletes and brings back the repository among other pushes.
func (r *repo) administer() {
	r.submit(&pb.Push{Op: pick(r.w, pb.Op_OP_DELETE, pb.Op_OP_DELETE, pb.Op_OP_PURGE, pb.Op_OP_PRUNE)})
	r.race()
	r.submit(pick(r.w, r.creation(), &pb.Push{Op: pb.Op_OP_UNDELETE}))
}

// submit has some gateway send a push with a pack of those commits, in a moment.
func (r *repo) submit(push *pb.Push, commits ...*commit) {
	w := r.w
	var pack []byte
	if len(commits) > 0 {
		pack = packOf(commits)
		if push.Key == "" && w.chance(0.02) {
			pack = []byte(badPack)
		}
		push.Pack = protocol.InlinePack(pack)
		push.Pack.Staged = w.chance(0.1)
	}
	if protocol.ChangesRefs(push) && w.chance(0.2) {
		push.Generation = r.seen().GetMeta().GetGeneration()
	}
	r.soon(func(gateway *process) {
		if push.Pack.GetStaged() && !r.stage(gateway, push.Pack, pack) {
			return
		}
		if w.namesPositions {
			push.Seen = new(r.head().GetPosition())
		}
		r.push(gateway, push, pack, func(router.Answer) {
			if w.chance(0.2) && !w.calm { // A client expects to see its own push.
				r.read()
			}
		})
	})
}

func (r *repo) soon(fn func(gateway *process)) {
	gateway := pick(r.w, r.w.gateways...).process
	gateway.after(r.w.between(10*time.Microsecond, 4*time.Millisecond), func() { fn(gateway) })
}

// stage puts a large pack on some majority, or reports that it could not.
func (r *repo) stage(gateway *process, pack *pb.Pack, data []byte) bool {
	config := gateway.cluster.Config(r.group)
	var holders []protocol.Peer
	for _, name := range shuffled(r.w, protocol.NodesOf(config)) {
		if node := r.w.named[name]; gateway.sees(node) != nil && node.healthy() && (!protocol.IsQuorum(config, holders) || r.w.chance(0.5)) {
			node.disk.alter(r, func(s *stored) { s.stage(pack, data) })
			holders = append(holders, protocol.Peer{Node: name, Disk: node.watermark().Disk})
		}
	}
	return protocol.IsQuorum(config, holders)
}

func (r *repo) begin(gateway *process, push *pb.Push) *op {
	o := &op{repo: r, name: fmt.Sprintf("op%d", len(r.w.ops)), gateway: gateway, push: push, began: r.w.now, floor: r.head().GetPosition()}
	o.shownFloor = r.shown
	o.excuse()
	r.w.ops[o.name], r.w.open = o, append(r.w.open, o)
	return o
}

func (o *op) end() {
	i := slices.Index(o.w.open, o)
	if i < 0 {
		o.w.failf("%s was answered twice", o.name)
		return
	}
	o.w.open = slices.Delete(o.w.open, i, i+1)
}

// nameOf returns the name of a push's op. That is its pusher, unless it is a second send.
func nameOf(push *pb.Push) string { return cmp.Or(push.OnBehalfOf, push.Pusher) }

func (r *repo) push(gateway *process, push *pb.Push, pack []byte, done func(router.Answer)) *op {
	o := r.begin(gateway, push)
	o.pack, push.Rules = pack, &pb.Rules{Version: protocol.RulesVersion}
	if push.Pusher != "" && r.w.namesPositions {
		push.OnBehalfOf = o.name
	} else {
		push.Pusher = o.name
	}
	if r.w.earlierRelease {
		push.Rules.Version = protocol.OldestLevel - 1
	}
	r.w.tracef(gateway.name, "BEGIN %s %s %s", r.name, pushText{push}, pack)
	if push.Pack.GetStaged() {
		pack = nil
	}
	gateway.clientLoop.Do(func() {
		gateway.client.Push(r.name, push, pack, func(answer router.Answer) {
			o.end()
			o.checkAnswer(answer)
			gateway.after(0, func() { done(answer) })
		})
	})
	return o
}

// read lists the references, in full or since a position, or reads entries or objects.
func (r *repo) read() {
	read, have := &pb.Read{}, pick(r.w, r.versions...)
	switch r.w.rng.IntN(7) {
	case 0:
		read.What = &pb.Read_Refs{Refs: &pb.ReadRefs{Have: have.GetPosition()}}
	case 1:
		read.What = &pb.Read_Entries{Entries: &pb.ReadEntries{After: have.GetPosition(), Limit: 100}}
	case 2:
		fetch := &pb.Fetch{Done: true}
		for _, ref := range r.head().refs.list() {
			fetch.Wants = append(fetch.Wants, ref.Id)
		}
		read.What = &pb.Read_Fetch{Fetch: fetch}
	case 3: // The state alone.
	case 4:
		read.What = &pb.Read_Refs{Refs: &pb.ReadRefs{Spans: []*pb.Span{{Start: []byte("refs/heads/"), End: []byte("refs/heads0")}}}}
	default:
		read.What = &pb.Read_Refs{Refs: &pb.ReadRefs{}}
	}
	r.soon(func(gateway *process) {
		if slices.Contains(r.versions, have) { // A gateway's cache knows when its position is of another lineage.
			r.locateAndRead(gateway, read, func() {})
		}
	})
}

func (r *repo) locateAndRead(gateway *process, read *pb.Read, done func()) {
	o := r.begin(gateway, nil)
	r.w.tracef(gateway.name, "BEGIN %s %s READ", r.name, o.name)
	finish := func(reading *pb.Reading, err error) {
		o.end()
		o.checkReading(read, reading, err)
		gateway.after(0, done)
	}
	gateway.clientLoop.Do(func() {
		spans, next := read.GetRefs().GetSpans(), read
		if spans != nil {
			next = nil
		}
		gateway.client.Locate(r.name, next, func(place router.Place, err error) {
			if err != nil {
				finish(nil, err)
				return
			}
			o.checkWithin("was located at", place.Position)
			if spans == nil {
				gateway.client.Read(place, read, finish)
				return
			}
			read.GetRefs().Have = place.Position
			gateway.client.ReadSpans(r.name, read.GetRefs(), func(confirmed router.Confirmed, err error) {
				if err == nil {
					finish(confirmed.Reading, nil)
					return
				}
				read.What = &pb.Read_Refs{Refs: &pb.ReadRefs{}} // As a gateway does.
				gateway.client.Read(place, read, finish)
			})
		})
	})
}
