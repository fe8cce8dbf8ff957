package store

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
	"quorate/internal/store/transfer"
)

// withManyFiles returns a node whose demo has one pack, with an index too large to be kept in memory, and that index's path.
func withManyFiles(t *testing.T) (_ *node, _ *gittest.Repo, index string) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	var files []string
	for i := range 200 {
		files = append(files, fmt.Sprint(i), fmt.Sprint("file ", i))
	}
	client.Commit("many", append(files, "text", strings.Repeat("a line that stays\n", 100))...)
	client.Commit("second")
	client.Commit("third")
	n.stageHead(demo, client).commit()
	return n, client, n.glob("packs/*/*.idx")[0]
}

func TestAWrongOffsetGetsNoNewChecksums(t *testing.T) {
	for name, write := range map[string]func(*node, *View) error{
		"a fetch": func(_ *node, v *View) error {
			_, err := v.FetchWhole(&pb.Fetch{Wants: must(v.state.tips()), Done: true}, true)
			return err
		},
		"a fork's repack": func(n *node, v *View) error {
			_, err := v.extendToHistory(n.ctx, nil, anyCount)
			return err
		},
		"a repack":              func(n *node, _ *View) error { return n.repack(demo, nil) },
		"a completed thin pack": func(n *node, _ *View) error { return n.complete(n.ctx, demo, objects.Pack.Thin) },
		"a copy for a fork":     func(n *node, v *View) error { return relative{v}.CopyThin(n.t.TempDir()+"/copy", pack.Scratch{}) },
	} {
		t.Run(name, func(t *testing.T) {
			n, client, index := withManyFiles(t)
			text := client.ID("main:text")
			must(n.view(demo).FetchWhole(&pb.Fetch{Wants: [][]byte{client.ID("main").Bytes()}, Done: true}, true))
			client.Commit("a delta", "text", strings.Repeat("a line that stays\n", 99))
			n.runHead(demo, client).commit()
			n.foldNow(demo)
			gittest.Misdirect(t, index, text, client.ID("main:7"))
			require.ErrorIs(t, write(n, n.view(demo)), git.ErrDamaged)
		})
	}
}

// Earlier releases could write such a pack from a damaged index.
func TestACopyRefusesAWrongObjectUnderRightChecksums(t *testing.T) {
	from, client, index := withManyFiles(t)
	source, ids := from.view(demo).state.source(), must(from.view(demo).state.objects.IDs())
	wrong, other := client.ID("main:1"), client.ID("main:2")
	var data, table bytes.Buffer
	w := pack.NewWriter(&data, git.SHA1, len(ids))
	for _, id := range ids {
		object := must(source.Read(id))
		if id == wrong {
			object = must(source.Read(other))
		}
		w.Object(id, object.Kind, object.Data)
	}
	must(w.Close())
	require.NoError(t, w.WriteIndex(&table))
	require.NoError(t, os.WriteFile(index, table.Bytes(), 0o600))
	require.NoError(t, os.WriteFile(from.glob("packs/*/*.pack")[0], data.Bytes(), 0o600))
	from.restart()

	n := newNode(t, Options{})
	_, err := n.copyWhole(from, nil)
	require.ErrorIs(t, err, transfer.ErrMismatch)
	require.ErrorContains(t, err, wrong.String())
	require.NotErrorIs(t, err, git.ErrDamaged)
	require.Empty(t, n.glob("packs/*"))
	require.ErrorIs(t, from.view(demo).Verify(t.Context()), git.ErrDamaged)
}

func TestADamagedIndexMovesNoShallowBoundary(t *testing.T) {
	for damage, spoil := range map[string]func(t testing.TB, index string, id, blob git.ID){
		"a wrong id":     func(t testing.TB, index string, id, _ git.ID) { gittest.Misspell(t, index, id) },
		"a wrong offset": gittest.Misdirect,
	} {
		for spoiled, deepen := range map[string]*pb.Deepen{"main": {Since: 1}, "main~": {Depth: 1, Relative: true}, "main~2": {Excluded: []string{"old"}}} {
			t.Run(damage+" of "+spoiled, func(t *testing.T) {
				n, client, index := withManyFiles(t)
				n.run(demo, "refs/tags/old", client.ID("main~2"), nil).commit()
				n.restart()
				spoil(t, index, client.ID(spoiled), client.ID("main:1"))
				request := &pb.Fetch{Wants: [][]byte{client.ID("main").Bytes()}, Deepen: deepen}
				if deepen.Relative {
					request.Shallows = [][]byte{client.ID(spoiled).Bytes()}
				}
				_, err := n.view(demo).Fetch(request)
				require.ErrorIs(t, err, git.ErrDamaged)
			})
		}
	}
}
