package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/wake"
)

// Process is a gateway or a member of control.
type Process struct {
	Name string `json:"name"`
	// Role is "gateway" or "control".
	Role    string `json:"role"`
	Address string `json:"address,omitempty"`
}

// Presence says whether a process answered just now.
type Presence struct {
	Process
	Up bool `json:"up"`
}

// answerRollCalls rewrites the process's key now and whenever anyone asks.
// Asking through etcd needs no route from one gateway to another.
func (c *Client) answerRollCalls(ctx context.Context) {
	self, _ := json.Marshal(c.options.Process) // Strings always encode.
	answer := etcd.OpPut(processKeys+c.options.Process.Name, string(self))
	for {
		if reply, err := c.link.txn(ctx, nil, answer); err == nil {
			_ = c.link.watch(ctx, rollCallKey, reply.Header.Revision, func(entries) error { // It is begun again.
				_, err := c.link.txn(ctx, nil, answer)
				return err
			})
		}
		if wake.After(ctx, 200*time.Millisecond) != nil {
			return
		}
	}
}

// rollCall asks every process that has ever run, and gives them timeout to answer.
func (c *Client) rollCall(ctx context.Context, timeout time.Duration) (map[string]*Presence, error) {
	reply, err := c.link.txn(ctx, nil, etcd.OpPut(rollCallKey, rand.Text()), etcd.OpGet(processKeys, etcd.WithPrefix()))
	if err != nil {
		return nil, err
	}
	roll := map[string]*Presence{}
	errAllUp := errors.New("all up")
	note := func(found entries) error {
		for _, kv := range found.Kvs {
			p := &Presence{Up: kv.ModRevision > reply.Header.Revision}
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
		err = c.link.watch(wait, processKeys, reply.Header.Revision, note)
	}
	if errors.Is(err, errAllUp) || wait.Err() != nil {
		return roll, nil
	}
	return nil, err
}
