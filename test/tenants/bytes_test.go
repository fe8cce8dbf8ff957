package tenants_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/lfs"
	"quorate/test/harness"
)

func TestEveryOperationIsAskedRoomForWhatItAdds(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, small...)
	run := func(name, prefix string, test func(*testing.T, *harness.Cluster)) {
		t.Run(name, func(t *testing.T) {
			c := c.For(t)
			c.Quorate("tenant", "set", prefix, "--max-bytes=1MB")
			test(t, c)
		})
	}

	run("an undeleted fork brings back its ancestors", "back/", func(t *testing.T, c *harness.Cluster) {
		require.NoError(t, pushNoise(c.NewRepo("back/app"), "origin", 600_000))
		c.Quorate("repo", "fork", "back/app", "back/app~1")
		c.Quorate("repo", "fork", "back/app~1", "back/app~2")
		for _, name := range []string{"back/app", "back/app~1", "back/app~2"} {
			c.Quorate("repo", "delete", name)
		}
		require.NoError(t, pushNoise(c.NewRepo("back/new"), "origin", 600_000))
		c.Try("repo", "undelete", "back/app~2").Fails(t, full)
		c.Quorate("repo", "delete", "back/new")
		c.Quorate("repo", "undelete", "back/app~2")
		c.Quorate("repo", "undelete", "back/app") // It counts already.
		require.InDelta(t, 600_000, usage(t, c, "back/").Bytes, 20_000)
	})

	run("an undelete brings back files", "files/", func(t *testing.T, c *harness.Cluster) {
		for _, name := range []string{"files/1", "files/2"} {
			c.Quorate("repo", "create", name)
			c.LFS(c.Token, 0, name).Upload(noise(600_000))
			c.Quorate("repo", "delete", name)
		}
		c.Quorate("repo", "undelete", "files/1")
		c.Try("repo", "undelete", "files/2").Fails(t, full)
	})

	run("a transfer brings inherited files", "heir/", func(t *testing.T, c *harness.Cluster) {
		c.Quorate("repo", "create", "rich/app")
		c.LFS(c.Token, 0, "rich/app").Upload(noise(1_200_000))
		c.Quorate("repo", "fork", "rich/app", "rich/app~1")
		c.Quorate("repo", "fork", "rich/app", "rich/app~2")
		c.Quorate("repo", "rename", "rich/app~1", "heir/1") // The parent answers for them.
		c.Quorate("repo", "delete", "heir/1")
		c.Quorate("repo", "purge", "rich/app", "--yes")
		c.Try("repo", "rename", "rich/app~2", "heir/2").Fails(t, full)
	})

	run("a namesake of a purged parent lends nothing", "again/", func(t *testing.T, c *harness.Cluster) {
		require.NoError(t, pushNoise(c.NewRepo("again/app"), "origin", 10))
		c.Quorate("repo", "fork", "again/app", "again/tool")
		c.Quorate("repo", "purge", "again/app", "--yes")
		require.NoError(t, pushNoise(c.NewRepo("again/app"), "origin", 800_000))
		c.Quorate("repo", "delete", "again/app")
		awaitUsage(t, c, "again/", func(u types.Tenant) bool { return u.Bytes < 10_000 })
	})

	run("a fork's fork counts a deleted ancestor's files after a prune", "line/", func(t *testing.T, c *harness.Cluster) {
		work, file := c.NewRepo("line/app"), noise(600_000)
		c.LFS(c.Token, 0, "line/app").Upload(file)
		work.Commit("file", "file.bin", harness.LFSPointer(file))
		work.Git("push", "origin", "HEAD:refs/heads/main")
		c.Quorate("repo", "fork", "line/app", "line/app~1")
		c.Quorate("repo", "fork", "line/app~1", "line/app~2")
		c.Quorate("repo", "prune", "line/app~2", "--yes")
		c.Quorate("repo", "delete", "line/app")
		c.Quorate("repo", "delete", "line/app~1")
		require.InDelta(t, 600_000, usage(t, c, "line/").Bytes, 20_000)
	})

	run("an unfinished import keeps no deleted repository in the count", "stage/", func(t *testing.T, c *harness.Cluster) {
		require.NoError(t, pushNoise(c.NewRepo("stage/app"), "origin", 300_000))
		c.LFS(c.Token, 0, "stage/app").Upload(noise(300_000))
		_, err := c.API.OpenStage(t.Context(), "stage/app", types.StageRequest{Source: "import"})
		require.NoError(t, err)
		c.Quorate("repo", "delete", "stage/app")
		require.Less(t, usage(t, c, "stage/").Bytes, uint64(10_000))
	})

	t.Run("locks and empty files take room, which a prune gives back", func(t *testing.T) {
		c := c.For(t)
		c.Quorate("tenant", "set", "lock/", "--max-bytes=30KB")
		c.Quorate("repo", "create", "lock/app")
		server, ids := c.LFS(c.Token, 0, "lock/app"), []string{}
		for ; len(ids) < 100; require.Less(t, len(ids), 100) {
			answer := server.Call("POST locks", fmt.Sprintf(`{"path": "%x"}`, noise(500)))
			if answer.Status != http.StatusCreated {
				answer.Is(http.StatusInsufficientStorage, full)
				break
			}
			ids = append(ids, harness.Decode[map[string]lfs.Lock](answer)["lock"].ID)
		}
		for _, id := range ids[1:] {
			server.Call("POST locks/"+id+"/unlock", "{}").Is(http.StatusOK)
		}
		require.LessOrEqual(t, usage(t, c, "lock/").Bytes, uint64(30_000))
		c.Quorate("tenant", "set", "lock/", "--max-bytes=10KB")
		server.Call("PUT objects/"+harness.LFSID(""), "").Is(http.StatusInsufficientStorage, full)
		c.Quorate("repo", "prune", "lock/app", "--yes")
		require.Less(t, usage(t, c, "lock/").Bytes, uint64(5000))
		server.Call("GET locks", "").Is(http.StatusOK, ids[0])
		server.Lock("another")
	})

	t.Run("transfers that overlap count once each", func(t *testing.T) {
		c := c.For(t)
		c.Quorate("tenant", "set", "four/", "--max-repos=4")
		for i := range 4 {
			c.Quorate("repo", "create", fmt.Sprint("giver/", i))
		}
		var all sync.WaitGroup
		for i := range 4 {
			all.Go(func() {
				answer := c.REST(c.Token, 0).Call(fmt.Sprintf("POST repos/giver/%d/-/rename", i), fmt.Sprintf(`{"name": "four/%d"}`, i))
				assert.Equal(t, http.StatusOK, answer.Status, answer.Body)
			})
			time.Sleep(100 * time.Millisecond)
		}
		all.Wait()
	})
}
