package model_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// Each test here transfers a repository while something holds its contents. The new owner then pushes a secret commit with a file.
// The checks of every step try the old owner's token, an admin's, on Git, the API, events, Git LFS and the stage, at every address
// that the repository has had, and search each answer and each call of its webhook for that commit.
func TestATransferEndsTheOldOwnersAccessToEveryHolder(t *testing.T) {
	const sold, bought = "acme/a", "newco/a"
	main := branches[0]
	transfer := func(w *world) (secret *commit) {
		w.rename(w.holder(sold), bought)
		w.pushNew(bought, main, w.holder(bought).refs[main], true)
		secret = w.holder(bought).refs[main]
		require.True(w.t, secret.file != nil && !w.known[acme][secret.id])
		for _, g := range w.gateways {
			w.checkStranger(g, acme, sold)
			w.checkStranger(g, acme, bought)
		}
		return secret
	}
	holders := map[string]func(*world){
		"a fork that the old owner keeps": func(w *world) {
			w.fork(sold, "acme/a~f")
			transfer(w)
			w.check("acme/a~f")
		},
		"its webhooks": func(w *world) {
			w.setWebhooks(w.holder(sold))
			w.pushNew(sold, main, nil, false)
			require.Contains(w.t, w.webhooks[acme].told(), w.holder(sold).refs[main].id)
			w.backup()
			transfer(w)
			w.restore(bought) // The backup has them too.
			w.pushNew(bought, main, nil, false)
		},
		"its own stage": func(w *world) {
			w.stage(w.holder(sold))
			transfer(w)
			w.stage(w.holder(bought))
		},
		"the stage of a restore": func(w *world) {
			secret := transfer(w)
			w.purge(w.holder(bought))
			w.begin("leave a restore's stage at the stored name")
			w.primary.REST(w.primary.Token, 0).Call("PUT repos/"+sold+"/-/stage", `{"source": "x"}`, types.StoredNamesHeader, "true").Is(http.StatusOK)
			w.work.Git("-c", "http.extraHeader="+types.TransferHeader+": "+types.TransferAsRestore, "-c", "http.extraHeader="+types.StoredNamesHeader+": true",
				"push", w.primary.Remote(0, sold+"~@"), secret.id+":"+main)
			w.check()
		},
		"the store of Git LFS, once the name is the old owner's again": func(w *world) {
			secret := transfer(w)
			w.purge(w.holder(bought))
			w.create(sold)
			// The calls of the operator's tools do not tell of the file, and a pointer gives it to nobody.
			for _, call := range []string{types.LFSFilesCall, types.LFSStoredCall} {
				a := w.primary.LFS(w.tokens[acme], 0, sold).Call("GET "+call, "", types.TransferHeader, types.TransferAsRestore)
				require.NotContains(w.t, a.Body, secret.file.id, call)
			}
			w.push(sold, main, w.newCommit(nil, secret.file))
			require.False(w.t, w.primary.LFS(w.tokens[acme], 0, sold).Has(secret.file.contents))
		},
		"a backup of the old owner's prefix": func(w *world) {
			w.create("acme/b")
			w.backupPrefix(acme)
			transfer(w)
			w.backupPrefix(acme)
			w.backupPrefix(newco)
		},
		"a follower that is promoted": func(w *world) {
			transfer(w)
			w.switchRegions()
		},
		"a follower of the old owner's prefix": func(w *world) {
			cache := harness.Start(w.t, append([]string{"--follow", w.east.Dir, "--follow-prefix", acme}, oneNode...)...)
			killAtEnd(w.t, cache)
			g := gateway{cache, 0, "the cache"}
			w.gateways = append(w.gateways, g)
			w.checkOwner(g, w.holder(sold), sold)
			transfer(w)
			w.checkOwner(g, w.holder(bought), bought)
			w.patiently(func() error {
				held := cache.REST(cache.Token, 0).Call("GET repos", "", types.StoredNamesHeader, "true").Is(http.StatusOK)
				if len(harness.Decode[types.RepoPage](held).Repos) > 0 {
					return errors.New("the cache holds " + held.Body)
				}
				return nil
			})
		},
		"an unsent fork, after a transfer that was lost": func(w *world) {
			w.failOver(func() { transfer(w) })
			w.switchRegions() // The region that took the lost push serves the events again.
		},
		"an unsent fork of the new owner's, after a transfer that has crossed": func(w *world) {
			transfer(w)
			w.failOver(func() { w.pushNew(sold, main, nil, false) })
		},
	}
	for holder, scenario := range holders {
		t.Run(holder, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			w.create(sold)
			w.pushNew(sold, main, nil, true)
			scenario(w)
		})
	}
}
