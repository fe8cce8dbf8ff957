package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/client"
)

// Selection is what to restore: exactly Names or, if there are none, those that start with Prefix.
type Selection struct {
	Names  []string
	Prefix string
	// Deleted has Prefix select the repositories that were deleted, in place of those that existed.
	Deleted bool

	// asked has the one of Names that has led to each folder.
	asked map[string]string
}

// takes reports whether a repository whose name is selected is to be restored.
func (s Selection) takes(m manifest) bool {
	return len(s.Names) > 0 || m.Deleted.IsZero() != s.Deleted && m.SavedAs == ""
}

// step decides by the very manifest that it would restore. An earlier read may have failed, or a backup may have come between.
func (s Selection) step(ctx context.Context, r restorer) (changed bool, _ error) {
	switch {
	case s.takes(r.saved):
		r.prefix, r.asked = s.Prefix, s.asked[r.saved.Name]
		changed, err := r.run(ctx)
		uploaded, lfsErr := false, error(nil)
		if err == nil || r.replaced {
			uploaded, lfsErr = r.restoreLFS(ctx)
		} else if errors.Is(err, errDiffers) {
			uploaded, lfsErr = r.finishLFS(ctx)
		}
		return changed || uploaded, errors.Join(err, lfsErr)
	case s.Deleted:
		return false, nil
	}
	return checkDeleted(ctx, r)
}

// Restore brings repositories back from dir.
func (t *Transfer) Restore(ctx context.Context, dir string, selection Selection) (Report, error) {
	ctx = client.WithStoredNames(ctx, true)
	if err := t.refuseEarlier(ctx); err != nil {
		return Report{}, err
	}
	if prefix := selection.Prefix; t.Force && !t.DryRun && prefix != "" && !strings.HasSuffix(prefix, "/") {
		return Report{}, fmt.Errorf("--force would overwrite every name that starts with %s: name the repositories, or end the prefix with /", prefix)
	}
	f, err := t.openFolder(ctx, dir)
	if err != nil {
		return Report{}, err
	}
	defer f.Close()
	names, deleted, err := t.selected(ctx, f, &selection)
	if err != nil {
		return Report{}, fmt.Errorf("%s: %w", dir, err)
	} else if len(names) == 0 {
		t.note(wholeCluster, "it gets no repository, as the backup has all that were selected as deleted: see --deleted")
	}
	err = retry(ctx, func() error {
		hooks, err := t.restoreAccess(ctx, f, len(selection.Names) == 0 && selection.Prefix == "" && !selection.Deleted)
		if err == nil && hooks != (types.Webhooks{}) { // Before any repository appears, so that no push escapes them.
			_, err = t.Client.ChangeWebhooks(ctx, hooks, func(h http.Header) { h.Set(types.IfOffHeader, "true") })
		}
		return err
	})
	if err != nil {
		return Report{}, err
	}
	report, err := t.eachSaved(ctx, f, names, selection.step)
	if err != nil {
		return report, err
	}
	served, err := t.eachSaved(ctx, f, deleted, selection.step)
	report.Changed, report.Failed = report.Changed+served.Changed, append(report.Failed, served.Failed...)
	if len(selection.Names) == 0 {
		if err := retry(ctx, func() error { return t.requireCatalog(f) }); err != nil {
			report.Failed = append(report.Failed, Failure{wholeCluster, err.Error()})
		}
	}
	if err := retry(ctx, func() error { return t.awaitRights(ctx, f) }); err != nil {
		report.Failed = append(report.Failed, Failure{wholeCluster, "the backup's revocations and SSH keys may not be in force at every gateway: " + err.Error()})
	}
	return report, err
}

func (t *Transfer) eachSaved(ctx context.Context, f folder, names []string, do restoreStep) (Report, error) {
	senders := newSenders()
	return t.inTurns(ctx, f.parentsFirst(names), func(ctx context.Context, name string) (bool, error) {
		m, err := f.latest(name)
		if err != nil {
			return false, err
		}
		to, err := t.remote(m.Name, m.ObjectFormat)
		if err != nil {
			return false, err
		}
		m.Settings.HiddenFromFetch = new(missing(*m.Settings.HiddenFromFetch, []string{types.SliceRefs})) // An earlier release's run may have left it.
		changed, err := do(ctx, restorer{to: to, from: f, saved: m, senders: senders})
		if errors.Is(err, fs.ErrNotExist) {
			if now, _ := f.manifest(name); !slices.Equal(now.files(), m.files()) {
				err = fmt.Errorf("a backup has replaced its bundles meanwhile: %w", errTransient)
			}
		}
		return changed, err
	})
}

type restoreStep func(context.Context, restorer) (changed bool, err error)

