package push

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/policy"
	"quorate/internal/gateway"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/refs"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func reject(verdict pb.Verdict, ref, reason string) *pb.Outcome {
	return &pb.Outcome{Verdict: verdict, Ref: ref, Reason: reason}
}

func (svc *Service) tooManyUpdates() error {
	return gateway.OverLimit("the number of references in this push is", "max_updates", int64(svc.limits.MaxUpdates))
}

// checkLimits rejects a push that is over this gateway's limits. It comes before every kind of write, such as a fork.
// Nodes handle an entry whole, so one without a bound would stop their other work for longer than a term lasts.
func (w *write) checkLimits() progress {
	if rejection := w.overLimit(w.push); rejection != nil {
		return w.end(decided(rejection, 0))
	}
	return nextStep
}

func (svc *Service) overLimit(push *pb.Push) *pb.Outcome {
	if len(push.Updates) > svc.limits.MaxUpdates {
		return reject(pb.Verdict_INVALID, "", svc.tooManyUpdates().Error())
	}
	var names int64
	for _, u := range push.Updates {
		if names += int64(len(u.Ref)); names > int64(svc.limits.MaxUpdateBytes) {
			reason := gateway.OverLimit("the length of all the names in this push is", "max_update_bytes", int64(svc.limits.MaxUpdateBytes))
			return reject(pb.Verdict_INVALID, "", reason.Error())
		}
		if len(u.Ref) > svc.limits.MaxRefNameBytes {
			reason := gateway.OverLimit("the length of this name is", "max_ref_name_bytes", int64(svc.limits.MaxRefNameBytes))
			return reject(pb.Verdict_INVALID, u.Ref, reason.Error())
		}
	}
	if hasCostlyFolders(push.Updates, int64(svc.limits.MaxUpdateBytes)) {
		reason := gateway.OverLimit("the length of all the folders in this push's names is", "max_update_bytes", int64(svc.limits.MaxUpdateBytes))
		return reject(pb.Verdict_INVALID, "", reason.Error())
	}
	return nil
}

// hasCostlyFolders reports whether the different folders of the names are longer together than maxBytes. Nodes look up each
// folder as they do a name, and cannot stop halfway. One name of 3 KB may have 1,500, and 4,000 such names kept nodes busy for minutes.
func hasCostlyFolders(updates []*pb.Update, maxBytes int64) bool {
	const bytesPerFolder = 32 // A lookup costs more than a short name's length says.
	var most int64
	for _, u := range updates {
		most += int64(strings.Count(u.Ref, "/") * (len(u.Ref) + bytesPerFolder))
	}
	if most <= maxBytes || len(updates) == 1 {
		return false
	}
	seen := map[string]bool{}
	for _, u := range updates {
		for folder := range protocol.Folders(u.Ref) {
			if seen[folder] {
				continue
			}
			seen[folder] = true
			if maxBytes -= int64(len(folder) + bytesPerFolder); maxBytes < 0 {
				return true
			}
		}
	}
	return false
}

// checkNames also turns a push to a landing's name into a landing, and passes on a rejection that the API has found.
func (w *write) checkNames() progress {
	misnamed := policy.CheckNames(w.push)
	if misnamed == nil { // A refusal too is kept under its key as a landing, or a retry would count as another request.
		w.push = withLanding(w.push)
	}
	switch {
	case w.push.Rejected != nil:
		return w.reject(w.push.Rejected, &pb.State{Meta: &pb.Meta{Generation: w.push.Generation}})
	case misnamed != nil:
		return w.reject(misnamed, nil)
	}
	return nextStep
}

// withLanding returns push, or the landing that it asks for. That is a copy: the API may write its push again,
// and as OP_LAND it would then go to the replicas unchecked and without its pack.
func withLanding(push *pb.Push) *pb.Push {
	if landing := policy.AsLanding(push); landing != nil {
		push = push.CloneVT()
		push.Op, push.Updates = pb.Op_OP_LAND, []*pb.Update{landing}
	}
	return push
}

// checkRights holds the pusher to the references that it may write. By now a landing names its branch.
func (w *write) checkRights() progress {
	for _, u := range w.push.Updates {
		if err := w.writable.Check(u.Ref); err != nil {
			return w.end(decided(reject(pb.Verdict_DENIED, u.Ref, err.Error()), 0))
		}
		if !w.mayWriteReserved(u) {
			return w.end(decided(reject(pb.Verdict_DENIED, u.Ref, protocol.ReservedRefs+" is reserved for the server's own use"), 0))
		}
	}
	return nextStep
}

