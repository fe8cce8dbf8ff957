package gittest

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

// idsAt is where a pack's index has its ids, after its header and its fanout.
const idsAt = 8 + 256*4

// Misdirect damages the pack index at path, so that it gives another object's offset for id.
func Misdirect(t testing.TB, path string, id, other git.ID) {
	editIndex(t, path, func(index []byte) {
		count := int(binary.BigEndian.Uint32(index[idsAt-4:]))
		offsets := index[idsAt+count*(len(id.Bytes())+4):]
		copy(offsets[4*placeIn(t, index, id):][:4], offsets[4*placeIn(t, index, other):])
	})
}

// Misspell damages the pack index at path, so that it does not show id.
func Misspell(t testing.TB, path string, id git.ID) {
	editIndex(t, path, func(index []byte) { index[idsAt+(placeIn(t, index, id)+1)*len(id.Bytes())-1] ^= 1 })
}

func placeIn(t testing.TB, index []byte, id git.ID) int {
	at := bytes.Index(index[idsAt:], id.Bytes())
	require.GreaterOrEqual(t, at, 0, "the index lacks %s", id)
	return at / len(id.Bytes())
}

// editIndex writes in place, so that those who have the file open see the change.
func editIndex(t testing.TB, path string, edit func([]byte)) {
	index, err := os.ReadFile(path)
	require.NoError(t, err)
	edit(index)
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, index, 0o600))
}
