package replica

import (
	"errors"

	"quorate/internal/consensus/protocol/pb"
)

// maxPulledEntries bounds one answer to a pull, as maxPageBytes does.
const maxPulledEntries = 512

// servePull sends a peer the entries that it lacks. They prove themselves, and
// the peer runs each one, so even a diverged replica cannot pass on its fault.
func (p *repo) servePull(req request, pull *pb.Pull) {
	if p.replica.believes(req) {
		p.learn(pull.Known.GetPosition(), pull.Known.GetId(), "")
	}
	send := func() {
		if !pull.Urgent && p.replica.pulls >= p.replica.Gauge.Budget(p.env.Now()) {
			p.replica.refuse(req, pb.Why_BUSY)
			return
		}
		p.replica.pulls++
		look(p, func(v View) (*pb.Pulled, error) { return parcelsAfter(v, pull.After) }, func(pulled *pb.Pulled, err error) {
			switch p.replica.pulls--; {
			case errors.Is(err, ErrTrimmed) || errors.Is(err, ErrNoPack):
				p.replica.refuse(req, pb.Why_TRIMMED)
			case err != nil:
				p.replica.abstain(req)
			default:
				p.replica.answer(req, &pb.Message_Pulled{Pulled: pulled})
			}
		})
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

func parcelsAfter(v View, after uint64) (*pb.Pulled, error) {
	state := v.Row().State
	pulled := &pb.Pulled{Published: &pb.Publish{Position: state.GetPosition(), Id: state.GetId()}}
	entries, err := page(v, after, maxPulledEntries)
	for i, size := 0, 0; err == nil && i < len(entries) && size < maxPageBytes; i++ {
		parcel := &pb.Parcel{Entry: entries[i]}
		if parcel.Packs, err = packsOf(v, entries[i], nil); err == nil {
			pulled.Parcels, size = append(pulled.Parcels, parcel), size+parcel.SizeVT()
		}
	}
	return pulled, err
}