// restorer is one attempt to restore one repository.
type restorer struct {
	to      remote
	from    folder
	saved   manifest
	senders *senders
	// prefix or asked is that by which it was selected, if any.
	prefix, asked string
	// replaced says that the cluster's repository has the saved references by now.
	replaced bool
	// present has the references of the cluster's repository, once run has found that it exists.
	present refs
}

// source stands for the saved state, so that another run goes on with the same stage.
func (r restorer) source() string { return fmt.Sprint(r.saved.Generation, r.saved.Version) }

// run makes the cluster's repository like the saved one.
func (r *restorer) run(ctx context.Context) (changed bool, _ error) {
	goal, err := r.from.refs(r.saved)
	if err != nil {
		return false, err
	}
	goal = goal.withoutSlices()
	there, err := r.to.Client.Describe(ctx, r.to.name, types.DescribeRepoParams{Secrets: true, Deleted: true})
	if r.to.generation = there.Generation; (err == nil || absent(err)) && !there.Uncrossed && r.to.pin(there.Summary) != nil {
		return false, errMadeAnew
	} else if err == nil && r.to.Force {
		there, err = r.repeatRename(ctx, there)
	}
	switch {
	case absent(err), there.Uncrossed, there.Purged && r.to.Force:
		if name := presentName(r.saved.Summary); r.asked != "" && r.asked != name { // A backup has come since the name was looked up.
			return false, errRenamedInBackup(r.asked, name)
		}
		return r.replace(ctx, goal, types.Description{Version: there.Version}, fmt.Sprintf("create it, with %d references", len(goal)))
	case err == nil:
		err = r.checkOwner(ctx, there)
	}
	switch {
	case err != nil:
		return false, err
	case there.Purged:
		return false, r.needsForce(errors.New("it was purged in this cluster"), r.saved.Summary)
	case !there.Deleted.IsZero() && !r.to.Force:
		return false, r.needsForce(errors.New("it was deleted in this cluster, where undelete may bring back more"), there.Summary)
	case there.ObjectFormat != r.saved.ObjectFormat:
		return false, fmt.Errorf("the backup is %s, but the cluster's repository is %s: purge that first", r.saved.ObjectFormat, there.ObjectFormat)
	}
	r.leaveOutServers(there)
	had, saved := there.Settings.Stored(), r.saved.Settings.Stored()
	settings := policy.RestoredSettings(&pb.Meta{StorageId: there.Generation, Settings: had}, saved)
	if !settings.EqualVT(saved) {
		r.to.note(r.to.name, "it keeps settings that differ from the backup's, as a restore lifts no restriction: see quorate repo settings")
	}
	if !there.Deleted.IsZero() { // A new repository would destroy it.
		return r.replace(ctx, goal, there, "undelete it, and overwrite whatever differs")
	}
	present, err := r.to.refs(ctx)
	if err != nil {
		return false, err
	}
	r.present, goal, present = present, goal.withoutTablesOf(present), present.withoutTables()
	updates, sameSettings := present.changes(goal), settings.EqualVT(had) && *there.Settings.DefaultBranch == *r.saved.Settings.DefaultBranch
	overwrites := slices.ContainsFunc(present.withoutSlices().changes(goal), func(u update) bool { return u.old != "" })
	switch {
	case len(updates) == 0 && sameSettings: // That overwrites nothing, so it needs no --force.
		return r.replace(ctx, goal, there, "")
	case r.to.Force, there.Head == protocol.RestoringHead && !overwrites:
		return r.replace(ctx, goal, there, "overwrite "+difference(updates, sameSettings))
	}
	return false, r.needsForce(fmt.Errorf("%w in %s", errDiffers, difference(updates, sameSettings)), there.Summary)
}

