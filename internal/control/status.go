package control

import "quorate/internal/protocol"

// Groups counts the groups that are not at rest.
type Groups struct {
	Total   int `json:"total"`
	Moving  int `json:"moving"`
	Waiting int `json:"waiting"`
	// Unavailable groups have no majority up. Closed ones have lost it for good.
	Unavailable int `json:"unavailable"`
	Closed      int `json:"closed"`
}

func (f *fleet) count(steps []step) Groups {
	counts := Groups{Total: len(f.view.groups), Waiting: len(steps)}
	for _, c := range f.view.groups {
		if c.Joint() {
			counts.Moving++
		}
		if f.closed(c) {
			counts.Closed++
		} else if !protocol.IsMajority(c.Members, f.up) {
			counts.Unavailable++
		}
	}
	return counts
}
