package store

import (
	"time"

	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
)

// This file has upkeep give way to a replica that is far behind, whose repository has no copy to spare until it has caught up.

// catchUpLasts is how long a repository counts as catching up after a write that says so.
const catchUpLasts = time.Second

// catchUpFoldSize is foldSize meanwhile. The next entries find their bases among the recent objects without a system call,
// and one large fold sorts each object once, where many small ones merge their indexes again and again.
var catchUpFoldSize = objects.Size{Objects: 32 << 10, Bytes: 64 << 20}

// noteCatchUp does nothing on a tight disk, where cleaning is what makes room for the entries.
// Nor does it if a purge waits, as that comes after the cleaning which is under way.
func (r *repo) noteCatchUp() {
	if s := r.store; !s.space.Tight() && len(s.purges.Ready()) == 0 {
		r.catchingUpUntil.Store(time.Now().Add(catchUpLasts).UnixNano())
		s.options.Jobs.NoteCatchUp()
	}
}

// postponeFold returns maintenance.NotYet if a repository's fold should wait for more objects.
func (s *Store) postponeFold(name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	if r.catchingUpUntil.Load() > time.Now().UnixNano() && !r.state.Load().objects.RecentSize().Exceeds(catchUpFoldSize) {
		return maintenance.NotYet(catchUpLasts / 8)
	}
	return nil
}
