package store

// Raising `history` brings no trimmed entry back, so the store remembers how far earlier settings may have trimmed.

import (
	"time"

	"quorate/internal/store/db"
)

func (s *Store) loadHorizon() error {
	// A new disk gets histories that other nodes trimmed, so it vouches for nothing from before its start.
	last := &db.StoredHorizon{}
	if s.boot.Load().Starts > 0 { // An earlier release kept no record, and is taken to have had the present setting.
		last.HistoryMs = s.options.History.Milliseconds()
	}
	stored := &db.StoredHorizon{}
	found, err := s.db.Get([]byte{db.HorizonKey}, stored)
	if found {
		last = stored
	}
	s.horizon = time.UnixMilli(max(last.KeptSinceMs, time.Now().UnixMilli()-last.HistoryMs))
	return err
}

func (s *Store) saveHorizon() error {
	return s.setDurably([]byte{db.HorizonKey}, &db.StoredHorizon{HistoryMs: s.options.History.Milliseconds(), KeptSinceMs: s.horizon.UnixMilli()})
}

// Retention implements replica.View.
func (v *View) Retention() time.Duration {
	return max(min(v.s.options.History, time.Since(v.s.horizon)), 0)
}
