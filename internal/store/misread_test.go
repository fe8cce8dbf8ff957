package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
)

// patchesByGit is a line of .gitattributes with which the node leaves every patch to stock Git.
const patchesByGit = "* diff\n"

// flipKind makes a commit's entry in demo's one pack a blob's.
func flipKind(n *node, id git.ID) { alterEntry(n, id, func(entry []byte) { entry[0] ^= 0x20 }) }

func alterEntry(n *node, id git.ID, alter func(entry []byte)) {
	alterEntryIn(n.t, n.glob("packs/*/*.pack")[0], id, alter)
}

func alterEntryIn(t testing.TB, path string, id git.ID, alter func(entry []byte)) {
	const idsAt, idBytes = 8 + 256*4, 20
	index := must(os.ReadFile(pack.Sibling(path, ".idx")))
	count, number := int(binary.BigEndian.Uint32(index[idsAt-4:])), bytes.Index(index[idsAt:], id.Bytes())/idBytes
	data := must(os.ReadFile(path))
	alter(data[binary.BigEndian.Uint32(index[idsAt+count*(idBytes+4)+4*number:]):])
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestDamageThatAReadCouldPassOverIsReported(t *testing.T) {
	t.Parallel()
	client := gittest.New(t, git.SHA1)
	client.Git("config", "pack.window", "0") // Only an entry that is no delta has a kind.
	root := client.Commit("root", append(manyFiles(), ".gitattributes", "version export-subst\n"+patchesByGit, "version", "$Format:%(describe)$\n")...)
	for i := range 3 {
		client.Commit("more", "text", fmt.Sprint("a line\n", i, "\n"))
	}
	tip, older, text, other := client.ID("main"), client.ID("main~2"), client.ID("main:text"), client.ID("main:many/1")
	kindOf := func(id git.ID) func(*node) { return func(n *node) { flipKind(n, id) } }
	tipsID := func(n *node) { flip(n.t, n.glob("packs/*/*.idx")[0], at(string(tip.Bytes()[10:]))) }
	refs := askLarge(&pb.Browse{What: &pb.Browse_Refs_{Refs: &pb.Browse_Refs{}}}, "")
	for name, test := range map[string]struct {
		read   func(*View) error
		damage func(*node)
		// warm has the read done once before the damage.
		warm bool
	}{
		"a file by its commit's id": {askLarge(&pb.Browse{What: &pb.Browse_Raw_{}}, "version", root.String()), kindOf(tip), false},
		"references, by a kind":     {refs, kindOf(tip), false},
		"references, by an id":      {refs, tipsID, false},
		"blame":                     {askLarge(&pb.Browse{What: &pb.Browse_Blame_{}}, "text", "main"), kindOf(older), true},
		"an archive": {
			askLarge(&pb.Browse{What: &pb.Browse_Archive_{Archive: &pb.Browse_Archive{Format: "tar"}}}, "version", "main"), kindOf(older), true,
		},
		"a patch": {
			askLarge(&pb.Browse{What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: true}}}, "", "main"),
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

func askLarge(q *pb.Browse, path string, revs ...string) func(*View) error {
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

func TestAnEntryThatBecomesAnotherValidOneMisleadsNoRead(t *testing.T) {
	t.Parallel()
	client := gittest.New(t, git.SHA1)
	lines := func(word string) string { return strings.Repeat(word+" line\n", 20) }
	client.Commit("root", ".gitattributes", patchesByGit, "large", noise(8<<20), "base", lines("right"), "decoy", lines("wrong"), "old", lines("moved"))
	client.Git("mv", "old", "new")
	client.Commit("rename", "new", lines("moved")+"more\n")
	tip := client.Commit("delta", "text", lines("right")+"more\n")
	text, base, decoy, old := client.ID("main:text"), client.ID("main:base"), client.ID("main:decoy"), client.ID("main~2:old")

	// Only text is a delta, and it names its base by id.
	var others []string
	for line := range strings.Lines(client.Git("rev-list", "--objects", "--no-object-names", "main") + "\n") {
		if !strings.HasPrefix(line, text.String()) {
			others = append(others, line)
		}
	}
	whole := client.Pipe([]byte(strings.Join(others, "")), "pack-objects", "--stdout", "--window=0", "--compression=0")
	delta := append([]byte{0xdc, 1, 0xe1, 1, 0x90, 220, 5}, "more\n"...) // Sizes of 220 and 225, a copy of all, and five new bytes.
	data := append(pack.AppendHeader(nil, len(others)+1), whole[pack.HeaderBytes:len(whole)-git.SHA1.Size()]...)
	data = append(pack.AppendEntry(data, git.None, base, uint64(len(delta))), pack.Deflate(delta)...)
	sum := git.SHA1.Checksum()
	sum.Write(data)
	data = sum.Sum(data)

	otherBase := func(n *node) { alterEntry(n, text, func(entry []byte) { copy(entry[1:], decoy.Bytes()) }) }
	otherSize := func(n *node) { alterEntry(n, old, func(entry []byte) { entry[1] ^= 0x40 }) }
	patchOf := func(rev string) func(*View) error {
		return askLarge(&pb.Browse{What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: true}}}, "", client.ID(rev).String())
	}
	for name, test := range map[string]struct {
		read   func(*View) error
		damage func(*node)
	}{
		"a patch":             {patchOf("main"), otherBase},
		"an archive":          {askLarge(&pb.Browse{What: &pb.Browse_Archive_{Archive: &pb.Browse_Archive{Format: "tar"}}}, "text", "main"), otherBase},
		"a rename in a patch": {patchOf("main~"), otherSize},
		"a rename in a blame": {askLarge(&pb.Browse{What: &pb.Browse_Blame_{}}, "new", "main"), otherSize},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, Options{})
			n.create(demo, git.SHA1)
			n.stage(demo, tip, data).commit()
			n.restart()
			flip(t, n.glob("packs/*/*.pack")[0], middle)
			require.NoError(t, test.read(n.view(demo)), "it does not hash all of a large pack")
			test.damage(n)
			require.ErrorIs(t, test.read(n.view(demo)), git.ErrDamaged)
		})
	}
}

