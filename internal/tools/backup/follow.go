package backup

// A backup that follows the feed saves a repository when it changes. Once a day, and whenever it has missed events,
// it also makes an ordinary run beside that, which checks the files and expires old states.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/api/changes"
	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

const (
	// followDir is a folder of its own, as a claim may list its folder.
	followDir, checkpointName = "@follow", "checkpoint.json"
	// stateGap is the least time between two states of a repository, so that a busy one's pushes share a bundle.
	stateGap = 2 * time.Second
	// checkpointGap is also how often the cluster's rights are read, which the feed lacks.
	checkpointGap = 3 * time.Second
	// catalogGap is longer, as that file grows with the number of repositories. An idle run writes its checkpoint as seldom.
	catalogGap = time.Minute
	sweepGap   = 24 * time.Hour
	// maxWaiting is how many repositories may wait for their stateGap without holding up others.
	maxWaiting = 1024
	// After a check that fails, a repository's files are left alone for restPerCheck times as long as that took, up to catalogGap.
	restPerCheck = 10
)

type checkpointFile struct {
	header
	Prefix string `json:"prefix,omitempty"`
	changes.Checkpoint
	// Failed counts what the last ordinary run has failed on, and has not been put right since.
	Failed int `json:"failed,omitempty"`
}

// follower is a run that lasts.
type follower struct {
	*saver
	feed    changes.Follower
	workers workers
	fail    context.CancelCauseFunc
	// partial says that the last sweep has saved all that could be listed.
	partial bool

	mu sync.Mutex
	// saved has the time of each repository's last visit, if that succeeded.
	saved map[string]time.Time
	// suspect has the repositories that an ordinary run could not put right, and when their files may next be read.
	suspect map[string]time.Time
	// entries are still to be put in the catalog.
	entries catalog
	// listed has the names that the catalog has or will soon have. Urgent says that it lacks one whose save has failed.
	listed catalog
	urgent bool
	report Report
}

// Follow keeps a backup up to date until ctx ends. It outlasts outages of the cluster and of the bucket.
func (t *Transfer) Follow(ctx context.Context, location string, options Options) (Report, error) {
	ctx = client.WithStoredNames(ctx, true)
	if err := t.refuseEarlier(ctx); err != nil {
		return Report{}, err
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := t.newSaver(running, location, options)
	if err != nil {
		return Report{}, err
	}
	defer s.folder.Close()
	s.recent.open()
	defer s.recent.close()
	s.follows = true
	var all catalog
	err = s.claimTop(running, func(f folder) error { // Its saves may come before its first ordinary run.
		enlisted, err := s.enlist(f, listing{})
		all = enlisted.Repos
		return err
	})
	if err != nil {
		return Report{}, err
	}
	s.addMembers(all.names("")...)
	var from checkpointFile
	if err := readJSON(s.folder, followDir+"/"+checkpointName, &from); err != nil && !isLoss(err) {
		return Report{}, err
	} else if err != nil || from.Prefix != options.Prefix {
		from = checkpointFile{}
	}
	from.Swept = time.Time{} // Nobody has watched the files since the last run.
	f := &follower{saver: s, workers: make(workers, t.Parallel), fail: fail, entries: catalog{}, listed: all}
	f.saved, f.suspect = map[string]time.Time{}, map[string]time.Time{}
	f.report.Failed = []Failure{}
	f.feed = changes.Follower{
		Read: f.read, Sync: f.sync, Sweep: f.sweep, Parallel: maxWaiting, SweepEvery: sweepGap,
		Wants: func(name string) bool {
			return strings.HasPrefix(name, options.Prefix) && protocol.ValidRepoName(name) == nil
		},
	}
	var reader sync.WaitGroup
	reader.Go(func() { f.feed.Run(running, from.Checkpoint) })
	reader.Go(func() { f.watchUnsent(running) })
	f.record(running)
	reader.Wait()
	if f.report.Bytes = t.moved.Load(); ctx.Err() == nil {
		return f.report, context.Cause(running)
	}
	ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), catalogGap)
	defer cancel()
	s.folder.ctx = ending
	return f.report, errors.Join(f.saveCatalog(), f.saveCheckpoint(f.feed.Progress().Checkpoint))
}

