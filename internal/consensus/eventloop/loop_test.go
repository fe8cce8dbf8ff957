package eventloop

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryEventRunsAloneAndInItsSendersOrder(t *testing.T) {
	const senders, events = 8, 20_000
	l := New(nil)
	var ran [senders]int
	total := 0
	var sending, last sync.WaitGroup
	last.Add(senders)
	for sender := range senders {
		sending.Go(func() {
			for i := range events {
				bring := l.Post
				if i%101 == 0 {
					bring = l.Do
				}
				bring(func() {
					assert.Equal(t, i, ran[sender])
					ran[sender]++
					total++
				})
			}
			l.Post(last.Done) // No later call would run it, were it left behind.
		})
	}
	sending.Wait()
	last.Wait()
	require.Equal(t, senders*events, total)
}

func TestAnEventThatIsPostedDuringAnotherFollowsIt(t *testing.T) {
	l := New(nil)
	var order []string
	l.Do(func() {
		l.Post(func() { order = append(order, "posted") })
		order = append(order, "first")
	})
	require.Equal(t, []string{"first", "posted"}, order)
}

func TestAWaitEndsWithItsAnswerItsContextOrTheLoop(t *testing.T) {
	l := New(nil)
	value, err := Await(t.Context(), l, func(done func(int, error)) { l.After(0, func() { done(7, nil) }) })
	require.NoError(t, err)
	require.Equal(t, 7, value)
	require.Empty(t, l.waiters)

	ctx, cancel := context.WithCancel(t.Context())
	_, err = Await(ctx, l, func(func(int, error)) { cancel() })
	require.ErrorIs(t, err, context.Canceled)

	_, err = Await(t.Context(), l, func(func(int, error)) { go l.Stop() })
	require.ErrorIs(t, err, ErrStopped)
	_, err = Await(t.Context(), l, func(func(int, error)) { t.Error("an event ran after the stop") })
	require.ErrorIs(t, err, ErrStopped)
}
