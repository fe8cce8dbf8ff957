package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
)

func TestBranchesUnderAWideFolderStayDeltas(t *testing.T) {
	const branches = 200
	for _, baseDepth := range []int{0, 50} {
		t.Run(fmt.Sprint("depth=", baseDepth), func(t *testing.T) {
			n, client := started(t, Options{})
			file, entries := client.ID("HEAD:file"), make([][]byte, 1000)
			for i := range entries {
				entries[i] = gittest.Entry(fmt.Sprintf("100644 %04d%s", i, gittest.Hash(git.SHA1, gittest.Blob(fmt.Sprint(i)))), file)
			}
			version := func(i int) (git.ID, []byte) {
				tree := gittest.Tree(append(slices.Clip(entries), gittest.Entry(fmt.Sprint("100644 v", i), file))...)
				return gittest.Hash(git.SHA1, tree), tree.Data
			}
			base, folder := version(0)
			data := gittest.WritePack(git.SHA1, 1+baseDepth, func(w *pack.Writer) {
				w.Object(base, git.Tree, folder)
				for i := range baseDepth {
					id, next := version(1 + i)
					w.Delta(id, base, pack.Diff(folder, next, 100))
					base, folder = id, next
				}
			})
			n.importAsBefore("refs/tags/base", base, data, true)
			before := n.view(demo).SizeBytes()
			for i := range branches {
				id, next := version(100 + i)
				data := gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { w.Delta(id, base, pack.Diff(folder, next, 100)) })
				n.run(demo, fmt.Sprint("refs/tags/", i), id, data).commit()
			}
			n.packNow(demo)
			require.Less(t, int(n.view(demo).SizeBytes()-before), branches/10*len(pack.Deflate(folder)))
			n.requireSound(demo)
		})
	}
}

func TestRoutineMaintenanceLeavesALargePackAloneUntilItIsOutgrown(t *testing.T) {
	n, client := started(t, Options{})
	commitMany(client, "large", largeObjects)
	n.stageHead(demo, client).commit()
	large := n.view(demo).state.objects.Packs[0]
	for round := 0; slices.ContainsFunc(n.view(demo).state.objects.Packs, objects.Among([]objects.Pack{large})); round++ {
		require.False(t, n.view(demo).state.wantsSearch())
		commitMany(client, fmt.Sprint("round", round), indexedObjects)
		n.runHead(demo, client).commit()
		n.packNow(demo)
		require.NoError(t, n.merge(demo))
		packs := n.view(demo).state.objects.Packs
		require.LessOrEqual(t, len(packs), maxLoosePacks)
		require.False(t, slices.ContainsFunc(packs, lacksIndex))
	}
	require.Greater(t, n.view(demo).state.objects.Size().Objects, large.Objects*4/3)
	require.True(t, n.view(demo).state.wantsSearch())
	require.False(t, must(n.hasGarbage(n.ctx, demo)))
	n.requireSound(demo)
}

func TestAForkSharesAnIndexThatItsParentMakesLater(t *testing.T) {
	n, client := started(t, Options{})
	commitMany(client, "large", indexedObjects)
	n.stageHead(demo, client).commit()
	n.proposeFork().commit()
	n.restart()
	require.True(t, n.keeper.queues[mergeTask].Has(demo))
	require.NoError(t, n.merge(demoFork))
	require.Empty(t, n.glob("packs/*/*.reach"))
	require.NoError(t, errors.Join(n.merge(demo), n.merge(demoFork)))
	indexes := n.glob("packs/*/*.reach")
	require.Len(t, indexes, 2)
	require.True(t, os.SameFile(must(os.Stat(indexes[0])), must(os.Stat(indexes[1]))))
	n.requireSound(demoFork)
}

func TestARepackWithoutGitKeepsWhatIsReachedAndNoBaseThatIsNot(t *testing.T) {
	const secret = "the password is swordfish"
	n, client := started(t, Options{})
	plain(client)
	text := strings.Repeat("a line that both versions have\n", 100)
	leak := client.Commit("leak", "config", text+secret)
	n.runHead(demo, client).commit()
	n.packNow(demo)
	client.Git("reset", "--hard", "HEAD~")
	tip, tree := client.Commit("clean", "config", text), client.ID("HEAD^{tree}")
	n.run(demo, main, tip, gittest.WritePack(git.SHA1, 3, func(w *pack.Writer) {
		w.Object(tip, git.Commit, client.Pipe(nil, "cat-file", "commit", "HEAD"))
		w.Object(tree, git.Tree, client.Pipe(nil, "cat-file", "tree", tree.String()))
		w.Delta(client.ID("HEAD:config"), client.ID(leak.String()+":config"), pack.Diff([]byte(text+secret), []byte(text), 0))
	})).commit()
	n.packNow(demo)
	n.grow(demo, client, 2)
	n.askForPurge()
	v, folded, err := n.beginPrune(n.view(demo).r, true)
	require.NoError(t, err)
	packs := must(v.extendByWalk(n.ctx, nil))
	require.NoError(t, n.replacePacks(v, &packs, n.purges.Of(demo), folded))
	n.endPrune(v.r)
	require.NoError(t, n.purge())
	require.Empty(t, n.filesWith(secret))
	n.requireSound(demo)
}

func TestAPruneThatIsTooLargeForGitEndsWithACommitGraphOfWhatIsLeft(t *testing.T) {
	n, client := started(t, Options{})
	commitMany(client, "large", largeObjects)
	clean, leak := client.ID("HEAD"), client.Commit("leak", "secret", "swordfish")
	n.stageHead(demo, client).commit()
	require.NoError(t, n.improve(demo))
	graph := func() []byte { return must(os.ReadFile(n.view(demo).state.published().GraphFile())) }
	require.True(t, bytes.Contains(graph(), leak.Bytes()))
	n.run(demo, main, clean, nil).commit()
	n.orderPrune()

	require.NoError(t, n.update(demo, lazily, func(c *change) error {
		c.objectChange.Describe(objects.Pack.HasGraph, func(p *db.StoredPack) { p.Objects = 5_000_000 })
		return nil
	}))
	require.False(t, n.view(demo).state.fitsGit())
	require.NoError(t, n.repack(demo, n.purges.Of(demo)))
	require.False(t, n.has(leak))
	require.True(t, bytes.Contains(graph(), clean.Bytes()))
	require.False(t, bytes.Contains(graph(), leak.Bytes()))
	require.False(t, n.view(demo).state.wantsGraph())
	n.requireSound(demo)
}
