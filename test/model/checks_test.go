package model_test

// This file compares the clusters with the model.

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

// check asks about every name, as each tenant, at some gateway. It also downloads all that the touched names have.
func (w *world) check(touched ...string) {
	for _, r := range w.repos {
		for c := range r.seen {
			w.known[r.owner()][c.id] = true
		}
	}
	for _, name := range names {
		g, r := pick(w.samples, w.gateways), w.holder(name)
		for _, tenant := range tenants {
			if r != nil && !r.deleted && r.owner() == tenant {
				w.checkOwner(g, r, name)
			} else {
				w.checkStranger(g, tenant, name)
			}
			w.call(g, tenant, advertisement(name+"~@"), "") // Whoever reads a stage gets only what it has a right to.
		}
		if r != nil && !r.deleted && slices.Contains(touched, name) {
			w.checkContents(g, r, name)
		}
	}
	g := gateway{w.primary, w.samples.IntN(len(w.primary.URLs)), "the primary"} // A follower's listings and counts may lag.
	for _, tenant := range tenants {
		for _, deleted := range []bool{false, true} {
			require.Equal(w.t, w.listing(tenant, deleted), w.listed(g, tenant, tenant, deleted), "the listing, with deleted=%v", deleted)
		}
		w.checkCount(g, tenant)
		w.requireKnown(tenant, w.webhooks[tenant].told(), "its webhook")
	}
}

var objectID = regexp.MustCompile(`[0-9a-f]{40,}`)

// requireKnown requires that a tenant has had a right to each commit that a text names.
func (w *world) requireKnown(who, text, where string) {
	w.t.Helper()
	if w.known[who] == nil || len(text) == fileBytes {
		return
	}
	for _, digits := range objectID.FindAllString(text, -1) {
		id := digits[len(digits)-40:] // Git's protocol puts a length before it.
		require.True(w.t, w.commits[id] == nil || w.known[who][id], "%s has learnt of %v from %s: %.1000q", who, w.commits[id], where, text)
	}
}

func advertisement(address string) string {
	return "GET " + address + ".git/info/refs?service=git-upload-pack"
}

var advertisedBranch = regexp.MustCompile(`([0-9a-f]{40}) (refs/heads/\w+)`)

func (w *world) advertised(a answer) map[string]string {
	w.t.Helper()
	require.True(w.t, a.ok(), "%s", a)
	tips := map[string]string{}
	for _, match := range advertisedBranch.FindAllStringSubmatch(a.body, -1) {
		tips[match[2]] = match[1]
	}
	return tips
}

// checkOwner requires that a repository's owner finds all that was confirmed at one of its addresses, and nothing else.
func (w *world) checkOwner(g gateway, r *repo, address string) {
	where := address + " at " + g.label
	require.Equal(w.t, r.tips(), w.advertised(w.call(g, r.owner(), advertisement(address), "")), "Git's references of %s", where)
	tips := map[string]string{}
	for _, ref := range decode[struct{ Refs []struct{ Ref, ID string } }](w, w.api(g, r.owner(), "GET "+address+"/-/refs", "")).Refs {
		tips[ref.Ref] = ref.ID
	}
	require.Equal(w.t, r.tips(), tips, "the API's references of %s", where)
	events := w.api(g, r.owner(), "GET "+address+"/-/events", "")
	require.True(w.t, events.ok() || events.status == http.StatusGone, "the events of %s: %s", where, events)
	locks := w.locksAt(g, r.owner(), address)
	require.Equal(w.t, slices.Sorted(maps.Keys(r.locks)), slices.Sorted(maps.Keys(locks)), "the locks of %s", where)
	if len(w.allFiles) == 0 {
		return
	}
	type object struct {
		OID   string
		Error any
	}
	served := set[string]{}
	for _, o := range decode[struct{ Objects []object }](w, w.lfs(g, r.owner(), address, "POST objects/batch", w.batch())).Objects {
		served[o.OID] = o.Error == nil
	}
	for _, f := range w.allFiles {
		if how := r.files[f]; how != dropped {
			require.Equal(w.t, how != 0, served[f.id], "whether %s serves %s", where, f)
		}
	}
}

// batch asks for every file that any repository was ever sent.
func (w *world) batch() string {
	var objects []string
	for _, f := range w.allFiles {
		objects = append(objects, fmt.Sprintf(`{"oid": %q, "size": %d}`, f.id, fileBytes))
	}
	return `{"operation": "download", "objects": [` + strings.Join(objects, ",") + `]}`
}

