//go:build ignore

// Stage times the intake of a large pack into a repository that holds the other packs given.
//
//	go run stage.go COPY.pack [STORED.pack ...]
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
)

func main() {
	source := &pack.Source{Cache: pack.NewCache(128 << 20)}
	for _, path := range os.Args[2:] {
		file, err := pack.Open(path, git.SHA1)
		if err != nil {
			log.Fatal(err)
		}
		source.Files = append(source.Files, file)
	}
	start := time.Now()
	if err := (intake.Repo{Source: source}).Stage(context.Background(), nil, os.Args[1]); err != nil {
		log.Fatal(err)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%v, heap at most %d MB\n", time.Since(start), memory.HeapSys>>20)
}
