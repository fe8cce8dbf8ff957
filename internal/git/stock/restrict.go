package stock

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

func dieWithParent(cmd *exec.Cmd) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
}

// restrict lowers the limits of a child, which needs no privilege. A step fails if the child has ended, or has a lower limit already.
func restrict(pid int, limits Limits) {
	seconds := uint64(math.Ceil(limits.CPU.Seconds()))
	_ = unix.Prlimit(pid, unix.RLIMIT_CPU, &unix.Rlimit{Cur: seconds, Max: seconds}, nil)
	_ = unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limits.MemoryBytes, Max: limits.MemoryBytes}, nil)
	// Git gets the system's long time slices back, so that the node's threads go before it.
	if attr, err := unix.SchedGetAttr(pid, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = 0
		_ = unix.SchedSetAttr(pid, attr, 0)
	}
	// If the machine has less memory than that, the kernel is to end Git and not the node.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0)
}
