package lfs

import (
	"fmt"
	"sync"
	"sync/atomic"

	"quorate/internal/base/bucket"
	"quorate/internal/gateway"
)

// Store is where the files are. It is opened on first use, as a gateway must take pushes even while it is out of reach.
// It is safe for concurrent use.
type Store struct {
	// Location is a folder or an S3 URL, or empty if the gateway has no store.
	Location string
	// Cluster tells this cluster from any other that uses the store.
	Cluster string

	enrolled atomic.Bool

	mu     sync.Mutex
	opened bucket.Bucket
}

// Open returns the store. It makes no folder, as a missing one may be a volume that is not mounted.
func (s *Store) Open() (bucket.Bucket, error) {
	if s.Location == "" {
		return nil, gateway.ErrNoLFS
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.opened == nil {
		opened, err := bucket.Open(s.Location)
		if err != nil {
			return nil, fmt.Errorf("lfs_store: %w", err)
		}
		s.opened = opened
	}
	return s.opened, nil
}
