package model_test

// This file has the steps that customers take. Each goes through any gateway of either region, and ends with the checks.

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// enter records a step, and returns the gateway that it goes through.
func (w *world) enter(format string, args ...any) gateway {
	g := pick(w.choices, w.gateways)
	w.begin("%s: %s", g, fmt.Sprintf(format, args...))
	return g
}

// admit makes a change to the model if the cluster has accepted it. Only a tenant's limit may have refused it, and only if it
// may not fit. If it adds to a tenant and surely does not fit, it must have been refused.
func (w *world) admit(a answer, tenant string, change func(*state)) bool {
	w.t.Helper()
	next := w.clone()
	change(next)
	_, mostBefore := w.paidFiles(tenant)
	fewest, most := next.paidFiles(tenant)
	repos := len(next.listing(tenant, false))
	tooMany := repos > maxRepos && repos > len(w.listing(tenant, false))
	if a.full() {
		w.note("full")
		require.True(w.t, tooMany || most > maxFiles, "%s has room for %d repositories with %d files: %s", tenant, repos, most, a)
		return false
	}
	require.True(w.t, a.ok(), "refused: %s", a)
	require.False(w.t, tooMany, "%s has passed its limit, with %d repositories", tenant, repos)
	require.False(w.t, fewest > max(maxFiles, mostBefore), "%s has passed its limit, with %d files", tenant, fewest)
	change(w.state)
	return true
}

// refused requires that a step has failed for the name that it asked for. The checks then show that it has changed nothing.
func (w *world) refused(a answer) {
	w.t.Helper()
	w.note("%d", a.status)
	require.True(w.t, a.status == http.StatusConflict || a.full(), "the name is taken: %s", a)
}

func decode[T any](w *world, a answer) (body T) {
	w.t.Helper()
	require.True(w.t, a.ok(), "%s", a)
	require.NoError(w.t, json.Unmarshal([]byte(a.body), &body), a.body)
	return body
}

func (w *world) create(name string) {
	g := w.enter("create %s", name)
	switch a, r := w.api(g, tenantOf(name), "PUT "+name, ""), w.holder(name); {
	case r == nil:
		w.admit(a, tenantOf(name), func(s *state) { s.add(name) })
	case r.name == name && !r.deleted && a.status == http.StatusOK:
		w.note("exists")
	default:
		w.refused(a)
	}
	w.check(name)
}

func (w *world) fork(address, name string) {
	g, parent := w.enter("fork %s as %s", address, name), w.holder(address)
	switch a, r := w.api(g, broker, "PUT "+name, fmt.Sprintf(`{"fork_of": %q}`, address)), w.holder(name); {
	case r == nil:
		forked := w.admit(a, tenantOf(name), func(s *state) {
			r := s.add(name)
			r.parent, r.isFork, r.answersForInherited = parent.id, true, parent.answersForInherited
			r.refs, r.seen = maps.Clone(parent.refs), parent.reached()
			for f, how := range parent.files {
				r.files[f] = min(how, inherited)
			}
		})
		if forked {
			w.learnStoredName(g, name)
		}
	case r == parent && a.status == http.StatusBadRequest:
		w.note("its own name")
	case r.name == name && !r.deleted && r.isFork && r.family() == parent.family() && a.status == http.StatusOK:
		w.note("exists")
	default:
		w.refused(a)
	}
	w.check(name)
}

// learnStoredName is for a new fork, whose stored name the cluster may have drawn.
func (w *world) learnStoredName(g gateway, name string) {
	g = gateway{w.primary, g.index, "the primary"}
	if stored := decode[types.Repo](w, w.api(g, operator, "GET "+name, "")).StoredName; stored != "" {
		w.holder(name).stored = stored
	}
}

// pushNew pushes a new commit. As Git LFS does, it first uploads the file, if there is to be one.
func (w *world) pushNew(address, ref string, parent *commit, withFile bool) {
	var f *file
	if withFile {
		if f = w.newFile(); !w.upload(address, f) {
			f = nil
		}
	}
	w.push(address, ref, w.newCommit(parent, f))
}

// push forces a reference to tip, or deletes it if that is nil.
func (w *world) push(address, ref string, tip *commit) {
	g, r := w.enter("push %v to %s of %s", tip, ref, address), w.holder(address)
	refspec := ":" + ref
	if tip != nil {
		refspec = "+" + tip.id + refspec
		w.known[r.owner()][tip.id] = true // Its webhook is told of a push that is then refused.
	}
	a := w.git(func() ([]byte, error) {
		return w.work.Try(nil, "push", "--porcelain", g.RemoteAs(w.tokens[r.owner()], g.index, address), refspec)
	})
	require.False(w.t, tip == nil && a.full(), "a tenant that is full can still delete references")
	w.admit(a, r.owner(), func(s *state) { s.repos[r.id].point(ref, tip) })
	w.check(address)
}

