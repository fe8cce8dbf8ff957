package lfs

// A gateway can be paused for any time between finding a file spare and deleting it, and meanwhile a restore can bring back a row for
// that file. So each side writes first, and reads the other's writing afterwards:
//   - Whoever deletes lists the keys in the store, then proves again that they are spare, and withdraws the list only when it is done.
//   - Whoever confirms a file has its row in the table, then finds its key in no tally and on no list, and then finds the file.
//
// One of the two must see the other. A key that is tallied or listed is condemned, and the file is uploaded again under another.
// The list of a gateway that was killed stays, as nobody can tell that it is not merely paused.

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
)

const (
	listPrefix = "list-"
	// condemningSweeps is the count in a tally that condemns a key. One sweep may merely have met an upload that had yet to get its row.
	condemningSweeps = 2
)

func listFolder(family string) string {
	return path.Join(ownFolder, "deleting", protocol.LFSFolder(family))
}

// deleteProven deletes those of some files that prove returns, with their sizes, and returns their keys.
func (s *Store) deleteProven(ctx context.Context, store bucket.Files, family string, keys []string,
	prove func(keys []string) (map[string]int64, error),
) (deleted []string, _ error) {
	for some := range slices.Chunk(keys, maxTally) {
		if err := s.requireNoCopy(ctx, store); err != nil {
			return deleted, err
		}
		list := path.Join(listFolder(family), listPrefix+rand.Text())
		if err := listOf(some).write(ctx, store, list); err != nil {
			return deleted, err
		}
		sizes, err := prove(some)
		if err == nil {
			err = s.checkNoCopy(ctx, store)
		}
		for _, key := range some {
			if size, spare := sizes[key]; spare && err == nil && ctx.Err() == nil && s.Leads() {
				if err := remove(ctx, store, key, size); err != nil { // The store may yet carry that out, so this key stays condemned.
					return deleted, errors.Join(err, listOf([]string{key}).write(context.WithoutCancel(ctx), store, list))
				}
				deleted = append(deleted, key)
			}
		}
		if err = errors.Join(err, ctx.Err(), store.Remove(context.WithoutCancel(ctx), list)); err != nil {
			return deleted, err
		}
	}
	return deleted, nil
}

func listOf(keys []string) tally {
	list := tally{Sweeps: map[string]int{}}
	for _, key := range keys {
		list.Sweeps[key] = spareSweeps
	}
	return list
}

func remove(ctx context.Context, store bucket.Files, key string, size int64) error {
	err := store.Remove(ctx, key)
	if err == nil {
		deletedBytes.Add(float64(size))
		slog.Info("deleted a file of Git LFS", "file", store.Location(key), "bytes", size)
	}
	return err
}

// condemned is the tallies and the lists of a family.
type condemned []tally

func (c condemned) has(key string) bool {
	return slices.ContainsFunc(c, func(t tally) bool { return t.Sweeps[key] >= condemningSweeps })
}

// condemnedIn reads the tallies first: a cluster that writes its list after this has looked finds them no more willing than this did.
func (s *Store) condemnedIn(ctx context.Context, store bucket.Files, family string) (all condemned, _ error) {
	clusters, err := store.List(ctx, ledgers)
	if err != nil {
		return nil, err
	}
	for _, cluster := range clusters {
		if !cluster.Type.IsDir() {
			continue
		}
		key := path.Join(ledgers, cluster.Name, protocol.LFSFolder(family))
		info, err := store.Stat(ctx, key)
		if err == nil {
			all, err = s.lists.appendTo(ctx, all, store, key, info)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	lists, err := s.listedIn(ctx, store, family)
	return append(all, lists...), err
}

// listedIn is condemnedIn for a key that is too new for any tally.
func (s *Store) listedIn(ctx context.Context, store bucket.Files, family string) (all condemned, _ error) {
	lists, err := store.List(ctx, listFolder(family))
	for i := 0; i < len(lists) && err == nil; i++ {
		if strings.HasPrefix(lists[i].Name, listPrefix) {
			all, err = s.lists.appendTo(ctx, all, store, path.Join(listFolder(family), lists[i].Name), lists[i])
		}
	}
	return all, err
}

// maxCachedKeys holds the tally and the list of one family that has the most spare files.
const maxCachedKeys = 2 * maxTally

// listCache spares a restore the reading of a long tally for each of its files. A tally changes once a day.
type listCache struct {
	mu    sync.Mutex
	lists map[listVersion]tally
	keys  int
}

type listVersion struct {
	key            string
	size, modified int64
}

func (c *listCache) appendTo(ctx context.Context, all condemned, store bucket.Files, key string, info bucket.Info) (condemned, error) {
	version := listVersion{key, info.Size, info.Modified.UnixNano()}
	c.mu.Lock()
	t, cached := c.lists[version]
	c.mu.Unlock()
	if cached {
		return append(all, t), nil
	}
	t, err := readTally(ctx, store, key)
	if err != nil || len(t.Sweeps) == 0 {
		return all, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys += len(t.Sweeps); c.lists == nil || c.keys > maxCachedKeys {
		c.lists, c.keys = map[listVersion]tally{}, len(t.Sweeps)
	}
	c.lists[version] = t
	return append(all, t), nil
}
