package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// verdict is the replica's own judgement of one push.
type verdict struct {
	*pb.Voted
	// checked holds an accepted push's objects, if it has to do with any.
	checked Checked
	// missing lists what was lacking, if that is the verdict.
	missing [][]byte
}

// lackingPack says that a push's pack is not on this node.
type lackingPack struct{ push *pb.Push }

func (*lackingPack) Error() string { return ErrNoPack.Error() }
func (*lackingPack) Unwrap() error { return ErrNoPack }

// judge decides pushes one after another. What it decides depends only on
// them and on the repository's logical content, so sound replicas agree.
type judge struct {
	view  View
	state *pb.State
	meta  *pb.Meta
	// landed holds the branches that earlier landings moved, and earlier their objects.
	landed  map[string][]byte
	earlier Checked
}

func judgeAll(view View, repo string, pushes []*pb.Push, packs [][]byte) ([]verdict, error) {
	j := judge{view: view, state: view.Row().State, meta: view.Row().State.GetMeta()}
	verdicts := make([]verdict, len(pushes))
	if len(pushes) > 1 {
		view.Expect(pushes, packs)
	}
	for i, push := range pushes {
		v := &verdicts[i]
		outcome, err := j.decide(push, packs[i], v)
		var rejection *git.Rejection
		var missing *git.Missing
		switch {
		case errors.As(err, &rejection):
			outcome = &pb.Outcome{Verdict: rejection.Verdict, Reason: rejection.Reason}
		case errors.As(err, &missing):
			outcome, v.missing = &pb.Outcome{Verdict: pb.Verdict_MISSING_OBJECT, Reason: missing.Error()}, missing.IDs
		case errors.Is(err, ErrNoPack):
			return nil, &lackingPack{push}
		case err != nil:
			return nil, err
		}
		if outcome.Verdict != pb.Verdict_ACCEPTED {
			v.checked = nil
		} else if outcome.Landed != nil {
			if j.landed == nil {
				j.landed = map[string][]byte{}
			}
			j.landed[outcome.Landed.Ref], j.earlier = outcome.Landed.New, v.checked
		}
		v.Voted = &pb.Voted{Push: push, Outcome: outcome, Vote: protocol.VoteOn(repo, j.meta.GetGeneration(), push, outcome)}
	}
	return verdicts, nil
}

func reject(verdict pb.Verdict, ref, format string, args ...any) *pb.Outcome {
	return &pb.Outcome{Verdict: verdict, Ref: ref, Reason: fmt.Sprintf(format, args...)}
}

// decide checks the cheap things first: a push that has lost costs no look at its pack.
func (j *judge) decide(push *pb.Push, pack []byte, v *verdict) (*pb.Outcome, error) {
	if push.Rules.GetVersion() > protocol.RulesVersion {
		return nil, fmt.Errorf("this node does not know version %d of the checking rules", push.Rules.Version)
	}
	if o, err := j.repeated(push); o != nil || err != nil {
		return o, err
	}
	if o := j.preconditions(push); o != nil {
		return o, nil
	}
	if !protocol.ChangesRefs(push) {
		return administer(j.state, push), nil
	}
	if o := malformed(push); o != nil {
		return o, nil
	}
	if o := j.forbidden(push); o != nil {
		return o, nil
	}
	if push.Op != pb.Op_OP_LAND {
		if o, err := j.unexpected(push); o != nil || err != nil {
			return o, err
		}
		if o, err := j.obstructed(push); o != nil || err != nil {
			return o, err
		}
	}
	if !slices.ContainsFunc(push.Updates, func(u *pb.Update) bool { return len(u.New) > 0 }) && push.Pack == nil {
		return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}, nil
	}
	if protocol.IsInline(push.Pack) && !protocol.DescribesPack(push.Pack, pack) {
		return nil, ErrNoPack
	}
	if push.Op == pb.Op_OP_LAND {
		return j.land(push, pack, v)
	}
	var err error
	if v.checked, err = j.view.Check(push, pack, nil); err != nil {
		return nil, err
	}
	return j.targets(push, v.checked)
}

