package push

import (
	"bytes"
	"strings"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/gateway"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
	"quorate/internal/git/wire"
)

// A push to landings+B asks for its commits to be replayed on branch B.
const landings = "refs/land/"

func reject(verdict pb.Verdict, ref, reason string) *pb.Outcome {
	return &pb.Outcome{Verdict: verdict, Ref: ref, Reason: reason}
}

func (svc *Service) tooManyUpdates() error {
	return gateway.OverLimit("the number of references in this push is", "max_updates", int64(svc.limits.MaxUpdates))
}

// validate rejects a push that no repository would take, and turns one to refs/land/ into a landing.
func (svc *Service) validate(push *pb.Push) *pb.Outcome {
	if len(push.Updates) > svc.limits.MaxUpdates {
		return reject(pb.Verdict_INVALID, "", svc.tooManyUpdates().Error())
	}
	for _, u := range push.Updates {
		if reason := svc.fault(push, u); reason != "" {
			return reject(pb.Verdict_INVALID, u.Ref, reason)
		}
	}
	if name := protocol.NamedTwice(push); name != "" {
		return reject(pb.Verdict_INVALID, name, "multiple updates for one reference are not allowed")
	}
	if len(push.Updates) == 1 {
		if branch, ok := strings.CutPrefix(push.Updates[0].Ref, landings); ok {
			push.Op, push.Updates = pb.Op_OP_LAND, []*pb.Update{{Ref: refs.Branches + branch, New: push.Updates[0].New}}
		}
	}
	return nil
}

func (svc *Service) fault(push *pb.Push, u *pb.Update) string {
	byGit := push.Op == pb.Op_OP_PUSH
	switch {
	case len(u.Ref) > svc.limits.MaxRefNameBytes:
		return gateway.OverLimit("the length of this name is", "max_ref_name_bytes", int64(svc.limits.MaxRefNameBytes)).Error()
	case len(u.New) > 0 && !git.FitsFiles(u.Ref):
		return "a part of this name is too long for Git to keep as a file"
	// Stock Git lets a pusher delete a name such as refs/x, but not make one.
	case !git.ValidRefName(u.Ref), byGit && len(u.New) > 0 && strings.Count(u.Ref, "/") < 2:
		return "funny refname"
	case strings.HasPrefix(u.Ref, landings) && (!byGit || len(push.Updates) > 1 || len(u.Old) > 0 || len(u.New) == 0):
		return "refs/land/ is never stored: to land, git push one commit to it and nothing else"
	}
	return ""
}

// check returns the rejection that w meets at view, as far as the gateway can tell, or nil.
func (w *write) check(view *refs.View) *pb.Outcome {
	meta := view.State.Meta
	switch {
	case !protocol.Exists(view.State):
		return reject(pb.Verdict_NO_REPOSITORY, "", gateway.ErrNoRepository.Error())
	case w.push.Generation != 0 && w.push.Generation != meta.Generation:
		return reject(pb.Verdict_WRONG_GENERATION, "", "the repository was deleted or made anew")
	case meta.Settings.GetBlocked():
		return reject(pb.Verdict_DENIED, "", gateway.ErrBlocked.Error())
	case meta.Settings.GetReadOnly():
		return reject(pb.Verdict_DENIED, "", "this repository is read-only")
	}
	if rejection := w.checkNames(view); rejection != nil {
		return rejection
	}
	// The replicas must see a keyed push lose, to remember that it did.
	if w.push.Op == pb.Op_OP_LAND || w.push.Key != "" {
		return nil
	}
	var seen []*pb.Ref
	for _, u := range w.push.Updates {
		if id := view.Lookup(u.Ref); !bytes.Equal(id, u.Old) {
			seen = append(seen, &pb.Ref{Name: u.Ref, Id: id})
		}
	}
	if seen == nil {
		return nil
	}
	return &pb.Outcome{Verdict: pb.Verdict_STALE, Ref: seen[0].Name, Seen: seen}
}

func (w *write) checkNames(view *refs.View) *pb.Outcome {
	asked := advertise.Narrowed(view, w.prefixes)
	fits := func(id []byte) bool { return len(id) == 0 || len(id) == view.IDBytes() }
	for _, u := range w.push.Updates {
		switch {
		case !fits(u.Old) || !fits(u.New):
			return reject(pb.Verdict_INVALID, u.Ref, wire.MismatchedFormat(view.IDBytes()).Error())
		case w.push.Op != pb.Op_OP_UPDATE && protocol.Hides(view.State.Meta.Settings, u.Ref):
			return reject(pb.Verdict_DENIED, u.Ref, "deny updating a hidden ref")
		// Git skips its own checks for a reference that it was not told of. A landing expects no value.
		case !asked.Has(u.Ref) && w.push.Op != pb.Op_OP_LAND:
			return reject(pb.Verdict_DENIED, u.Ref, "outside the prefixes of this push's narrow advertisement")
		}
	}
	return nil
}
