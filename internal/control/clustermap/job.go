package clustermap

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/base/wake"
)

const (
	jobKeys = "/quorate/job/"
	// A job's holder saves its checkpoint every saveEvery. After abandonedAfter without that, another takes over.
	saveEvery      = time.Second
	abandonedAfter = 5 * time.Second
)

// Job is work that one process at a time should do, from where the last one left off. Its holder
// carries on while control is down, so two may overlap, and the work must be safe to repeat.
type Job struct {
	client *Client
	key    string
}

type jobState struct {
	Holder     string `json:"holder"`
	Checkpoint string `json:"checkpoint"`
}

// Job returns the job with a name.
func (c *Client) Job(name string) Job { return Job{c, jobKeys + name} }

func (j Job) put(ctx context.Context, conditions []etcd.Cmp, state jobState) (*etcd.TxnResponse, error) {
	data, _ := json.Marshal(state) // Strings always encode.
	return j.client.link.Txn(ctx, conditions, etcd.OpPut(j.key, string(data)))
}

func (j Job) get(ctx context.Context) (state jobState, revision int64, _ error) {
	found, _, err := j.client.link.Get(ctx, etcd.OpGet(j.key))
	if err != nil {
		return state, 0, err
	}
	value, revision := First(found[0])
	_ = json.Unmarshal(value, &state) // A job that has never run has no value.
	return state, revision, nil
}

// Checkpoint returns the last that was saved.
func (j Job) Checkpoint(ctx context.Context) (string, error) {
	state, _, err := j.get(ctx)
	return state.Checkpoint, err
}

// Reset takes the job from its holder, and has the next one start from what change makes of the checkpoint.
// It calls change again if another write came first.
func (j Job) Reset(ctx context.Context, change func(checkpoint string) (string, error)) error {
	for {
		state, revision, err := j.get(ctx)
		if err == nil {
			state.Checkpoint, err = change(state.Checkpoint)
		}
		if err != nil {
			return err
		}
		if reply, err := j.put(ctx, Unchanged(j.key, revision), jobState{Checkpoint: state.Checkpoint}); err != nil || reply.Succeeded {
			return err
		}
	}
}

// Run does the work whenever it is wanted and no other process does it, until ctx ends. Work
// starts from the checkpoint, which is empty if control has none, and stores a new one as it goes.
// Whether it is wanted must depend on the view alone.
func (j Job) Run(ctx context.Context, self string, wanted func() bool, work func(context.Context, *atomic.Pointer[string])) {
	var seen int64
	var seenAt time.Time
	for wake.After(ctx, saveEvery/2) == nil {
		if j.client.Await(ctx, func(*View) bool { return wanted() }) != nil {
			return
		}
		state, revision, err := j.get(ctx)
		if err != nil {
			seen = 0
			continue
		}
		if revision != seen {
			seen, seenAt = revision, time.Now()
		}
		if state.Holder != "" && state.Holder != self && time.Since(seenAt) < abandonedAfter {
			continue
		}
		state.Holder = self
		if reply, err := j.put(ctx, Unchanged(j.key, revision), state); err == nil && reply.Succeeded {
			j.hold(ctx, state, reply.Header.Revision, wanted, work)
		}
	}
}

func (j Job) hold(ctx context.Context, state jobState, revision int64, wanted func() bool, work func(context.Context, *atomic.Pointer[string])) {
	var checkpoint atomic.Pointer[string]
	checkpoint.Store(new(state.Checkpoint))
	process := ctx
	ctx, stop := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer stop()
		work(ctx, &checkpoint)
	}()
	for wake.After(ctx, saveEvery) == nil && wanted() {
		state.Checkpoint = *checkpoint.Load()
		reply, err := j.put(ctx, Unchanged(j.key, revision), state)
		if err != nil {
			continue
		}
		if !reply.Succeeded {
			break
		}
		revision = reply.Header.Revision
	}
	stop()
	<-ended
	if process.Err() != nil {
		releasing, cancel := context.WithTimeout(context.WithoutCancel(ctx), saveEvery)
		defer cancel()
		// Otherwise the next holder waits for abandonedAfter, and repeats a little more.
		_, _ = j.put(releasing, Unchanged(j.key, revision), jobState{Checkpoint: *checkpoint.Load()})
	}
}
