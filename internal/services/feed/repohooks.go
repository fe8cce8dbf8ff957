package feed

import (
	"context"
	"log/slog"
	"time"

	"quorate/internal/auth/webhook"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	repoCallsPerURL = 32
	// saveGap spaces the entries that raise the cursor. A failover repeats about this much.
	saveGap = time.Second
	// standbyGap is the least time between two looks at whether the first replica is still up.
	standbyGap = 500 * time.Millisecond
	// takeOverAfter is how long the cursor may stand still before every replica
	// tries, since the first may be up, and yet stale or cut off from the webhook.
	takeOverAfter = 2 * time.Minute
)

// Deliverer is the ledger of the webhooks of one node's repositories. Its cursor is Meta.Delivered, which is replicated.
// Every replica notes a repository that is behind, and the first that is up calls.
type Deliverer struct {
	*engine
	first func(repo string) bool
	repos map[string]*account
}

// account is one repository's part of the ledger. The engine's mu guards local, and the rest belongs to the repository's turn.
type account struct {
	// local is the newest state that this node has published.
	local *pb.State
	// current and place are what a majority showed in this turn. Current is nil if this node has no call to make.
	current *pb.State
	place   router.Place
	// idle is the pause after such a turn.
	idle pause
	// sent is the position that the webhook has taken from this node.
	sent protocol.Position
	// saved is the cursor as this node last published it, and savedAt when that was first seen.
	saved   uint64
	savedAt time.Time
}

// New returns a deliverer that only takes notes until it runs. First says whether it is this node's job to deliver.
func New(client *webhook.Client, first func(repo string) bool, log *slog.Logger) *Deliverer {
	d := &Deliverer{first: first, repos: map[string]*account{}}
	d.engine = newEngine(d, client, repoCallsPerURL, log)
	return d
}

// Run delivers until ctx ends.
func (d *Deliverer) Run(ctx context.Context, cluster router.Cluster) { d.run(ctx, cluster) }

// Note takes a state that this node has published. It does not block.
func (d *Deliverer) Note(repo string, state *pb.State) {
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.repos[repo]
	if a == nil {
		a = &account{local: state}
		d.repos[repo] = a
	}
	urgent := !protocol.HasUndelivered(state) || !hookOf(state).EqualVT(hookOf(a.local))
	a.local = state
	d.note(repo, urgent)
}

func hookOf(state *pb.State) *pb.Webhook { return state.GetMeta().GetSettings().GetPostReceive() }

func (d *Deliverer) url(repo string) (string, bool) {
	if a := d.repos[repo]; a != nil && protocol.HasUndelivered(a.local) {
		return hookOf(a.local).Url, true
	}
	delete(d.repos, repo)
	return "", false
}

func (d *Deliverer) account(repo string) (_ *account, local *pb.State) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.repos[repo], d.repos[repo].local
}

// owed asks a majority, so that a stale node neither repeats much nor calls an old URL.
func (d *Deliverer) owed(ctx context.Context, repo string) (debt, error) {
	a, local := d.account(repo)
	a.current, a.idle = nil, pause{maxRetry, true} // If a majority shows nothing to do, this node will hear when it catches up.
	if !protocol.HasUndelivered(local) {
		return debt{}, nil
	}
	if cursor := local.Meta.Delivered; cursor != a.saved {
		a.saved, a.savedAt = cursor, time.Now()
	}
	if still := time.Since(a.savedAt); still < takeOverAfter && !d.first(repo) {
		a.idle = pause{Duration: max(standbyGap, still/8)}
		return debt{}, nil
	}
	state, place, err := router.Current(ctx, d.cluster, repo)
	if err != nil || !protocol.HasUndelivered(state) {
		return debt{}, err
	}
	delivered, err := router.ShownAt(ctx, d.cluster, place, state.Meta.Delivered)
	if err != nil {
		return debt{}, err
	}
	if state.Meta.Delivered <= state.Meta.Origin.GetHeldAt() { // Clients saw other positions than those entries have here.
		delivered = protocol.OwedFrom(state) - 1
	}
	if a.sent > place.Shown() { // A reopening under a wrong clock has taken positions down. Its reset is owed.
		a.sent = 0
	}
	a.current, a.place, a.sent = state, place, max(a.sent, delivered)
	if a.sent >= place.Shown() {
		return debt{}, nil
	}
	owed := lag{After: a.sent, Through: place.Shown()}
	return debt{lag: owed, hook: hookOf(state), state: state, place: place, generation: state.Meta.Generation, hears: underWebhook}, nil
}

// underWebhook reports whether a post-receive webhook was in force for a write. None is for a restore, of which it hears only the reset.
// A write applies only under the settings that it names.
func underWebhook(push *pb.Push) bool {
	return push.Replace == nil && (push.OldSettings == nil || push.OldSettings.PostReceive != nil)
}

// took raises the cursor if that is due.
func (d *Deliverer) took(repo string, through protocol.Position) pause {
	a, _ := d.account(repo)
	if a.current == nil {
		return a.idle
	}
	a.sent = max(a.sent, through)
	wait := saveGap - time.Since(a.savedAt)
	sent, present := a.place.Timelines.IndexOf(a.sent)
	if meta := a.current.Meta; wait <= 0 && present && sent > meta.Delivered && uint64(a.sent) > meta.Origin.GetShown() {
		// If this fails, a later turn finds the cursor behind and tries again.
		d.cluster.Push(repo, &pb.Push{Op: pb.Op_OP_DELIVERED, Generation: meta.Generation, Meta: &pb.Meta{Delivered: sent}}, nil)
		wait = saveGap
	}
	if a.sent < a.place.Shown() {
		wait = 0
	}
	return pause{wait, true}
}
