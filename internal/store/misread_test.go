package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// flipKind makes a commit's entry in demo's one pack a blob's.
func flipKind(n *node, id git.ID) {
	const idsAt, idBytes = 8 + 256*4, 20
	index, path := must(os.ReadFile(n.glob("packs/*/*.idx")[0])), n.glob("packs/*/*.pack")[0]
	count, number := int(binary.BigEndian.Uint32(index[idsAt-4:])), bytes.Index(index[idsAt:], id.Bytes())/idBytes
	data := must(os.ReadFile(path))
	data[binary.BigEndian.Uint32(index[idsAt+count*(idBytes+4)+4*number:])] ^= 0x20
	require.NoError(n.t, os.WriteFile(path, data, 0o600))
}

func TestDamageThatAReadCouldPassOverIsReported(t *testing.T) {
	t.Parallel()
	client := gittest.New(t, git.SHA1)
	client.Git("config", "pack.window", "0") // Only an entry that is no delta has a kind.
	root := client.Commit("root", append(manyFiles(), ".gitattributes", "version export-subst\n", "version", "$Format:%(describe)$\n")...)
	for i := range 3 {
		client.Commit("more", "text", fmt.Sprint("a line\n", i, "\n"))
	}
	tip, older, text, other := client.ID("main"), client.ID("main~2"), client.ID("main:text"), client.ID("main:many/1")
	ask := func(q *pb.Browse, path string, revs ...string) func(*View) error {
		q.Path, q.Limit = []byte(path), 10
		for _, rev := range revs {
			q.Revs = append(q.Revs, []byte(rev))
		}
		return func(v *View) error {
			answer, err := v.BrowseLarge(v.s.ctx, q)
			if err != nil {
				return err
			}
			defer answer.Close()
			if answer.Body != nil {
				return answer.Body(v.s.ctx, io.Discard)
			}
			if answer.Failure != pb.Browsed_NONE {
				return fmt.Errorf("refused: %s", answer.Reason)
			}
			return nil
		}
	}
	kindOf := func(id git.ID) func(*node) { return func(n *node) { flipKind(n, id) } }
	tipsID := func(n *node) { flip(n.t, n.glob("packs/*/*.idx")[0], at(string(tip.Bytes()[10:]))) }
	refs := ask(&pb.Browse{What: &pb.Browse_Refs_{Refs: &pb.Browse_Refs{}}}, "")
	for name, test := range map[string]struct {
		read   func(*View) error
		damage func(*node)
		// warm has the read done once before the damage.
		warm bool
	}{
		"a file by its commit's id": {ask(&pb.Browse{What: &pb.Browse_Raw_{}}, "version", root.String()), kindOf(tip), false},
		"references, by a kind":     {refs, kindOf(tip), false},
		"references, by an id":      {refs, tipsID, false},
		"blame":                     {ask(&pb.Browse{What: &pb.Browse_Blame_{}}, "text", "main"), kindOf(older), true},
		"an archive": {
			ask(&pb.Browse{What: &pb.Browse_Archive_{Archive: &pb.Browse_Archive{Format: "tar"}}}, "version", "main"), kindOf(older), true,
		},
		"a patch": {
			ask(&pb.Browse{What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: true}}}, "", "main"),
			func(n *node) { gittest.Misdirect(n.t, n.glob("packs/*/*.idx")[0], text, other) }, true,
		},
		"a shallow fetch": {func(v *View) error {
			_, err := v.Round(v.s.ctx, &pb.Fetch{Wants: [][]byte{tip.Bytes()}, Shallows: [][]byte{older.Bytes()}, Done: true}, fetch.Small)
			return err
		}, kindOf(older), false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, Options{})
			n.create(demo, git.SHA1)
			n.stageHead(demo, client).commit()
			n.restart()
			if test.warm {
				require.NoError(t, test.read(n.view(demo)))
			}
			test.damage(n)
			require.ErrorIs(t, test.read(n.view(demo)), git.ErrDamaged)
		})
	}
}
