package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

const erasePoll = 250 * time.Millisecond

// Erasure is a leak to get rid of.
type Erasure struct {
	Repo string
	// Objects are the ids that must be gone.
	Objects []string
	// Backups are folders to look in. They are not changed.
	Backups []string
	// Timeout bounds the wait for the nodes.
	Timeout time.Duration
	// family has the stored name, under which backups have the repository, and the relatives that its name does not show.
	family types.Relatives
}

// Copy is a place that has, or may have, what was to be erased.
type Copy struct {
	Where string `json:"where"`
	Why   string `json:"why"`
}

// Erase prunes a repository unless it is purged, waits until every replica has destroyed the objects, and returns the copies that remain.
func (t *Transfer) Erase(ctx context.Context, e Erasure) ([]Copy, error) {
	for _, dir := range e.Backups { // A wrong folder is refused before anything is destroyed.
		if err := t.requireBackup(ctx, dir); err != nil {
			return nil, err
		}
	}
	before, err := t.Client.Remains(ctx, e.Repo, types.ShowRemainsParams{Object: e.Objects})
	if absent(err) { // A first import or a restore that has failed leaves only a stage.
		before, err = t.Client.Remains(ctx, protocol.StageOf(e.Repo), types.ShowRemainsParams{Object: e.Objects})
	}
	if err != nil {
		return nil, err
	}
	for _, id := range e.Objects {
		if !slices.ContainsFunc(before.Nodes, func(n types.NodeRemains) bool { return slices.Contains(n.Objects, strings.ToLower(id)) }) {
			fmt.Fprintf(t.Progress, "No replica serves %s. Unless it was pruned before, check the id.\n", id)
		}
	}
	if err := t.prune(ctx, e.Repo, e.Objects); err != nil {
		return nil, err
	}
	remains, err := t.awaitErasure(ctx, e)
	if err != nil && !absent(err) {
		return nil, err
	}
	// The prune has also purged the stage, which an import or a restore may have left.
	staged, err := t.awaitErasure(ctx, Erasure{Repo: protocol.StageOf(e.Repo), Timeout: e.Timeout})
	if err != nil && !absent(err) {
		return nil, err
	}
	if e.family, err = t.Client.ListRelatives(ctx, e.Repo); err != nil {
		return nil, err
	}
	orphaned, err := t.eraseOrphanedStage(ctx, e)
	if err != nil {
		return nil, err
	}
	// No replica names a pack from before the prune any more, so those that gateways keep find no new reader, and lose those that they have.
	if err := wake.After(ctx, 2*types.GatewayRecheck+types.GatewayPackIdle+erasePoll); err != nil {
		return nil, err
	}
	copies, err := t.inRelatives(ctx, e)
	for _, n := range slices.Concat(remains.Nodes, staged.Nodes, orphaned.Nodes) {
		copies = append(copies, slices.DeleteFunc(onNode(n), func(c Copy) bool { return slices.Contains(copies, c) })...)
	}
	var saved []types.LFSStored
	for _, dir := range e.Backups {
		found, files, failure := t.inBackup(ctx, dir, e)
		copies, saved, err = append(copies, found...), append(saved, files...), errors.Join(err, failure)
	}
	err = errors.Join(err, t.eraseLFS(ctx, e))
	files, failure := t.lfsCopies(ctx, e, saved)
	return append(copies, files...), errors.Join(err, failure)
}

// eraseOrphanedStage destroys what a failed import has left under a name that another repository has since been renamed to.
// The name then leads to that one's stage, so only stored names reach it.
func (t *Transfer) eraseOrphanedStage(ctx context.Context, e Erasure) (types.Remains, error) {
	if e.family.StoredName == e.Repo {
		return types.Remains{}, nil
	}
	ctx = client.WithStoredNames(ctx, true)
	if err := t.Client.DropStage(ctx, e.Repo); err != nil && !absent(err) {
		return types.Remains{}, err
	}
	remains, err := t.awaitErasure(ctx, Erasure{Repo: protocol.StageOf(e.Repo), Timeout: e.Timeout})
	if absent(err) {
		err = nil
	}
	return remains, err
}

// prune leaves a purged repository as it is.
func (t *Transfer) prune(ctx context.Context, repo string, erased []string) error {
	if err := t.Client.Prune(ctx, repo, client.Erasing(erased)); !absent(err) {
		return err
	}
	deleted, err := t.list(ctx, repo, true)
	if tombstone, listed := deleted[repo]; err == nil && listed && !tombstone.Purged {
		err = errors.New("the repository is deleted, and keeps all that it held: undelete it or purge it, and run this again")
	}
	return err
}

