package push

import (
	"errors"
	"sync/atomic"
	"time"

	"quorate/internal/base/wake"
)

// hungAfter is far longer than a busy disk takes for one small step.
const hungAfter = 20 * time.Second

var errHung = errors.New("its disk does not answer")

// SpoolDisk keeps a hung disk from holding pushes, and with them the memory that all requests share.
type SpoolDisk struct {
	// overdue counts the steps that have taken over hungAfter and not ended. Hung fires for each.
	overdue atomic.Int64
	hung    wake.Broadcast
}

// Do runs a step on the disk, unless that hangs. After an error the step may still run, so the caller must leave alone what it uses.
func (d *SpoolDisk) Do(step func() error) error {
	hung := d.hung.Next()
	if d.overdue.Load() > 0 {
		return errHung
	}
	late := time.AfterFunc(hungAfter, func() {
		d.overdue.Add(1)
		d.hung.Fire()
	})
	done := make(chan error, 1)
	go func() {
		err := step()
		if !late.Stop() {
			d.overdue.Add(-1)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-hung:
		return errHung
	}
}
