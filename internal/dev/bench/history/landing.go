package history

import (
	"slices"

	"quorate/internal/dev/bench/content"
	"quorate/internal/dev/bench/smart"
)

func (r *Repo) hasLandings() bool {
	return len(r.Landed) > 0 || slices.ContainsFunc(r.Pushes, func(p Push) bool { return p.Landing })
}

func (r *Repo) hasUnreadLandings() bool {
	return r.hasLandings() && slices.ContainsFunc(r.Breaches, func(b Breach) bool { return b.Kind == Unreadable })
}

// resolveLandings returns the pushes with each landing turned into the
// compare-and-swap that the branch's chain shows it to have been.
func (r *Repo) resolveLandings() (pushes []Push, breaches []Breach) {
	if !r.hasLandings() {
		return r.Pushes, nil
	}
	breach := func(format string, args ...any) { breaches = append(breaches, r.breach(BadLanding, format, args...)) }
	byOrigin := make(map[content.ID]Landed, len(r.Landed))
	for _, landed := range r.Landed {
		if first, twice := byOrigin[landed.Origin]; twice {
			breach("%s landed as %s and again as %s", landed.Origin, first.Commit, landed.Commit)
		}
		byOrigin[landed.Origin] = landed
	}
	for _, push := range r.Pushes {
		if !push.Landing {
			pushes = append(pushes, push)
			continue
		}
		asked := push.Updates[0]
		landed, there := byOrigin[asked.New]
		delete(byOrigin, asked.New)
		switch acknowledged := push.Outcome == smart.Acknowledged; {
		case !there && acknowledged:
			breach("%s was acknowledged (%s) and is not on %s", asked.New, push.Span, asked.Ref)
		case there && !acknowledged && push.Outcome != smart.Unknown:
			breach("%s was %s (%s) and is on %s as %s", asked.New, push.Outcome, push.Span, asked.Ref, landed.Commit)
		case acknowledged && push.Told != landed.Commit:
			breach("%s is on %s as %s, but its pusher was told %s", asked.New, asked.Ref, landed.Commit, push.Told)
		}
		if there {
			push.Updates = []smart.Update{{Ref: asked.Ref, Old: landed.Parent, New: landed.Commit}}
			pushes = append(pushes, push)
		}
	}
	for _, landed := range byOrigin {
		breach("%s replays nothing that was pushed", landed.Commit)
	}
	return pushes, breaches
}