// locksAt returns the id of each lock, by its path.
func (w *world) locksAt(g gateway, who, address string) map[string]string {
	ids := map[string]string{}
	for _, lock := range decode[struct{ Locks []struct{ ID, Path string } }](w, w.lfs(g, who, address, "GET locks", "")).Locks {
		ids[lock.Path] = lock.ID
	}
	return ids
}

// checkStranger is for an address at which a tenant has no repository that exists.
func (w *world) checkStranger(g gateway, tenant, address string) {
	answers := map[string]answer{
		"Git":        w.call(g, tenant, advertisement(address), ""),
		"references": w.api(g, tenant, "GET "+address+"/-/refs", ""),
	}
	if tenantOf(address) == tenant { // Its token covers the address, so only the repository's present name keeps it out.
		answers["a file"] = w.api(g, tenant, "GET "+address+"/-/raw?rev=main&path=file", "")
		answers["locks"] = w.lfs(g, tenant, address, "GET locks", "")
		if len(w.allFiles) > 0 {
			answers["Git LFS"] = w.lfs(g, tenant, address, "POST objects/batch", w.batch())
		}
		// A deleted or purged repository of its own still has events.
		events := w.api(g, tenant, "GET "+address+"/-/events", "")
		if r := w.holder(address); r != nil && r.owner() != tenant {
			answers["events"] = events
		}
	}
	for what, a := range answers {
		require.Contains(w.t, []int{http.StatusForbidden, http.StatusNotFound}, a.status, "%s asks %s at %s for %s: %s", tenant, g, address, what, a)
	}
}

// checkContents clones a repository, which has Git check every object, and downloads its files.
// It also asks for the commits that its owner has no right to, which a relative or an earlier repository of its name may have.
func (w *world) checkContents(g gateway, r *repo, address string) {
	reader, remote := gittest.New(w.t, git.SHA1), g.RemoteAs(w.tokens[r.owner()], g.index, address)
	if len(r.refs) > 0 {
		a := w.git(func() ([]byte, error) {
			return reader.Try(nil, "fetch", "--no-auto-gc", remote, "refs/heads/*:refs/got/*")
		})
		require.True(w.t, a.ok(), "fetching %s at %s: %s", address, g, a)
	}
	for f, how := range r.files {
		if how != dropped {
			a := w.lfs(g, r.owner(), address, "GET objects/"+f.id, "")
			require.True(w.t, a.body == f.contents, "downloading %s from %s at %s: %.100q", f, address, g, a)
		}
	}
	var latest *commit
	for _, c := range w.commits {
		if !w.known[r.owner()][c.id] {
			a := w.api(g, r.owner(), "GET "+address+"/-/raw?path=file&rev="+c.id, "")
			require.Equal(w.t, http.StatusNotFound, a.status, "%s at %s has %s: %s", address, g, c, a)
			if latest == nil || c.number > latest.number {
				latest = c
			}
		}
	}
	if latest != nil {
		a := w.git(func() ([]byte, error) { return reader.Try(nil, "fetch", remote, latest.id) })
		require.False(w.t, a.ok(), "%s at %s serves %s by its id", address, g, latest)
	}
}

// listed pages through a listing, two names at a time. It leaves out purged repositories, which a list of deleted ones has for a while.
func (w *world) listed(g gateway, who, prefix string, deleted bool) (found []string) {
	for after := ""; ; {
		page := decode[types.RepoPage](w, w.call(g, who, fmt.Sprintf("GET api/v1/repos?limit=2&prefix=%s&deleted=%v&after=%s", prefix, deleted, after), ""))
		for _, listed := range page.Repos {
			if !listed.Purged {
				found = append(found, listed.Name)
			}
		}
		if after = page.Next; after == "" {
			return found
		}
	}
}

func (w *world) checkCount(g gateway, tenant string) {
	var list types.TenantList
	w.patiently(func() error {
		if list = decode[types.TenantList](w, w.call(g, tenant, "GET api/v1/tenants?prefix="+tenant, "")); list.Incomplete {
			return fmt.Errorf("the count of %s is incomplete", tenant)
		}
		return nil
	})
	require.Len(w.t, list.Tenants, 1)
	counted := list.Tenants[0]
	require.EqualValues(w.t, len(w.listing(tenant, false)), counted.Repos, "the repositories of %s", tenant)
	fewest, most := w.paidFiles(tenant)
	files := int(counted.Bytes / fileBytes)
	require.True(w.t, fewest <= files && files <= most, "%s pays for %d files (%d bytes), and should for %d to %d", tenant, files, counted.Bytes, fewest, most)
}
