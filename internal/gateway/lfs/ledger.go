package lfs

// Each cluster that uses a store keeps a ledger there, as the folder @sweeps/CLUSTER. It has the file @began, with the time of
// its last sweep, and a tally for each family that has spare files. That is how regions, and a cluster that was restored for
// a drill, keep each other from deleting a file. A tally that is lost or damaged only puts off a deletion.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"time"

	"quorate/internal/base/bucket"
)

const ledgers, beganName = "@sweeps", "@began"

// tally counts, for each of a family's spare files, the sweeps in a row that have found it so.
type tally struct {
	At     time.Time      `json:"at"`
	Sweeps map[string]int `json:"sweeps,omitempty"`
}

func ledgerKey(cluster, name string) string { return path.Join(ledgers, cluster, name) }

func readTally(ctx context.Context, store bucket.Files, key string) (t tally, _ error) {
	text, err := bucket.ReadFile(ctx, store, key)
	if errors.Is(err, fs.ErrNotExist) {
		return tally{}, nil
	} else if json.Unmarshal(text, &t) != nil {
		t = tally{}
	}
	return t, err
}

func (t tally) write(ctx context.Context, store bucket.Files, key string) error {
	text := encodeRow(t)
	return store.Stream(ctx, key, bytes.NewReader(text), int64(len(text)))
}

// enrol gives the cluster a ledger, which it must have before it relies on a file.
func (s *Store) enrol(ctx context.Context, store bucket.Files) error {
	if s.enrolled.Load() {
		return nil
	}
	began, err := readTally(ctx, store, ledgerKey(s.Cluster, beganName))
	if err == nil && began.At.IsZero() {
		err = tally{At: time.Now().UTC()}.write(ctx, store, ledgerKey(s.Cluster, beganName))
	}
	s.enrolled.Store(err == nil)
	return err
}

// others returns the other clusters that have a ledger.
func (s *Store) others(ctx context.Context, store bucket.Files) (clusters []string, _ error) {
	listing, err := store.List(ctx, ledgers)
	for _, entry := range listing {
		if entry.Type.IsDir() && entry.Name != s.Cluster {
			clusters = append(clusters, entry.Name)
		}
	}
	return clusters, err
}
