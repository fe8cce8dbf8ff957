package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	pb "quorate/internal/protocol/pb"
)

func TestAFullDiskServesReadsThatNeedACopyOfAThinPack(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	for range 6 {
		n.pushNoise(demo, client, 400<<10)
	}
	n.foldNow(demo)
	n.pushNoise(demo, client, 100)
	tip := n.ref(demo, main)
	requireWhole := func(data []byte) {
		clone := gittest.New(t, git.SHA1)
		clone.Receive(data, false, "--strict")
		clone.Git("rev-list", "--objects", tip.String())
	}

	n.leave(disk, testReserve/2)
	dir := must(n.view(demo).GitDirOfTags(nil))
	var byGit bytes.Buffer
	cmd := dir.Git().Command(t.Context(), "pack-objects", "--quiet", "--revs", "--stdout")
	cmd.Stdin, cmd.Stdout = strings.NewReader(tip.String()+"\n"), &byGit
	require.NoError(t, stock.Run(cmd))
	require.Greater(t, stock.SizeOf(dir.Path).PackBytes, uint64(2<<20))
	require.NoError(t, dir.Close())
	requireWhole(byGit.Bytes())

	n.leave(disk, 0)
	_, err := n.view(demo).GitDirOfTags(nil)
	require.ErrorIs(t, err, ErrFull)
	for _, filter := range []string{"", "blob:limit=1m"} {
		var own bytes.Buffer
		rest := &pb.Fetch{Wants: [][]byte{tip.Bytes()}, Filter: filter, Done: true}
		require.NoError(t, n.view(demo).WriteHuge(t.Context(), &own, rest))
		requireWhole(own.Bytes())
	}
}

func TestAFullDiskReadsAFileThatIsTooLargeForTheHeap(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	content := strings.Repeat("a line\n", pack.MaxHeapBytes/6)
	client.Git("config", "core.compression", "1")
	client.Commit("large", "large", content)
	n.stageHead(demo, client).commit()
	n.leave(disk, 0)
	file := must(n.view(demo).source().Read(gittest.Hash(git.SHA1, gittest.Blob(content))))
	require.True(t, string(file.Data) == content)
}

func TestADivergedReplicaTakesAnEntryWithoutItsObjectsAndIsThenPurged(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	client.Commit("lost", "new", "lost")
	lost := n.runHead(demo, client)
	lost.checks = []replica.Checked{nil}
	require.ErrorIs(t, lost.record(), replica.ErrRecheck)

	n.leave(disk, testReserve/2)
	require.NoError(t, n.MarkDiverged(demo))
	lost.commit()
	n.restart()
	require.True(t, n.row(demo).Diverged)
	require.ErrorIs(t, n.Verify(demo), git.ErrDamaged)
	n.alter(demo, func(m *pb.Meta) { m.StorageId = 0 })
	require.NoError(t, errors.Join(n.purge(), n.Verify(demo)))
}

func TestAPeerGetsItsCopyWhenGitCannotMakeIt(t *testing.T) {
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	plain(client)
	tip := client.Commit("large", "large", strings.Repeat("x", inProcess.Bytes+1))
	n.stageHead(demo, client).commit()
	bin := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(bin, "git"), []byte("#!/bin/sh\necho 'fatal: Out of memory' >&2; exit 128\n"), 0o700))
	t.Setenv("PATH", bin)
	var copied bytes.Buffer
	require.NoError(t, n.view(demo).WritePack(t.Context(), &copied, git.RawIDs([]git.ID{tip}), nil))
	peer := newNode(t, Options{})
	require.NoError(t, peer.Import(t.Context(), demo, 1, pb.ObjectFormat_SHA1, &copied))
	require.Empty(t, must(peer.Lacks(demo, 1, pb.ObjectFormat_SHA1, git.RawIDs([]git.ID{tip}))))
}
