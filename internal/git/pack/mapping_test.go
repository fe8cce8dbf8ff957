package pack

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/git"
)

// TestNothingMappedIsTouchedBeforeItIsNeeded makes a page readable only by Need, so that any other touch is an error.
func TestNothingMappedIsTouchedBeforeItIsNeeded(t *testing.T) {
	var data, index bytes.Buffer
	ids := make([]git.ID, 20_000)
	w, content := NewWriter(&data, git.SHA1, len(ids)), []byte{}
	for i := range ids {
		base := content
		content = []byte(rand.Text())
		if i%1000 == 0 {
			content = append(content, make([]byte, 3*stretchBytes)...)
			rand.Read(content)
		}
		ids[i], _ = git.SHA1.Hash(git.Blob, content)
		if i%2 == 1 {
			w.Delta(ids[i], ids[i-1], Diff(base, content, len(content)))
		} else {
			w.Object(ids[i], git.Blob, content)
		}
	}
	_, err := w.Close()
	require.NoError(t, err)
	require.NoError(t, w.WriteIndex(&index))
	path := filepath.Join(t.TempDir(), "test.pack")
	require.NoError(t, os.WriteFile(path, data.Bytes(), 0o600))
	require.NoError(t, os.WriteFile(Sibling(path, ".idx"), index.Bytes(), 0o600))
	file, err := Open(path, git.SHA1)
	require.NoError(t, err)
	defer file.Close()

	populate = func(pages []byte) error { return unix.Mprotect(pages, unix.PROT_READ) }
	defer func() { populate = populatePages }()
	source := &Source{ObjectFormat: git.SHA1, Files: []*File{file}}
	for name, use := range map[string]func(git.ID) error{
		"kind":   func(id git.ID) error { _, err := source.Kind(id); return err },
		"read":   func(id git.ID) error { _, err := source.Read(id); return err },
		"fold":   func(id git.ID) error { _, err := Fold(source, []git.ID{id}, io.Discard, io.Discard); return err },
		"copy":   func(git.ID) error { _, err := file.ReadAt(make([]byte, 2*stretchBytes), 100); return err },
		"absent": func(git.ID) error { _, err := source.Kind(git.IDOf(make([]byte, 20))); return err },
	} {
		for i := 0; i < len(ids); i += 1000 {
			for _, id := range ids[i : i+4] {
				require.NoError(t, unix.Mprotect(file.data.Data, unix.PROT_NONE))
				require.NoError(t, unix.Mprotect(file.indexData.Data, unix.PROT_NONE))
				period.Add(1)
				require.NoError(t, use(id), name)
			}
		}
	}
}

func TestALargeObjectIsNeverWrittenThroughAMapping(t *testing.T) {
	base := bytes.Repeat([]byte("large\n"), MaxHeapBytes/5)
	target := append([]byte("new\n"), base...)
	scratch := Scratch(t.TempDir())
	inflated, err := scratch.Inflate(uint64(len(base)), Deflate(base))
	require.NoError(t, err)
	defer inflated.Free()
	patched, err := scratch.Patch(inflated.Data, Diff(base, target, 10))
	require.NoError(t, err)
	defer patched.Free()
	require.True(t, bytes.Equal(target, patched.Data))
	require.Error(t, func() (err error) {
		defer Guard(debug.SetPanicOnFault(true), &err)
		patched.Data[0]++
		return nil
	}())

	_, err = scratch.Patch(target, Diff(base, target, 10))
	require.ErrorIs(t, err, errDelta)
	_, err = (scratch + "/absent").Patch(base, Diff(base, target, 10))
	require.ErrorIs(t, err, ErrScratch)
}