// bring sets a repository's topic to another's main, as for a pull request. The files come too.
func (w *world) bring(r, from *repo) {
	tip, old := from.refs[branches[0]], strings.Repeat("0", 40)
	if tip == nil || r == from {
		return
	} else if present := r.refs[branches[1]]; present != nil {
		old = present.id
	}
	g := w.enter("bring %s from %s to %s", tip, from.name, r.name)
	brought := set[*file]{}
	for c := tip; c != nil; c = c.parent {
		if w.known[r.owner()][c.id] = true; c.file != nil && r.files[c.file] <= dropped {
			brought[c.file] = true
		}
	}
	update := fmt.Sprintf(`{"from": %q, "updates": [{"ref": %q, "old": %q, "new": %q}]}`, from.name, branches[1], old, tip.id)
	a := w.api(g, broker, "POST "+r.name+"/-/refs", update)
	if a.repeated && a.status == http.StatusConflict {
		a.status = http.StatusOK
	}
	applied := w.admit(a, r.owner(), func(s *state) {
		s.repos[r.id].point(branches[1], tip)
		for f := range brought {
			s.repos[r.id].files[f] = kept
		}
	})
	if !applied { // The files come first, and stay.
		for f := range brought {
			if w.lfs(g, operator, r.name, "GET objects/"+f.id, "").ok() {
				r.files[f] = kept
			}
		}
	}
	w.check(r.name)
}

func (w *world) upload(address string, f *file) bool {
	g, r := w.enter("upload %s to %s", f, address), w.holder(address)
	a := w.lfs(g, r.owner(), address, "PUT objects/"+f.id, f.contents)
	taken := w.admit(a, r.owner(), func(s *state) { s.repos[r.id].files[f] = uploaded })
	w.check(address)
	return taken
}

// lock takes the lock of a path, or gives it up if it is taken.
func (w *world) lock(address, path string) {
	g, r := w.enter("lock or unlock %s in %s", path, address), w.holder(address)
	if id := w.locksAt(g, r.owner(), address)[path]; id != "" {
		a := w.lfs(g, r.owner(), address, "POST locks/"+id+"/unlock", `{"force": true}`)
		require.True(w.t, a.ok() || a.repeated, "%s", a)
		delete(r.locks, path)
	} else if a := w.lfs(g, r.owner(), address, "POST locks", fmt.Sprintf(`{"path": %q}`, path)); a.repeated && a.status == http.StatusConflict {
		r.locks[path] = true
	} else {
		w.admit(a, r.owner(), func(s *state) { s.repos[r.id].locks[path] = true })
	}
	w.check(address)
}

func (w *world) rename(r *repo, name string) {
	g := w.enter("rename %s to %s", r.name, name)
	a := w.api(g, broker, "POST "+r.name+"/-/rename", fmt.Sprintf(`{"name": %q}`, name))
	if holder := w.holder(name); holder != nil && holder != r {
		w.refused(a)
	} else {
		require.False(w.t, a.full() && tenantOf(name) == r.owner(), "a rename within a tenant adds nothing: %s", a)
		w.admit(a, tenantOf(name), func(s *state) {
			r := s.repos[r.id]
			r.former = slices.DeleteFunc(append(r.former, r.name), func(old string) bool { return old == name })
			r.name = name
		})
	}
	w.check(name)
}

func (w *world) setWebhooks(r *repo) {
	g := w.enter("point the webhooks of %s to its owner's server", r.name)
	hook := fmt.Sprintf(`{"url": %q, "secret": %q}`, w.webhooks[r.owner()].url, harness.HookSecret)
	a := w.api(g, r.owner(), "PATCH "+r.name+"/-/settings", fmt.Sprintf(`{"pre_receive": %s, "post_receive": %[1]s}`, hook))
	require.True(w.t, a.ok(), "%s", a)
	w.check(r.name)
}

// stage leaves a commit in a repository's stage, as an import does that is interrupted.
func (w *world) stage(r *repo) {
	g, tip := w.enter("leave a stage at %s", r.name), w.newCommit(nil, nil)
	w.known[r.owner()][tip.id] = true
	a := w.api(g, r.owner(), "PUT "+r.name+"/-/stage", fmt.Sprintf(`{"source": %q}`, tip))
	if a.ok() {
		a = w.git(func() ([]byte, error) {
			return w.work.Try(nil, "-c", "http.extraHeader="+types.TransferHeader+": "+types.TransferAsImport, "push", "--porcelain",
				g.RemoteAs(w.tokens[r.owner()], g.index, r.name+"~@"), "+"+tip.id+":"+branches[0])
		})
	}
	w.admit(a, r.owner(), func(*state) {})
	w.check(r.name)
}

func (w *world) delete(r *repo) {
	a := w.api(w.enter("delete %s", r.name), r.owner(), "DELETE "+r.name, "")
	require.True(w.t, a.ok() || a.repeated, "%s", a)
	r.deleted = true
	w.check(r.name)
}

func (w *world) undelete(r *repo) {
	if !r.deleted {
		return
	}
	a := w.api(w.enter("undelete %s", r.name), r.owner(), "POST "+r.name+"/-/undelete", "")
	w.admit(a, r.owner(), func(s *state) { s.repos[r.id].deleted, s.repos[r.id].generation = false, s.next() })
	w.check(r.name)
}

func (w *world) purge(r *repo) {
	a := w.api(w.enter("purge %s", r.name), r.owner(), "POST "+r.name+"/-/purge", "")
	require.True(w.t, a.ok() || a.repeated, "%s", a)
	w.state.purge(r)
	w.check(w.relatives(r)...)
}

func (w *world) prune(r *repo) {
	a := w.api(w.enter("prune %s", r.name), r.owner(), "POST "+r.name+"/-/prune", "")
	require.True(w.t, a.ok(), "%s", a)
	w.state.prune(r)
	w.check(w.relatives(r)...)
}

// relatives returns the names of those that share its family's packs and files.
func (w *world) relatives(of *repo) (found []string) {
	for _, r := range w.all() {
		if r.family() == of.family() {
			found = append(found, r.name)
		}
	}
	return found
}
