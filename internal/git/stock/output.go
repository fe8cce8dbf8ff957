package stock

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"
)

// output carries one of Git's outputs to a writer. It ends with the last byte that Git wrote, however slow the writer is,
// and even if a process that outlives Git holds the pipe open. The copy in os/exec can do only one of the two.
type output struct {
	pipe, gitsEnd *os.File
	copied        chan error
}

func newOutput(to io.Writer) (*output, error) {
	pipe, gitsEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	o := &output{pipe, gitsEnd, make(chan error, 1)}
	go func() {
		_, err := io.Copy(to, o)
		_ = pipe.Close() // After a failed write this stops Git.
		o.copied <- err
	}()
	return o, nil
}

// finish waits for the writer. Git must have ended, so that all it wrote is in the pipe.
func (o *output) finish() error {
	_ = o.gitsEnd.Close()
	_ = o.pipe.SetReadDeadline(time.Unix(1, 0)) // Fails if the copy has ended.
	return <-o.copied
}

// Read waits for bytes until finish is called, and then returns only those that are in the pipe.
func (o *output) Read(p []byte) (int, error) {
	n, err := o.pipe.Read(p)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	raw, err := o.pipe.SyscallConn()
	if err != nil {
		return 0, err
	}
	if closed := raw.Control(func(fd uintptr) { n, err = syscall.Read(int(fd), p) }); closed != nil {
		return 0, closed
	}
	if n == 0 || errors.Is(err, syscall.EAGAIN) {
		return 0, io.EOF
	}
	return max(n, 0), err
}
