package gittest

import (
	"fmt"

	"quorate/internal/git"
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
