package lfs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"

	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

var (
	isID     = git.IsLFSID
	isSuffix = regexp.MustCompile(`^[A-Z2-7]{26}$`).MatchString
)

// file is a row of protocol.LFSFilesRef.
type file struct {
	ID   string `json:"-"`
	Size int64  `json:"size"`
	// Suffix is the random part of its key in the store.
	Suffix string `json:"suffix"`
	// Payer stands for the repository against whose quota it counts. A fork's rows start with its parent's.
	Payer string `json:"payer,omitempty"`
	// Dropped says that no pointer named it at a prune. It counts against no quota, and is kept only while a pointer names it.
	Dropped bool `json:"dropped,omitempty"`
	// isNew says that this request has drawn the suffix, so no other row can name it.
	isNew bool
	// hasRow says that the repository had the file before this request, so it takes no more room.
	hasRow bool
}

// fileIn returns the file with an id, and whether there is one.
func fileIn(rows tables.Rows, id string) (_ file, found bool, _ error) {
	if rows[id] == nil {
		return file{}, false, nil
	}
	f, err := decodeRow[file](rows[id])
	if f.ID = id; err == nil && !isSuffix(f.Suffix) { // Another could lead out of the family's folder.
		err = errBadRow
	}
	return f, err == nil, err
}

// keptIn is fileIn for one who is about to rely on the file. A sweep may delete that of a dropped row at any moment.
func keptIn(rows tables.Rows, id string) (_ file, found bool, _ error) {
	f, found, err := fileIn(rows, id)
	return f, found && !f.Dropped, err
}

// key returns where a repository's file is in the store.
func (f file) key(repo string) string {
	return path.Join(protocol.LFSFolder(repo), f.ID[:2], f.ID+"."+f.Suffix)
}

// ErrLost is the operator's to mend, and the log has its key.
var ErrLost = errors.New("the store has lost this file, or this gateway's lfs_store is not the one that it was uploaded to; " +
	"if you have a copy, upload it again with git lfs push --all")

// checkStored returns ErrLost unless the store has a file that a row names.
func (s *Service) checkStored(ctx context.Context, repo string, f file) error {
	store, err := s.Store.Open()
	if err != nil {
		return err
	}
	info, err := store.Stat(ctx, f.key(repo))
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size != f.Size {
		return fmt.Errorf("%s: %w", f.key(repo), ErrLost)
	}
	return err
}
