package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/tools/client"
)

// Mode is how far a backup relies on the bundles of earlier runs.
type Mode int

const (
	// Checked builds on bundles that match their checksums.
	Checked Mode = iota
	// Quick checks only the sizes of the bundles that it does not build on.
	Quick
	// Full builds on none.
	Full
	// trusting builds on what this run has seen to already. It lists no files, and removes none.
	trusting
)

// verifies reports whether a run reads all that the backup has, and not only the chains that it adds to.
func (m Mode) verifies() bool { return m == Checked || m == Full }

// Options say what a backup saves, and how.
type Options struct {
	// Prefix is what the present names of the repositories start with.
	Prefix string
	Mode   Mode
	// Keep, unless nil, is how long the backup keeps earlier states from now on.
	Keep *time.Duration
	// KeepDeleted, unless nil, is how long after its deletion this run removes a repository.
	KeepDeleted *time.Duration
}

// saver is one run that holds a backup's lock.
type saver struct {
	*Transfer
	Options
	folder    folder
	retention time.Duration
	follows   bool
	// claims keeps this run's own jobs out of each other's folders.
	claims locks
	recent recentChains
	sharing
}

// Backup brings a folder or a bucket up to date with the cluster.
func (t *Transfer) Backup(ctx context.Context, location string, options Options) (Report, error) {
	ctx = client.WithStoredNames(ctx, true)
	if err := t.refuseEarlier(ctx); err != nil {
		return Report{}, err
	}
	listed, err := t.listAvailable(ctx, options.Prefix)
	if err != nil {
		return Report{}, err
	}
	s, err := t.newSaver(ctx, location, options)
	if err != nil {
		return Report{}, err
	}
	defer s.folder.Close()
	report, err := s.saveAll(ctx, listed)
	if isEmpty := len(listed.live)+len(listed.deleted) == 0 && listed.incomplete == nil; isEmpty && options.Prefix != "" {
		report.Failed = append(report.Failed, Failure{wholeCluster, "nothing was saved, as no name here starts with " + options.Prefix})
	} else if isEmpty && report.Elsewhere > 0 {
		report.Failed = append(report.Failed, Failure{wholeCluster, "nothing was saved, as it has no repository: check that it is the one that this backup is of"})
	}
	return report, err
}

func (t *Transfer) newSaver(ctx context.Context, location string, options Options) (*saver, error) {
	if options.KeepDeleted != nil && *options.KeepDeleted < 0 {
		return nil, errors.New("--keep-deleted must not be negative")
	}
	b, err := bucket.Create(location)
	if err != nil {
		return nil, err
	}
	s := &saver{Transfer: t, Options: options, folder: newFolder(ctx, t.wrap(b))}
	var ignoresCase bool
	b.KeepNoVersions(path.Join(followDir, checkpointName))
	if err = b.Lock(ctx); errors.Is(err, bucket.ErrLocked) {
		err = fmt.Errorf("another backup is using %s", location)
	} else if err == nil {
		err = s.claimTop(ctx, func(f folder) (err error) {
			ignoresCase = f.IgnoresCase() // The claim has put something there to go by.
			s.retention, err = f.retention(options.Keep)
			return err
		})
	}
	if err == nil {
		err = retry(ctx, func() (err error) {
			s.folder, err = s.folder.withSpellings(ignoresCase)
			return err
		})
	}
	if err == nil && s.folder.spellings != nil && s.folder.spellings.unmarked {
		err = s.claimTop(ctx, func(f folder) error { return putJSON(f, caseMarkName, &header{}) })
	}
	if err != nil {
		b.Close()
	}
	return s, err
}

func (s *saver) claim(ctx context.Context, dir string, do func(folder) error) error {
	defer s.claims.lock(ctx, dir, exclusive)()
	return s.folder.claim(dir, do)
}

// claimTop is for the files that are no repository's. It repeats do as a job would be, as when the answer to a write was lost.
func (s *saver) claimTop(ctx context.Context, do func(folder) error) error {
	return retry(ctx, func() error { return s.claim(ctx, ".", do) })
}

