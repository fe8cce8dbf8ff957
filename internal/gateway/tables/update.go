package tables

// Each write of a table waits for the one before, so a table takes only about a hundred a second. A gateway therefore
// puts all the updates that are waiting into one commit. Gateways race each other, and the loser reads the rows again.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// Pusher is whom history names for every write, as one may be for many clients.
	Pusher = "quorate"
	// writeTime bounds all the attempts at one commit.
	writeTime = 30 * time.Second
	// longestPause bounds the wait after a lost race, which doubles from a millisecond.
	longestPause = 200 * time.Millisecond
)

var errContended = fmt.Errorf("%w: other gateways keep writing the same table, try again shortly", admission.ErrBusy)

// Edit is given the present rows of its keys. It returns those that it changes, with no value for a row to remove.
// It is called again if another gateway's write comes first.
type Edit func(present Rows) (changed Rows, _ error)

type update struct {
	ctx  context.Context
	keys []string
	edit Edit
	// err and done are guarded by the writer's turn.
	err  error
	done bool
}

// stands returns the credentials of the update's client, if that is still waiting and still has its rights.
func (u *update) stands() ([]*pb.Credential, error) {
	if from := request.From(u.ctx).Sender; from != nil && u.ctx.Err() == nil {
		return from.Stands()
	}
	return nil, u.ctx.Err()
}

// writer has the updates that wait for one table.
type writer struct {
	// turn is held by the caller that is writing, for itself or for others.
	turn sync.Mutex
	// waiting and callers are guarded by Tables.mu.
	waiting []*update
	callers int
}

// Update makes an edit of up to MaxKeys rows, whole or not at all. It returns the edit's own error, if that has one.
// After gateway.ErrUnknown the edit may still apply. After any other error it never will.
func (ts *Tables) Update(ctx context.Context, t Table, keys []string, edit Edit) error {
	own := &update{ctx: ctx, keys: keys, edit: edit}
	w := ts.join(t, own)
	defer ts.leave(t, w)
	w.turn.Lock()
	defer w.turn.Unlock()
	for !own.done {
		batch := ts.take(w)
		err := ts.commit(ctx, t, batch)
		for _, u := range batch {
			if u.done = true; err != nil { // An edit's refusal may rest on an earlier edit of the batch, which has not applied.
				u.err = err
			}
		}
	}
	return own.err
}

func (ts *Tables) join(t Table, u *update) *writer {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.writers == nil {
		ts.writers = map[Table]*writer{}
	}
	if ts.writers[t] == nil {
		ts.writers[t] = &writer{}
	}
	w := ts.writers[t]
	w.waiting, w.callers = append(w.waiting, u), w.callers+1
	return w
}

func (ts *Tables) leave(t Table, w *writer) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if w.callers--; w.callers == 0 {
		delete(ts.writers, t)
	}
}

// take returns the first updates that are waiting, as many as one read can serve.
func (ts *Tables) take(w *writer) (batch []*update) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for keys := 0; len(w.waiting) > 0; w.waiting = w.waiting[1:] {
		if keys += len(w.waiting[0].keys); keys > MaxKeys && len(batch) > 0 {
			break
		}
		batch = append(batch, w.waiting[0])
	}
	return batch
}

// commit applies a batch. It goes on if the caller's own client leaves, as other clients are waiting for it.
func (ts *Tables) commit(ctx context.Context, t Table, batch []*update) error {
	ts.giveTurn(t)
	defer ts.noteWrite(t)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), writeTime)
	defer cancel()
	askAt, endTurn := time.Now().Add(turnGap), func() {}
	defer func() { endTurn() }()
	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		err := ts.attempt(ctx, t, batch)
		if deadline, _ := ctx.Deadline(); !errors.Is(err, errContended) || time.Until(deadline) < writeTime/2 {
			return err
		}
		if time.Now().After(askAt) { // A turn may end before this has won.
			endTurn()
			askAt, endTurn = time.Now().Add(turnTime), ts.askForTurn(t)
		}
		time.Sleep(rand.N(pause))
	}
}

func (ts *Tables) attempt(ctx context.Context, t Table, batch []*update) error {
	var keys []string
	for _, u := range batch {
		keys = append(keys, u.keys...)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	before, parent, err := ts.get(ctx, t, t.Ref, keys)
	if err != nil {
		return err
	}
	after := maps.Clone(before)
	var credentials []*pb.Credential
	for _, u := range batch {
		var changed Rows
		var own []*pb.Credential
		if own, u.err = u.stands(); u.err == nil {
			changed, u.err = u.edit(after)
		}
		if u.err == nil {
			maps.Copy(after, changed)
			credentials = append(credentials, own...)
		}
	}
	var changes []*pb.Browse_Change
	for _, key := range keys {
		if !bytes.Equal(before[key], after[key]) {
			changes = append(changes, &pb.Browse_Change{Path: []byte(protocol.RowPath(key)), Content: after[key], Delete: after[key] == nil})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return ts.write(ctx, t, parent, changes, credentials)
}

// write has the replicas agree on a commit with some changes, and pushes that.
func (ts *Tables) write(ctx context.Context, t Table, parent []byte, changes []*pb.Browse_Change, credentials []*pb.Credential) error {
	person := signature()
	authorship := &pb.Browse_Authorship{Author: person, Committer: person, Message: []byte("Update rows\n")}
	q := &pb.Browse{What: &pb.Browse_Commit_{Commit: &pb.Browse_Commit{Authorship: authorship, Changes: changes}}}
	if len(parent) > 0 {
		q.Revs = [][]byte{hex.AppendEncode(nil, parent)}
	}
	made, err := ts.ask(ctx, t, q)
	if err != nil {
		return err
	}
	return ts.push(ctx, t, &pb.Update{Ref: t.Ref, Old: parent, New: made.Made}, made.Pack, credentials)
}

func signature() []byte { return fmt.Appendf(nil, "%s <%[1]s> %d +0000", Pusher, time.Now().Unix()) }

func (ts *Tables) push(ctx context.Context, t Table, u *pb.Update, pack []byte, credentials []*pb.Credential) error {
	push := &pb.Push{
		Op: pb.Op_OP_UPDATE, Pusher: Pusher, Generation: t.Generation, Name: t.Name, Updates: []*pb.Update{u},
		Credentials: credentials,
	}
	if t.Upkeep {
		push.Pusher = protocol.UpkeepPusher
	}
	answer := ts.Repos.WriteTable(ctx, t.Repo, push, pack)
	switch verdict := answer.Outcome.GetVerdict(); {
	case errors.Is(answer.Err, router.ErrRevoked): // The next attempt leaves that client's edit out.
		return errContended
	case answer.Status == router.Refused:
		return answer.Err
	case answer.Status != router.Decided:
		return gateway.ErrUnknown
	case verdict == pb.Verdict_ACCEPTED:
		return nil
	case verdict == pb.Verdict_STALE, verdict == pb.Verdict_OVERTAKEN, verdict == pb.Verdict_MISSING_OBJECT:
		return errContended
	case verdict == pb.Verdict_RENAMED:
		return gateway.ErrRenamed
	case verdict == pb.Verdict_NO_REPOSITORY, verdict == pb.Verdict_WRONG_GENERATION:
		return gateway.ErrNoRepository
	}
	return fmt.Errorf("%w: %s", auth.ErrForbidden, answer.Outcome.Reason)
}
