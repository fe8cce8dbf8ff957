package sim

import (
	"fmt"
	"testing"

	"quorate/internal/tools/knownissue"
)

// A change to the load or to the faults changes what each seed plays. These must then be found again, or written as scenarios.
// The name must not have "Seeds" in it, or the mutants would run it.
func TestRunsThatStillFail(t *testing.T) {
	for _, c := range []struct {
		seed          uint64
		issue, reason string
	}{
		{310073, "publish-races-a-reopening", "two entries committed at position 1"},
		{375936, "unjudgeable-push-holds-its-repository", "no majority of the repository's replicas agreed in time"},
		{1000353252, "unjudgeable-push-holds-its-repository", "the push waited too long for its turn"},
		{1000935537, "restart-waits-for-known-dead-member", "does not count in group 0"},
		{361612, "revoked-purge-is-told-unknown", "the purge may have begun"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			_, err := Run(c.seed, nil)
			knownissue.Expect(t, c.issue, c.reason, err)
		})
	}
}
