package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/store/disk"
)

func TestADiscardedEntrysObjectsAreKeptOnceAndWhole(t *testing.T) {
	for name, run := range map[string]func(*node, string, *gittest.Repo) proposal{"inline": (*node).runHead, "staged": (*node).stageHead} {
		t.Run(name, func(t *testing.T) {
			n, client := started(t, Options{})
			tip := client.Commit("unsettled", "new", "content")
			require.NoError(t, run(n, demo, client).record())
			for range 2 {
				n.restart()
				require.NoError(t, n.SetAside(demo))
			}

			kept := n.glob(disk.QuarantineDir + "/*")
			require.Len(t, kept, 1)
			requireFsck(t, kept[0])
			require.Equal(t, tip.String()+"\trefs/discarded/1/heads/main", client.Git("ls-remote", kept[0]))
			require.False(t, n.has(tip), "the repository itself must not show them")
			remains, err := n.Remains(demo, n.row(demo).State, nil)
			require.NoError(t, err)
			require.Len(t, remains.Quarantined, 1, "an erase must name the copy")
		})
	}
}
