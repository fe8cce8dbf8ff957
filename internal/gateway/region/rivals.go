package region

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/terms"
)

// This file is how an operator chooses between two regions that were each promoted without knowing of the other.

// rivalTerms returns the rivals of this region's term that a region leads or follows, as far as this gateway has heard.
func (r *Region) rivalTerms(s *standing, region string) (rivals []terms.Term, _ error) {
	if _, refuser := r.obstacles(); refuser != "" {
		return nil, conflict("nothing has changed, as %s has removed this region or the primary that it follows, or does not know it, "+
			"and so would not follow it: see `quorate status`", refuser)
	}
	add := func(from string, t terms.Term) {
		isListed := slices.ContainsFunc(rivals, func(listed terms.Term) bool { return listed.Compare(t) == terms.Same })
		if (from == region || t.Primary == region) && r.view(s).Conflicts(t) && !isListed {
			rivals = append(rivals, t)
		}
	}
	add("", s.Stop.Rival)
	for name := range s.members {
		add(name, r.lastWordOf(name).term)
	}
	if len(rivals) == 0 {
		return nil, conflict("this cluster knows of no promotion of %.100q that conflicts with its own: see `quorate status`", region)
	}
	return rivals, nil
}

// overrule begins a term that the regions of both promotions follow.
func (r *Region) overrule(ctx context.Context, region string) error {
	s := r.standing.Load()
	rivals, err := r.rivalTerms(s, region)
	if err != nil {
		return err
	}
	serving := r.view(s).IsServing()
	slog.Warn("this region is chosen as the primary over another", "rival", region)
	err = r.change(ctx, during(s.Term, func(own *terms.Record) { own.Overrule(rivals, serving, r.draw()) }))
	if err != nil || serving {
		r.peers.Hurry()
		return err
	}
	return r.open(ctx, s.Term, (*terms.Record).Open)
}

// checkServes fails if another region keeps one that has become the primary from serving.
func (r *Region) checkServes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*link.OutOfReachAfter) // A rival that is not serving either has yet to be heard again.
	defer cancel()
	s, _ := r.await(ctx, func(s *standing) bool { return s.stopped || r.rivalOf(s) == "" })
	if rival := r.rivalOf(s); rival != "" {
		problem := r.rivalProblem(s, rival)
		return conflict("%s. %s", problem.What, problem.Do)
	} else if refusal := r.refusal(s); refusal != nil { // The promotion is stored, so its outcome is known.
		return conflict("this region is the primary of its own term, but it refuses clients: %v. See `quorate status`", refusal)
	}
	return nil
}

// rivalProblem describes a primary that a rival has stopped.
func (r *Region) rivalProblem(s *standing, rival string) *types.Problem {
	who := "this one refuses clients"
	if s.stopped && s.Stop.Mutual {
		who = "both refuse clients"
	}
	return &types.Problem{
		What: fmt.Sprintf("this region, %s, and %s were each made the primary without knowing of the other, so %s", s.Self, rival, who),
		Do: fmt.Sprintf("Choose one. To keep this one, run `quorate promote --over %s` here. "+
			"To keep %[1]s, run `quorate promote --over %s` there. "+
			"The other then follows it, and keeps its own pushes in unsent forks.", rival, s.Self),
	}
}

// rivalry returns why a member cannot follow this primary, if its term conflicts with this one's.
func (r *Region) rivalry(s *standing, said lastWord) string {
	if said.term.Primary == s.Self || !r.view(s).Conflicts(said.term) {
		return ""
	} else if said.hello.GetRefuses() {
		return "it has removed this region, or does not know it"
	}
	return fmt.Sprintf("it goes by a promotion of %s that conflicts with this region's. "+
		"To have it follow, run `quorate promote --over %[1]s` here", said.term.Primary)
}
