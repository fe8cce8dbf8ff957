package spool

import (
	"sync/atomic"
	"time"

	"quorate/internal/base/freespace"
)

// InDir returns a spool whose files take at most maxBytes, and at most half of what they and the disk's free space add up to.
func InDir(dir string, keepFor time.Duration, maxBytes int64) *Spool {
	var s *Spool
	var room, measuredMs atomic.Int64
	s = New(dir, keepFor, func() int64 {
		if now := time.Now().UnixMilli(); now/1000 != measuredMs.Load()/1000 {
			if free, err := freespace.In(dir); err == nil {
				room.Store(min(maxBytes, (free+s.Bytes())/2))
				measuredMs.Store(now)
			}
		}
		return room.Load()
	})
	return s
}
