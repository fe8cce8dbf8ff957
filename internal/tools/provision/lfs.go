package provision

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"quorate/internal/auth"
	"quorate/internal/base/bucket"
)

// lfsFolder is where a cluster on one machine keeps the files of Git LFS, unless it is given a store.
const lfsFolder = "lfs"

// chooseLFSStore gives a fresh cluster the store that was asked for. A follower otherwise takes its primary's,
// as only the rows cross between regions: with a store of its own it would have no files after a switch.
func (f *Folder) chooseLFSStore(asked string) error {
	plan := &f.Plan
	switch {
	case bucket.IsURL(asked):
		plan.LFSStore = asked
		return bucket.Valid(asked)
	case asked != "" && !filepath.IsAbs(asked):
		return errors.New("--lfs-store must be s3://BUCKET/PATH, or the absolute path of a folder that all gateways share")
	case asked != "":
		plan.LFSStore = asked
	case f.Follow.Primary != "":
		var err error
		plan.LFSStore, err = lfsStoreOf(f.Follow.Primary)
		return err
	case plan.Local:
		plan.LFSStore = plan.stored(lfsFolder)
	}
	return nil
}

// lfsStoreOf returns the store of the cluster in a folder. Its gateways' files decide, as an operator may have edited them.
func lfsStoreOf(dir string) (store string, err error) {
	primary := &Folder{}
	if primary.Dir, err = filepath.Abs(dir); err == nil {
		err = readJSON(primary.path("plan.json"), &primary.Plan)
	}
	if err != nil {
		return "", fmt.Errorf("--follow needs the folder of a cluster: %w", err)
	}
	for _, p := range primary.Plan.Of(auth.Gateway) {
		var file struct {
			Store string `toml:"lfs_store"`
		}
		text, err := os.ReadFile(primary.ConfigFile(p))
		if errors.Is(err, fs.ErrNotExist) { // It has been retired.
			continue
		} else if err = cmp.Or(err, toml.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &file)); err != nil {
			return "", fmt.Errorf("%s: %w", primary.ConfigFile(p), err)
		}
		if file.Store != "" && !bucket.IsURL(file.Store) && !filepath.IsAbs(file.Store) {
			file.Store = filepath.Join(filepath.Dir(primary.ConfigFile(p)), file.Store)
		}
		if store = cmp.Or(store, file.Store); file.Store != "" && file.Store != store {
			return "", fmt.Errorf("the primary's gateways have both %s and %s as their lfs_store: choose with --lfs-store", store, file.Store)
		}
	}
	return store, nil
}

func (p *Plan) hasOwnLFSFolder() bool { return p.Local && p.LFSStore == p.stored(lfsFolder) }

func (f *Folder) makeLFSFolder() error {
	if !f.Plan.hasOwnLFSFolder() {
		return nil
	}
	return os.MkdirAll(f.path(lfsFolder), 0o700)
}
