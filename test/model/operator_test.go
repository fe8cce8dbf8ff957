package model_test

// This file has the operator's steps, apart from backups and restores.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// failed notes why a command has, and reports that.
func (w *world) failed(result harness.Result) bool {
	if result.Code != 0 {
		said := strings.ReplaceAll(result.Stdout+result.Stderr, filepath.Dir(w.backups), "")
		w.note("%.500s", strings.Join(strings.Fields(said), " "))
	}
	return result.Code != 0
}

// importInto forces a repository to have one branch, and creates it if need be.
func (w *world) importInto(name string, tip *commit) {
	w.begin("import %s, with %v, into %s", tip, tip.file, name)
	refs, r := map[string]*commit{branches[0]: tip}, w.holder(name)
	failed := w.failed(w.command(w.primary, "import", name, w.source(refs), "--force"))
	require.Equal(w.t, r != nil && (r.name != name || r.deleted), failed, "it fails just at an old address and at a deleted repository")
	if !failed {
		if r == nil {
			r = w.add(name)
		}
		r.refs = refs
		maps.Copy(r.seen, r.reached())
		for f := range r.needed() {
			if r.files[f] <= dropped {
				r.files[f] = uploaded
			}
		}
	}
	w.check(name)
}

// erase is for a commit that no reference of the repository leads to.
func (w *world) erase(r *repo, c *commit) {
	w.begin("erase what %s has, with %v, from %s", c, c.file, r.name)
	result := w.command(w.primary, "repo", "erase", r.name, c.secret, "--yes")
	w.state.prune(r)
	var seen, reached bool
	for _, relative := range w.all() {
		if relative != r && relative.family() == r.family() {
			seen, reached = seen || relative.seen[c], reached || relative.reached()[c]
		}
	}
	if w.failed(result) {
		// It names the files of Git LFS that no reference leads to, and deletes none while two regions share the store.
		require.True(w.t, seen || strings.Contains(result.Stdout+result.Stderr, "LFS"), "no relative has it")
	} else {
		require.False(w.t, reached, "erase has exited 0, and a relative has the secret")
		if c.file != nil {
			delete(r.files, c.file)
		}
	}
	reader := gittest.New(w.t, git.SHA1)
	a := w.git(func() ([]byte, error) { return reader.Try(nil, "fetch", w.primary.Remote(0, r.name), c.id) })
	require.False(w.t, a.ok(), "%s can still be fetched", c)
	w.check(w.relatives(r)...)
}

// refill gives one of east's nodes an empty disk.
func (w *world) refill(node string) {
	w.begin("refill east's %s", node)
	awaitHealth(w.east)
	w.east.Kill(node)
	data := w.east.Process(node).Data
	require.NoError(w.t, errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700)))
	w.east.Up()
	awaitHealth(w.east)
	w.command(w.east, "verify").OK(w.t)
	w.check(names...)
}

// without takes some steps while one of east's nodes is dead. It checks as soon as that is back, and so still behind.
func (w *world) without(node string, steps func()) {
	w.begin("kill east's %s", node)
	awaitHealth(w.east)
	w.east.Kill(node)
	steps()
	w.begin("start east's %s", node)
	w.east.Start(node)
	w.check()
	awaitHealth(w.east)
}

// promote repeats the command, as that refuses to begin until both regions are well.
func (w *world) promote(flags ...string) {
	w.patiently(func() error {
		if result := w.follower.Try(append([]string{"promote"}, flags...)...); result.Code != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	w.primary, w.follower = w.follower, w.primary
}

func (w *world) switchRegions() {
	w.begin("switch regions")
	w.promote()
	w.check(names...)
}

// failOver cuts the follower off, takes some steps, and promotes it by force. The model goes back to before those steps.
// When the old primary returns, it must keep their pushes in unsent forks, and from whoever had no right to them.
func (w *world) failOver(lostSteps func()) {
	w.begin("cut the follower off")
	w.awaitFollower()
	crossed, all := w.clone(), w.gateways
	w.follower.Kill(gatewayNames...)
	w.gateways = slices.DeleteFunc(slices.Clone(all), func(g gateway) bool { return g.Cluster != w.primary })
	before := len(w.commits)
	lostSteps()

	w.begin("lose the primary, promote the follower, and bring the old primary back")
	lost := w.state
	w.state, w.gateways, crossed.last = crossed, all, lost.last
	w.primary.Kill(gatewayNames...)
	w.follower.Start(gatewayNames...)
	w.promote("--accept-loss")
	w.primary.Up()
	w.follower.Up()
	awaitHealth(w.follower)
	rescued := w.rescue()
	for _, r := range lost.all() {
		for ref, tip := range r.refs {
			require.True(w.t, tip.number <= before || rescued[ref+" "+tip.id], "no unsent fork has %s, which %s of %s had", tip, ref, r.name)
		}
	}
	w.check(names...)
}

// rescue reads and purges the follower's unsent forks. It returns their references, each with its value.
func (w *world) rescue() set[string] {
	var list types.UnsentList
	w.patiently(func() (err error) {
		list, err = w.follower.API.ListUnsent(w.t.Context())
		return err
	})
	rescued, g := set[string]{}, gateway{w.follower, 0, "the old primary"}
	for _, unsent := range list.Unsent {
		w.note("%s", unsent.KeptIn)
		for ref, id := range w.advertised(w.call(g, operator, advertisement(unsent.KeptIn), "")) {
			rescued[ref+" "+id] = true
		}
		for _, tenant := range tenants {
			w.call(g, tenant, advertisement(unsent.KeptIn), "")
			w.api(g, tenant, "GET "+unsent.KeptIn+"/-/events", "")
			w.call(g, tenant, "GET api/v1/regions/unsent", "")
		}
		w.command(w.follower, "repo", "purge", unsent.KeptIn, "--yes").OK(w.t)
	}
	return rescued
}

// awaitFollower returns once the follower has copied every step.
func (w *world) awaitFollower() {
	g := gateway{w.follower, 0, "the follower"}
	w.awaitListing(g, false, w.listing("", false))
	w.awaitListing(g, true, w.listing("", true))
	for _, r := range w.live() { // It catches up before it serves a read.
		w.checkOwner(g, r, r.name)
	}
	awaitHealth(w.follower)
}

func (w *world) awaitListing(g gateway, deleted bool, want []string) {
	w.patiently(func() error {
		if got := w.listed(g, operator, "", deleted); !slices.Equal(got, want) {
			return fmt.Errorf("%s lists %v for %v", g, got, want)
		}
		return nil
	})
}
