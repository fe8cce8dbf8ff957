//go:build ignore

// It writes to Pebble what a node does for a number of pushes, and reports the bytes that reach the disk for each.
//
//	go run main.go -dir /tmp/db -pushes 2000000 -memtable 10 -l0 4 -base 256
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	mrand "math/rand/v2"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

func main() {
	dir, pushes := flag.String("dir", "", "an empty folder"), flag.Int("pushes", 2_000_000, "")
	memtable, base := flag.Uint64("memtable", 10, "MB"), flag.Int64("base", 256, "MB")
	l0, separate := flag.Int("l0", 4, ""), flag.Bool("separate", false, "keep large values in blob files")
	flag.Parse()
	options := &pebble.Options{
		FormatMajorVersion: 24, DisableWAL: true, CacheSize: 80 << 20, MemTableSize: *memtable << 20,
		L0CompactionThreshold: *l0, L0StopWritesThreshold: 200, LBaseMaxBytes: *base << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if *separate {
		options.Experimental.EnableColumnarBlocks = func() bool { return true }
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.3}
		}
	}
	db, err := pebble.Open(*dir, options)
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(*dir)
	value := func(random, plain int) []byte {
		b := make([]byte, random+plain)
		rand.Read(b[:random])
		return b
	}
	zipf := mrand.NewZipf(mrand.New(mrand.NewPCG(1, 2)), 1.01, 1, 4999)
	var position, folded, foldedAt [5000]int
	var before uint64
	for i := range *pushes {
		repo, b := zipf.Uint64(), db.NewBatch()
		key := func(part byte, n int) []byte { return fmt.Appendf(nil, "c%04d/bench/r%d/%c%08d", repo*7919%4096, repo, part, n) }
		position[repo]++
		b.Set(fmt.Appendf(nil, "r%d", repo), value(250, 150), nil)
		b.Set(fmt.Appendf(nil, "r%d", repo), value(100, 60), nil)
		b.Set(key(2, position[repo]), value(170, 50), nil)
		b.Set(key(3, mrand.IntN(8)), value(20, 0), nil)
		b.Set(key(4, position[repo]), value(170, 80), nil)
		if position[repo]-folded[repo] > 256 || i-foldedAt[repo] > 180_000 {
			for foldedAt[repo] = i; folded[repo] < position[repo]; folded[repo]++ {
				b.Delete(key(2, folded[repo]+1), nil)
			}
		}
		b.Commit(pebble.NoSync)
		b.Close()
		for i%1000 == 0 && db.Metrics().Compact.NumInProgress > 0 { // At a node's pace, compaction keeps up.
			time.Sleep(time.Millisecond)
		}
		if step := *pushes / 4; (i+1)%step == 0 {
			total := db.Metrics().Total()
			written := total.TableBytesFlushed + total.TableBytesCompacted + total.BlobBytesFlushed + total.BlobBytesCompacted
			fmt.Printf("%d B/push (%d to read)  ", (written-before)/uint64(step), db.Metrics().ReadAmp())
			before = written
		}
	}
	fmt.Println(db.Metrics().DiskSpaceUsage()>>20, "MB")
}
