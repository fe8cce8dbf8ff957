package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// Time is counted in the steps of reading. A client waits for one period, in which a node can send half as much again as the branch gains.
func TestACloneThatMissedAFetchCatchesUpWithABusyBranch(t *testing.T) {
	const periods, commitsPerPeriod = 10, 100
	repo := gittest.New(t, git.SHA1)
	var script strings.Builder
	for i := range (periods + 1) * commitsPerPeriod {
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter A <a@b> %d +0000\ndata 0\nM 100644 inline d%d/f%d\ndata <<E\n%[1]d\nE\n", i, i%7, i%11)
	}
	repo.Pipe([]byte(script.String()), "fast-import", "--quiet")
	store := gittest.NewStore(t, git.SHA1)
	packed := repo.Store("main")
	for name := range strings.FieldsSeq(repo.Git("rev-list", "--objects", "--no-object-names", "main")) {
		id, _ := repo.Format.ParseID([]byte(name))
		object, err := packed.Read(id)
		require.NoError(t, err)
		store.Add(object) // Whole, so that the steps do not depend on Git's choice of deltas.
	}
	store.Cache = nil
	var tips []git.ID
	for period := range periods + 1 {
		tips = append(tips, repo.ID(fmt.Sprint("main~", (periods-period)*commitsPerPeriod)))
	}
	try := func(from, to, patience int) (steps int, err error) {
		source := store.Source
		source.Meter = func(uint64) error {
			if steps++; steps > patience {
				return context.Canceled
			}
			return nil
		}
		rest := &pb.Fetch{Wants: raw(tips[to]), Haves: raw(tips[from]), Done: true, Thin: true}
		err = fetch.Write(io.Discard, &source, rest, nil, fetch.Budget{Objects: 1 << 20, Bytes: 1 << 20})
		return steps, err
	}
	one, err := try(0, 1, math.MaxInt)
	require.NoError(t, err)
	all, err := try(0, periods, math.MaxInt)
	require.NoError(t, err)
	require.InEpsilon(t, periods*one, all, 0.1, "a commit costs the same from any distance")

	follow := func(firstPeriod, patience int) error {
		have := 0
		for period := firstPeriod; period <= periods; period++ {
			steps, err := try(have, period, patience)
			if errors.Is(err, context.Canceled) {
				require.Equal(t, patience+1, steps, "a fetch that is given up does no more work")
				continue
			}
			require.NoError(t, err)
			have = period
		}
		if have < periods {
			return fmt.Errorf("the clone is still %d commits behind", (periods-have)*commitsPerPeriod)
		}
		return nil
	}
	require.NoError(t, follow(1, one*3/2), "a clone that misses no fetch keeps up")
	require.NoError(t, follow(2, one*5/2), "one that has missed a fetch catches up if it waits for both periods' commits")
	require.ErrorContains(t, follow(2, one*3/2), "commits behind", "Git keeps nothing of a fetch that it gives up")
}
