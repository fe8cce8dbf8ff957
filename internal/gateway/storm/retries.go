// Package storm paces the losers of a race.
package storm

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"quorate/internal/wake"
)

const (
	// retryRate, a second, is several times what one reference can take, at an fsync for each winner.
	retryRate = 4000
	// retryBurst lets the losers of a single race all try again at once.
	retryBurst = 512
	maxRaces   = 1024
)

// Race is the pushers who ask for the same references of a repository.
type Race struct{ Repo, Prefix string }

// Retries paces a crowd that keeps losing one race. Only one of them can win at
// a time, and the others' attempts delay each step of the winner's. As many
// advertisements wait their turn as pushes have lost, so winners are never paced.
type Retries struct {
	mu    sync.Mutex
	races *simplelru.LRU[Race, *losers]
}

type losers struct {
	// due counts those who have yet to come back.
	due     int
	limiter *rate.Limiter
}

// NewRetries returns a Retries, which is safe for concurrent use.
func NewRetries() *Retries {
	races, _ := simplelru.NewLRU[Race, *losers](maxRaces, nil) // Only a size below 1 fails.
	return &Retries{races: races}
}

// Lost notes a push that expected another value.
func (r *Retries) Lost(race Race) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, known := r.races.Get(race)
	if !known {
		l = &losers{limiter: rate.NewLimiter(retryRate, retryBurst)}
		r.races.Add(Race{strings.Clone(race.Repo), strings.Clone(race.Prefix)}, l)
	}
	l.due = min(l.due+1, retryBurst)
}

// Admit returns when a pusher may have its advertisement.
func (r *Retries) Admit(ctx context.Context, race Race) error {
	if wait := r.reserve(time.Now(), race); wait > 0 {
		return wake.After(ctx, wait)
	}
	return nil
}

func (r *Retries) reserve(now time.Time, race Race) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, known := r.races.Peek(race)
	if !known || l.due == 0 {
		return 0
	}
	l.due--
	return l.limiter.ReserveN(now, 1).DelayFrom(now)
}
