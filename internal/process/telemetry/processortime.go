package telemetry

import (
	"syscall"
	"time"
)

// ProcessorTime returns what this process has used so far. It leaves out stock Git's.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
