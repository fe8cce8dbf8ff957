package lfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bucket"
	"quorate/internal/consensus/router"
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
	// OnlyFor, unless empty, stands for the one repository that has the file. A fork that has inherited the row does not.
	OnlyFor string `json:"only_for,omitempty"`
	// Proven says that someone who is no admin has brought its bytes again, so a writer may push its pointer even while it is hidden.
	Proven bool `json:"proven,omitempty"`
	// isNew says that this request has drawn the suffix, so no other row can name it.
	isNew bool
	// hasRow says that the repository had the file before this request, so it takes no more room.
	hasRow bool
	// proves says that this request is such a one.
	proves bool
	// replaces is the suffix of that row, if its key is condemned.
	replaces string
}

// rowIn returns the row with an id, and whether there is one.
func rowIn(rows tables.Rows, id string) (_ file, found bool, _ error) {
	if rows[id] == nil {
		return file{}, false, nil
	}
	f, err := decodeRow[file](rows[id])
	if f.ID = id; err == nil && !isSuffix(f.Suffix) { // Another could lead out of the family's folder.
		err = errBadRow
	}
	return f, err == nil, err
}

// fileIn is rowIn for the files that a repository has.
func fileIn(rows tables.Rows, id, repo string) (_ file, found bool, _ error) {
	f, found, err := rowIn(rows, id)
	return f, found && protocol.HasLFSFile(repo, f.OnlyFor), err
}

// keptIn is fileIn for one who is about to rely on the file. To all but a restore, a dropped row is none: its file is on its way out.
func (c *Call) keptIn(rows tables.Rows, id string) (_ file, found bool, _ error) {
	f, found, err := fileIn(rows, id, c.Repo)
	return f, found && (!f.Dropped || c.restores()), err
}

// nextSuffix takes the place of one that is condemned. It follows from that, so the forks that are restored with one row share a file again.
func nextSuffix(suffix string) string {
	sum := sha256.Sum256([]byte(suffix))
	return base32.StdEncoding.EncodeToString(sum[:])[:len(suffix)]
}

// key returns where a repository's file is in the store.
func (f file) key(repo string) string {
	return path.Join(protocol.LFSFolder(repo), f.ID[:2], f.ID+"."+f.Suffix)
}

// ErrLost is the operator's to mend, and the log has its key.
var ErrLost = errors.New("the store has lost this file; if you have a copy, upload it again with git lfs push --all")

// checkStored returns ErrLost unless the store has a file that a row names. Another store than the cluster's has lost nothing.
func (s *Service) checkStored(ctx context.Context, store bucket.Files, repo string, f file) error {
	info, err := store.Stat(ctx, f.key(repo))
	if !errors.Is(err, fs.ErrNotExist) && (err != nil || info.Size == f.Size) {
		return err
	}
	return cmp.Or(s.Store.checkNotAnother(ctx, store), fmt.Errorf("%s: %w", f.key(repo), ErrLost))
}

// HasFiles reports whether any repository has a table of files, by asking each.
func (s *Service) HasFiles(ctx context.Context) (bool, error) {
	errFound := errors.New("found")
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(parallelChecks)
	err := s.EachRepo(ctx, func(name string, _ protocol.Position) {
		looks.Go(func() error {
			state, _, err := router.Current(ctx, s.Cluster, name)
			if err != nil || !protocol.IsBrowsable(state, true) {
				return err
			}
			t := tables.Table{Repo: name, Generation: state.Meta.Generation, Ref: protocol.LFSFilesRef, Deleted: true}
			if exists, err := s.Tables.Exists(ctx, t); !exists {
				return err
			}
			return errFound
		})
	})
	if err = cmp.Or(looks.Wait(), err); errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}
