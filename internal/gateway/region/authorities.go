package region

import (
	"context"
	"os"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/gateway/region/link"
)

// Other regions check this one's HTTPS against the authorities in its row of the table of members, so that row follows `renew --authority`.
// Only the primary writes rows. A follower asks it to in its greetings, which carry its secret.

func (r *Region) watchAuthorities() {
	for wake.After(r.life, link.HelloEvery) == nil {
		s := r.standing.Load()
		trusted, _ := os.ReadFile(r.config.TLS.CA) // Without it the row stays as it is.
		if known := s.members[s.Self].CA; auth.FollowRotation(known, trusted) == known {
			r.newAuthorities.Store(nil)
			continue
		}
		r.newAuthorities.Store(&trusted)
		r.takeAuthorities(s.Self, trusted)
	}
}

// takeAuthorities brings a member's row up to date with what one of its gateways trusts.
func (r *Region) takeAuthorities(member string, trusted []byte) {
	s := r.standing.Load()
	if known := s.members[member].CA; len(trusted) == 0 || !s.leads() || auth.FollowRotation(known, trusted) == known {
		return
	}
	r.start("recording the authorities of "+member, func(ctx context.Context) error {
		return r.editMember(ctx, member, func(m *types.Member) { m.CA = auth.FollowRotation(m.CA, trusted) })
	})
}
