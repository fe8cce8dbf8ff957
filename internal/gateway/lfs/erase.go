package lfs

// An erase cannot wait for 15 sweeps, and one census cannot tell a leaked file from one that a push is about to name.
// So it deletes only the spare files that the admin has asked for: by a pointer, or by purging the whole family.

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/bucket"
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
	if err := s.requireFamily(c, c.token); err != nil {
		return err
	}
	if err := s.eraseFiles(c.Ctx, protocol.FamilyOf(c.lastStored()), request.Pointers); err != nil {
		return err
	}
	return c.reply(http.StatusOK, struct{}{})
}

func (s *Service) eraseFiles(ctx context.Context, family string, pointers []string) error {
	store, err := s.Store.Open()
	if err != nil {
		return err
	}
	// This may be a drill's cluster on the store of the one that serves. The caller then names the files, for a person to delete.
	if others, err := s.Store.others(ctx, store); len(others) > 0 || err != nil {
		return err
	}
	found, err := s.takeCensus(ctx, store, family)
	if err != nil || !found.known {
		return err
	}
	erased := map[string]bool{}
	for key, size := range found.spare {
		if found.alive && !isPointedTo(key, size, pointers) {
			continue
		}
		if err := remove(ctx, store, key, size); err != nil {
			return err
		}
		erased[key] = true
	}
	return destroyVersions(ctx, store, family, erased)
}

// isPointedTo reports whether the pointer to a stored file is one of some blobs. Those cannot be read, as they have been pruned.
func isPointedTo(key string, size int64, blobs []string) bool {
	id, whole := idOf(key)
	return whole && slices.ContainsFunc([]git.Format{git.SHA1, git.SHA256}, func(format git.Format) bool {
		blob, err := format.Hash(git.Blob, git.LFSPointer{ID: id, Size: size}.Blob())
		return err == nil && slices.ContainsFunc(blobs, func(asked string) bool { return strings.EqualFold(asked, blob.String()) })
	})
}

func destroyVersions(ctx context.Context, store bucket.Bucket, family string, keys map[string]bool) error {
	if len(keys) == 0 {
		return nil
	}
	versions, err := store.OldVersions(ctx, protocol.LFSFolder(family)+"/")
	for i := 0; i < len(versions) && err == nil; i++ {
		if keys[versions[i].Key] {
			err = versions[i].Destroy(ctx)
		}
	}
	return err
}
