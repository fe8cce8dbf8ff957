package process

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Renice and chrt change one thread of a process that is starting, and only a privilege could change that back.
func TestOtherSlicesLeaveEachThreadItsNiceness(t *testing.T) {
	const nicest = 19
	thread := make(chan int)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		assert.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nicest))
		thread <- unix.Gettid()
		<-t.Context().Done()
	}()
	id := <-thread
	for _, s := range []slicing{steady, prompt} {
		s.apply()
		attr, err := unix.SchedGetAttr(id, 0)
		require.NoError(t, err)
		require.EqualValues(t, nicest, attr.Nice)
		require.Equal(t, s.policy, attr.Policy)
		require.Contains(t, []uint64{uint64(s.slice), 0}, attr.Runtime, "Linux before 6.12 reports none")
	}
}
