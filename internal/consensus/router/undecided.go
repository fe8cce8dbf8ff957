package router

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// passUndecided stops counting a recorded entry of which nobody had been told when the probe was sent (rule 12).
// A coordinator's word shows that for its own epoch and the earlier ones, and a majority's promises for the later ones.
func (p *probe) passUndecided() {
	for _, word := range p.replies {
		if word.undecided == 0 || word.promised.GetVersion() != p.config.GetVersion() || !p.isUnopposed(word.promised) {
			continue
		}
		for i := range p.replies {
			if s := &p.replies[i]; s.recorded >= word.undecided {
				s.recorded = 0
			}
		}
	}
}

// isUnopposed reports whether a majority has answered with its promise still at epoch.
func (p *probe) isUnopposed(epoch *pb.Epoch) bool {
	return protocol.HasMajority(p.config, func(m *pb.Member) bool {
		return slices.ContainsFunc(p.replies, func(s standing) bool { return s.Is(m) && protocol.CompareEpochs(s.promised, epoch) == 0 })
	})
}
