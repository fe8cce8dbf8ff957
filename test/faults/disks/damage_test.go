package disks_test

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
)

func TestAFlippedBitInAnIndexFailsNoReadAndIsRepaired(t *testing.T) {
	c := trial.New(t)
	// Each node spoils a repository of its own, so one of them is asked first for it sooner or later.
	tips := map[string]string{}
	for _, node := range trial.Nodes {
		pushNoise(c, node)
		tips[node] = c.Git.Git("ls-remote", c.Remote(0, node), "main")[:40]
	}
	c.Stop(trial.Nodes...)
	for node, tip := range tips {
		id, err := hex.DecodeString(tip)
		require.NoError(t, err)
		indexes, err := filepath.Glob(filepath.Join(c.Process(node).Data, "packs", "*", "*.idx"))
		require.NoError(t, err)
		for _, path := range indexes {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			if at := bytes.Index(data, id); at >= 0 {
				data[at+len(id)-1] ^= 1
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}
		}
	}
	c.Up()

	// With another node down, the damaged replica must answer or say that it is damaged.
	for i, node := range trial.Nodes {
		down := trial.Nodes[(i+1)%len(trial.Nodes)]
		c.Stop(down)
		for reads := 0; reads < 12 || c.Count("quorate_replica_wrong_total", node) == 0; reads++ {
			require.Less(t, reads, 2000, "the damage was not noticed")
			rev := []string{"main", tips[node]}[reads%2]
			c.REST(c.Token, reads/2%len(trial.Gateways)).Call("GET repos/"+node+"/-/commits?rev="+rev, "").Is(http.StatusOK, tips[node])
		}
		c.Up()
		c.AwaitHealth()
	}
	c.Quorate("verify")
	c.RequireIdenticalDisks(trial.Nodes...)
}
