package clustermap

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/control/report"
	"quorate/internal/wake"
)

// answerRollCalls rewrites the process's key now and whenever anyone asks.
// Asking through etcd needs no route from one gateway to another.
func (c *Client) answerRollCalls(ctx context.Context) {
	self, _ := json.Marshal(c.options.Process) // Strings always encode.
	answer := etcd.OpPut(ProcessKeys+c.options.Process.Name, string(self))
	for {
		if reply, err := c.link.Txn(ctx, nil, answer); err == nil {
			_ = c.link.Watch(ctx, rollCallKey, reply.Header.Revision, func(Entries) error { // It is begun again.
				_, err := c.link.Txn(ctx, nil, answer)
				return err
			})
		}
		if wake.After(ctx, 200*time.Millisecond) != nil {
			return
		}
	}
}

// RollCall asks every process that has ever run, and gives them timeout to answer.
func (c *Client) RollCall(ctx context.Context, timeout time.Duration) (map[string]*report.Presence, error) {
	reply, err := c.link.Txn(ctx, nil, etcd.OpPut(rollCallKey, rand.Text()), etcd.OpGet(ProcessKeys, etcd.WithPrefix()))
	if err != nil {
		return nil, err
	}
	roll := map[string]*report.Presence{}
	errAllUp := errors.New("all up")
	note := func(found Entries) error {
		for _, kv := range found.Kvs {
			p := &report.Presence{Up: kv.ModRevision > reply.Header.Revision}
			if err := json.Unmarshal(kv.Value, &p.Process); err != nil {
				return err
			}
			roll[p.Name] = p
		}
		for _, p := range roll {
			if !p.Up {
				return nil
			}
		}
		return errAllUp
	}
	// Not a deadline: gRPC would pass that to etcd, whose refusal can come before wait has ended.
	wait, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop()
	if err = note(reply.Responses[1].GetResponseRange()); err == nil {
		err = c.link.Watch(wait, ProcessKeys, reply.Header.Revision, note)
	}
	if errors.Is(err, errAllUp) || wait.Err() != nil {
		return roll, nil
	}
	return nil, err
}
