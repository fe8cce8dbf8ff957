package node

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol/pb"
)

const (
	// One request in sampleEvery is counted.
	sampleEvery = 16
	// A group is reported if it has minRequestsPerSecond and minShare of the processors.
	// With fewer requests the node's time went to something else, such as a repair.
	minRequestsPerSecond, minShare = 50, 0.05
	// maxSampledRepos bounds the counts while no report takes them. A hot repository is among the first.
	maxSampledRepos = 4096
)

// heatMeter divides the node's processor time among its groups, by their requests. It is safe for concurrent use.
type heatMeter struct {
	mu      sync.Mutex
	samples map[sampled]int
	// The samples began at since, when the process had used usedBefore of processor time.
	since      time.Time
	usedBefore time.Duration
}

type sampled struct {
	group uint32
	repo  string
}

// count takes note of a message, if it is part of a push or a read.
func (h *heatMeter) count(m *pb.Message) {
	if m.To != pb.Role_REPLICA || m.From == pb.Role_REPLICA || m.Repo == "" || rand.IntN(sampleEvery) != 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if key := (sampled{m.Group, m.Repo}); h.samples != nil && (len(h.samples) < maxSampledRepos || h.samples[key] > 0) {
		h.samples[key]++
	}
}

// take returns the heat since the last call. Used is the process's processor time so far.
func (h *heatMeter) take(now time.Time, used time.Duration) (heat []*clustermap.Heat) {
	h.mu.Lock()
	samples, seconds, spent := h.samples, now.Sub(h.since).Seconds(), used-h.usedBefore
	h.samples, h.since, h.usedBefore = map[sampled]int{}, now, used
	h.mu.Unlock()

	total, ofGroup, busiest := 0, map[uint32]int{}, map[uint32]sampled{}
	for key, count := range samples {
		total += count
		ofGroup[key.group] += count
		if count > samples[busiest[key.group]] {
			busiest[key.group] = key
		}
	}
	busy := spent.Seconds() / seconds / float64(runtime.GOMAXPROCS(0))
	for group, count := range ofGroup {
		if share := busy * float64(count) / float64(total); share >= minShare && float64(count*sampleEvery) >= minRequestsPerSecond*seconds {
			heat = append(heat, &clustermap.Heat{Group: group, Repo: busiest[group].repo, Share: share})
		}
	}
	return heat
}
