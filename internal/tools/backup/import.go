package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/client"
)

// Import makes a repository like source, which is a URL or a path. If source
// is a folder of repositories, each goes under name, which may then be empty.
func (t *Transfer) Import(ctx context.Context, name, source string) (Report, error) {
	sources, unread := map[string]string{name: source}, []Failure(nil)
	if info, err := os.Stat(source); err == nil && info.IsDir() && gitDir(source) == "" {
		sources, unread, err = t.findRepos(ctx, name, source)
		if err != nil {
			return Report{}, err
		}
	} else if name == "" {
		return Report{}, errors.New("that is not a folder of repositories: to import one repository, give NAME and then URL_OR_PATH")
	}
	report, err := t.each(ctx, slices.Sorted(maps.Keys(sources)), func(ctx context.Context, name string) (bool, error) {
		i := &importer{remote: remote{Transfer: t, name: name}}
		err := i.run(ctx, sources[name])
		if errors.Is(err, errNeedsClone) {
			i = &importer{remote: i.remote, clones: true, changed: i.changed}
			err = i.run(ctx, sources[name])
		}
		return i.changed, err
	})
	report.Failed = append(report.Failed, unread...)
	return report, err
}

// importer is one attempt to import one repository.
type importer struct {
	remote
	// there, head and present are the cluster's. Head is empty if the repository is to be made whole.
	there   types.Description
	head    string
	present refs
	// clones says that a source which is a URL is to be cloned whole.
	clones  bool
	changed bool
	// pointers are those of a whole clone of a URL, if cloned is set.
	pointers []git.LFSPointer
	cloned   bool
}

// errNeedsClone says that an import of only what is new has failed, where one with the whole history may not.
var errNeedsClone = errors.New("the whole history is needed")

func (i *importer) run(ctx context.Context, source string) error {
	if err := i.look(ctx); err != nil {
		return err
	}
	dir := gitDir(source)
	if dir == "" {
		return i.withOrigin(ctx, source, func(o origin) error {
			if err := i.fetch(ctx, o); err != nil {
				return err
			}
			return i.fetchLFS(ctx, o)
		})
	}
	from := openLocal(dir)
	goal, err := from.contents(ctx)
	if err == nil {
		err = i.copy(ctx, from, goal)
	}
	if err == nil {
		err = i.importLFS(ctx, from, goal.refs.withoutSlices())
	}
	if err != nil {
		return err
	}
	return i.noteHookScripts(ctx, from)
}

// copy makes the repository like one that has the whole history.
func (i *importer) copy(ctx context.Context, from local, goal contents) error {
	if err := goal.refs.checkImportable(); err != nil {
		return err
	}
	if goal.refs = goal.refs.withoutSlices().withoutTables(); i.head == "" {
		return i.create(ctx, from, goal)
	}
	return i.mirror(ctx, from, goal)
}

// fetch imports from a URL.
func (i *importer) fetch(ctx context.Context, o origin) error {
	if len(i.present) == 0 || i.clones {
		return o.withClone(ctx, func(from local) error {
			goal, err := from.contents(ctx)
			if err == nil && len(goal.refs) == 0 {
				goal.format, err = o.format(ctx)
			}
			if err == nil {
				err = i.copy(ctx, from, goal)
			}
			if i.cloned = err == nil; i.cloned {
				i.pointers, err = from.lfsPointers(ctx, goal.refs.withoutSlices().ids(""))
			}
			return err
		})
	}
	listed, err := o.list(ctx)
	listed.head = cmp.Or(listed.head, i.head)
	listed.refs = listed.refs.withoutSlices().withoutTables()
	if err != nil {
		return err
	} else if listed.head == i.head && maps.Equal(listed.refs, i.present) {
		return nil
	}
	if err := listed.refs.checkImportable(); err != nil {
		return err
	}
	listed.format = i.format
	// This fails if the source is shallow or of another format, or was forced since it was listed. A clone says which, or succeeds.
	err = o.withNews(ctx, i.remote, i.present, listed, func(from local) error { return i.mirror(ctx, from, listed) })
	if err != nil && !transient(err) && !errors.Is(err, errUndoes) && !errors.Is(err, errMadeAnew) && ctx.Err() == nil {
		fmt.Fprintf(i.Progress, "%s: cloning the whole source, as fetching only what is new ended with: %v\n", i.name, err)
		return errNeedsClone
	}
	return err
}

// look reads the cluster's repository.
func (i *importer) look(ctx context.Context) (err error) {
	i.there, err = i.resolve(ctx, i.name)
	i.generation = i.there.Generation
	switch {
	case (err == nil || absent(err)) && i.pin(i.there.Summary) != nil:
		return errMadeAnew
	case absent(err), i.there.Purged:
		i.there.Settings = types.SettingsOf(&pb.Meta{})
		return nil
	case err != nil:
		return err
	case !i.there.Deleted.IsZero():
		return errors.New("a deleted repository has this name: bring it back with `quorate repo undelete`, or free the name with `quorate repo purge`")
	case i.there.Head == protocol.RestoringHead && !i.Force:
		return fmt.Errorf("its restore has not finished, or its first import: run quorate restore again, or %w it", errUndoes)
	case i.there.Head == protocol.RestoringHead:
		return nil
	}
	// HEAD may be at the source's branch only for want of the default one, which this import may bring.
	i.head = branches + types.UnescapeRef(*i.there.Settings.DefaultBranch)
	if i.format, err = parseFormat(i.there.ObjectFormat); err == nil {
		i.present, err = i.refs(ctx)
		i.present = i.present.withoutTables()
	}
	return err
}

