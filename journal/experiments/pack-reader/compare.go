//go:build ignore

// Compare times go-git v5 and the lean reader at the same three jobs.
//
//	go run compare.go BARE_REPOSITORY TIP SMALL_PACK
//
// The repository has one pack, and SMALL_PACK is a push that is not thin.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/go-git/go-billy/v5/osfs"
	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/cache"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"
	"github.com/go-git/go-git/v5/plumbing/object"
	"github.com/go-git/go-git/v5/storage/filesystem"
	"github.com/go-git/go-git/v5/storage/memory"

	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
)

const cacheBytes = 96 << 20

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func measure(name string, times int, do func(i int)) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	start := time.Now()
	for i := range times {
		do(i)
	}
	took := time.Since(start)
	runtime.ReadMemStats(&after)
	fmt.Printf("%-24s %12v %10d B\n", name, took/time.Duration(times), (after.TotalAlloc-before.TotalAlloc)/uint64(times))
}

func main() {
	dir, small := os.Args[1], must(os.ReadFile(os.Args[3]))
	tip, _ := git.SHA1.ParseID([]byte(os.Args[2]))
	hash := func(id git.ID) plumbing.Hash { return plumbing.Hash(id.Bytes()) }

	var theirs *filesystem.Storage
	measure("open, go-git", 1, func(int) {
		theirs = filesystem.NewStorageWithOptions(osfs.New(dir), cache.NewObjectLRU(cacheBytes), filesystem.Options{KeepDescriptors: true})
		must(theirs.EncodedObject(plumbing.AnyObject, hash(tip)))
	})
	ours := &pack.Source{Cache: pack.NewCache(cacheBytes)}
	measure("open, lean", 1, func(int) {
		ours.Files = []*pack.File{must(pack.Open(must(filepath.Glob(dir + "/objects/pack/*.pack"))[0], git.SHA1))}
		must(ours.Read(tip))
	})

	ids := slices.Collect(ours.Files[0].IDs())
	measure("any object, go-git", 2000, func(i int) {
		must(new(bytes.Buffer).ReadFrom(must(must(theirs.EncodedObject(plumbing.AnyObject, hash(ids[i]))).Reader())))
	})
	measure("any object, lean", 2000, func(i int) { must(ours.Read(ids[i])) })

	at := hash(tip)
	measure("next commit, go-git", 10000, func(int) { at = must(object.GetCommit(theirs, at)).ParentHashes[0] })
	measure("next commit, lean", 10000, func(int) { tip = must(git.ReadCommit(ours, tip)).FirstParent() })

	// Go-git only parses and hashes. The lean side also checks the objects and their edge.
	measure("small push, go-git", 10000, func(int) {
		must(must(packfile.NewParserWithStorage(packfile.NewScanner(bytes.NewReader(small)), memory.NewStorage())).Parse())
	})
	measure("small push, lean", 10000, func(int) {
		must(intake.Repo{Source: &pack.Source{Cache: ours.Cache}}.Check(&protocol.Push{}, small, nil))
	})
}
