package replica

import (
	"bytes"
	"cmp"
	"errors"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// maxReplayWorkers bounds the pushes of one entry that are replayed at once.
const maxReplayWorkers = 8

var (
	errOutvoted = errors.New("this replica's run of an entry differs from the majority's")
	errLacking  = errors.New("no peer has the objects that an entry needs")
)

// ran reports whether the replica's own runs gave the entry's votes. If it has yet to run them, it does,
// unless the entry is committed and a span takes it.
func (p *repo) ran(o *offer) bool {
	if o.checked == nil {
		packs, checked, running := p.recall(o.Entry)
		o.checked = checked
		if checked == nil && !running && !p.startSpan(o) {
			p.replay(o, packs)
		}
	}
	return o.checked != nil
}

// replay is a run of an entry's pushes, whose ballots the replica missed or has forgotten.
type replay struct {
	repo  *repo
	offer *offer
	// The next three are the offer's, as the replay began.
	entry             *pb.Entry
	unvoted, hadPacks bool
	// packs and checked have an item for each push. The shares fill in checked.
	packs   [][]byte
	checked []Checked
	// left counts the shares that are not done.
	left    int
	failure error

	room struct {
		packs   [1][]byte
		checked [1]Checked
		shares  [1]share
	}
}

// share is the task of running some of a replay's pushes.
type share struct {
	replay *replay
	trial  trial
	// places has the index in the entry of each of the trial's pushes.
	places []int
	// sound says that the replica has been found sound since it last failed at this entry.
	sound bool

	room struct {
		places [1]int
		pushes [1]*pb.Push
		won    [1]*pb.Outcome
		packs  [1][]byte
	}
}

func (p *repo) replay(o *offer, packs [][]byte) {
	count := len(o.Entry.Pushes)
	r := &replay{repo: p, offer: o, entry: o.Entry, unvoted: o.unvoted(), hadPacks: len(o.Packs) > 0}
	if !r.unvoted {
		replays.Inc()
	}
	r.packs, r.checked = sized(&r.room.packs, count), sized(&r.room.checked, count)
	copy(r.packs, packs)
	for i, pack := range o.Packs {
		if len(pack) > 0 {
			r.packs[i] = pack
		}
	}
	p.occupy()
	shares := r.deal()
	r.left = len(shares)
	for i := range shares {
		shares[i].start()
	}
}

// deal deals the entry's pushes into at least one share. Each can be run apart from the others: only landings build on each other.
func (r *replay) deal() []share {
	all := sized(&r.room.shares, max(1, min(maxReplayWorkers, len(r.entry.Pushes))))
	for i := range all {
		all[i].replay, all[i].places = r, all[i].room.places[:0]
	}
	for i, won := range r.entry.Pushes {
		s := &all[i%len(all)]
		if won.Push.Op == pb.Op_OP_LAND {
			s = &all[0]
		}
		// A rejection that is kept for its key changes nothing, and nobody keeps its pack.
		if won.Outcome.Verdict == pb.Verdict_ACCEPTED {
			s.places = append(s.places, i)
		}
	}
	return all
}

func (s *share) start() {
	r, p := s.replay, s.replay.repo
	pushes := sized(&s.room.pushes, len(s.places))
	for i, place := range s.places {
		pushes[i] = r.entry.Pushes[place].Push
	}
	s.trial = p.trial(pushes)
	s.trial.evenDiverged = p.takesWhileDiverged(r.offer)
	s.trial.mayDefer = r.unvoted
	if !r.unvoted { // Otherwise this run is the replica's vote, which owes nothing to another's.
		s.trial.objectSources, s.trial.won, s.sound = p.others(), sized(&s.room.won, len(pushes)), p.doubt.soundFor == r.entry.Position
		for i, place := range s.places {
			s.trial.won[i] = r.entry.Pushes[place].Outcome
		}
	}
	p.replica.start(p.name, s)
}

// packs returns the inline packs of the share's pushes.
func (s *share) packs(v View) (packs [][]byte, err error) {
	packs = sized(&s.room.packs, len(s.places))
	for i, place := range s.places {
		if packs[i], err = packOf(v, s.replay.entry.Position, s.replay.entry.Pushes[place], s.replay.packs[place]); err != nil {
			return nil, err
		}
	}
	return packs, nil
}

// work runs the share's pushes.
//
// A run that differs from the majority's casts doubt on the replica. If it
// still differs once the replica has been found sound, the majority's outcome
// stands, or one such entry would stop every replica for good. That needs the
// references to hold the expected values, and a landing to make the same commits.
func (s *share) work() error {
	r := s.replay
	verdicts, err := s.trial.run(s.packs)
	if errors.Is(err, git.ErrNoSigningKey) { // A peer has the commits, even while control cannot send the key.
		return errors.Join(errLacking, err)
	}
	for i, v := range verdicts {
		place := s.places[i]
		won := r.entry.Pushes[place]
		r.checked[place] = v.checked
		switch {
		case v.missing != nil:
			return errLacking
		case bytes.Equal(v.Vote, won.Vote):
		case !s.sound || v.Outcome.Verdict == pb.Verdict_STALE || !v.Outcome.Landed.EqualVT(won.Outcome.Landed):
			return errOutvoted
		case v.Outcome.Verdict != pb.Verdict_ACCEPTED:
			r.checked[place], err = s.trial.objectsOf(r.entry.Position, won, r.packs[place])
			if err != nil {
				return err
			}
		}
	}
	return err
}

func (s *share) done(err error) {
	r := s.replay
	if r.left, r.failure = r.left-1, cmp.Or(r.failure, err); r.left == 0 {
		r.repo.vacate(r.end, r.failure)
	}
}

func (r *replay) end(err error) {
	p, o, unvoted, hadPacks := r.repo, r.offer, r.unvoted, r.hadPacks
	switch {
	case err == nil:
		o.checked = r.checked
	case !hadPacks && len(o.Packs) > 0: // They came meanwhile.
	case !unvoted && !o.unvoted() && p.givesUpOn(o):
		p.markDiverged("a purge waits behind an entry that it cannot run: " + err.Error())
		o.checked = make([]Checked, len(r.packs))
	case errors.Is(err, ErrNoPack) && !o.committed && o.asker.Message != nil:
		p.replica.refuse(o.takeAsker(), pb.Why_NEED_PACKS)
	case unvoted && (errors.Is(err, errOutvoted) || errors.Is(err, errLacking) || errors.Is(err, git.ErrUnindexed) || errors.Is(err, ErrShortHistory)):
		// One vote against one blames nobody. If a majority has agreed meanwhile, the entry is run again.
		if o.unvoted() {
			p.acknowledge(o.takeAsker(), false)
		}
	case errors.Is(err, ErrNoPack) || errors.Is(err, errLacking):
		p.repair.needSnapshot = p.repair.needSnapshot || o.committed && hadPacks
		p.acknowledge(o.takeAsker(), false)
		p.discard(o)
	default:
		p.entryFailed("run", o, err)
		p.skipIfFull(o)
	}
}
