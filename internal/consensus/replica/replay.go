package replica

import (
	"bytes"
	"cmp"
	"errors"

	"quorate/internal/consensus/protocol/pb"
)

// maxLanes bounds the pushes of one entry that are replayed at once.
const maxLanes = 8

var (
	errOutvoted = errors.New("this replica's run of an entry differs from the majority's")
	errLacking  = errors.New("no peer lent the objects that an entry needs")
)

// ran reports whether the replica's own runs gave the entry's votes. If it has yet to run them, it does.
func (p *repo) ran(o *offer) bool {
	if o.checked == nil {
		packs, checked, running := p.recall(o.Entry)
		if o.checked = checked; checked == nil && !running {
			p.replay(o, packs)
		}
	}
	return o.checked != nil
}

// replay runs an entry's pushes now, as the replica missed their ballots or has forgotten them.
func (p *repo) replay(o *offer, packs [][]byte) {
	replays.Inc()
	for i, pack := range o.Packs {
		if len(pack) > 0 {
			packs[i] = pack
		}
	}
	checked, hadPacks := make([]Checked, len(packs)), len(o.Packs) > 0
	end := p.occupy(func(err error) {
		switch {
		case err == nil:
			o.checked = checked
		case !hadPacks && len(o.Packs) > 0: // They came meanwhile.
		case errors.Is(err, ErrNoPack) && !o.committed && o.asker.Message != nil:
			p.replica.refuse(o.takeAsker(), pb.Why_NEED_PACKS)
		case errors.Is(err, ErrNoPack) || errors.Is(err, errLacking):
			p.repair.needSnapshot = p.repair.needSnapshot || o.committed && hadPacks
			p.acknowledge(o.takeAsker(), false)
			p.discard(o)
		default:
			p.entryFailed("run", o, err)
		}
	})
	all := lanes(o.Entry)
	left, failure := len(all), error(nil)
	for _, lane := range all {
		p.replica.write(p.replayLane(o.Entry, lane, packs, checked), func(err error) {
			if left, failure = left-1, cmp.Or(failure, err); left == 0 {
				end(failure)
			}
		})
	}
}

// lanes deals the indexes of an entry's pushes into at least one list. Each
// can be run apart from the others: only landings build on each other.
func lanes(e *pb.Entry) [][]int {
	all := make([][]int, max(1, min(maxLanes, len(e.Pushes))))
	for i, won := range e.Pushes {
		lane := i % len(all)
		if won.Push.Op == pb.Op_OP_LAND {
			lane = 0
		}
		// A rejection that is kept for its key changes nothing, and nobody keeps its pack.
		if won.Outcome.Verdict == pb.Verdict_ACCEPTED {
			all[lane] = append(all[lane], i)
		}
	}
	return all
}

// replayLane returns the work of running some of an entry's pushes, which fills in their items of checked.
func (p *repo) replayLane(e *pb.Entry, lane []int, packs [][]byte, checked []Checked) func() error {
	part := &pb.Entry{Position: e.Position}
	var pushes []*pb.Push
	var have [][]byte
	for _, i := range lane {
		part.Pushes, pushes, have = append(part.Pushes, e.Pushes[i]), append(pushes, e.Pushes[i].Push), append(have, packs[i])
	}
	t := p.trial(pushes)
	t.objectSources = p.others()
	return func() error {
		verdicts, err := t.run(func(v View) ([][]byte, error) { return packsOf(v, part, have) })
		for i, v := range verdicts {
			if checked[lane[i]] = v.checked; v.missing != nil {
				return errLacking
			} else if !bytes.Equal(v.Vote, part.Pushes[i].Vote) {
				return errOutvoted
			}
		}
		return err
	}
}