// create builds the repository aside, so that it appears whole, with its hidden references hidden.
func (i *importer) create(ctx context.Context, from local, goal contents) error {
	fetch, push, err := from.hideRules(ctx)
	if err != nil {
		return err
	}
	settings := i.hiding(fetch, push, goal.refs)(i.there.Settings)
	if goal.head != "" {
		settings.DefaultBranch = new(types.EscapeRef(goal.head))
	}
	i.format = goal.format
	tell, stop := i.beginSurvey(ctx, from, goal.refs.ids(""), nil)
	defer stop()
	stage, err := i.fillStage(ctx, anySource, goal.refs, from.filler(ctx))
	if err == nil {
		request := types.ReplaceRequest{Stage: stage.generation, Version: i.there.Version, Settings: settings}
		request.KeepsTables = i.there.Head == protocol.RestoringHead
		err = i.replace(ctx, goal.refs, request)
	}
	if err != nil {
		return err
	}
	i.changed = true
	return tell()
}

// mirror makes a repository that exists like from, and then compares the two.
func (i *importer) mirror(ctx context.Context, from local, goal contents) error {
	if goal.format != i.format {
		return fmt.Errorf("the source is %s, but the cluster's repository is %s", goal.format, i.format)
	}
	updates := i.present.changes(goal.refs)
	if err := i.requireRelated(ctx, from, goal.refs, updates); err != nil {
		return err
	}
	refusal := i.spareOthers(ctx, from, updates, goal.head)
	if err := errors.Join(refusal, i.hide(ctx, from, goal.refs, refusal != nil)); err != nil {
		return err
	}
	tell, stop := i.beginSurvey(ctx, from, newValues(updates), i.present.ids(""))
	defer stop()
	// HEAD moves first, because its branch cannot be deleted. If the source's HEAD names a branch that is to go, it comes back to that last.
	head := cmp.Or(goal.head, i.head)
	meanwhile := head
	if i.present[head] != "" && goal.refs[head] == "" {
		meanwhile = protocol.HeadAmong(&pb.Meta{Head: noBranch}, goal.refs.names())
	}
	if err := i.moveHead(ctx, meanwhile); err != nil || len(updates) == 0 {
		return err
	}
	i.changed = true
	if err := i.send(ctx, from, i.present.ids(""), goal.refs, updates, maxUpdates); err != nil {
		return errors.Join(err, i.moveHead(ctx, head))
	}
	if err := i.moveHead(ctx, head); err != nil {
		return err
	}
	if err := i.compare(ctx, goal.refs); err != nil {
		return err
	}
	return tell()
}

// noBranch is the default branch while the last one is deleted.
const noBranch = branches + "quorate-import-in-progress"

var errHeadMoved = fmt.Errorf("its default branch was changed meanwhile: %w that", errUndoes)

// moveHead spares a default branch that someone has set since this attempt began.
// The replicas do not compare HEAD, so it looks before its write, and again after.
func (i *importer) moveHead(ctx context.Context, head string) error {
	if head == i.head {
		return nil
	}
	set := func(head string, headers ...client.Header) error {
		_, err := i.Client.Configure(ctx, i.name, types.Settings{DefaultBranch: new(types.EscapeRef(head))}, append(headers, i.sameGeneration())...)
		return err
	}
	var others writes
	look := func() (err error) {
		if !i.Force {
			others, err = i.othersWrites(ctx, i.there.Position)
		}
		return err
	}
	if err := look(); err != nil || others.head != "" && others.head != head {
		return cmp.Or(err, errHeadMoved)
	}
	if err := set(head); err != nil {
		return err
	}
	i.head, i.changed = head, true
	if err := retry(ctx, look); err != nil || others.head == "" || others.head == head {
		return err
	}
	if others.movedHead { // Theirs came last.
		return errHeadMoved
	}
	// It is set as a client would, so that the next import spares it too.
	if err := retry(ctx, func() error { return set(others.head, asClient) }); err != nil {
		return fmt.Errorf("its default branch was set to %s meanwhile, and could not be put back: %w", types.EscapeRef(others.head), err)
	}
	return errHeadMoved
}

// compare requires the cluster's references to be goal.
func (r remote) compare(ctx context.Context, goal refs) error {
	present, err := r.refs(ctx)
	if differences := present.withoutTables().changes(goal.withoutTables()); err == nil && len(differences) > 0 {
		return fmt.Errorf("changed in the cluster meanwhile: %s", naming(differences))
	}
	return err
}