// repeated returns the first outcome of a push whose key has been used.
func (j *judge) repeated(push *pb.Push) (*pb.Outcome, error) {
	if push.Key == "" || !protocol.Exists(j.state) {
		return nil, nil
	}
	first, position, err := j.view.Keyed(push.Key)
	switch {
	case first == nil || position < j.state.Born || push.TimeMs-first.Push.TimeMs > protocol.KeyLifetime.Milliseconds():
		return nil, err
	case first.Push.Op != push.Op || !slices.EqualFunc(first.Push.Updates, push.Updates, (*pb.Update).EqualVT):
		return reject(pb.Verdict_INVALID, "", "the idempotency key was used for another request"), nil
	default:
		return &pb.Outcome{Verdict: pb.Verdict_REPEATED, First: first.Outcome, FirstPosition: position}, nil
	}
}

func (j *judge) preconditions(push *pb.Push) *pb.Outcome {
	settings := j.meta.GetSettings()
	if settings == nil {
		settings = &pb.Settings{}
	}
	switch {
	case !protocol.Exists(j.state) && !appliesToTombstone(push.Op):
		return reject(pb.Verdict_NO_REPOSITORY, "", "repository not found")
	case push.Generation != 0 && push.Generation != j.meta.GetGeneration():
		return reject(pb.Verdict_WRONG_GENERATION, "", "the repository is now in generation %d", j.meta.GetGeneration())
	case push.OldSettings != nil && !push.OldSettings.EqualVT(settings):
		return reject(pb.Verdict_STALE, "", "the repository's settings have changed")
	}
	return nil
}

// malformed guards the digest, which a reference named twice would corrupt. Gateways check the rest.
func malformed(push *pb.Push) *pb.Outcome {
	if len(push.Updates) == 0 || push.Op == pb.Op_OP_LAND && (len(push.Updates) > 1 || len(push.Updates[0].New) == 0) {
		return reject(pb.Verdict_INVALID, "", "a push names at least one reference, and a landing exactly one commit")
	}
	if name := protocol.NamedTwice(push); name != "" {
		return reject(pb.Verdict_INVALID, name, "the push names this reference twice")
	}
	return nil
}

// forbidden applies the settings, apart from no_force, which needs the objects.
func (j *judge) forbidden(push *pb.Push) *pb.Outcome {
	settings := j.meta.Settings
	switch {
	case settings.GetBlocked():
		return reject(pb.Verdict_DENIED, "", "the repository is blocked")
	case settings.GetReadOnly():
		return reject(pb.Verdict_DENIED, "", "the repository is read-only")
	case push.Op == pb.Op_OP_LAND && !settings.GetLanding():
		return reject(pb.Verdict_DENIED, push.Updates[0].Ref, "landing is not turned on for this repository")
	}
	for _, u := range push.Updates {
		deletes := len(u.New) == 0 && len(u.Old) > 0
		switch {
		case push.Op != pb.Op_OP_UPDATE && protocol.Hides(settings, u.Ref):
			return reject(pb.Verdict_DENIED, u.Ref, "deny updating a hidden ref")
		case deletes && u.Ref == j.meta.Head:
			return reject(pb.Verdict_DENIED, u.Ref, "deletion of the current branch prohibited")
		case deletes && j.protected(u.Ref, (*pb.Protection).GetNoDelete):
			return reject(pb.Verdict_DENIED, u.Ref, "protected: it may not be deleted")
		case j.protected(u.Ref, func(p *pb.Protection) bool {
			return len(p.Pushers) > 0 && !slices.Contains(p.Pushers, push.Pusher)
		}):
			return reject(pb.Verdict_DENIED, u.Ref, "protected: %q may not push to it", push.Pusher)
		}
	}
	return nil
}

func (j *judge) protected(ref string, forbids func(*pb.Protection) bool) bool {
	return slices.ContainsFunc(j.meta.Settings.GetProtections(), func(p *pb.Protection) bool {
		return forbids(p) && protocol.Glob(p.Pattern, ref)
	})
}

