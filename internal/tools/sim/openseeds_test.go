package sim

import (
	"fmt"
	"testing"

	"quorate/internal/tools/knownissue"
)

// A change to the protocol, the load or the faults changes what each seed plays. These must then be found again, or written as scenarios.
// The name must not have "Seeds" in it, or the mutants would run it.
func TestRunsThatStillFail(t *testing.T) {
	for seed, reason := range map[uint64]string{
		680693:     "a move is unfinished",
		1000308938: "no majority of the repository's replicas agreed in time",
		1000475640: "no majority of the repository's replicas agreed in time",
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			_, err := Run(seed, nil)
			knownissue.Expect(t, "three-runs-of-two-million-stall", reason, err)
		})
	}
}
