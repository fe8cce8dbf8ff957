package memory

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

const mib, gib = 1 << 20, 1 << 30

func TestTheSharesOfARoleLeaveRoomForGarbage(t *testing.T) {
	both := SendQueues + 4*Table
	assert.LessOrEqual(t, both+Database+Memtables+Repositories+Objects+Ancestry+Coordinating+Voting+LogQueue, Share(650))
	assert.LessOrEqual(t, both+Database+Memtables+Repositories+Objects+Ancestry+Browsing+Checkouts+Coordinating+Voting+LogQueue, Share(700))
	assert.LessOrEqual(t, both+Requests+References+Racers, Share(650))
}

func TestDefaultBudget(t *testing.T) {
	assert.EqualValues(t, 4*gib, defaultBudget(128*gib, 0, 1), "a large machine")
	assert.EqualValues(t, 3*gib, defaultBudget(12*gib, 0, 1), "a node's own machine")
	assert.EqualValues(t, 2*gib, defaultBudget(128*gib, 0, 5), "a cluster on a large machine")
	assert.EqualValues(t, 1*gib, defaultBudget(20*gib, 0, 15), "a node for each disk")
	assert.EqualValues(t, 1*gib, defaultBudget(4*gib, 0, 1), "a small machine")
	assert.EqualValues(t, 384*mib, defaultBudget(128*gib, 512*mib, 1), "a container")
	assert.EqualValues(t, 256*mib, defaultBudget(128*gib, 2*gib, 6), "a cluster in a container")
	assert.EqualValues(t, MinBytes, defaultBudget(4*gib, 0, 100), "a crowded machine")
}

func TestTheCollectorKeepsToTheBudgetOnlyWhileThatLeavesRoom(t *testing.T) {
	percent, limit := collectorGoals(1000*mib, 2, heap{scannedBytes: 100 * mib, outsideBytes: 20 * mib})
	assert.Equal(t, 128, percent)
	assert.EqualValues(t, 1000*mib, limit)

	percent, limit = collectorGoals(1000*mib, 2, heap{scannedBytes: 2000 * mib, outsideBytes: 20 * mib})
	assert.Equal(t, minGCPercent, percent)
	assert.EqualValues(t, 2620*mib, limit)
}

func TestOnlyALargeBusyHeapGetsMoreRoom(t *testing.T) {
	roomMib := func(liveMib int64, garbageMibPerSecond float64) int64 {
		percent, limit := collectorGoals(2000*mib, 2, heap{scannedBytes: liveMib * mib, garbageBytesPerSecond: garbageMibPerSecond * mib})
		assert.EqualValues(t, 2000*mib, limit)
		return liveMib * int64(percent) / 100
	}
	assert.EqualValues(t, 128, roomMib(400, 4))
	assert.EqualValues(t, 300, roomMib(400, 10))
	assert.EqualValues(t, 1200, roomMib(400, 40))
	assert.EqualValues(t, 1200, roomMib(400, 5000))
	assert.EqualValues(t, 128, roomMib(20, 5000), "a stream through a small heap is cheap to collect")
}

// These are the sizes that a starved gateway found, whose true use stayed at 56 MiB.
func TestOnlyMemoryThatLastsRaisesTheLimit(t *testing.T) {
	limits := func(foundMib ...int64) (limitsMib []int64) {
		var last cycle
		for _, found := range foundMib {
			var next cycle
			h := heap{scannedBytes: found * mib, passingBytes: found*mib - next.follow(last, found*mib)}
			_, limit := collectorGoals(96*mib, 2, h)
			limitsMib, last = append(limitsMib, limit/mib), next
		}
		return limitsMib
	}
	assert.Equal(t, []int64{96, 96, 96, 96, 96, 96}, limits(52, 46, 56, 112, 87, 57))
	assert.Equal(t, []int64{96, 96, 96, 260}, limits(50, 200, 200, 200))
}

func TestReplicasGetDifferentRoomEvenAtTheirLimit(t *testing.T) {
	h := heap{scannedBytes: 500 * mib}
	assert.Equal(t, []int{200, 150}, []int{staggered(200, 4*gib, h, 0), staggered(200, 4*gib, h, 1)})
	assert.Equal(t, []int{100, 75}, []int{staggered(200, 1000*mib, h, 0), staggered(200, 1000*mib, h, 1)})
	assert.Equal(t, minGCPercent, staggered(200, 500*mib, h, 1))
}
