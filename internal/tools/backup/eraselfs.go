package backup

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// eraseLFS has the cluster delete the files that the erased objects point to. What it may not delete, lfsCopies names.
func (t *Transfer) eraseLFS(ctx context.Context, e Erasure) error {
	err := remote{Transfer: t, name: e.Repo}.callLFS(ctx, types.LFSEraseCall, types.LFSErasure{Pointers: e.Objects}, &struct{}{})
	if slices.Contains([]int{http.StatusForbidden, http.StatusNotImplemented, http.StatusTemporaryRedirect}, client.Status(err)) {
		return nil
	}
	return err
}

// lfsCopies returns the family's files, in the store and in some backups, that no reference of the family leads to. A leaked file
// is one of those once its pointers are erased. So is any other whose commits are gone, and only the operator can tell them apart.
func (t *Transfer) lfsCopies(ctx context.Context, e Erasure, saved []types.LFSStored) (copies []Copy, _ error) {
	var stored []types.LFSStored
	err := remote{Transfer: t, name: e.Repo}.callLFS(ctx, types.LFSStoredCall, nil, &stored)
	switch client.Status(err) {
	case http.StatusForbidden:
		return []Copy{{"Git LFS", err.Error()}}, nil
	case http.StatusNotImplemented, http.StatusTemporaryRedirect: // The gateway is yet to be upgraded, so the cluster has no files.
		err = nil
	}
	stored = append(stored, saved...)
	if err != nil || len(stored) == 0 {
		return nil, err
	}
	root := protocol.FamilyOf(e.Repo)
	relatives, err := t.listForks(ctx, root, false)
	if err != nil {
		return nil, err
	}
	relatives[root] = types.Summary{}
	for _, name := range e.family.Names {
		relatives[name] = types.Summary{}
	}
	named := map[string]bool{}
	for name := range relatives {
		if err := (remote{Transfer: t, name: name}).addNamed(ctx, named); err != nil && !absent(err) {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	for _, file := range stored {
		if !named[file.ID] {
			copies = append(copies, Copy{file.Location, "no reference leads to this file of Git LFS: delete it, " +
				"unless a push that is under way, a fork's forced push or a deleted fork may still need it"})
		}
	}
	return copies, nil
}

// savedLFS lists a family's files in a backup.
func (f folder) savedLFS(ctx context.Context, repo string) (saved []types.LFSStored, _ error) {
	keys, err := bucket.Contents(ctx, f, path.Join(lfsFolder, protocol.LFSFolder(repo)))
	for _, key := range keys {
		saved = append(saved, types.LFSStored{ID: path.Base(key.Key), Location: key.Location})
	}
	return saved, err
}
