package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/allocations"
)

func TestAShortReadDoesNotLoadAFileThatItCannotSend(t *testing.T) {
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1) // No other test may run while allocations are counted.
	n.create(demo, git.SHA1)
	tip := client.Commit("large", "file", noise(3<<20))
	n.stageHead(demo, client).commit()
	v := n.view(demo)
	fetch := func() { require.NotNil(t, must(v.Fetch(&pb.Fetch{Wants: [][]byte{tip.Bytes()}, Done: true})).Rest) }
	fetch() // The first also makes the caches' tables.
	require.Less(t, allocations.In("store", "git/").Of(fetch).Bytes, int64(1<<20))
}

func TestAShortReadInflatesALargeObjectOnlyIfThereIsMemory(t *testing.T) {
	n, client := started(t, Options{})
	// Both versions are stored whole, so the fetch must make the delta.
	commit := func(content string, parent git.ID) git.ID {
		blob := gittest.Blob(content)
		tree := gittest.Tree(gittest.Entry("100644 file", gittest.Hash(git.SHA1, blob)))
		made := gittest.Commit(gittest.Hash(git.SHA1, tree), 1, "large", parent)
		n.stage(demo, gittest.Hash(git.SHA1, made), gittest.Pack(git.SHA1, blob, tree, made)).commit()
		return gittest.Hash(git.SHA1, made)
	}
	content := noise(3 << 20)
	had := commit(content, client.ID("HEAD"))
	tip := commit(content+"more", had)
	v := n.view(demo)
	fetch := func() *pb.Fetched {
		return must(v.Fetch(&pb.Fetch{Wants: [][]byte{tip.Bytes()}, Haves: [][]byte{had.Bytes()}, Done: true, Thin: true}))
	}

	n.shortReadBytes.Add(memory.ShortReads.Bytes())
	require.NotNil(t, fetch().Rest)
	require.Zero(t, n.shortReadBytes.Add(-memory.ShortReads.Bytes()))
	require.NotEmpty(t, fetch().Pack)
	require.Zero(t, n.shortReadBytes.Load())
}