// saveAll saves, checks and expires every repository that the cluster or the backup has.
func (s *saver) saveAll(ctx context.Context, listed listing) (Report, error) {
	s.folder.checked.Clear()
	var enlisted catalogFile
	err := s.claimTop(ctx, func(f folder) (err error) {
		enlisted, err = s.enlist(f, listed)
		return err
	})
	if err != nil {
		return Report{}, err
	}
	all := enlisted.Repos
	s.addMembers(all.names("")...)
	amended := catalog{}
	// A killed run's bundle stops this for its family until the visits have adopted it, so failures are left to the second try.
	gone, unforgotten := s.forgetDeleted(ctx, all, listed)
	for _, name := range gone {
		amended[name] = all[name]
		delete(all, name)
	}
	var rebuilt []Failure
	if enlisted.Rebuilt {
		rebuilt = append(rebuilt, reportRebuilt(all, listed))
	}
	names := all.names(s.Prefix)
	accessErr := retry(ctx, func() error { // Its failure must not cost the repositories their backup.
		_, err := s.saveAccess(ctx, nil)
		return err
	})
	if err := s.dropUploads(names); err != nil {
		s.note(wholeCluster, "the bucket may keep unfinished uploads: %v", err)
	}
	var mu sync.Mutex
	elsewhere := map[string]bool{}
	report, err := s.inTurns(ctx, listed.lendersFirst(names), func(ctx context.Context, name string) (bool, error) {
		if listed.incomplete != nil && !listed.has(name) {
			return false, errors.New("the cluster could not list it, so its backup is left as it is")
		}
		var unverified error
		if s.Mode.verifies() {
			unverified = s.verifyKept(ctx, name)
		}
		v, err := s.visit(ctx, name, s.Mode)
		if err == nil {
			err = cmp.Or(v.checkEarlier(), unverified)
		}
		mu.Lock()
		defer mu.Unlock()
		if !errors.Is(err, errNoFolder) {
			entry := all[name]
			if (err == nil || v.marked) && (entry.Unsaved || entry.Deleted != v.marked || cmp.Or(entry.Name, name) != v.name) {
				amended[name] = catalogEntry{Deleted: v.marked, Name: v.name}
			}
			if err == nil && v.elsewhere && !v.changed {
				elsewhere[name] = true
			}
			return v.changed, err
		}
		amended[name] = catalogEntry{forgotten: true}
		if !listed.has(name) || all[name].expectsFiles() {
			return false, fmt.Errorf("%w, and the cluster does not have it, unless it can be undeleted: later runs will not look for it", err)
		}
		return false, nil
	})
	if err != nil {
		return report, err
	}
	report.Failed = append(report.Failed, s.retireMisfiled(ctx, elsewhere, listed, amended)...)
	report.Unchanged, report.Elsewhere = report.Unchanged-len(elsewhere), len(elsewhere)
	report.Failed = append(report.Failed, s.tidyFamilies(ctx, names)...)
	if s.KeepDeleted != nil { // If the catalog still expected their files, a run that is killed now would have the next report them as lost.
		if err := s.amendCatalog(amended, false); err != nil {
			return report, err
		}
	}
	report.Failed = append(report.Failed, s.forgetAgain(ctx, all, amended, unforgotten, listed)...)
	report.Notes = append(report.Notes, s.takeNotes()...)
	for _, failure := range []error{accessErr, listed.incomplete} {
		if failure != nil {
			report.Failed = append(report.Failed, Failure{wholeCluster, failure.Error()})
		}
	}
	report.Failed = append(report.Failed, rebuilt...)
	return report, s.amendCatalog(amended, enlisted.Rebuilt)
}

