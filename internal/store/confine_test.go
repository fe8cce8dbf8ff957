package store

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/forks"
)

// thinPack has one delta for each piece, which copies those bytes of base and then inserts text.
func thinPack(t *testing.T, base git.ID, baseSize int, text string, pieces ...[2]int) []byte {
	var out bytes.Buffer
	w := pack.NewWriter(&out, git.SHA1, len(pieces))
	for _, piece := range pieces {
		var delta pack.DeltaBuilder
		delta.Copy(piece[0], piece[1])
		delta.Insert([]byte(text))
		w.Delta(git.ID{}, base, delta.Delta(baseSize))
	}
	_, err := w.Close()
	require.NoError(t, err)
	return out.Bytes()
}

func TestAForksRefusalOfADeltaTellsNothingOfARelativesObject(t *testing.T) {
	const secret = "only the parent has this"
	n, client := withBulk(t)
	clean := client.ID("HEAD")
	client.Commit("hidden", "secret", secret)
	n.stageHead(demo, client).commit()
	n.run(demo, main, clean, nil).commit()
	n.proposeFork().commit()
	blob, commit := client.ID("HEAD:secret"), client.ID("HEAD")
	commitSize := len(must(n.view(demo).state.source().Read(commit)).Data)

	for name, c := range map[string]struct {
		base git.ID
		data []byte
	}{
		"an object that comes twice": {blob, thinPack(t, blob, len(secret), "", [2]int{0, 1}, [2]int{0, 1})},
		"a base of another size":     {blob, thinPack(t, blob, len(secret)+1, "", [2]int{0, 1})},
		"a sound commit":             {commit, thinPack(t, commit, commitSize, "more\n", [2]int{0, commitSize})},
	} {
		absent := &git.Missing{IDs: [][]byte{c.base.Bytes()}}
		t.Run(name+", inline", func(t *testing.T) {
			v := n.view(demoFork)
			one, err := v.Check(n.pushOf(demoFork, main, clean, c.data), c.data, nil)
			if err == nil {
				err = &git.Missing{IDs: must(v.Foreign(one))}
			}
			require.Equal(t, absent, err)
		})
		t.Run(name+", staged", func(t *testing.T) {
			push := n.pushOf(demoFork, main, clean, c.data)
			push.Pack.Staged = true
			require.Equal(t, absent, n.Stage(t.Context(), demoFork, push, bytes.NewReader(c.data)))
		})
	}

	own := client.ID(clean.String() + ":bulk")
	data := thinPack(t, own, 2*forks.MinRelinkedBytes, "", [2]int{0, 1}, [2]int{0, 1})
	_, err := n.view(demoFork).Check(n.pushOf(demoFork, main, clean, data), data, nil)
	require.ErrorContains(t, err, "twice", "a base of its own gets the true reason")
}

func TestAForkStagesAThinPackOnItsOwnHistory(t *testing.T) {
	n, client := started(t, Options{})
	text := strings.Repeat("a line that stays\n", 500)
	client.Commit("base", "folder/file", text)
	n.stageHead(demo, client).commit()
	n.proposeFork().commit()
	client.Commit("change", "folder/file", text+"one more\n")
	require.Contains(t, n.runHead(demoFork, client).checks[0].(*checked).Edge(), client.ID("HEAD~:folder/file"), "the pack must be thin")
	n.stageHead(demoFork, client).commit()
	n.requireSound(demoFork)
}