// unexpected is the comparison of compare-and-swap.
func (j *judge) unexpected(push *pb.Push) (*pb.Outcome, error) {
	var seen []*pb.Ref
	for _, u := range push.Updates {
		value, err := j.view.Ref(u.Ref)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(value, u.Old) {
			seen = append(seen, &pb.Ref{Name: u.Ref, Id: value})
		}
	}
	if seen == nil {
		return nil, nil
	}
	return &pb.Outcome{Verdict: pb.Verdict_STALE, Ref: seen[0].Name, Seen: seen}, nil
}

// obstructed refuses to leave both a and a/b. One may replace the other in a single push.
func (j *judge) obstructed(push *pb.Push) (*pb.Outcome, error) {
	var after map[string]bool // Whether each reference of the push exists after it.
	if len(push.Updates) > 1 {
		after = make(map[string]bool, len(push.Updates))
		for _, u := range push.Updates {
			after[u.Ref] = len(u.New) > 0
		}
	}
	for _, u := range push.Updates {
		if len(u.Old) > 0 || len(u.New) == 0 {
			continue
		}
		other, err := j.obstacle(u.Ref, after)
		if err != nil {
			return nil, err
		}
		if other != "" {
			return reject(pb.Verdict_NAME_CLASH, u.Ref, "'%s' exists; cannot create '%s'", other, u.Ref), nil
		}
	}
	return nil, nil
}

func (j *judge) obstacle(ref string, after map[string]bool) (other string, err error) {
	for folder := range protocol.Folders(ref) {
		exists, inPush := after[folder]
		if !inPush {
			value, err := j.view.Ref(folder)
			if exists = value != nil; err != nil {
				return "", err
			}
		}
		if exists {
			return folder, nil
		}
	}
	err = j.view.Refs(ref+"/", func(r *pb.Ref) bool {
		if exists, inPush := after[r.Name]; exists || !inPush {
			other = r.Name
		}
		return other == ""
	})
	return other, err
}

// targets checks what the new values are, and how they stand to the old.
func (j *judge) targets(push *pb.Push, objects Checked) (*pb.Outcome, error) {
	accepted := &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}
	for _, u := range push.Updates {
		if len(u.New) == 0 {
			continue
		}
		isCommit, peeled, err := objects.Target(u.New)
		if err != nil {
			return nil, err
		}
		if !isCommit && strings.HasPrefix(u.Ref, "refs/heads/") {
			return reject(pb.Verdict_INVALID, u.Ref, "a branch must name a commit"), nil
		}
		if peeled != nil {
			accepted.Tags = append(accepted.Tags, &pb.Ref{Name: u.Ref, Id: u.New, Peeled: peeled})
		}
		if len(u.Old) == 0 || bytes.Equal(u.Old, u.New) || !j.protected(u.Ref, (*pb.Protection).GetNoForce) {
			continue
		}
		// As in Git, any change of a tag takes force.
		forward := isCommit && !strings.HasPrefix(u.Ref, "refs/tags/")
		if forward {
			if forward, err = objects.Reaches(u.New, u.Old); err != nil {
				return nil, err
			}
		}
		if !forward {
			return reject(pb.Verdict_DENIED, u.Ref, "protected: non-fast-forward"), nil
		}
	}
	return accepted, nil
}

// land replays a push on its branch, as earlier landings of the chain left it.
func (j *judge) land(push *pb.Push, pack []byte, v *verdict) (_ *pb.Outcome, err error) {
	u := push.Updates[0]
	tip, chained := j.landed[u.Ref]
	if !chained {
		if tip, err = j.view.Ref(u.Ref); err != nil {
			return nil, err
		}
	}
	if tip == nil {
		return reject(pb.Verdict_CONFLICT, u.Ref, "there is no such branch to land on"), nil
	}
	if v.checked, err = j.view.Check(push, pack, j.earlier); err != nil {
		return nil, err
	}
	if isCommit, _, err := v.checked.Target(u.New); err != nil || !isCommit {
		return reject(pb.Verdict_INVALID, u.Ref, "only a commit can land"), err
	}
	landed, err := v.checked.Land(tip)
	return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Landed: &pb.Update{Ref: u.Ref, Old: tip, New: landed}}, err
}
