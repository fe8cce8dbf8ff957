package reads

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/panics"
	"quorate/internal/git/stock"
	"quorate/internal/services/streams"
	"quorate/internal/store"
	"quorate/internal/tools/nodetest"
)

func TestWorkThatPassesGitsLimitsIsTriedOnOneMoreReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var attempts atomic.Int32
	for _, service := range c.services {
		service.Answer = func(ctx context.Context, _ *store.View, _ []byte, _ io.Writer) error {
			cmd := stock.Git{Config: []string{"alias.linger=!sleep 600"}}.Command(ctx, "linger")
			cmd.Limits.Deadline = time.Millisecond
			attempts.Add(1)
			return stock.Run(cmd)
		}
	}
	_, err := c.client.Compute(t.Context(), Question{From: c.source("a", "b", "c"), Generation: 1}, c.spool(nodetest.Unlimited))
	require.ErrorIs(t, err, ErrTooCostly)
	require.EqualValues(t, 2, attempts.Load())
}

func TestAReplicaWhoseGitHasGivenUpIsNotAskedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for name, want := range map[string]struct {
		answers []error
		asked   string
		err     error
	}{
		"two give up":                 {[]error{ErrTooCostly, ErrTooCostly}, "ab", ErrTooCostly},
		"one between them is slow":    {[]error{ErrGitStopped, errSlow, ErrGitStopped}, "abc", ErrGitStopped},
		"the others are slow":         {[]error{ErrTooCostly, errSlow, errSlow, ErrTooCostly}, "abcb", ErrTooCostly},
		"the ones before it are slow": {[]error{errSlow, errSlow, ErrGitStopped, ErrGitStopped}, "abca", ErrGitStopped},
		"a slow one has the answer":   {[]error{ErrTooCostly, errSlow, errSlow, errSlow, nil}, "abcbc", nil},
	} {
		t.Run(name, func(t *testing.T) {
			asked := ""
			err := c.client.fromAny(t.Context(), asker{}, []string{"a", "b", "c"}, func(a *attempt) error {
				a.explain = func(err error) error { return err } // So no timeout takes the place of an answer.
				asked += a.node
				require.True(t, strings.HasPrefix(want.asked, asked), "it asked %s", asked)
				return want.answers[len(asked)-1]
			})
			require.ErrorIs(t, err, want.err)
			require.Equal(t, want.asked, asked)
		})
	}
}

func TestAReadThatFailsOnReplicasWhichAnswerIsNotNoQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for name, want := range map[string]struct {
		silent string
		err    error
	}{"all answer": {"", errFailed}, "one is silent": {"c", errFailed}, "two are silent": {"bc", streams.ErrUnavailable}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := c.client.fromAny(t.Context(), asker{}, []string{"a", "b", "c"}, func(a *attempt) error {
				a.explain, a.takenUp = func(err error) error { return err }, true
				if strings.Contains(want.silent, a.node) {
					return streams.ErrSilent
				}
				return streams.Failure("too many open files")
			})
			require.ErrorIs(t, err, want.err)
		})
	}
}

func TestAPanicInAReadEndsNoNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, service := range c.services {
		service.Answer = func(context.Context, *store.View, []byte, io.Writer) error { panic("a bug") }
	}
	_, err := c.client.Compute(t.Context(), Question{From: c.source("a", "b", "c"), Generation: 1}, c.spool(nodetest.Unlimited))
	require.ErrorContains(t, err, panics.ErrRecovered.Error())
	require.Eventually(t, func() bool { return c.client.receiving.Used() == 0 }, time.Minute, time.Millisecond)
}
