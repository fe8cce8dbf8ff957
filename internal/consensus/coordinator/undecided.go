package coordinator

import (
	"sync"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// The node's replica tells readers which entry is in flight, so that they need not wait for it (rule 12).
//
// Invariants:
//   - An entry is listed only if the repository was settled when it was made. An earlier epoch may have committed any other.
//   - It leaves the list before anybody hears that it has committed.

// Undecided lists the entries in flight. Unlike the rest of the package it is safe for concurrent use. Its zero value is empty.
type Undecided struct {
	mu     sync.Mutex
	byRepo map[string]undecided
}

type undecided struct {
	epoch    *pb.Epoch
	position uint64
}

// Position returns a position of repo that neither epoch nor an earlier one has called committed, or zero.
func (u *Undecided) Position(repo string, epoch *pb.Epoch) uint64 {
	u.mu.Lock()
	entry := u.byRepo[repo]
	u.mu.Unlock()
	if protocol.CompareEpochs(entry.epoch, epoch) != 0 {
		return 0
	}
	return entry.position
}

func (u *Undecided) add(r *repo, position uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byRepo == nil {
		u.byRepo = map[string]undecided{}
	}
	u.byRepo[r.name] = undecided{r.term.epoch, position}
}

func (u *Undecided) remove(r *repo) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.byRepo, r.name)
}