func (f *follower) read(ctx context.Context, cursor string, wait time.Duration) (types.FeedPage, error) {
	page, err := f.Client.ReadFeedByPost(ctx, types.ReadFeedByPostParams{Wait: wait.String()}, types.FeedRequest{Cursor: cursor})
	if status := client.Status(err); status == http.StatusUnauthorized || status == http.StatusForbidden {
		f.fail(err)
	}
	return page, err
}

// sync saves a repository that has changed.
func (f *follower) sync(ctx context.Context, name string) error {
	last := f.lastSaved(name)
	if err := cmp.Or(wake.After(ctx, time.Until(last.Add(stateGap))), wake.After(ctx, time.Until(f.nextCheck(name)))); err != nil {
		return err
	}
	ctx, release := f.workers.take(ctx)
	defer release()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if family := protocol.FamilyOf(name); last.IsZero() && isFork(name) && f.feed.Wants(family) && f.nextCheck(family).IsZero() {
		// The parent's own event may be waiting. If its save fails for good, the fork is saved whole.
		if err := f.saveOne(ctx, family); transient(err) {
			return err
		}
	}
	return f.saveOne(ctx, name)
}

func (f *follower) lastSaved(name string) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saved[name]
}

// nextCheck is zero unless a repository is suspect.
func (f *follower) nextCheck(name string) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.suspect[name]
}