// visited is what became of one repository.
type visited struct {
	changed, deleted bool
	// name is the present one in its manifest, if it has one.
	name string
	// elsewhere says that the backup has it as existing, and that the cluster does not have it under this run's prefix.
	elsewhere bool
	// marked says that its manifest has it as deleted.
	marked bool
	// untidy says that there is work for tidyFamily.
	untidy bool
	// checkEarlier may take long, and holds up no other job.
	checkEarlier func() error
}

var (
	errLends = errors.New("forks may need its bundles")
	// errNoIncrement ends a visit in the trusting mode that has more to do than add to a chain.
	errNoIncrement = errors.New("it needs a closer look")
)

// visit brings one repository's folder up to date. If forks' chains must change with it, no other of the family is saved meanwhile.
func (s *saver) visit(ctx context.Context, name string, mode Mode) (v visited, err error) {
	for _, kind := range []lockKind{shared, exclusive} {
		unlock := s.lockFamily(ctx, name, kind)
		err = s.claim(ctx, name+repoSuffix, func(f folder) (err error) {
			v, err = s.update(ctx, f, name, mode, kind)
			return err
		})
		if unlock(); !errors.Is(err, errLends) {
			break
		}
	}
	return v, err
}

func (s *saver) update(ctx context.Context, f folder, name string, mode Mode, family lockKind) (v visited, _ error) {
	if mode != trusting {
		s.recent.take(name).remove() // It may have been purged or pruned.
		if err := f.finishFirstSave(ctx, name); err != nil {
			return v, err
		}
	}
	now, err := s.Client.Describe(ctx, name, types.DescribeRepoParams{Secrets: true, Deleted: true})
	if absent(err) {
		tombstone, err := s.checkElsewhere(ctx, f, name)
		if err != nil {
			return v, err
		}
		now.Summary = tombstone
	}
	left := err == nil && !strings.HasPrefix(presentName(now.Summary), s.Prefix)
	switch v.deleted = absent(err) || !now.Deleted.IsZero(); {
	case (v.deleted || left) && mode == trusting:
		err = errNoIncrement
	case left && !v.deleted:
		v.marked, err = s.leave(ctx, f, name, mode)
	case now.Uncrossed:
		v.changed, v.marked, err = s.keep(ctx, f, name, types.Summary{}, mode)
	case v.deleted: // Only a tombstone marks a repository as deleted: an empty cluster must not empty its backup.
		v.changed, v.marked, err = s.keep(ctx, f, name, now.Summary, mode)
	case err == nil:
		if v.changed, err = s.save(ctx, f, now, mode, family); absent(err) {
			err = fmt.Errorf("it was deleted meanwhile: %w", errTransient)
		}
	}
	if m, unread := f.manifest(name); unread == nil {
		v.name, v.elsewhere = presentName(m.Summary), (v.deleted || left) && !v.marked
	}
	if err != nil || mode == trusting { // The earlier states may be all that is sound.
		return v, err
	}
	v.checkEarlier = func() error { return s.checkEarlier(f, name, mode) }
	v.untidy, err = s.tidy(ctx, f, name, mode)
	return v, err
}

// tidy adopts a repository's strays and expires its chains. It reports whether it has left some of that to tidyFamily.
func (s *saver) tidy(ctx context.Context, f folder, name string, mode Mode) (untidy bool, _ error) {
	latest, err := f.manifest(name)
	if err == nil {
		err = s.adoptStrays(ctx, f, latest)
	}
	if err != nil {
		return false, err
	}
	chains, err := s.markExpired(f, name)
	if err == nil {
		err = f.removeStrayLandings(name, chains)
	}
	if err == nil && mode.verifies() && !latest.Pruned.IsZero() { // Earlier releases did not try again if this failed.
		err = f.destroyOldVersions(namedBy(chains), latest.Pruned)
	}
	if err != nil {
		return false, err
	} else if !s.hasForks(name) { // A fork that comes later borrows only under this claim, and only what has not expired.
		return false, f.removeExpired(chains)
	}
	lends, err := f.lends(name)
	for file, m := range chains {
		untidy = untidy || m.Expired || lends && !lasts(chains, file)
	}
	return untidy, err
}
