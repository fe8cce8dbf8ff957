package harness

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// To its peers, a node that gets no processor is cut off. So the packages of one `go test` share the machine by places,
// and start no cluster while the compiler or another kind of test is running.
var (
	builds   = &places{kind: "build", count: 1} // The others then find all that it compiled in Go's cache.
	packages = &places{kind: "package", count: max(1, runtime.GOMAXPROCS(0)/coresForAPackage)}
	loads    = &places{kind: "load", count: max(1, runtime.GOMAXPROCS(0)/coresForALoad)}
)

// A package seldom has more than eight tests to run at once, so more cores would stay idle through its last, long tests.
const coresForAPackage, coresForALoad = 8, 4

// loaded has the tests that hold a place among the loads.
var loaded sync.Map

// ReserveLoad waits until the machine has room for one more cluster under load. The test keeps that room until it ends.
func ReserveLoad(t testing.TB) {
	if _, has := loaded.LoadOrStore(t, nil); !has {
		place := loads.take()
		t.Cleanup(func() { _ = place.Close() })
	}
}

// places is a semaphore for all the processes that have this one's parent.
type places struct {
	kind  string
	count int
	// asking lets one test of this process at a time look for a place.
	asking sync.Mutex
}

// socketName names an abstract socket. Only one process can have it, and the kernel frees it however that process ends.
func socketName(kind string, number int) string {
	return fmt.Sprintf("@quorate-test/%d/%s/%d", os.Getppid(), kind, number)
}

func (p *places) take() io.Closer {
	p.asking.Lock()
	defer p.asking.Unlock()
	for ; ; time.Sleep(50 * time.Millisecond) {
		for i := range p.count {
			if place, err := net.ListenPacket("unixgram", socketName(p.kind, i)); err == nil {
				return place
			}
		}
	}
}

var toolOrTest = regexp.MustCompile(`/pkg/tool/|\.test$`)

// awaitQuiet returns once all that the go command still runs is packages that have come here too.
func awaitQuiet() (arrived io.Closer, err error) {
	const kind = "arrived"
	if arrived, err = net.ListenPacket("unixgram", socketName(kind, os.Getpid())); err != nil {
		return nil, err
	}
	if parent, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid())); string(parent) != "go\n" {
		return arrived, nil
	}
	atWork := func(p procfs.Proc) bool {
		stat, _ := p.Stat() // Both are empty for a process that has just ended.
		program, _ := p.Executable()
		if stat.PPID != os.Getppid() || !toolOrTest.MatchString(program) {
			return false
		}
		conn, err := net.Dial("unixgram", socketName(kind, p.PID))
		return err != nil || conn.Close() != nil
	}
	for ; ; time.Sleep(time.Second) {
		if all, err := procfs.AllProcs(); err != nil || !slices.ContainsFunc(all, atWork) {
			return arrived, err
		}
	}
}
