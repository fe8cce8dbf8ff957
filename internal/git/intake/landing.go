package intake

import (
	"fmt"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/git/pack"
	"quorate/internal/git/signing"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxSkippedNamed bounds what a landing's outcome, which is stored, says of the commits that it left out.
const maxSkippedNamed = 20

// Index is the stored summaries of the commits of a repository's branches.
type Index interface {
	// Segment is a graph.Index.
	Segment(top git.ID) (*graph.Segment, error)
	// Ceiling is graph.Repo's.
	Ceiling(commit git.ID) (*graph.Ceiling, error)
	// Origins is land.Landing's.
	Origins() land.Origins
	// Follow has the index keep up with a branch. Lagging says that a push has found much of it missing.
	Follow(branch string, lagging bool)
}

// landing returns the push as a landing of head on the commit tip.
func (c *Checked) landing(tip []byte, settings *pb.Settings) (_ *land.Landing, head, onto git.ID, err error) {
	if len(c.push.Updates) != 1 {
		return nil, head, onto, git.Invalid("a landing names one branch")
	}
	update := c.push.Updates[0]
	head, err = c.needCommit(update.New)
	if err == nil {
		onto, err = c.needCommit(tip)
	}
	landing := &land.Landing{
		Objects: c.lander(), HeadPaths: c.headPaths, Graph: c.repo.Graph, Branch: graph.Branch(c.repo.Name, update.Ref),
		Pusher: c.push.Pusher, TimeMs: c.push.TimeMs, MaxTreeDepth: int(c.limits.treeDepth), Settings: settings,
		MayDefer: c.repo.MayDefer, Only: c.commits().Only, Scratch: c.all.Scratch,
		HidesFiles: len(settings.GetHiddenFromFetch()) > 0 && c.push.Rules.GetVersion() >= protocol.Level14,
	}
	if id := c.push.SigningKey; len(id) > 0 {
		landing.Signer = func() (*signing.Signer, error) { return c.repo.Signing.Signer(id) }
	}
	return landing, head, onto, err
}

// Redo is Land for a push that a majority has accepted, and reports whether it has made the objects of that outcome.
func (c *Checked) Redo(tip []byte, settings *pb.Settings, won *pb.Outcome) (bool, error) {
	landing, head, onto, err := c.landing(tip, settings)
	if err != nil {
		return false, err
	}
	if protocol.HasEarlierRules(c.push) {
		return landing.Remake(head, onto, won, c.push.Rules.GetVersion())
	}
	return landing.Redo(head, onto, won)
}

// Land replays on tip the commits of the push that tip does not reach.
func (c *Checked) Land(tip []byte, settings *pb.Settings, rewinds *pb.Rewinds, consumed protocol.FindConsumed) (*pb.Outcome, error) {
	landing, head, onto, err := c.landing(tip, settings)
	if err != nil {
		return nil, err
	}
	update := c.push.Updates[0]
	landing.Rewinds, landing.Consumed = rewinds, consumed
	for _, doubt := range c.push.Rewinds { // The gateway brings what the branch cannot know of its past.
		landing.Rewinds = protocol.JoinRewinds(landing.Rewinds, doubt)
	}
	if index := c.repo.Index; index != nil {
		landing.Index, landing.Origins = index.Segment, index.Origins
		defer func() { index.Follow(update.Ref, landing.IndexLags) }()
	}
	result, err := landing.Land(head, onto)
	if err != nil {
		return nil, err
	}
	outcome := &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Landed: &pb.Update{Ref: update.Ref, Old: tip, New: result.Tip.Append(nil)}}
	if before := result.Before; !before.New.IsZero() {
		outcome.LandedBefore = &pb.Update{Ref: update.Ref, Old: before.Old.Append(nil), New: before.New.Append(nil)}
	}
	if earlier := len(result.Skipped) - maxSkippedNamed; earlier > 0 {
		result.Skipped = append(result.Skipped[earlier:], fmt.Sprintf("skipped %d earlier commits, which the branch has had too", earlier))
	}
	outcome.Reason = strings.Join(result.Skipped, "\n")
	for _, row := range result.Consumed {
		row.Ref = update.Ref
	}
	outcome.Consumed = result.Consumed
	return outcome, nil
}

