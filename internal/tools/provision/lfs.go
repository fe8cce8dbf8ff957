package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
		var primary Plan
		if err := readJSON(filepath.Join(f.Follow.Primary, "plan.json"), &primary); err != nil {
			return fmt.Errorf("--follow needs the folder of a cluster: %w", err)
		}
		if plan.LFSStore = primary.LFSStore; primary.hasOwnLFSFolder() {
			plan.LFSStore = filepath.Join(f.Follow.Primary, lfsFolder)
		}
	case plan.Local:
		plan.LFSStore = plan.stored(lfsFolder)
	}
	return nil
}

func (p *Plan) hasOwnLFSFolder() bool { return p.Local && p.LFSStore == p.stored(lfsFolder) }

func (f *Folder) makeLFSFolder() error {
	if !f.Plan.hasOwnLFSFolder() {
		return nil
	}
	return os.MkdirAll(f.path(lfsFolder), 0o700)
}
