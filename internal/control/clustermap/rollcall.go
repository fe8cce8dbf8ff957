package clustermap

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/wake"
)

// answerRollCalls rewrites the process's key now, and whenever anyone asks.
// Asking through etcd needs no route from one gateway to another.
func (c *Client) answerRollCalls(ctx context.Context) {
	for {
		_ = c.watchRollCalls(ctx) // It is begun again.
		if wake.After(ctx, 200*time.Millisecond) != nil {
			return
		}
	}
}

func (c *Client) watchRollCalls(ctx context.Context) error {
	// First, so that an operator who waits for a healthy status after restarting control can then stop nodes.
	if r := c.relay.Load(); r != nil {
		s, err := c.standing(ctx)
		if err != nil {
			return err
		}
		r.tryToVerify(s)
	}
	answer := rollCallAnswer{Process: c.options.Process, Run: c.run}
	if answer.Role == string(auth.Gateway) {
		answer.Unready = "starting" // Until it describes itself.
	}
	reply, err := c.send(ctx, answer)
	if err != nil {
		return err
	}
	// One watch keeps the order of its keys. So a gateway that watches the tables too has every earlier row when it sees
	// an announcement, and need not have control search all the rows for the new ones.
	last := rollCallKey
	if answer.Role == string(auth.Gateway) {
		last = RowKeys + valueRows
	}
	return c.link.watchThrough(ctx, rollCallKey, last, reply.Header.Revision, func(calls Entries) error { return c.answerCalls(ctx, &answer, calls) })
}

// followTables takes in the tables' rows that a gateway's watch has seen, and catches up with the last announcement among them.
func (c *Client) followTables(ctx context.Context, answer *rollCallAnswer, seen Entries) (err error) {
	var announcement *mvccpb.KeyValue
	values := &etcdserverpb.RangeResponse{}
	for _, kv := range seen.Kvs {
		if string(kv.Key) == tablesCallKey {
			announcement = kv
		} else if bytes.HasPrefix(kv.Key, []byte(RowKeys+valueRows)) {
			values.Kvs = append(values.Kvs, kv)
		}
	}
	switch {
	case answer.TablesAt > 0:
		var rows []*Row
		if rows, err = parseRows(values); len(rows) > 0 {
			c.publish(rows...)
		}
		if err == nil && announcement != nil {
			answer.TablesAt = max(answer.TablesAt, announcement.ModRevision)
		}
	case announcement != nil: // The first of this watch needs the rows from before it, and proof that control is this cluster's.
		answer.TablesAt, err = c.catchUp(ctx, 0, announcement.ModRevision)
	}
	if err == nil && announcement != nil {
		c.announcement.Store(new(string(announcement.Value)))
	}
	return err
}

func (c *Client) answerCalls(ctx context.Context, answer *rollCallAnswer, calls Entries) error {
	err := c.followTables(ctx, answer, calls)
	if !slices.ContainsFunc(calls.Kvs, func(call *mvccpb.KeyValue) bool { return bytes.HasPrefix(call.Key, []byte(rollCallKey)) }) {
		return err
	}
	// Describing may wait for a disk, so a change to the tables does not ask for it.
	byStatus := slices.ContainsFunc(calls.Kvs, func(call *mvccpb.KeyValue) bool { return string(call.Key) == rollCallKey })
	if describe := c.describe.Load(); describe != nil && byStatus {
		now := (*describe)()
		answer.Busiest, answer.Fault, answer.Unready, answer.Hosts = now.Busiest, now.Fault, now.Unready, now.Hosts
		answer.Traffic, answer.LFSMarks, answer.LFSFault = now.Traffic, now.LFSMarks, now.LFSFault
		answer.BusiestTenants = now.BusiestTenants
	}
	if err == nil {
		_, err = c.send(ctx, *answer)
	}
	return err
}

// rollCallAnswer is the value of a process's key.
type rollCallAnswer struct {
	types.Process
	Busiest []types.Busy  `json:"busiest,omitempty"`
	Traffic types.Traffic `json:"traffic,omitzero"`
	Fault   string        `json:"fault,omitempty"`
	Unready string        `json:"unready,omitempty"`
	Hosts   []string      `json:"hosts,omitempty"`
	// BusiestTenants is absent from an earlier release's answer.
	BusiestTenants []types.BusyTenant `json:"busiest_tenants,omitempty"`
	// So are LFSMarks and LFSFault.
	LFSMarks []string `json:"lfs_marks,omitempty"`
	LFSFault string   `json:"lfs_fault,omitempty"`
	// Run tells apart the processes that have had this name.
	Run string `json:"run,omitempty"`
	// TablesAt is a revision up to which a gateway has every change to the tables.
	TablesAt int64 `json:"tables_at,omitempty"`
}

// Describe has the process add its busiest repositories to its answers, and what keeps it from serving.
func (c *Client) Describe(describe func() types.Presence) {
	c.describe.Store(&describe)
}

func (c *Client) send(ctx context.Context, answer rollCallAnswer) (*etcd.TxnResponse, error) {
	if probe := c.options.Probe; probe != nil {
		probing, cancel := context.WithTimeout(ctx, AttemptTimeout)
		defer cancel()
		if err := probe(probing); err != nil {
			return nil, err
		}
	}
	text, _ := json.Marshal(answer) // Strings and numbers always encode.
	key := ProcessKeys + answer.Name
	// If the key is not as this process left it, it may be that of another with the same name.
	reply, err := c.link.Txn(ctx, nil, etcd.OpTxn(Unchanged(key, c.answeredAt.Load()), nil, []etcd.Op{NoteUnlisted()}), etcd.OpPut(key, string(text)))
	if err == nil {
		c.answeredAt.Store(reply.Header.Revision)
	}
	return reply, err
}

// RollCall asks every process that has ever run, and gives them timeout to answer.
func (c *Client) RollCall(ctx context.Context, timeout time.Duration) (map[string]*types.Presence, error) {
	return c.call(ctx, rollCallKey, timeout, func(_ rollCallAnswer, written, asked int64) bool { return written > asked })
}

// call writes a key that every process watches. A process is up once counts holds for its answer,
// given the revisions at which that was written and at which it was asked for.
func (c *Client) call(
	ctx context.Context, key string, timeout time.Duration, counts func(answer rollCallAnswer, written, asked int64) bool,
) (map[string]*types.Presence, error) {
	reply, err := c.link.Txn(ctx, nil, etcd.OpPut(key, rand.Text()), etcd.OpGet(ProcessKeys, etcd.WithPrefix()))
	if err != nil {
		return nil, err
	}
	roll := map[string]*types.Presence{}
	errAllUp := errors.New("all up")
	note := func(found Entries) error {
		for _, kv := range found.Kvs {
			var answer rollCallAnswer
			if err := json.Unmarshal(kv.Value, &answer); err != nil {
				return err
			}
			up := counts(answer, kv.ModRevision, reply.Header.Revision)
			roll[answer.Name] = &types.Presence{
				Process: answer.Process, Up: up, Busiest: answer.Busiest, Fault: answer.Fault, Unready: answer.Unready, Hosts: answer.Hosts,
				Traffic: answer.Traffic, LFSMarks: answer.LFSMarks, LFSFault: answer.LFSFault,
				BusiestTenants: answer.BusiestTenants,
			}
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
	err = note(reply.Responses[1].GetResponseRange())
	if err == nil {
		err = c.link.Watch(wait, ProcessKeys, reply.Header.Revision, note)
	}
	if errors.Is(err, errAllUp) || wait.Err() != nil {
		return roll, nil
	}
	return nil, err
}
