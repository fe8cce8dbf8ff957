package pack_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

func version(n int) git.Object {
	return gittest.Blob(strings.Repeat("a line that all versions have\n", 100) + fmt.Sprint(n))
}

func versionID(n int) git.ID { return gittest.Hash(git.SHA1, version(n)) }

// versionOver returns a version as a delta to another, or whole if that is negative.
func versionOver(n, base int) git.Packed {
	packed, data := git.Packed{Kind: git.Blob}, version(n).Data
	if base >= 0 {
		packed.Base, data = versionID(base), pack.Diff(version(base).Data, data, 100)
	}
	packed.Size, packed.Deflated = uint64(len(data)), pack.Deflate(data)
	return packed
}

// written saves the pack of the count entries that write adds, and returns its path.
func written(t *testing.T, count int, write func(*pack.Writer)) string {
	var data, index bytes.Buffer
	w := pack.NewWriter(&data, git.SHA1, count)
	write(w)
	_, err := w.Close()
	require.NoError(t, errors.Join(err, w.WriteIndex(&index)))
	return save(t, data.Bytes(), index.Bytes())
}

// writers has each way to make a reader's pack.
var writers = map[string]func(*bytes.Buffer, *pack.Source, pack.Selection) error{
	"assembled": func(out *bytes.Buffer, source *pack.Source, selection pack.Selection) error {
		_, err := pack.Assemble(out, source, selection)
		return err
	},
	"joined": func(out *bytes.Buffer, source *pack.Source, selection pack.Selection) error {
		all, err := pack.NewMultiIndex(source, nil)
		if err != nil {
			return err
		}
		contents := pack.Contents{Offsets: selection.Offsets}
		add := func(marks *pack.Marks, id git.ID) {
			n, failed := all.Number(id)
			marks.Add(n)
			err = errors.Join(err, failed)
		}
		for _, id := range selection.IDs {
			add(&contents.Objects, id)
		}
		for id := range selection.Outside {
			add(&contents.Outside, id)
		}
		return errors.Join(err, all.Send(out, contents))
	},
}

func TestABaseComesBeforeItsDeltasHoweverTheyAreStored(t *testing.T) {
	const inFile, versions = 20, 40
	for name, write := range writers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			for round := range 12 {
				store, reader := gittest.NewStore(t, git.SHA1), gittest.New(t, git.SHA1)
				store.Open(written(t, inFile, func(w *pack.Writer) {
					for _, n := range random.Perm(inFile) {
						w.Packed(versionID(n), versionOver(n, n-1))
					}
				}))
				for n := inFile; n < versions; n++ {
					store.Publish(maps.All(map[git.ID]git.Packed{versionID(n): versionOver(n, n-1)}))
				}
				selection := pack.Selection{Offsets: round%2 == 0, Outside: map[git.ID]bool{}}
				var theirs []git.Object
				for _, n := range random.Perm(versions) {
					if random.IntN(12) >= round/2 {
						selection.IDs = append(selection.IDs, versionID(n))
					}
					if random.IntN(8) == 0 { // It may be sent too.
						selection.Outside[versionID(n)], theirs = true, append(theirs, version(n))
					}
				}
				reader.Receive(gittest.Pack(git.SHA1, theirs...), false)
				var sent, names bytes.Buffer
				require.NoError(t, write(&sent, &store.Source, selection))
				reader.Receive(sent.Bytes(), selection.Offsets, "--fix-thin")
				for _, id := range selection.IDs {
					fmt.Fprintln(&names, id)
				}
				require.Equal(t, names.Bytes(), reader.Pipe(names.Bytes(), "cat-file", "--batch-check=%(objectname)"))
			}
		})
	}
}

func TestACycleOfDeltasIsNotSent(t *testing.T) {
	for name, write := range writers {
		store := gittest.NewStore(t, git.SHA1)
		store.Publish(maps.All(map[git.ID]git.Packed{versionID(0): versionOver(0, 1), versionID(1): versionOver(1, 0)}))
		require.ErrorIs(t, write(new(bytes.Buffer), &store.Source, pack.Selection{IDs: []git.ID{versionID(0), versionID(1)}}), git.ErrDamaged, name)
	}
}
