package store

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

const secondFork = demo + "~second"

// withTwoForks returns a node whose demo has two packs, which both its forks share.
func withTwoForks(t *testing.T) (*node, *gittest.Repo) {
	n, client := withBulk(t)
	client.Commit("more", "more", noise(1<<20))
	n.stageHead(demo, client).commit()
	n.proposeFork().commit()
	n.proposeForkFrom(secondFork, "").commit()
	return n, client
}

func (n *node) firstPackFile(repo, ext string) string {
	v := n.view(repo)
	return v.r.folder.Base(v.state.objects.Packs[0]) + ext
}

// rot is flip that leaves the file's time as it was, as a failing disk does.
func rot(t *testing.T, path string) {
	before := must(os.Stat(path)).ModTime()
	flip(t, path, middle)
	require.NoError(t, os.Chtimes(path, before, before))
}

func TestAFamilysSharedFilesAreReadOnceAndTheirDamageIsFoundInEachMember(t *testing.T) {
	family := []string{demo, demoFork, secondFork}
	for _, first := range family[:2] {
		t.Run(first, func(t *testing.T) {
			n, _ := withTwoForks(t)
			began := time.Now()
			require.NoError(t, n.view(first).VerifySince(t.Context(), began))
			rot(t, n.firstPackFile(demo, objects.PackExt))
			for _, repo := range family {
				require.NoError(t, n.view(repo).VerifySince(t.Context(), began), "%s read the pack again", repo)
			}
			later := time.Now()
			for _, repo := range family {
				require.ErrorIs(t, n.view(repo).VerifySince(t.Context(), later), git.ErrDamaged, repo)
			}
			require.ErrorIs(t, n.view(secondFork).VerifySince(t.Context(), began), git.ErrDamaged, "the earlier finding has been disproved")
		})
	}
}

func TestAForkGainsNothingFromTheCheckOfAFileThatItDoesNotShare(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, n *node){
		"a damaged copy": func(t *testing.T, n *node) {
			path := n.firstPackFile(demoFork, objects.PackExt)
			require.NoError(t, n.view(demoFork).unshare(path))
			require.NoError(t, os.Link(path, path+"-other"))
			rot(t, path)
		},
		"a lost link": func(t *testing.T, n *node) {
			require.NoError(t, os.Remove(n.firstPackFile(demoFork, objects.IndexExt)))
		},
		"a damaged index of its own": func(t *testing.T, n *node) {
			require.NoError(t, os.WriteFile(n.firstPackFile(demoFork, objects.GraphExt), make([]byte, 100), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := withTwoForks(t)
			harm(t, n)
			began := time.Now()
			require.NoError(t, n.view(demo).VerifySince(t.Context(), began))
			require.NoError(t, n.view(secondFork).VerifySince(t.Context(), began))
			require.ErrorIs(t, n.view(demoFork).VerifySince(t.Context(), began), git.ErrDamaged)
		})
	}
}

func TestAForkThatLacksOneOfItsFamilysPacksIsDamaged(t *testing.T) {
	n, client := withTwoForks(t)
	client.Commit("its own", "own", "own")
	n.runHead(demoFork, client).commit()
	began := time.Now()
	require.NoError(t, n.view(secondFork).VerifySince(t.Context(), began))
	require.NoError(t, n.view(demoFork).VerifySince(t.Context(), began))
	for lost := range n.view(demoFork).state.objects.Packs {
		v := n.view(demoFork)
		without := *v.state
		without.objects = v.state.objects.Where(func(p objects.Pack) bool { return p.Name != v.state.objects.Packs[lost].Name })
		require.ErrorIs(t, v.of(&without).verifyObjectsSince(t.Context(), must(v.state.tips()), began), git.ErrDamaged, "pack %d", lost)
	}
}

func TestTheScrubFindsAForksOwnGarbageAndNotItsFamilys(t *testing.T) {
	n, client := withTwoForks(t)
	client.Commit("its own", "own", "own")
	n.runHead(demoFork, client).commit()
	require.False(t, must(n.hasGarbage(n.ctx, demoFork)))
	for _, repo := range []string{demoFork, secondFork} {
		n.run(repo, main, client.ID("HEAD~2"), nil).commit()
		require.False(t, must(n.hasGarbage(n.ctx, repo)), "its history keeps it")
		meta := n.row(repo).State.Meta.CloneVT()
		meta.PurgedMs = 5
		n.propose(repo, &pb.Push{Op: pb.Op_OP_PRUNE}, &pb.Outcome{Meta: meta}, nil).commit()
		require.Equal(t, repo == demoFork, must(n.hasGarbage(n.ctx, repo)), repo)
	}
}
