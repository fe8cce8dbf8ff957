package store

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
	"quorate/internal/tools/knownissue"
)

func packWithIndex(t *testing.T, all []git.Object) (data, index []byte) {
	var out, table bytes.Buffer
	w := pack.NewWriter(&out, git.SHA1, len(all))
	for _, object := range all {
		w.Object(gittest.Hash(git.SHA1, object), object.Kind, object.Data)
	}
	must(w.Close())
	require.NoError(t, w.WriteIndex(&table))
	return out.Bytes(), table.Bytes()
}

// lookalike returns another blob of the size of the first object, whose id sorts into the same place among the others.
func lookalike(all []git.Object) git.Object {
	var ids [][]byte
	for _, object := range all[1:] {
		ids = append(ids, gittest.Hash(git.SHA1, object).Bytes())
	}
	slices.SortFunc(ids, bytes.Compare)
	place := func(object git.Object) int {
		i, _ := slices.BinarySearchFunc(ids, gittest.Hash(git.SHA1, object).Bytes(), bytes.Compare)
		return i
	}
	for i := 0; ; i++ {
		if blob := gittest.Blob(fmt.Sprintf("%0*d", len(all[0].Data), i)); place(blob) == place(all[0]) {
			return blob
		}
	}
}

// The damage has right checksums, as after a bug or a fault of memory while the files were written.
func TestAForksVerifyFindsALostFileThatTheReachabilityIndexHides(t *testing.T) {
	t.Parallel()
	file := gittest.Blob("the file")
	tree := gittest.Tree(gittest.Entry("100644 file", gittest.Hash(git.SHA1, file)))
	all, tip := []git.Object{file, tree}, []git.ID{}
	for i := range 800 {
		commit := gittest.Commit(gittest.Hash(git.SHA1, tree), i+1, "more", tip...)
		all, tip = append(all, commit), []git.ID{gittest.Hash(git.SHA1, commit)}
	}
	n := newNode(t, Options{})
	n.create(demo, git.SHA1)
	sound, _ := packWithIndex(t, all)
	n.stage(demo, tip[0], sound).commit()
	v, built := n.view(demo), n.path("built"+objects.ReachExt)
	base := v.r.folder.Base(v.state.objects.Packs[0])
	require.NoError(t, v.state.objects.WriteReachIndex(t.Context(), built, base, v.sourceForAll(t.Context())))
	require.NoError(t, v.attachIndex(v.state.objects.Packs[0], built))
	v.Close()
	n.proposeFork().commit()
	require.NoError(t, n.view(demoFork).Verify(t.Context()))

	all[0] = lookalike(all)
	data, index := packWithIndex(t, all)
	require.Len(t, data, len(sound))
	reach := must(os.ReadFile(base + objects.ReachExt))
	copy(reach[4:], data[len(data)-sha1.Size:])
	sum := sha1.Sum(reach[:len(reach)-sha1.Size])
	copy(reach[len(reach)-sha1.Size:], sum[:])
	for ext, content := range map[string][]byte{objects.PackExt: data, objects.IndexExt: index, objects.ReachExt: reach} {
		require.NoError(t, os.Chmod(base+ext, 0o600))
		require.NoError(t, os.WriteFile(base+ext, content, 0o600)) // In place, so the fork's links have it too.
	}
	n.restart()

	var missed error
	if err := n.view(demoFork).Verify(t.Context()); err == nil {
		missed = errors.New("a fork that lacks a file passes as sound")
	} else {
		require.ErrorIs(t, err, git.ErrDamaged)
	}
	knownissue.Expect(t, "known-fork-verify-believes-index", "passes as sound", missed)
	require.ErrorIs(t, n.view(demo).Verify(t.Context()), git.ErrDamaged)
}
