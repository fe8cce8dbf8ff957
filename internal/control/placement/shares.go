package placement

// A large fleet moves groups many at a time, since each new partnership should carry many. So its loads cannot be quite even.
const (
	// No move takes a node further than slack from its share.
	slack = 0.09
	// A node that is further than mostUneven from it is worth a move. The gap keeps each change of the fleet, which shifts
	// every share a little, from unsettling the nodes that an earlier one filled to the brim.
	mostUneven = 0.1
)

// findShares works out the fair load in each zone of a large fleet. It is the same in all, but that a group spreads over the zones
// evenly, so a small zone may have to hold more for its weight, and a large one less.
func (l *layout) findShares(replicas int) {
	if !l.large {
		return
	}
	weights, zones := make([]float64, len(l.takers[Open])), 0
	for i := range l.nodes {
		if n := &l.nodes[i]; n.State != Leaving {
			if weights[n.zone] == 0 {
				zones++
			}
			weights[n.zone] += n.weight()
		}
	}
	groups := float64(len(l.groups))
	least, most := groups*float64(replicas/zones), groups*float64((replicas+zones-1)/zones)
	l.fair = make([]float64, len(weights))
	fill := func(load float64) (held float64) {
		for zone, weight := range weights {
			if weight > 0 {
				l.fair[zone] = min(max(load, least/weight), most/weight)
				held += l.fair[zone] * weight
			}
		}
		return held
	}
	low, high := 0.0, 1.0
	for range 64 {
		if fill(high) < groups*float64(replicas) {
			high *= 2
		}
	}
	for range 128 {
		if middle := (low + high) / 2; fill(middle) < groups*float64(replicas) {
			low = middle
		} else {
			high = middle
		}
	}
}

// part returns the part of its share that a node holds, if it took so many more groups.
func (l *layout) part(n *node, more int) float64 {
	return float64(len(n.held)+more) / n.weight() / l.fair[n.zone]
}
