package node

import (
	"context"

	"quorate/internal/admission"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/store"
)

// queuedDisk has the costly parts of votes and small reads take turns, so that a storm on one
// repository cannot put a quiet one's work behind all of its own. Nothing that waits for an fsync holds a turn.
type queuedDisk struct {
	*store.Store
	queue *admission.Queue
}

// View implements replica.Store.
func (d queuedDisk) View(repo string) (replica.View, error) {
	view, err := d.Store.View(repo)
	if err != nil {
		return nil, err
	}
	return queuedView{view, d.queue, repo}, nil
}

type queuedView struct {
	replica.View
	queue *admission.Queue
	repo  string
}

func (v queuedView) Check(push *pb.Push, pack []byte, earlier replica.Checked) (replica.Checked, error) {
	work := admission.Work{Class: admission.Push, Repo: v.repo, Subject: push.Pusher}
	if push.Pack.GetStaged() { // It was indexed in a turn of its own.
		return v.View.Check(push, pack, earlier)
	}
	turn, err := v.queue.Acquire(context.Background(), work)
	if err != nil {
		return nil, err
	}
	defer turn.Release()
	return v.View.Check(push, pack, earlier)
}

func (v queuedView) Fetch(fetch *pb.Fetch) (*pb.Fetched, error) {
	turn, err := v.queue.Acquire(context.Background(), admission.Work{Class: admission.Read, Repo: v.repo})
	if err != nil {
		return nil, err
	}
	defer turn.Release()
	return v.View.Fetch(fetch)
}
