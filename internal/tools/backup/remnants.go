package backup

// An S3 bucket may store what no listing shows: the old versions of files, and the parts of uploads that were never finished.

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
)

// destroyOldVersions does that for the bundles in the folder that is claimed: all, or those written before a time.
// It spares those that are needed, as they may have been deleted by mistake.
func (f folder) destroyOldVersions(needed map[string]bool, before time.Time) error {
	versions, err := f.OldVersions(f.ctx, f.claimed.dir+"/")
	for i := 0; i < len(versions) && err == nil; i++ {
		if name := path.Base(versions[i].Key); strings.HasSuffix(name, bundleSuffix) && !needed[name] && (before.IsZero() || versions[i].Written.Before(before)) {
			err = versions[i].Destroy(f.ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("the bucket may keep old versions of bundles with objects that were pruned: %w", err)
	}
	return nil
}

// dropUploads ends those that killed runs have left in the folders of some repositories, whose names are sorted, in their pools,
// or among their files of Git LFS.
func (s *saver) dropUploads(repos []string) error {
	lfsDirs := map[string]bool{}
	for _, repo := range repos {
		lfsDirs[path.Join(lfsFolder, protocol.LFSFolder(repo))] = true
	}
	uploads, err := s.folder.Uploads(s.folder.ctx, "")
	for _, upload := range uploads {
		dir := path.Dir(upload.Key)
		_, ours := slices.BinarySearch(repos, strings.TrimSuffix(dir, repoSuffix))
		written := slices.Contains([]string{bundleSuffix, landingsSuffix, rewindsSuffix, ".json"}, path.Ext(upload.Key))
		if !lfsDirs[path.Dir(dir)] && (!written || !ours && len(s.membersOf(strings.TrimSuffix(dir, poolSuffix))) == 0) {
			continue
		}
		// If it is this run's own, it has ended by the time of the claim.
		err = errors.Join(err, s.claim(s.folder.ctx, dir, func(f folder) error { return upload.Destroy(f.ctx) }))
	}
	return errors.Join(err, s.dropLFSParts(lfsDirs))
}

// dropLFSParts removes the unfinished files in some families' folders of Git LFS. Only a filesystem lists such files.
func (s *saver) dropLFSParts(families map[string]bool) error {
	if bucket.IsURL(s.folder.Location(".")) {
		return nil
	}
	isPart := func(file bucket.Info) bool { return strings.HasPrefix(file.Name, bucket.PartialPrefix) }
	saved, err := s.folder.list(lfsFolder)
	return cmp.Or(err, doAll(saved, func(family bucket.Info) error {
		top := path.Join(lfsFolder, family.Name)
		if !families[top] {
			return nil
		}
		dirs, err := s.folder.list(top)
		for _, dir := range slices.DeleteFunc(dirs, func(dir bucket.Info) bool { return !dir.Type.IsDir() || isPart(dir) }) {
			files, unlisted := s.folder.list(path.Join(top, dir.Name))
			if err = errors.Join(err, unlisted); slices.ContainsFunc(files, isPart) { // A claim removes them as it begins.
				err = errors.Join(err, s.claim(s.folder.ctx, path.Join(top, dir.Name), func(folder) error { return nil }))
			}
		}
		return err
	}))
}

// remnantsOf lists those in a family's folders, even in folders that have been removed.
func (f folder) remnantsOf(family string) (copies []Copy, _ error) {
	for _, prefix := range []string{family + repoSuffix + "/", family + "~"} {
		versions, versionsErr := f.OldVersions(f.ctx, prefix)
		uploads, err := f.Uploads(f.ctx, prefix)
		if err := cmp.Or(versionsErr, err); err != nil {
			return nil, err
		}
		for _, version := range versions {
			if strings.HasSuffix(version.Key, bundleSuffix) {
				copies = append(copies, Copy{f.Location(version.Key), "the bucket keeps an old version of it: run quorate backup, and delete that version if it stays"})
			}
		}
		for _, upload := range uploads {
			copies = append(copies, Copy{f.Location(upload.Key), "the bucket may keep the parts of its unfinished upload: run quorate backup, and abort that upload if it stays"})
		}
	}
	return slices.Compact(copies), nil
}
