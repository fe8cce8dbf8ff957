package replica

import (
	"bytes"
	"cmp"
	"errors"

	"quorate/internal/protocol/pb"
)

const (
	// An answer to a pull ends once it has maxPageBytes.
	maxPageBytes = 4 << 20
	// maxPulledEntries bounds one answer to a pull, as maxPageBytes does.
	maxPulledEntries = 512
	// maxWaitingPulls is several peers' worth.
	maxWaitingPulls = 4096
)

// sourcing is the pulls that the replica serves.
type sourcing struct {
	serving int
	// waiting is in order of arrival, and is empty unless some are being served.
	waiting []func()
}

// serveWaitingPulls serves as many as the load allows.
func (r *Replica) serveWaitingPulls() {
	for s := &r.pulls; len(s.waiting) > 0 && s.serving < r.RepairSlots(); {
		serve := s.waiting[0]
		s.waiting[0], s.waiting = nil, s.waiting[1:]
		serve()
	}
}

// servePull sends a peer the entries that it lacks. They prove themselves, and
// the peer checks each one, so even a diverged replica cannot pass on its fault.
func (p *repo) servePull(req request, pull *pb.Pull) {
	// Only word of an entry that is here helps. Replicas that seek one which is gone would keep each other seeking.
	if p.replica.believes(req) && p.holds(pull.Known) {
		p.learn(pull.Known.GetPosition(), pull.Known.GetId(), "")
	}
	send := func() {
		switch pulls := &p.replica.pulls; {
		case pull.Urgent:
			p.sendPage(req, pull)
		case len(pulls.waiting) >= maxWaitingPulls:
			p.replica.refuse(req, pb.Why_BUSY)
		default:
			pulls.waiting = append(pulls.waiting, func() { p.sendPage(req, pull) })
			p.replica.serveWaitingPulls()
		}
	}
	switch {
	case p.published() > pull.After:
		send()
	case p.stale() || p.known.GetPosition() <= pull.After:
		p.replica.abstain(req)
	default:
		p.awaitFor(req, pull.After+1, send)
	}
}

// holds reports whether an entry is recorded or on offer here.
func (p *repo) holds(commit *pb.Publish) bool {
	id, o := commit.GetId(), p.offers[commit.GetPosition()]
	return len(id) > 0 && (bytes.Equal(id, p.row.Recorded.GetEntry().GetId()) || o != nil && bytes.Equal(id, o.Entry.Id))
}

func (p *repo) sendPage(req request, pull *pb.Pull) {
	p.replica.pulls.serving++
	look(p, func(v View) (*pb.Pulled, error) { return entriesWithPacksAfter(v, pull) }, func(pulled *pb.Pulled, err error) {
		switch {
		case errors.Is(err, ErrTrimmed) || errors.Is(err, ErrNoPack):
			p.replica.refuse(req, pb.Why_TRIMMED)
		case err != nil:
			p.replica.abstain(req)
		default:
			p.replica.answer(req, &pb.Message_Pulled{Pulled: pulled})
		}
		p.replica.pulls.serving--
		p.replica.serveWaitingPulls()
	})
}

func entriesWithPacksAfter(v View, pull *pb.Pull) (*pb.Pulled, error) {
	state := v.Row().State
	pulled := &pb.Pulled{Published: &pb.Publish{Position: state.GetPosition(), Id: state.GetId()}}
	if pull.After >= state.GetPosition() {
		return pulled, nil
	}
	size, maxBytes := 0, min(int(pull.MaxBytes), maxPageBytes)
	var noPack error
	err := v.Entries(pull.After, func(e *pb.Entry) bool {
		packed := &pb.EntryWithPacks{Entry: e}
		packed.Packs, noPack = packsOf(v, e)
		if noPack != nil && pull.PurgeWaits {
			packed.Packs, noPack = make([][]byte, len(e.Pushes)), nil
		}
		pulled.Entries, size = append(pulled.Entries, packed), size+packed.SizeVT()
		return noPack == nil && size < maxBytes && len(pulled.Entries) < maxPulledEntries
	})
	return pulled, cmp.Or(err, noPack)
}
