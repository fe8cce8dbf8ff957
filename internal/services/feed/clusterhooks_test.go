package feed

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

// stubControl has the row and the checkpoint of a receiver. Like control, it refuses a write if another came first.
type stubControl struct {
	*receiver
	row   Hooks
	hooks *ClusterHooks
	// owesResets says that a forced switch has yet to make them.
	owesResets bool
	// beforeReset and afterReset run once, around the next Reset.
	beforeReset, afterReset func()
}

type stubJob struct {
	relayJob
	c *stubControl
}

type unreadJob struct{ relayJob }

func (unreadJob) Reset(context.Context, func(string) (string, error)) error { return nil }

func newStubControl(t *testing.T) *stubControl {
	c := &stubControl{receiver: newReceiver(t)}
	c.hooks = &ClusterHooks{table: c, job: stubJob{c: c}, takenOver: unreadJob{}, Feed: c.reader(), BacklogTerm: func() uint64 { return 0 }}
	c.hooks.OwesResets = func(context.Context) bool { return c.owesResets }
	c.lose()
	return c
}

func (c *stubControl) Get(string) (Hooks, bool)              { return c.row, true }
func (c *stubControl) Refresh(context.Context, string) error { return nil }

func (c *stubControl) Update(_ context.Context, _ string, change func(Hooks, bool) (Hooks, error)) error {
	for {
		old := c.row
		row, err := change(old, true)
		if err != nil {
			return err
		} else if c.row == old {
			c.row = row
			return nil
		}
	}
}

func (j stubJob) Checkpoint(context.Context) (string, error) { return *j.c.checkpoint.Load(), nil }

func (j stubJob) Reset(_ context.Context, change func(string) (string, error)) error {
	runOnce := func(step *func()) {
		if run := *step; run != nil {
			*step = nil
			run()
		}
	}
	runOnce(&j.c.beforeReset)
	text, err := change(*j.c.checkpoint.Load())
	if err == nil {
		j.c.checkpoint.Store(&text)
	}
	runOnce(&j.c.afterReset)
	return err
}

func (c *stubControl) set(hook *pb.Webhook) {
	require.NoError(c, c.hooks.Change(c.Context(), func(h *Hooks) error {
		h.PostReceive = hook
		return nil
	}))
}

func (c *stubControl) on()   { c.set(&pb.Webhook{Url: "set"}) }
func (c *stubControl) off()  { c.set(nil) }
func (c *stubControl) lose() { c.checkpoint.Store(new("")) }

// handOver is a planned switch, to a region whose control has no checkpoint.
func (c *stubControl) handOver() {
	backlog, err := c.hooks.Backlog(c.Context())
	require.NoError(c, err)
	c.lose()
	require.NoError(c, c.hooks.TakeOver(c.Context(), 1, backlog, func() error { return nil }))
}

// force is a forced switch. Its push stands for the reset that tells of the calls which were waiting at the lost primary.
func (c *stubControl) force() {
	c.lose()
	require.NoError(c, c.hooks.TakeOver(c.Context(), 1, "", func() error { return nil }))
	c.push("owed")
}

// oweSinceACopy leaves a call owed, and returns what puts control back to an earlier time at which the webhook was off.
func (c *stubControl) oweSinceACopy() (putBack func()) {
	c.on()
	c.off()
	copied := c.checkpoint.Load()
	c.owe()
	return func() { c.checkpoint.Store(copied) }
}

func (c *stubControl) owe() {
	c.on()
	c.push("owed")
}

// hears calls the webhook until nothing is owed, and checks all that it has heard.
func (c *stubControl) hears(want map[string]string) {
	defer c.relay()()
	require.Eventually(c, func() bool {
		c.mu.Lock()
		called := c.heard["last"] != ""
		c.mu.Unlock()
		if !called {
			c.push("last")
			return false
		}
		backlog, err := c.hooks.Backlog(c.Context())
		return err == nil && !HasCalls(backlog)
	}, time.Minute, 20*time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.heard, "last")
	require.Equal(c, want, c.heard)
}

