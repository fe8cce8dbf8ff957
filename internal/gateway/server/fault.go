package server

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
	"quorate/internal/protocol"
)

const (
	// failuresToReport is how many pushes must fail in a row to be more than bad luck.
	failuresToReport = 3
	// spoolTimeout keeps a stalled disk from making the gateway miss a roll call.
	spoolTimeout = time.Second
)

// fault says, after the gateway's name, why it does not serve as it should. It is empty if there is nothing to say.
func (g *parts) fault() string {
	now, failures := time.Now(), &g.requests.Failures
	if err := g.checkSpool(); err != nil {
		return fmt.Sprintf("cannot store large pushes and clones: %v", err)
	}
	var unreached string // It comes last, as status drops it if the nodes are to blame.
	if f := failures.NoQuorum.Last(now); protocol.ValidRepoName(f.Repo) == nil && !g.cluster.Reachable(f.Repo) {
		unreached = types.CannotReach + f.Repo
	}
	return cmp.Or(describeFailures("pushes", failures.Small.Last(now)), describeFailures("large pushes", failures.Large.Last(now)), unreached)
}

func describeFailures(kind string, f activity.Failure) string {
	if f.InARow < failuresToReport {
		return ""
	}
	return fmt.Sprintf("has failed its last %d %s: %.300q", f.InARow, kind, f.Reason)
}

// checkSpool finds nothing wrong with a disk that is only slow, and leaves at most one trial waiting for it.
func (g *parts) checkSpool() error {
	if !g.tryingSpool.CompareAndSwap(false, true) {
		return nil
	}
	tried := make(chan error, 1)
	go func() {
		err := g.pushes.Disk.Do(func() error { return trySpool(cmp.Or(g.Config.Spool, g.Config.State)) })
		g.tryingSpool.Store(false)
		tried <- err
	}()
	select {
	case err := <-tried:
		return err
	case <-time.After(spoolTimeout):
		return nil
	}
}

// trySpool stores as many bytes as the smallest of large packs has.
func trySpool(dir string) error {
	file, err := os.CreateTemp(dir, "spool-")
	if err != nil {
		return err
	}
	removeErr := os.Remove(file.Name())
	_, err = file.Write(make([]byte, protocol.MaxInlinePackBytes+1))
	return errors.Join(err, removeErr, file.Close())
}
