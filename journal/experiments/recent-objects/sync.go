//go:build ignore

// Command sync times a write and fdatasync at the end of a file, in allocated space, and over older bytes.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"
)

const rounds = 500

func main() {
	for _, size := range []int{10_000, 150_000} {
		ways := []string{"append", "fallocate", "overwrite"}
		files, waits, data := map[string]*os.File{}, map[string][]time.Duration{}, make([]byte, size)
		for _, way := range ways {
			file, err := os.CreateTemp("", "sync")
			must(err)
			must(os.Remove(file.Name()))
			switch files[way] = file; way {
			case "fallocate":
				must(syscall.Fallocate(int(file.Fd()), 0, 0, int64(size*rounds)))
			case "overwrite":
				for i := range rounds {
					_, err = file.WriteAt(data, int64(i*size))
					must(err)
				}
			}
			must(file.Sync())
		}
		for i := range rounds {
			for _, way := range ways {
				began := time.Now()
				_, err := files[way].WriteAt(data, int64(i*size))
				must(err)
				must(syscall.Fdatasync(int(files[way].Fd())))
				waits[way] = append(waits[way], time.Since(began))
			}
		}
		for _, way := range ways {
			slices.Sort(waits[way])
			fmt.Printf("%6d bytes  %-9s  p50 %v  p99 %v\n", size, way, waits[way][rounds/2], waits[way][rounds*99/100])
		}
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
