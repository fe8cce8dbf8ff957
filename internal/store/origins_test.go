package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

func TestTheIndexOfOriginsIsWholeAgainAfterAPrune(t *testing.T) {
	n, client := started(t, Options{})
	origin, tip := n.ref(demo, main), n.ref(demo, main)
	var replays []git.ID
	for len(replays) < 2 || !graph.IsBoundary(tip) {
		text := fmt.Sprintf("tree %s\nparent %s\nauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\nlanded-from %s\n\n", client.ID("HEAD^{tree}"), tip, origin)
		tip, _ = git.SHA1.ParseID(client.Pipe([]byte(text), "hash-object", "-t", "commit", "-w", "--stdin")[:40])
		replays = append(replays, tip)
	}
	n.run(demo, main, tip, client.Pack(tip.String(), "^HEAD")).commit()
	requireIndexed := func(indexed bool) {
		require.NoError(t, n.Sync())
		index := (*landingIndex)(n.view(demo).r).Origins()
		defer func() { require.NoError(t, index.Close()) }()
		require.Equal(t, indexed, must(index.Knows(tip)))
		if naming := must(index.Naming(origin)); indexed {
			require.ElementsMatch(t, replays, naming)
		} else {
			require.Empty(t, naming)
		}
	}
	index := func() {
		v := n.view(demo)
		require.NoError(t, v.indexOrigins(v.source(), tip))
	}
	index()
	requireIndexed(true)
	n.alter(demo, func(m *pb.Meta) { m.PurgedMs = 1 })
	requireIndexed(false)
	index()
	requireIndexed(true)
}
