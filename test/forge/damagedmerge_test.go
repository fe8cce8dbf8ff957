package forge_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// storedText is how zlib holds a text that it does not compress.
func storedText(text string) []byte {
	return binary.BigEndian.AppendUint32([]byte(text), adler32.Checksum([]byte(text)))
}

// packsWith returns the contents of those of a node's packs that have a file's text.
func packsWith(t *testing.T, c *harness.Cluster, node, text string) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(c.Dir, node, "packs/*/*.pack"))
	require.NoError(t, err)
	packs := map[string][]byte{}
	for _, path := range paths {
		if data, _ := os.ReadFile(path); bytes.Contains(data, storedText(text)) { // A repair may have removed it.
			packs[path] = data
		}
	}
	return packs
}

func TestADamagedReplicaIsOutvotedOnAMergeAndVerified(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--groups", "1")
	api, nodes, mains := c.REST(c.Token, 0), []string{"node1", "node2", "node3"}, map[string]string{}
	text := func(repo, first, last string) string { return first + "\n1\n2\n" + repo + "\n3\n4\n" + last + "\n" }
	// Each node has one damaged repository, which is named after it. So whichever is asked first has one.
	for _, name := range nodes {
		work := c.NewRepo(name)
		work.Commit("base", "large", noise(900<<10), "file", text(name, "base", "base"))
		work.Git("checkout", "-b", "topic")
		work.Commit("topic", "file", text(name, "base", "side"))
		work.Git("checkout", "main")
		mains[name] = work.Commit("main", "file", text(name, "main", "base")).String()
		work.Git("-c", "pack.compression=0", "push", "origin", "main", "topic")
		c.Converge(name)
		packs := packsWith(t, c, name, text(name, "main", "base"))
		require.Len(t, packs, 1)
		for path, data := range packs { // Git reads the base's version in place of main's, and finds nothing amiss.
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(storedText(text(name, "base", "base")), int64(bytes.Index(data, storedText(text(name, "main", "base")))))
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}

	round := 0
	harness.Eventually(t, func() error {
		round++
		branch := fmt.Sprint("refs/heads/merged", round)
		for _, name := range nodes {
			api.Call("POST repos/"+name+"/-/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "new": %q}]}`, branch, mains[name])).Is(http.StatusOK)
			api.Call("POST repos/"+name+"/-/merge", fmt.Sprintf(`{"branch": %q, "old": %q, "source": "topic"}`, branch, mains[name])).Is(http.StatusOK)
			require.Equal(t, text(name, "main", "side"), api.Call("GET repos/"+name+"/-/raw?path=file&rev="+branch, "").Is(http.StatusOK).Body)
		}
		if c.Metric("quorate_replica_wrong_total", nodes...) > 0 {
			return nil
		}
		return errors.New("no node has found its damage")
	})
}