func TestDamageMisleadsNoPatchThatTheNodeMakes(t *testing.T) {
	t.Parallel()
	client := gittest.New(t, git.SHA1)
	client.Commit("root", append(manyFiles(), "text", "first\n", "decoy", "wrong\n")...)
	tip, text, decoy := client.Commit("edit", "text", "right\n"), client.ID("main:text"), client.ID("main:decoy")
	patch := askLarge(&pb.Browse{What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: true}}}, "", "main")
	for name, damage := range map[string]func(*node){
		"another file's offset": func(n *node) { gittest.Misdirect(n.t, n.glob("packs/*/*.idx")[0], text, decoy) },
		"other bytes":           func(n *node) { flip(n.t, n.glob("packs/*/*.pack")[0], at("right\n")) },
		"another size":          func(n *node) { alterEntry(n, text, func(entry []byte) { entry[0] ^= 1 }) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, Options{})
			n.create(demo, git.SHA1)
			n.stage(demo, tip, wholePack(client)).commit()
			require.NoError(t, patch(n.view(demo)))
			require.Empty(t, n.glob(disk.TempDir+"/*/HEAD"), "Git was not needed")
			n.restart() // The cache has the sound file.
			damage(n)
			require.ErrorIs(t, patch(n.view(demo)), git.ErrDamaged)
		})
	}
}

func numberedLines(word string, count int) (text string) {
	for i := range count {
		text += fmt.Sprintln(word, "line", i)
	}
	return text
}

// wholePack has no deltas, so each entry's header has its object's size.
func wholePack(client *gittest.Repo) []byte {
	return client.Pipe([]byte("main\n"), "pack-objects", "--revs", "--stdout", "--window=0", "--compression=0")
}

func TestAWrongSizeHidesNoRename(t *testing.T) {
	t.Parallel()
	text := numberedLines("moved", 16)
	rename := func(client *gittest.Repo, from, to, content string) {
		client.Git("mv", from, to)
		client.Commit("rename "+from, to, content)
	}
	blame := askLarge(&pb.Browse{What: &pb.Browse_Blame_{}}, "new", "main") // Of the first ten lines.
	patch := askLarge(&pb.Browse{What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: true}}}, "", "main")
	for name, test := range map[string]struct {
		read func(*View) error
		// story follows a commit that has the file old.
		story func(*gittest.Repo)
	}{
		"at a commit that the blame does not name": {blame, func(client *gittest.Repo) {
			client.Commit("a lesser copy", "like", numberedLines("moved", 12))
			client.Git("rm", "like")
			rename(client, "old", "between", text+"more\n")
			rename(client, "between", "new", text+"more\nand more\n")
		}},
		"at a merge": {blame, func(client *gittest.Repo) {
			client.Git("checkout", "-b", "side")
			client.Commit("a copy", "new", text+"side\n")
			client.Git("checkout", "main")
			client.Git("merge", "--no-ff", "--no-commit", "side")
			client.Git("rm", "old")
			client.Commit("merge", "new", text+"side\nmore\n")
		}},
		"of a file whose twin moved unchanged": {patch, func(client *gittest.Repo) {
			client.Commit("a twin", "twin", text)
			client.Git("mv", "twin", "moved")
			rename(client, "old", "new", text+"more\n")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
			client.Commit("root", "large", noise(5<<20), "old", text)
			old := client.ID("main:old")
			test.story(client)
			n.create(demo, git.SHA1)
			n.stage(demo, client.ID("main"), wholePack(client)).commit()
			n.restart()
			flip(t, n.glob("packs/*/*.pack")[0], middle)
			require.NoError(t, test.read(n.view(demo)), "it does not hash all of a large pack")
			alterEntry(n, old, func(entry []byte) { entry[1] ^= 0x40 })
			require.ErrorIs(t, test.read(n.view(demo)), git.ErrDamaged)
		})
	}
	t.Run("in either of two packs", func(t *testing.T) {
		n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
		n.create(demo, git.SHA1)
		n.stage(demo, client.Commit("root", append(manyFiles(), "large", noise(5<<20), "old", text)...), wholePack(client)).commit()
		old := client.ID("main:old")
		client.Commit("more", "other", noise(5<<20+1))
		rename(client, "old", "new", text+"more\n")
		ids := client.Git("rev-list", "--objects", "--no-object-names", "main~2..main") + "\n" + old.String() + "\n"
		n.stage(demo, client.ID("main"), client.Pipe([]byte(ids), "pack-objects", "--stdout", "--window=0", "--compression=0")).commit()
		n.restart()
		packs := n.glob("packs/*/*.pack")
		require.Len(t, packs, 2)
		for _, path := range packs {
			for _, want := range []error{git.ErrDamaged, nil} { // The second flip mends it.
				alterEntryIn(t, path, old, func(entry []byte) { entry[1] ^= 0x40 })
				require.ErrorIs(t, blame(n.view(demo)), want)
				require.ErrorIs(t, patch(n.view(demo)), want)
			}
		}
	})
}
