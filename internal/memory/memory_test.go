package memory

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

const mib, gib = 1 << 20, 1 << 30

func TestTheSharesOfARoleLeaveRoomForGarbage(t *testing.T) {
	both := SendQueues + 4*Table
	assert.LessOrEqual(t, both+Database+Memtables+Repositories+Objects+Ancestry+Coordinating+Voting+LogQueue, Share(650))
	assert.LessOrEqual(t, both+Requests+References+Racers, Share(650))
}

func TestDefaultBudget(t *testing.T) {
	assert.EqualValues(t, 2*gib, defaultBudget(128*gib, 0, 1), "a large machine")
	assert.EqualValues(t, 1*gib, defaultBudget(4*gib, 0, 1), "a small machine")
	assert.EqualValues(t, 384*mib, defaultBudget(128*gib, 512*mib, 1), "a container")
	assert.EqualValues(t, 256*mib, defaultBudget(128*gib, 2*gib, 6), "a cluster in a container")
	assert.EqualValues(t, MinBytes, defaultBudget(4*gib, 0, 100), "a crowded machine")
}

func TestTheCollectorKeepsToTheBudgetOnlyWhileThatLeavesRoom(t *testing.T) {
	percent, limit := collectorGoals(1000*mib, 100*mib, 20*mib, 2)
	assert.Equal(t, 128, percent)
	assert.EqualValues(t, 1000*mib, limit)

	percent, limit = collectorGoals(1000*mib, 2000*mib, 20*mib, 2)
	assert.Equal(t, minGCPercent, percent)
	assert.EqualValues(t, 2620*mib, limit)
}
