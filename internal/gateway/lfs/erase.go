package lfs

// An erase cannot wait for 15 sweeps, and one census cannot tell a leaked file from one that a push is about to name.
// So it deletes only the spare files that the admin has asked for: by a pointer, or by purging the whole family.

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/bucket"
	"quorate/internal/consensus/router"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

func (s *Service) erase(c *Call) error {
	var request types.LFSErasure
	if err := c.decode(&request); err != nil {
		return err
	}
	c.scope = auth.Write
	if err := c.Recheck(); err != nil {
		return err
	}
	if answered, err := s.PassOn(c, true); answered || err != nil {
		return err
	}
	if err := s.requireFamily(c); err != nil {
		return err
	}
	state, _, err := router.Current(c.Ctx, s.Cluster, c.lastStored())
	if err != nil {
		return err
	}
	for _, id := range state.GetMeta().GetErased() { // The prune has added the plain spelling of each pointer.
		request.Pointers = append(request.Pointers, hex.EncodeToString(id))
	}
	if err := s.eraseFiles(c.Ctx, protocol.FamilyOf(c.lastStored()), request.Pointers); err != nil {
		return err
	}
	return c.reply(http.StatusOK, struct{}{})
}

// eraseFiles leaves the files if another cluster uses the store: this may be a drill on the store of the one that serves.
// The caller then names them, for a person to delete.
func (s *Service) eraseFiles(ctx context.Context, family string, pointers []string) error {
	store, err := s.Store.open(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	asked := map[string]bool{}
	for _, id := range pointers {
		asked[strings.ToLower(id)] = true
	}
	prove := func([]string) (map[string]int64, error) {
		if others, err := s.Store.others(ctx, store); len(others) > 0 || err != nil {
			return nil, err
		}
		found, err := s.takeCensus(ctx, store, family)
		if err != nil || !found.known {
			return nil, err
		}
		maps.DeleteFunc(found.spare, func(key string, size int64) bool { return found.alive && !isPointedTo(key, size, asked) })
		return found.spare, nil
	}
	spare, err := prove(nil)
	if err != nil || len(spare) == 0 {
		return cmp.Or(err, s.Store.checkNotAnother(ctx, store))
	}
	if err := s.Store.requireOwn(ctx, store, false); err != nil {
		return err
	}
	erased, err := s.Store.deleteProven(ctx, store, family, slices.Sorted(maps.Keys(spare)), prove)
	if copied, is := errors.AsType[copyError](err); is {
		slog.Warn("an erase keeps the files of Git LFS", "family", family, "reason", copied)
		err = nil
	}
	return errors.Join(err, destroyVersions(ctx, store, family, erased))
}

// isPointedTo reports whether a pointer to a stored file is one of some blobs. Those cannot be read, as they have been pruned.
func isPointedTo(key string, size int64, blobs map[string]bool) bool {
	id, whole := idOf(key)
	return whole && isAmong(git.LFSPointer{ID: id, Size: size}, blobs)
}

// isAmong reports whether one of some blobs, which are given by their ids, is a spelling of a pointer.
func isAmong(p git.LFSPointer, blobs map[string]bool) bool {
	return slices.ContainsFunc(p.Spellings(), func(text []byte) bool {
		return slices.ContainsFunc([]git.Format{git.SHA1, git.SHA256}, func(format git.Format) bool {
			blob, err := format.Hash(git.Blob, text)
			return err == nil && blobs[blob.String()]
		})
	})
}

// destroyVersions takes keys that are in order.
func destroyVersions(ctx context.Context, store bucket.Files, family string, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	versions, err := store.OldVersions(ctx, protocol.LFSFolder(family)+"/")
	for i := 0; i < len(versions) && err == nil; i++ {
		if _, erased := slices.BinarySearch(keys, versions[i].Key); erased {
			err = versions[i].Destroy(ctx)
		}
	}
	return err
}