// awaitErasure waits for every replica, and for the other nodes that answer. It returns the last that it heard.
func (t *Transfer) awaitErasure(ctx context.Context, e Erasure) (types.Remains, error) {
	for end, told := time.Now().Add(e.Timeout), time.Now(); ; {
		remains, err := t.Client.Remains(ctx, e.Repo, types.ShowRemainsParams{Object: e.Objects})
		var awaited []string
		for _, n := range remains.Nodes {
			if n.State != types.Erased && (n.Replica || n.State != types.Down) {
				awaited = append(awaited, n.Node+" is "+n.State)
			}
		}
		if len(awaited) == 0 && !transient(err) || time.Now().After(end) {
			return remains, err
		}
		if err == nil && time.Since(told) > progressGap {
			fmt.Fprintf(t.Progress, "Waiting: %s.\n", strings.Join(awaited, ", "))
			told = time.Now()
		}
		if err := wake.After(ctx, erasePoll); err != nil {
			return remains, err
		}
	}
}

func onNode(n types.NodeRemains) (copies []Copy) {
	switch {
	case n.Removed:
		return []Copy{{n.Node, fmt.Sprintf("it was removed, and its disk may have the objects: wipe that and run `quorate nodes remove %s --wiped`, "+
			"or run `quorate nodes undrain %[1]s` and start it, and it erases whatever it has", n.Node)}}
	case n.State == types.Down:
		return []Copy{{n.Node, "it does not answer; it erases whatever it has when it returns"}}
	case n.State != types.Erased:
		return []Copy{{n.Node, "it has not finished"}}
	}
	for _, id := range n.Objects {
		copies = append(copies, Copy{n.Node, id + " is kept because a reference reaches it, perhaps a tag or a hidden one: rewrite or delete that, and run this again"})
	}
	for _, dir := range n.Quarantined {
		copies = append(copies, Copy{n.Node + ":" + dir, "this copy was set aside: delete the folder"})
	}
	return copies
}

// inRelatives looks for the objects in the repositories whose names differ only after ~, which are each other's forks.
func (t *Transfer) inRelatives(ctx context.Context, e Erasure) (copies []Copy, _ error) {
	if copies = []Copy{}; e.family.Others {
		copies = append(copies, Copy{"forks of other owners, or stages that failed runs have left", "this token may not look in them"})
	}
	root := protocol.FamilyOf(e.Repo)
	live, liveErr := t.listForks(ctx, root, false)
	relatives, err := t.listForks(ctx, root, true)
	err = cmp.Or(liveErr, err)
	if client.Status(err) == http.StatusForbidden {
		return []Copy{{root + "~*", "this token may not look in forks"}}, nil
	} else if err != nil {
		return nil, err
	}
	maps.Copy(relatives, live)
	relatives[root] = types.Summary{}
	for _, name := range e.family.Names {
		relatives[name] = types.Summary{}
	}
	delete(relatives, e.Repo)
	for _, name := range slices.Sorted(maps.Keys(relatives)) {
		holder := "this related repository"
		found, err := t.holdsAny(ctx, name, e.Objects)
		if err == nil && !found {
			holder = "the stage of this related repository"
			found, err = t.holdsAny(ctx, protocol.StageOf(name), e.Objects)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		} else if found {
			copies = append(copies, Copy{name, holder + " has the objects too: erase them there"})
		}
	}
	for _, name := range e.family.Staged {
		found, err := t.holdsAny(client.WithStoredNames(ctx, true), protocol.StageOf(name), e.Objects)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		} else if found && !slices.ContainsFunc(copies, func(c Copy) bool { return c.Where == name }) {
			copies = append(copies, Copy{name, "an import or a restore under this name has failed, and its stage has the objects too: erase them there"})
		}
	}
	return copies, nil
}

// listForks lists the names of a family but its first. The longest name leaves room for none, and a listing would refuse that prefix.
func (t *Transfer) listForks(ctx context.Context, family string, deleted bool) (map[string]types.Summary, error) {
	if len(family) == protocol.MaxRepoNameBytes {
		return map[string]types.Summary{}, nil
	}
	return t.list(ctx, family+"~", deleted)
}

func (t *Transfer) holdsAny(ctx context.Context, repo string, objects []string) (bool, error) {
	remains, err := t.Client.Remains(ctx, repo, types.ShowRemainsParams{Object: objects})
	if absent(err) || client.Status(err) == http.StatusBadRequest { // Its objects are of another format.
		return false, nil
	}
	return slices.ContainsFunc(remains.Nodes, func(n types.NodeRemains) bool { return len(n.Objects) > 0 }), err
}