// mayWriteReserved keeps clients out of the server's own references. No tool writes a repository's tables: one that mirrors
// a source would delete them. A restore puts saved tables in a stage, and a replacement decides which of those to take.
func (w *write) mayWriteReserved(u *pb.Update) bool {
	if protocol.IsTable(u.Ref) {
		return w.table || w.restores
	}
	return w.transfer || len(u.New) == 0 || !protocol.IsReserved(u.Ref)
}

// readView gives the first attempt the cached view if that may let it go on, and any other a current one.
func (w *write) readView() progress {
	if w.attempts == 0 && !w.pack.about.GetStaged() && !w.needsCurrentView() {
		if _, view := w.Repos.Refs.Recent(w.repo, cachedViewAge); view != nil && w.preReceive(view) == nil && w.isComparableTo(view) {
			w.attempt = attempt{view: view, cached: true}
			return nextStep
		}
	}
	place, view, err := w.Repos.Refs.Current(w.ctx, w.repo, w.names())
	if w.attempt = (attempt{view: view, place: place}); err != nil {
		return w.fail(err)
	}
	w.sender.Saw(w.repo, view.State.GetPosition())
	return nextStep
}

// cachedViewAge bounds the age of a view whose position a push may name, and so the entries that the replicas search for it.
// After so long the router would locate the repository anyway.
const cachedViewAge = 500 * time.Millisecond

// isComparableTo reports false if a view cannot show that the references held the values which w expects. Rule 26 needs that to be so at
// the position that w names, unless a key or the creation of a reference gives it another hold.
func (w *write) isComparableTo(view *refs.View) bool {
	expectsValue := func(u *pb.Update) bool { return len(u.Old) > 0 }
	return w.push.Key != "" || !slices.ContainsFunc(w.push.Updates, expectsValue) || view.Covers(w.names())
}

func (w *write) checkPolicy() progress {
	if rejection := w.check(w.view); rejection != nil {
		if w.keepsHead(w.view) != nil && policy.Permit(w.view.State, w.push) == nil { // Another branch may become HEAD.
			return w.refuse(rejection, w.view.State)
		}
		w.rejectedAtPlace = !w.cached && rejection.Verdict == pb.Verdict_STALE && w.view.State.Position == w.place.Position
		return w.reject(rejection, w.view.State)
	}
	return nextStep
}

// check returns the rejection that w meets at view, as far as the gateway can tell, or nil.
func (w *write) check(view *refs.View) *pb.Outcome {
	if rejection := policy.Permit(view.State, w.push); rejection != nil {
		return rejection
	}
	if rejection := w.checkSession(view); rejection != nil {
		return rejection
	}
	if rejection := w.keepsHead(view); rejection != nil {
		return rejection
	}
	// The replicas must see a keyed push lose, to remember that it did. A cached view may lack the names.
	if w.push.Key != "" || !view.Covers(w.names()) {
		return nil
	}
	stale, _ := policy.Compare(func(ref string) ([]byte, error) { return view.Lookup(ref), nil }, w.push) // Only the lookup could fail.
	return stale
}

func (w *write) keepsHead(view *refs.View) *pb.Outcome {
	if w.transfer || !protocol.Exists(view.State) {
		return nil
	}
	return policy.KeepHead(view.State.Meta, view.Head().Name, w.push)
}

// needsCurrentView reports whether a cached view may not let w go on. The replicas would not notice that it is out of date.
func (w *write) needsCurrentView() bool {
	deletesUsualHead := func(u *pb.Update) bool { return len(u.New) == 0 && protocol.IsUsualHead(u.Ref) }
	return slices.ContainsFunc(w.push.Updates, deletesUsualHead)
}

// names returns the references that w changes.
func (w *write) names() refs.Selection {
	names := make([]string, len(w.push.Updates))
	for i, u := range w.push.Updates {
		names[i] = u.Ref
	}
	return refs.Names(names...)
}

// advertised selects the references that the push's client asked to be shown.
func (w *write) advertised(view *refs.View) refs.Selection {
	return advertise.Narrowed(view, refs.Select(w.prefixes))
}

// checkSession holds a push to the advertisement that its client was given.
func (w *write) checkSession(view *refs.View) *pb.Outcome {
	asked := w.advertised(view)
	fits := func(id []byte) bool { return len(id) == 0 || len(id) == view.IDBytes() }
	for _, u := range w.push.Updates {
		switch {
		case !fits(u.Old) || !fits(u.New):
			return reject(pb.Verdict_INVALID, u.Ref, wire.MismatchedFormat(view.IDBytes()).Error())
		// Git skips its own checks for a reference that it was not told of. A landing expects no value.
		case !asked.Has(u.Ref) && w.push.Op != pb.Op_OP_LAND:
			return reject(pb.Verdict_DENIED, u.Ref, "outside the prefixes of this push's narrow advertisement")
		}
	}
	return nil
}
