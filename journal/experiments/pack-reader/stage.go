//go:build ignore

// Stage times the intake of a large pack: go run stage.go COPY.pack
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
)

func main() {
	if path := os.Getenv("CPUPROFILE"); path != "" {
		out, err := os.Create(path)
		if err != nil {
			log.Fatal(err)
		}
		pprof.StartCPUProfile(out)
		defer pprof.StopCPUProfile()
	}
	start := time.Now()
	err := intake.Repo{Source: &pack.Source{}}.Stage(context.Background(), nil, os.Args[1])
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("error %v, %v, heap at most %d MB\n", err, time.Since(start), memory.HeapSys>>20)
}
