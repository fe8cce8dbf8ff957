package gittest

import (
	"encoding/binary"
	"fmt"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// RepeatedFolders returns an empty tree, and then that many trees of which each names the one before it width times.
func RepeatedFolders(format git.Format, levels, width int) []git.Object {
	trees := []git.Object{Tree()}
	for level := range levels {
		entries := make([][]byte, width)
		for i := range entries {
			entries[i] = Entry(fmt.Sprintf("40000 %04d", i), Hash(format, trees[level]))
		}
		trees = append(trees, Tree(entries...))
	}
	return trees
}

// StackedFolders returns that many trees, of which the first has only entry, and each other only the one before it, under that name.
func StackedFolders(format git.Format, entry []byte, name string, count int) (trees []git.Object, top git.ID) {
	for range count {
		trees = append(trees, Tree(entry))
		top = Hash(format, trees[len(trees)-1])
		entry = Entry("40000 "+name, top)
	}
	return trees, top
}

// WriteEmptyDelta adds two entries: a file, and the empty file as a delta to it. Git takes in such a pack, and then cannot read a size.
func WriteEmptyDelta(w *pack.Writer, format git.Format) (base, empty git.ID) {
	file := Blob(strings.Repeat("x", 1<<14)) // Git takes no delta under four bytes, so the base's size must fill three.
	base, empty = Hash(format, file), Hash(format, Blob(""))
	w.Object(base, git.Blob, file.Data)
	w.Delta(empty, base, new(pack.DeltaBuilder).Delta(len(file.Data)))
	return base, empty
}

// Versions returns a small pack of that many versions of a large file, each a delta to the one before, and their ids.
func Versions(format git.Format, count, size int) (data []byte, ids []git.ID) {
	content := make([]byte, size)
	data = WritePack(format, count, func(w *pack.Writer) {
		ids = append(ids, Hash(format, git.Object{Kind: git.Blob, Data: content}))
		w.Object(ids[0], git.Blob, content)
		for n := 1; n < count; n++ {
			var d pack.DeltaBuilder
			d.Insert(binary.BigEndian.AppendUint32(content[:0], uint32(n)))
			d.Copy(d.Len(), size-d.Len())
			ids = append(ids, Hash(format, git.Object{Kind: git.Blob, Data: content}))
			w.Delta(ids[n], ids[n-1], d.Delta(size))
		}
	})
	return data, ids
}
