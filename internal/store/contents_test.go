package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	pb "quorate/internal/protocol/pb"
)

// importAsBefore commits a pack by the rules of the last release.
func (n *node) importAsBefore(ref string, tip git.ID, data []byte, staged bool) {
	push := n.pushOf(demo, ref, tip, data)
	push.Rules, push.Pack.Staged = &pb.Rules{Version: 2, Lenient: true}, staged
	if staged {
		require.NoError(n.t, n.Stage(n.t.Context(), demo, push, bytes.NewReader(data)))
		data = nil
	}
	p, err := n.check(demo, push, data)
	require.NoError(n.t, err)
	p.commit()
}

func TestGitReadsAnEmptyFileThatWasStoredAsADelta(t *testing.T) {
	for _, staged := range []bool{false, true} {
		t.Run(fmt.Sprint("staged=", staged), func(t *testing.T) {
			n, _ := started(t, Options{})
			var tree, empty git.ID
			data := gittest.WritePack(git.SHA1, 3, func(w *pack.Writer) {
				var base git.ID
				base, empty = gittest.WriteEmptyDelta(w, git.SHA1)
				object := gittest.Tree(gittest.Entry("100644 base", base), gittest.Entry("100644 empty", empty))
				tree = gittest.Hash(git.SHA1, object)
				w.Object(tree, git.Tree, object.Data)
			})
			n.importAsBefore("refs/tags/empty", tree, data, staged)
			requireReadable := func() {
				n.requireSound(demo)
				dir := must(n.view(demo).GitDir())
				defer dir.Close()
				require.Equal(t, "0\n", string(must(dir.Git().Output(t.Context(), nil, "cat-file", "-s", empty.String()))))

				var sent bytes.Buffer
				require.NoError(t, n.view(demo).WritePack(t.Context(), &sent, [][]byte{tree.Bytes()}, nil))
				client := gittest.New(t, git.SHA1)
				client.Receive(sent.Bytes(), false)
				require.Equal(t, "0", client.Git("cat-file", "-s", empty.String()))
			}
			requireReadable()
			n.packNow(demo)
			requireReadable()
			require.NoError(t, n.repack(demo, nil))
			requireReadable()
			for _, p := range n.view(demo).state.objects.Packs {
				require.False(t, p.StopsGit())
			}
		})
	}
}

func TestAnObjectThatGitCannotParseIsNoDamage(t *testing.T) {
	n, _ := started(t, Options{})
	cut := git.Object{Kind: git.Commit, Data: fmt.Appendf(nil, "tree %s\n", gittest.Hash(git.SHA1, gittest.Tree()))}
	tip := gittest.Hash(git.SHA1, cut)
	n.importAsBefore("refs/tags/cut", tip, gittest.Pack(git.SHA1, cut, gittest.Tree()), true)
	v := n.view(demo)
	dir := must(v.GitDir())
	defer dir.Close()
	require.ErrorContains(t, dir.Verify(t.Context(), [][]byte{tip.Bytes()}), "bogus commit")
	require.NoError(t, v.Verify(t.Context()))

	absent := gittest.Hash(git.SHA1, gittest.Blob("absent"))
	require.ErrorIs(t, v.verifyObjects(t.Context(), [][]byte{tip.Bytes(), absent.Bytes()}), git.ErrDamaged)
}

// leaver is a pusher that hangs up once it has sent its pack.
type leaver func()

func (hangUp leaver) Read([]byte) (int, error) {
	hangUp()
	return 0, io.EOF
}

func TestTheCheckOfAStagedPackEndsWhenItsPusherLeaves(t *testing.T) {
	n, _ := started(t, Options{})
	data, ids := gittest.Versions(git.SHA1, 20, 17<<20)
	push := n.pushOf(demo, "refs/tags/last", ids[len(ids)-1], data)
	push.Pack.Staged = true
	ctx, hangUp := context.WithCancel(t.Context())
	require.ErrorIs(t, n.Stage(ctx, demo, push, io.MultiReader(bytes.NewReader(data), leaver(hangUp))), context.Canceled)
	require.Empty(t, n.glob("tmp/*"))

	require.NoError(t, n.Stage(t.Context(), demo, push, bytes.NewReader(data)))
}
