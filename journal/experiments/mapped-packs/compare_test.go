//go:build ignore

// Copy this into internal/git/pack, without the line above, on either side of the change.
//
//	PACK=pack-NAME.pack go test -run - -bench Compare ./internal/git/pack
package pack

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"quorate/internal/git"
)

func BenchmarkCompare(b *testing.B) {
	path := os.Getenv("PACK")
	index, _ := os.ReadFile(Sibling(path, ".idx"))
	show := exec.Command("git", "show-index")
	show.Stdin = bytes.NewReader(index)
	listing, _ := show.Output()
	var ids []git.ID
	for line := range strings.Lines(string(listing)) {
		id, _ := git.SHA1.ParseID([]byte(strings.Fields(line)[1]))
		ids = append(ids, id)
	}
	open := func() *Source {
		file, err := Open(path, git.SHA1)
		if err != nil {
			b.Fatal(err)
		}
		return &Source{ObjectFormat: git.SHA1, Files: []*File{file}}
	}
	source, random := open(), rand.New(rand.NewPCG(1, 2))
	var commits []git.ID
	for _, id := range ids {
		if kind, _ := source.Kind(id); kind == git.Commit {
			commits = append(commits, id)
		}
	}
	pick := func(ids []git.ID) git.ID { return ids[random.IntN(len(ids))] }
	absent := func() git.ID { id, _ := git.SHA1.Hash(git.Blob, pick(ids).Bytes()); return id }
	for name, job := range map[string]func(){
		"read a commit":  func() { _, _ = source.Read(pick(commits)) },
		"read an object": func() { _, _ = source.Read(pick(ids)) },
		"miss":           func() { _, _ = source.Kind(absent()) },
		"open, miss five times, read a commit, close": func() {
			cold := open()
			for range 5 {
				_, _ = cold.Kind(absent())
			}
			_, _ = cold.Read(pick(commits))
			_ = cold.Files[0].Close()
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				job()
			}
		})
	}
}
