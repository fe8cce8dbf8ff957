//go:build ignore

// Command main writes the keys and packs of small pushes in two ways, and
// reports what each costs. Run it from the repository's root:
//
//	go run journal/experiments/recent-objects/main.go -way pebble
//	go run journal/experiments/recent-objects/main.go -way log
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/store/wal"
)

var (
	way     = flag.String("way", "log", "log, pebble (packs keyed by repository) or pebble-seq (keyed by arrival)")
	pushes  = flag.Int("pushes", 150_000, "how many pushes")
	rate    = flag.Int("rate", 15_000, "pushes a second")
	repos   = flag.Uint64("repos", 100_000, "how many repositories, used by Zipf's law")
	noise   = make([]byte, 8<<20)
	arrival atomic.Uint64
)

// disk makes a record durable with its pack, and takes a publication without waiting.
type disk interface {
	record(changes *pebble.Batch, packKey, pack []byte)
	publish(changes *pebble.Batch)
}

type inPebble struct{}

func (inPebble) record(changes *pebble.Batch, packKey, pack []byte) {
	if *way == "pebble-seq" {
		packKey = key('p', 0, arrival.Add(1))
	}
	must(changes.Set(packKey, pack, nil))
	must(changes.Commit(pebble.Sync))
}

func (inPebble) publish(changes *pebble.Batch) { must(changes.Commit(pebble.NoSync)) }

type inLog struct{ *wal.Log }

func (l inLog) record(changes *pebble.Batch, _, pack []byte) {
	_, err := l.Put("repository", pack)
	must(err)
	_, err = l.Commit("", changes.Repr())
	must(err)
}

func (l inLog) publish(changes *pebble.Batch) {
	_, err := l.Append("repository", changes.Repr())
	must(err)
}

func open(dir string) (*pebble.DB, disk) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 256 << 20, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 200, LBaseMaxBytes: 256 << 20, DisableWAL: *way == "log",
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	if *way != "log" {
		options.MemTableSize = 64 << 20
		options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		options.Experimental.EnableColumnarBlocks = func() bool { return true }
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 700, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
		}
	}
	db, err := pebble.Open(dir+"/db", options)
	must(err)
	if *way != "log" {
		return db, inPebble{}
	}
	l, err := wal.Open(wal.Options{
		FS: vfs.Default, Dir: dir + "/log", ZoneBytes: 32 << 20, Synced: func(int, time.Duration, error) {},
		Apply: func(batches [][]byte, _ wal.Point) error {
			all := db.NewBatch()
			defer all.Close()
			var one pebble.Batch
			for _, changes := range batches {
				must(one.SetRepr(changes))
				must(all.Apply(&one, nil))
			}
			return all.Commit(pebble.NoSync)
		},
	}, wal.Point{})
	must(err)
	return db, inLog{l}
}

func key(kind byte, repo, n uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kind}, repo*0x9e3779b97f4a7c15), n)
}

func value(size int) []byte { return noise[rand.IntN(len(noise)-size):][:size] }

func push(db *pebble.DB, d disk, repo, n uint64) {
	record, publish := db.NewBatch(), db.NewBatch()
	defer record.Close()
	defer publish.Close()
	must(record.Set(key('r', repo, 0), value(500), nil))
	d.record(record, key('p', repo, n), value(200+int(min(1300*math.Exp(1.95*rand.NormFloat64()), 500_000))))
	for kind, size := range map[byte]int{'e': 330, 'x': 110} {
		must(publish.Set(key(kind, repo, n), value(size), nil))
	}
	must(publish.Set(key('r', repo, 0), value(150), nil))
	must(publish.Set(key('f', repo, n%4), value(20), nil))
	d.publish(publish)
}

func main() {
	flag.Parse()
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	dir, err := os.MkdirTemp("", "recent-objects")
	must(err)
	defer os.RemoveAll(dir)
	db, d := open(dir)

	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 10, *repos)
	waits, began := make([]time.Duration, *pushes), time.Now()
	var all sync.WaitGroup
	due := make(chan [2]uint64, *pushes)
	dueAt := func(n uint64) time.Time { return began.Add(time.Duration(n) * time.Second / time.Duration(*rate)) }
	for range 256 {
		all.Go(func() {
			for job := range due {
				push(db, d, job[0], job[1])
				waits[job[1]] = time.Since(dueAt(job[1]))
			}
		})
	}
	for n := range uint64(*pushes) {
		time.Sleep(time.Until(dueAt(n)))
		due <- [2]uint64{zipf.Uint64(), n}
	}
	close(due)
	all.Wait()
	took := time.Since(began)
	must(db.Flush())
	if l, ok := d.(inLog); ok {
		must(l.Close())
	}
	must(db.Close())

	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	io, err := os.ReadFile("/proc/self/io")
	must(err)
	written, _ := strconv.Atoi(regexp.MustCompile(`wchar: (\d+)`).FindStringSubmatch(string(io))[1])
	slices.Sort(waits)
	fmt.Printf("%-10s %6.0f pushes/s  cpu %3d µs/push  written %5.1f KB/push  p50 %v  p99 %v  peak %d MB\n",
		*way, float64(*pushes)/took.Seconds(), (usage.Utime.Nano()+usage.Stime.Nano())/1000/int64(*pushes),
		float64(written)/1000/float64(*pushes), waits[*pushes/2].Round(100*time.Microsecond),
		waits[*pushes*99/100].Round(100*time.Microsecond), usage.Maxrss>>10)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