// replace builds the saved repository aside, and has it take the place of there in one write, which is also a reset.
// What says what that changes. It is empty if there has the references and the settings already.
func (r *restorer) replace(ctx context.Context, goal refs, there types.Description, what string) (changed bool, _ error) {
	there.Settings = r.saved.Settings // It ends with their default branch and landing.
	past, err := r.to.lackedPast(ctx, r.from, r.saved, there)
	if err != nil {
		return false, err
	}
	lacksRewinds, err := r.to.lacksRewinds(ctx, r.from, past, there)
	if err != nil {
		return false, err
	}
	needsStage := what != "" || lacksRewinds
	changed = needsStage || len(past.Landings) > 0 || there.Position < r.saved.Position // Any other jump is not reported as a change.
	if r.to.DryRun {
		err := cmp.Or(r.from.rehearse(ctx, r.saved.withoutPast()), advise(r.from.check(r.saved.pastOnly(), Checked), "a restore can do without it, but then "+doubtsAll))
		if err == nil && changed {
			r.to.note(r.to.name, "would %s", cmp.Or(what, "only raise its positions, or add what the backup remembers of landings and forced pushes"))
		}
		return err == nil && changed, err
	}
	// Even if the backup is the repository's own, another cluster may have served since.
	request := types.ReplaceRequest{
		Version: there.Version, Settings: r.saved.Settings, AfterPosition: r.saved.pastEveryPosition(time.Now()), Names: r.saved.Names,
	}
	// Force is only for a repository that checkOwner has seen. The first owner may make a new one under a free stored name meanwhile.
	request.Force = r.to.Force && there.Generation != 0
	request.Settings.DefaultBranch = new(branches + *r.saved.Settings.DefaultBranch) // A short name may itself start so.
	if protocol.MayBeForkOf(r.to.name, r.saved.ForkOf) {
		request.ForkOf = r.saved.ForkOf
	}
	// A deleted repository cannot be listed, so it may have tables too.
	request.KeepsTables = !there.Deleted.IsZero() || len(r.present) > len(r.present.withoutTables())
	if !needsStage {
		goal = r.present
	} else {
		stage, release, err := r.stage(ctx, goal, there)
		defer release()
		if err == nil && lacksRewinds {
			err = r.to.eachLackedRewinds(ctx, r.from, past, there, stage.rewindsAdder(ctx))
		}
		if err == nil {
			err = stage.addLeftOut(ctx, r.from, past)
		}
		if request.Stage = stage.generation; err != nil {
			return false, err
		}
	}
	if r.present != nil { // It may have been transferred in the minutes that its stage took.
		if err := r.to.requireSame(ctx, there.Summary); err != nil {
			return false, err
		}
	}
	if err = r.to.replace(ctx, goal, request); err != nil {
		return changed && transient(err), err
	}
	r.replaced = true
	if err = r.to.addLandings(ctx, r.from, past); err == nil && past.lost != nil { // There may be too many rows for one write.
		err = fmt.Errorf("its references and settings are restored, but %s, as %v", doubtsAll, past.lost) //nolint:errorlint // A retry would not help.
	}
	return changed, err
}

// stage fills the repository's stage. The caller calls release once the stage has taken effect, or will not.
func (r restorer) stage(ctx context.Context, goal refs, there types.Description) (_ remote, release func(), _ error) {
	keepsStorage := there.Generation != 0 && !there.Purged && !there.Uncrossed
	staysFork := protocol.MayBeForkOf(r.to.name, r.saved.ForkOf) && (!keepsStorage || there.ForkOf != "")
	if staysFork && len(missing(goal.ids(""), r.present.ids(""))) > 0 {
		return r.stageFork(ctx, goal)
	}
	stage, err := r.to.fillStage(ctx, r.source(), goal, r.unbundler(ctx))
	return stage, func() {}, err
}

// perSecond is more entries than a repository makes in a second.
const perSecond = 10_000

// pastEveryPosition returns a position that the saved repository cannot have reached by now, in any cluster.
// That is the time in microseconds, which outruns every repository's writes, so a later restore starts past an earlier one
// whichever backups they took. It also outruns 1,600 reopenings of a repository that was never restored.
func (m manifest) pastEveryPosition(now time.Time) uint64 {
	if clock := uint64(max(now.UnixMicro(), 0)); m.Position < clock {
		return clock
	}
	// This clock is behind, or an earlier release's reopening has put a restored repository ahead of it.
	const clocksDiffer = time.Hour
	age := max(now.Sub(startOf(m.Generation)), 0)
	return m.Position + perSecond*uint64((age+clocksDiffer)/time.Second)
}

var errDiffers = errors.New("it exists, and differs from the backup")

func (r restorer) needsForce(why error, repo types.Summary) error {
	return fmt.Errorf("%w: to overwrite this one alone, give --force and its name, as in `quorate restore SRC %s --force`", why, presentName(repo))
}

func difference(updates []update, sameSettings bool) string {
	switch {
	case sameSettings:
		return naming(updates)
	case len(updates) == 0:
		return "its settings"
	}
	return "its settings and " + naming(updates)
}

// unbundler returns a filler that takes the objects from the saved bundles.
func (r restorer) unbundler(ctx context.Context) filler {
	return func(stage remote, present refs, updates []update) (cleanup []update, _ error) {
		if bundles := r.saved.Bundles; len(bundles) == 1 && bundles[0].Bytes <= stage.SliceBytes && len(updates) <= maxUpdates {
			// Its pack will do as it is.
			err := r.from.readPack(r.saved.Name, bundles[0], func(pack *io.SectionReader) error { return stage.push(ctx, updates, pack) })
			if !errors.Is(err, errOverLimit) && !errors.Is(err, errTooMany) && !errors.Is(err, errDeepDeltas) {
				return nil, err
			}
		}
		err := r.from.withUnbundled(ctx, r.saved, stage.format, func(scratch local) (err error) {
			cleanup, err = scratch.filler(ctx)(stage, present, updates)
			return err
		})
		return cleanup, err
	}
}
