package gateway

import (
	"sync"

	"quorate/internal/base/admission"
	"quorate/internal/protocol/pb"
)

// polled counts the memory of a poll's answers. They wait in the spool and are decoded one at a time, and those that
// name the same commit share one pack. So a request needs as much memory however many replicas are asked.
type polled struct {
	mu   sync.Mutex
	held *admission.Reservation
	// before is what held had without any answer.
	before int64
	// packs is by the commit's id.
	packs map[string][]byte
}

func newPolled(held *admission.Reservation) *polled {
	return &polled{held: held, before: held.Bytes(), packs: map[string][]byte{}}
}

// read returns the answer that ask gets, which calls take once before it decodes. Only a current replica's pack can be committed.
func (p *polled) read(current bool, ask func(take func(bytes int64) error) (*pb.Reading, error)) (*pb.Reading, error) {
	var others int64
	lock := sync.OnceFunc(func() {
		p.mu.Lock()
		others = p.held.Bytes()
	})
	reading, err := ask(func(bytes int64) error {
		lock()
		return p.held.Take(answerCopies * bytes)
	})
	lock()
	defer p.mu.Unlock()
	size := reading.SizeVT()
	if b := reading.GetBrowsed(); b != nil {
		if pack, found := p.packs[string(b.Made)]; found || !current || err != nil {
			size, b.Pack = size-len(b.Pack), pack
		} else {
			p.packs[string(b.Made)] = b.Pack
		}
	}
	p.held.ShrinkTo(others + int64(size))
	return reading, err
}

// discard gives back the memory of all answers so far. No read may be in progress.
func (p *polled) discard() {
	clear(p.packs)
	p.held.ShrinkTo(p.before)
}