func TestTheClustersWebhookSkipsOnlyWhatIsCertainlyNotOwed(t *testing.T) {
	t.Parallel()
	owed, all := map[string]string{"owed": "1;"}, map[string]string{"early": "1;", "owed": "1;"}
	type steps = []func()
	for name, test := range map[string]struct {
		want  map[string]string
		steps func(c *stubControl) steps
	}{
		"off across a switch": {owed, func(c *stubControl) steps {
			unheard := func() { c.push("while off") }
			return steps{c.owe, c.off, unheard, c.off, c.handOver, unheard, c.on}
		}},
		"off across a forced switch": {owed, func(c *stubControl) steps { return steps{c.on, c.off, c.force, c.on} }},
		"off across a forced switch and a planned one": {owed, func(c *stubControl) steps {
			return steps{c.on, c.off, c.force, c.handOver, c.on}
		}},
		"off before the resets of a forced switch": {owed, func(c *stubControl) steps {
			return steps{c.on, func() { c.owesResets = true }, c.off, func() { c.push("owed") }, c.on}
		}},
		"off across a switch that hands those over": {owed, func(c *stubControl) steps {
			return steps{c.on, c.off, func() { c.owesResets = true }, c.handOver, func() { c.push("owed") }, c.on}
		}},
		"lost while on":            {all, func(c *stubControl) steps { return steps{c.owe, c.lose} }},
		"lost while off":           {all, func(c *stubControl) steps { return steps{c.owe, c.off, c.lose, c.on} }},
		"lost before a switch":     {all, func(c *stubControl) steps { return steps{c.owe, c.off, c.lose, c.handOver, c.on} }},
		"put back while on":        {owed, func(c *stubControl) steps { return steps{c.oweSinceACopy()} }},
		"put back while off":       {owed, func(c *stubControl) steps { return steps{c.off, c.oweSinceACopy(), c.on} }},
		"put back and turned off":  {owed, func(c *stubControl) steps { return steps{c.oweSinceACopy(), c.off, c.on} }},
		"put back before a switch": {owed, func(c *stubControl) steps { return steps{c.oweSinceACopy(), c.handOver} }},
		"on overtakes off": {owed, func(c *stubControl) steps {
			return steps{c.on, func() { c.beforeReset = c.on }, c.off, c.owe}
		}},
		"on overtakes the first on": {owed, func(c *stubControl) steps {
			return steps{func() { c.beforeReset = c.owe }, c.on}
		}},
		"off ends between the two writes of on": {owed, func(c *stubControl) steps {
			return steps{c.on, c.off, func() {
				closed := c.checkpoint.Load()
				c.afterReset = func() { c.checkpoint.Store(closed) }
			}, c.owe}
		}},
		"off while every repository is behind": {map[string]string{"early": "1;", "owed": "1;2;"}, func(c *stubControl) steps {
			return steps{c.owe, func() {
				require.NoError(c, c.hooks.TakeOver(c.Context(), 1, `now {"*":{"since_ms":1}}`, func() error { return nil }))
			}, c.owe, c.off, c.on}
		}},
		"lost after the event has left history": {map[string]string{"early": "1;", "owed": "lost through 1;"}, func(c *stubControl) steps {
			return steps{c.owe, c.lose, func() {
				c.edit(func() {
					c.trimmed["owed"] = 1
					for _, d := range c.disks {
						d.trimmed = &feedpb.Trimmed{Sequence: d.last()}
					}
				})
			}}
		}},
		"turned off by an earlier release": {owed, func(c *stubControl) steps {
			return steps{c.owe, func() {
				c.row = Hooks{Paused: true}
				c.checkpoint.Store(new(`now {"owed":{"after":0,"through":1}}`))
			}, c.on}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newStubControl(t)
			c.push("early")
			for _, step := range test.steps(c) {
				step()
			}
			c.hears(test.want)
		})
	}
}
