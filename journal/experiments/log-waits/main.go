//go:build ignore

// This times how long a record waits to be durable, for several ways of writing a log. Three logs share the disk.
//
//	go run main.go FOLDER RECORDS_A_SECOND
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const recordBytes, page, lasts = 10_000, 4096, 1500 * time.Millisecond

type way struct {
	into            string
	depth           int
	aligned, direct bool
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (w way) run(path string, rate float64, ready *sync.WaitGroup) (waits, syncs []time.Duration) {
	defer os.Remove(path)
	size := int(rate*lasts.Seconds()*(recordBytes+page)*1.3) + 1<<20
	first := must(os.Create(path))
	switch w.into {
	case "zeros":
		for range size/page + 1 { // Larger writes would make larger folios.
			must(first.Write(make([]byte, page)))
		}
	case "large zeros":
		must(first.Write(make([]byte, size)))
	case "allocated":
		must(0, syscall.Fallocate(int(first.Fd()), 0, 0, int64(size)))
	}
	must(0, first.Sync())
	first.Close()
	flags := os.O_WRONLY | syscall.O_DSYNC
	if w.direct {
		flags |= syscall.O_DIRECT
	}
	file := must(os.OpenFile(path, flags, 0))
	defer file.Close()
	data := must(syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	for i := range 1 << 20 {
		data[i] = byte(rand.Int())
	}
	ready.Done()
	ready.Wait()

	arrivals := make(chan time.Time, 1<<16)
	var gathering sync.Mutex
	var writers sync.WaitGroup
	offset, last := 0, make(chan struct{})
	close(last)
	for range w.depth {
		writers.Go(func() {
			for {
				gathering.Lock()
				at, open := <-arrivals
				flight := []time.Time{at}
				for len(arrivals) > 0 {
					flight = append(flight, <-arrivals)
				}
				n := len(flight) * recordBytes
				if w.aligned {
					n = (n + page - 1) / page * page
				}
				from, before, done := offset, last, make(chan struct{})
				offset, last = offset+n, done
				gathering.Unlock()
				if !open {
					return
				}
				began := time.Now()
				must(file.WriteAt(data[:n], int64(from)))
				took := time.Since(began)
				<-before
				syncs = append(syncs, took)
				for _, at := range flight {
					waits = append(waits, time.Since(at))
				}
				close(done)
			}
		})
	}
	for next, end := time.Now(), time.Now().Add(lasts); next.Before(end); next = next.Add(time.Duration(rand.ExpFloat64() / rate * 1e9)) {
		for time.Now().Before(next) {
		}
		arrivals <- next
	}
	close(arrivals)
	writers.Wait()
	return waits, syncs
}

func main() {
	rate := must(strconv.ParseFloat(os.Args[2], 64))
	for _, w := range []way{
		{"end", 1, false, false}, {"end", 2, false, false}, {"end", 4, true, false}, {"allocated", 1, false, false},
		{"zeros", 1, false, false}, {"large zeros", 1, false, false}, {"zeros", 2, false, false}, {"zeros", 2, true, false}, {"zeros", 4, true, false},
		{"zeros", 1, true, true}, {"zeros", 4, true, true},
	} {
		var mu sync.Mutex
		var waits, syncs []time.Duration
		var ready, logs sync.WaitGroup
		ready.Add(3)
		for i := range 3 {
			logs.Go(func() {
				a, b := w.run(fmt.Sprint(os.Args[1], "/log", i), rate, &ready)
				mu.Lock()
				defer mu.Unlock()
				waits, syncs = append(waits, a...), append(syncs, b...)
			})
		}
		logs.Wait()
		slices.Sort(waits)
		slices.Sort(syncs)
		fmt.Printf("%v: wait %d, p99 %d; sync %d µs, %d of them\n",
			w, waits[len(waits)/2].Microseconds(), waits[len(waits)*99/100].Microseconds(), syncs[len(syncs)/2].Microseconds(), len(syncs))
	}
}
