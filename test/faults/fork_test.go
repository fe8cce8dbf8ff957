package faults_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/test/faults/trial"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestForksOfABusyRepositorySurviveTheLossOfEachNode(t *testing.T) {
	c := trial.New(t)
	l := c.StartLoad("fleet/", trial.Fleet())
	parent := l.Repos[0]

	ctx, stop := context.WithCancel(t.Context())
	var forks []string
	var made atomic.Int64
	var failure error
	var forking sync.WaitGroup
	forking.Go(func() {
		for api := c.API; ctx.Err() == nil && failure == nil; time.Sleep(200 * time.Millisecond) {
			name := fmt.Sprint(parent, "~", len(forks))
			_, failure = api.Create(t.Context(), name, types.CreateRequest{ForkOf: parent})
			forks = append(forks, name)
			made.Add(1)
		}
		made.Add(1 << 30)
	})
	awaitForks := func() {
		from := made.Load()
		require.Eventually(t, func() bool { return made.Load() >= min(from+2, 1<<30) }, harness.Timeout, 10*time.Millisecond)
	}
	for _, node := range trial.Nodes {
		awaitForks()
		c.Kill(node)
		awaitForks()
		c.Up()
		c.AwaitHealth()
	}
	stop()
	forking.Wait()
	require.NoError(t, failure)
	l.Finish()
	c.Quorate("verify")
	c.RequireIdenticalDisks(forks[0], forks[len(forks)/2], forks[len(forks)-1], parent)
}
