package stock

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
)

// A node's Gits count in its memory budget, and a container that runs out of memory may be killed as a whole. No limit on one Git
// keeps to either, as several may run, and one that always fitted would refuse work for which there is room. So what they really use is watched.

const (
	// The largest Git is stopped once under one part in sparePart of the container's limit is left.
	// That part is for the kernel's own memory, and for what Git touches within watchGap.
	sparePart = 8
	watchGap  = 10 * time.Millisecond
)

// container is the Gits that share a limit on memory with this process.
type container struct {
	mu sync.Mutex
	// watched is set by WatchMemory.
	watched    bool
	limitBytes uint64
	// running has why each was stopped, or nil.
	running  map[*Cmd]error
	watching bool
}

var own = container{running: map[*Cmd]error{}}

// WatchMemory has this process and its Gits keep within its budget together, and within its container's limit unless that is zero.
func WatchMemory(containerBytes uint64) {
	own.mu.Lock()
	defer own.mu.Unlock()
	own.watched, own.limitBytes = true, containerBytes
}

// add watches a Git that has started. Remove returns an error if that was stopped.
func (c *container) add(cmd *Cmd) (remove func() error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[cmd] = nil
	if c.watched && !c.watching {
		c.watching = true
		time.AfterFunc(watchGap, c.watch)
	}
	return func() (err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		err = c.running[cmd]
		delete(c.running, cmd)
		return err
	}
}

func (c *container) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watching = c.watched && len(c.running) > 0; !c.watching {
		return
	}
	time.AfterFunc(watchGap, c.watch)
	var largest *Cmd
	var total, most uint64
	for cmd, stopped := range c.running {
		if stopped != nil {
			continue
		}
		bytes := heldBytes(cmd.Process.Pid)
		if total += bytes; bytes > most {
			largest, most = cmd, bytes
		}
	}
	if err := c.crowding(total, most); err != nil {
		c.running[largest] = err
		_ = largest.Cancel() // Fails if it has just ended.
	}
}

// crowding returns an error if there is no room for Gits that hold so many bytes, in all and at most.
func (c *container) crowding(total, most uint64) error {
	if !memory.MakeRoomForChildren(int64(total)) {
		err := fmt.Errorf("%w: the node's memory_bytes is only %d MiB", ErrOverLimit, memory.Budget()>>20)
		if int64(most) <= memory.Children.Bytes() { // It would fit but for other work, so a client is to try again.
			err = fmt.Errorf("%w, and it is %w", err, admission.ErrBusy)
		}
		return err
	}
	// To stop a small one would save nothing, and a process that is near the limit by itself could run no Git at all.
	if spare := c.limitBytes / sparePart; spare > 0 && most > spare/sparePart && heldBytes(os.Getpid())+total > c.limitBytes-spare {
		return fmt.Errorf("%w: its container has only %d MiB of memory", ErrOverLimit, c.limitBytes>>20)
	}
	return nil
}

// heldBytes returns the memory that the kernel cannot take back from a process, or zero if that has ended.
func heldBytes(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // It is empty on an error.
	return status.RssAnon + status.RssShmem
}
