package lfs

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/lfs"
	"quorate/test/harness"
)

type lockPage struct {
	Locks, Ours, Theirs []lfs.Lock
	Next                string `json:"next_cursor"`
}

func TestALockHasOneOwner(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	ada, bob := c.LFS(token(c, "ada", "write", "app"), 0, "app"), c.LFS(token(c, "bob", "write", "app"), 1, "app")
	reader := c.LFS(token(c, "bot", "read", "app"), 1, "app")
	reader.Call("GET locks", "").Is(http.StatusOK, `"locks":[]`)

	id := ada.Lock("art/a b.psd")
	bob.Call("POST locks", `{"path": "art//a b.psd"}`).Is(http.StatusConflict, id, "ada has locked")
	bob.Call("POST locks/"+id+"/unlock", "{}").Is(http.StatusForbidden, "--force")
	reader.Call("GET locks?path=art/a+b.psd", "").Is(http.StatusOK, id, `"name":"ada"`)
	reader.Call("GET locks?id="+id, "").Is(http.StatusOK, id)
	reader.Call("GET locks?path=other", "").Is(http.StatusOK, `"locks":[]`)
	for _, call := range []string{"POST locks", "POST locks/verify", "POST locks/" + id + "/unlock"} {
		reader.Call(call, `{"path": "b", "force": true}`).Is(http.StatusForbidden)
	}
	ada.Call("POST locks/verify", "{}").Is(http.StatusOK, `"theirs":[]`, id)
	bob.Call("POST locks/verify", "{}").Is(http.StatusOK, `"ours":[]`, id)
	ada.Call("POST locks", `{"path": "a\u001b[2J"}`).Is(http.StatusUnprocessableEntity)

	c.Quorate("repo", "fork", "app", "app~fork")
	c.LFS(c.Token, 0, "app~fork").Call("GET locks", "").Is(http.StatusOK, `"locks":[]`)

	bob.Call("POST locks/"+id+"/unlock", `{"force": true}`).Is(http.StatusOK)
	reader.Call("GET locks", "").Is(http.StatusOK, `"locks":[]`)
	next := ada.Lock("art/a b.psd")
	ada.Call("POST locks/"+id+"/unlock", "{}").Is(http.StatusNotFound)
	c.Quorate("repo", "settings", "app", "--quota", "1")
	ada.Call("POST locks/"+next+"/unlock", "{}").Is(http.StatusOK)
}

func TestRacersGetEachLockOnceAndPagesListThemAll(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	const paths = 300
	var won [paths]atomic.Int32
	var racers sync.WaitGroup
	for i := range 60 {
		racers.Go(func() {
			for path := i / 2; path < paths; path += 30 {
				if answer := c.LFS(c.Token, i%2, "app").Call("POST locks", fmt.Sprintf(`{"path": "%d"}`, path)); answer.Status == http.StatusCreated {
					won[path].Add(1)
				} else {
					answer.Is(http.StatusConflict)
				}
			}
		})
	}
	racers.Wait()
	want := map[string]int{}
	for path := range won {
		require.EqualValues(t, 1, won[path].Load())
		want[fmt.Sprint(path)] = 1
	}
	for _, limit := range []int{1, 7, 100, 100_000} {
		listed := map[string]int{}
		for page, first := (lockPage{}), true; first || page.Next != ""; first = false {
			call := fmt.Sprintf("GET locks?limit=%d&cursor=%s", limit, page.Next)
			page = harness.Decode[lockPage](c.LFS(c.Token, 0, "app").Call(call, "").Is(http.StatusOK))
			require.LessOrEqual(t, len(page.Locks), limit)
			for _, lock := range page.Locks {
				listed[lock.Path]++
			}
		}
		require.Equal(t, want, listed, limit)
	}
}
