package region

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
)

// The first primary has no record until its first follower is set up. If it is lost, replaced, and then put back to a snapshot from
// before that, it knows of no other region and would serve beside its successor for ever. So the others remind it of who it is:
//  1. A greeting of a former primary has MACs that take only a signing key to check.
//  2. A cluster with no record that finds those valid takes the name, draws a new secret, and follows as any old primary does.
//  3. It names that secret in its answers, and the primary stores it.

// reminderFor returns the MACs of the first step. A region sends none until it has copied the other's row from a primary.
// Before that, the address may be a mistake, and lead to an unrelated cluster that shares the key.
func (r *Region) reminderFor(name string, ours *regionpb.Hello) [][]byte {
	hasLed := slices.ContainsFunc(decodeLineage(ours.Lineage).Ancestry.Ancestors, func(a terms.Ancestor) bool { return a.Primary == name })
	if _, copied := r.members.Get(name); !copied || !hasLed {
		return nil
	}
	return r.Access.MACs(reminderIn(ours))
}

func reminderIn(h *regionpb.Hello) []byte {
	return signedPart(types.Member{SecretHash: "of " + h.To}, h)
}

// rejoin is the second step. It counts from this moment, even while control is down, and reports whether the greeting was a reminder.
func (r *Region) rejoin(theirs *regionpb.Hello) bool {
	g := greetingIn("", theirs)
	if theirs.To == "" || g.Term.Primary == "" || g.Term.Primary == theirs.To || !r.Access.VerifyMACs(reminderIn(theirs), theirs.Macs) {
		return false
	}
	r.mu.Lock()
	if r.standing.Load() == nil {
		slog.Warn("this cluster was a region, and has been put back to before that. It follows its successor", "primary", g.Term.Primary)
		former := terms.Record{Self: theirs.To, Secret: rand.Text(), Primary: theirs.To}
		r.rejoined = former.Under(g.Term)
		r.restateLocked()
	}
	r.mu.Unlock()
	r.borrowMember(primaryIn(theirs))
	return true
}

// takeSecret is the third. Whoever answers at a member's address is trusted as that member, since it is sent this region's own secret.
func (r *Region) takeSecret(member, hash string) {
	if s := r.standing.Load(); hash != "" && s.leads() && s.members[member].SecretHash != hash {
		r.start("recording the new secret of "+member, func(ctx context.Context) error {
			return r.editMember(ctx, member, func(m *types.Member) { m.SecretHash = hash })
		})
	}
}