// commits returns the repository with the push's commits.
func (c *Checked) commits() graph.Repo {
	repo := graph.Repo{Source: &c.all, Scratch: c.all.Scratch}
	if only := c.repo.Only; only != nil {
		repo.Only = func(tip, other git.ID) ([]git.ID, error) { return only(&c.all, tip, other) }
	}
	return repo
}

// Rewind returns, for each move, its branch's rewinds with the commits that it takes off, or nil if it takes none.
func (c *Checked) Rewind(moves []protocol.Move) ([]*pb.Rewinds, error) {
	repo := c.commits()
	if index := c.repo.Index; index != nil {
		repo.Ceiling = index.Ceiling
		repo.Lagging = func(move int) error {
			index.Follow(moves[move].Ref, true)
			if c.repo.MayDefer {
				return git.ErrUnindexed
			}
			return nil
		}
	}
	return land.Rewind(repo, c.push, moves)
}

// Shrinks reports whether the push takes far more out of its references' history than it puts in.
func (c *Checked) Shrinks() (bool, error) {
	var olds, news []git.ID
	for _, u := range c.push.Updates {
		if len(u.Old) > 0 {
			olds = append(olds, git.IDOf(u.Old))
		}
		if len(u.New) > 0 {
			news = append(news, git.IDOf(u.New))
		}
	}
	return land.Shrinks(c.lander(), olds, news)
}

func (c *Checked) needCommit(raw []byte) (git.ID, error) {
	id, kind, err := c.need(raw)
	if err == nil && kind != git.Commit {
		return git.ID{}, git.Invalid("only commits can land, and %s is a %s", id, kind)
	}
	return id, err
}

// lander implements land.Objects.
type lander struct {
	pack.Reached
	checked *Checked
}

func (c *Checked) lander() lander { return lander{pack.Reached{Source: &c.all}, c} }

// prepareLanding does the part of a landing that needs no earlier one.
func (c *Checked) prepareLanding() {
	if updates := c.push.Updates; c.push.Op == pb.Op_OP_LAND && len(updates) == 1 && c.lander().Fresh(git.IDOf(updates[0].New)) {
		c.headPaths, _ = land.PathsHash(c.lander(), git.IDOf(updates[0].New)) // Land meets any error again.
	}
}

func (l lander) Fresh(id git.ID) bool {
	_, found := l.checked.placeOf(id)
	return found
}

// unpublished reports whether this push or an earlier one of its run is the first to bring an object.
func (l lander) unpublished(id git.ID) bool {
	_, earlier := l.checked.chain.find(id, l.checked.place)
	return earlier || l.Fresh(id)
}

// has spares the search of every pack where it can: what is published has all that it refers to published too.
func (l lander) has(id, child git.ID) (bool, error) {
	if l.unpublished(child) && len(l.Files) == len(l.checked.repo.Source.Files) { // A staged pack may hold either.
		return l.unpublished(id), nil
	}
	return l.Has(id)
}

func (l lander) Add(made land.Made) (git.ID, error) {
	object, base, delta := made.Object, made.Base, made.Delta
	if err := fitsReaders(object.Kind, uint64(len(object.Data))); err != nil {
		return git.ID{}, err
	}
	l.checked.landed.Add(uint64(len(object.Data)))
	id, err := l.ObjectFormat.Hash(object.Kind, object.Data)
	if err != nil {
		return git.ID{}, err
	}
	if stored, err := l.has(id, made.Child); stored || err != nil {
		l.checked.rely(id)
		return id, err
	}
	packed, content := git.Packed{Kind: object.Kind}, object.Data
	if delta != nil && !base.IsZero() && len(delta) < len(content) {
		from, err := l.Load(base)
		if err != nil {
			return git.ID{}, err
		}
		from.Free()
		l.checked.rely(base)
		packed.Base, packed.Depth, content = base, from.Depth+1, delta
	}
	packed.Size, packed.Deflated = uint64(len(content)), pack.Deflate(content)
	l.checked.bytes += len(packed.Deflated)
	l.checked.keep(id, packed, pack.Buffer{Data: object.Data})
	return id, nil
}
