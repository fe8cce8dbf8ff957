package loop

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

// In an overload the tenants' own use of the time says little about who should go first: every tenant is heavy, and a
// repository with one push waits for all that its tenant has had. Only a gateway sees who asks for how much. So it
// says which repositories are quiet, its messages pass that on, and each process's queue lets their tasks pass.
//
// The latest word on a repository stands. If one gateway finds it quiet while another floods it, the flood's next message ends that.

const (
	// A repository that shares its slot with a later one is forgotten, which costs it only time.
	quietSlots = 4096
	// All are forgotten once none has been called quiet for quietFor.
	quietFor = time.Second
)

var (
	quiet   quietSet
	inFlood atomic.Bool
)

// quietSet needs no lock.
type quietSet struct {
	// until is by now. It is zero while the set is empty, so that a calm process pays for one read.
	until  atomic.Int64
	hashes [quietSlots]atomic.Uint64
}

var quietSeed = maphash.MakeSeed()

// SetQuiet says whether a repository is no part of an overload.
func SetQuiet(repo string, isQuiet bool) { quiet.set(repo, isQuiet) }

// IsQuiet reports what SetQuiet has lately said.
func IsQuiet(repo string) bool { return quiet.has(repo) }

// InFlood reports whether the process takes part in an overload, and its machine has no time to spare.
// Tasks without an account then wait for no others, so the callers must gather the flood's messages into batches themselves.
func InFlood() bool { return inFlood.Load() }

// lookForFlood needs mu.
func (s *scheduler) lookForFlood(at time.Duration) {
	quiet.expire(at)
	if flooded := quiet.until.Load() != 0 && !HasIdleProcessors(); flooded != s.queue.inFlood {
		s.queue.inFlood = flooded
		inFlood.Store(flooded)
	}
}

func (s *quietSet) slotOf(repo string) (_ *atomic.Uint64, hash uint64) {
	hash = maphash.String(quietSeed, repo)
	return &s.hashes[hash%quietSlots], hash
}

func (s *quietSet) set(repo string, isQuiet bool) {
	if !isQuiet && s.until.Load() == 0 || repo == "" {
		return
	}
	slot, hash := s.slotOf(repo)
	// Little is written, so that the processors keep the set in their caches.
	if had := slot.Load() == hash; had && !isQuiet {
		slot.Store(0)
	} else if !had && isQuiet {
		slot.Store(hash)
	}
	if isQuiet {
		if until := now() + quietFor; until-time.Duration(s.until.Load()) > window {
			s.until.Store(int64(until))
		}
	}
}

func (s *quietSet) has(repo string) bool {
	if s.until.Load() == 0 || repo == "" {
		return false
	}
	slot, hash := s.slotOf(repo)
	return slot.Load() == hash
}

func (s *quietSet) expire(at time.Duration) {
	if until := s.until.Load(); until != 0 && at > time.Duration(until) && s.until.CompareAndSwap(until, 0) {
		for i := range s.hashes {
			s.hashes[i].Store(0)
		}
	}
}