func (f *follower) saveOne(ctx context.Context, name string) error {
	f.addMembers(name)
	v, err, mode, began := visited{}, errNoIncrement, Quick, time.Now()
	suspect := !f.nextCheck(name).IsZero()
	if suspect && f.Mode.verifies() {
		mode = Checked
	} else if !suspect && !f.lastSaved(name).IsZero() {
		v, err = f.visit(ctx, name, trusting)
	}
	closely := errors.Is(err, errNoIncrement)
	if closely {
		if v, err = f.visit(ctx, name, mode); err == nil && v.untidy {
			err = f.tidyFamily(ctx, protocol.FamilyOf(name))
		}
	}
	mended := suspect && (errors.Is(err, errNoFolder) || err == nil && f.checkRest(ctx, name, v) == nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	if mended {
		f.report.Failed = slices.DeleteFunc(slices.Clone(f.report.Failed), func(failure Failure) bool { return failure.Name == name })
	}
	unsaved := errors.Is(err, errNoFolder)
	if unsaved { // It was deleted before it could be saved. If its files were lost instead, the next ordinary run says so.
		err = nil
	}
	before, listed := f.listed[name]
	if f.listed[name] = (catalogEntry{Name: cmp.Or(v.name, before.Name)}); unsaved {
		delete(f.listed, name)
	}
	if err != nil && !v.deleted { // So that a restore fails for it by name.
		f.entries.amend(name, catalogEntry{Unsaved: true, tentative: true})
		f.urgent = f.urgent || !listed
	} else if renamed := v.name != "" && v.name != cmp.Or(before.Name, name); err == nil && (closely || renamed) {
		f.urgent = f.urgent || renamed
		f.entries.amend(name, catalogEntry{Name: v.name, Deleted: v.marked, forgotten: unsaved, tentative: unsaved})
	}
	if delete(f.saved, name); err != nil {
		if suspect {
			f.suspect[name] = time.Now().Add(min(restPerCheck*time.Since(began), catalogGap))
		}
		return err
	}
	if f.saved[name] = time.Now(); suspect {
		delete(f.suspect, name)
	}
	if v.changed {
		f.report.Changed++
	}
	return nil
}

// checkRest does what an ordinary run does for a repository besides its visit. A failure here does not put the backup behind.
func (f *follower) checkRest(ctx context.Context, name string, v visited) (err error) {
	if f.Mode.verifies() {
		err = f.verifyKept(ctx, name)
	}
	if err == nil && f.hasForks(name) && !isFork(name) {
		err = f.tidyFamily(ctx, name)
	}
	return cmp.Or(err, v.checkEarlier())
}

func (f *follower) failures() []Failure {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.report.Failed
}

// sweep leaves the repositories that fail to the feed's reader, which tries them until they are saved.
func (f *follower) sweep(ctx context.Context, again func(name string)) error {
	listed, err := f.listAvailable(ctx, f.Prefix)
	if err != nil || listed.incomplete != nil && f.partial {
		return cmp.Or(err, listed.incomplete)
	}
	report, err := f.saveAll(ctx, listed)
	f.say(report.Notes)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	f.mu.Lock() // What is no repository's is tried again anyway, and shows in the progress.
	f.report.Failed = slices.DeleteFunc(slices.Clone(report.Failed), func(failure Failure) bool { return failure.Name == wholeCluster })
	f.mu.Unlock()
	for _, failure := range report.Failed {
		if f.say([]Note{{failure.Name, failure.Error}}); listed.has(failure.Name) {
			f.mu.Lock()
			f.suspect[failure.Name] = time.Now()
			f.mu.Unlock()
			again(failure.Name)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.partial, f.report.Changed, f.report.Unchanged = listed.incomplete != nil, f.report.Changed+report.Changed, report.Unchanged
	return listed.incomplete
}

func (f *follower) say(notes []Note) {
	for _, note := range notes {
		fmt.Fprintf(f.Progress, "%s: %s\n", note.Name, note.Text)
	}
}

// record saves what is no repository's, and says how far the backup is, until ctx ends.
func (f *follower) record(ctx context.Context) {
	var access *types.Access
	var stored changes.Checkpoint
	var said string
	for cataloged := time.Now(); wake.After(ctx, checkpointGap) == nil; {
		p, due := f.feed.Progress(), time.Since(cataloged) >= catalogGap
		f.recent.trim()
		var err error
		access, err = f.saveAccess(ctx, access)
		if due || f.isUrgent() {
			cataloged, err = time.Now(), cmp.Or(f.saveCatalog(), err)
		}
		if c := p.Checkpoint; due || c.Cursor != stored.Cursor || !c.Swept.Equal(stored.Swept) || !slices.Equal(c.Pending, stored.Pending) {
			if err = cmp.Or(f.saveCheckpoint(c), err); err == nil {
				stored = c
			}
		}
		if errors.Is(err, bucket.ErrLocked) {
			f.fail(fmt.Errorf("another backup has taken over %s", f.folder.Location(".")))
		}
		f.say(f.takeNotes())
		if state := describeProgress(p, f.failures(), err); ctx.Err() == nil && (due || state != said) {
			said = state
			fmt.Fprintf(f.Progress, "%s %s\n", time.Now().UTC().Format(time.RFC3339), state)
		}
	}
}

func describeProgress(p changes.Progress, failed []Failure, err error) string {
	const usualLag = 10 * time.Second
	state := "The backup is up to date."
	switch lag := p.Lag(time.Now()); {
	case p.Comparing:
		state = "Every repository is being compared with its backup."
	case p.AsOf.IsZero():
		state = "It is not known how far behind the backup is."
	case lag > usualLag:
		state = fmt.Sprintf("The backup is over %v behind.", lag.Truncate(usualLag))
	case p.Error != "" || err != nil:
		state = "The backup is falling behind."
	}
	if len(failed) > 0 {
		state += fmt.Sprintf(" Failures in its last check: %d, such as %s: %s.", len(failed), failed[0].Name, failed[0].Error)
	}
	if err != nil {
		p.Error = cmp.Or(p.Error, err.Error())
	}
	if p.Error != "" {
		state += " It keeps trying after this failure: " + p.Error
	}
	return state
}

func (f *follower) saveCheckpoint(c changes.Checkpoint) error {
	return f.claim(f.folder.ctx, followDir, func(dir folder) error {
		if _, err := dir.readFile(followDir + "/" + checkpointName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return putJSON(dir, checkpointName, &checkpointFile{Prefix: f.Prefix, Checkpoint: c, Failed: len(f.failures())})
	})
}

func (f *follower) isUrgent() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.urgent
}

func (f *follower) saveCatalog() error {
	f.mu.Lock()
	entries := maps.Clone(f.entries)
	f.urgent = false
	f.mu.Unlock()
	if err := f.amendCatalog(entries, false); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.entries, func(name string, now catalogEntry) bool { written, was := entries[name]; return was && written == now })
	return nil
}
