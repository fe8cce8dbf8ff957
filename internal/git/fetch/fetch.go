// Package fetch negotiates with readers and makes their packs, without starting a process.
package fetch

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Refs is a repository's references. They are asked for only by include-tag and deepen-not.
type Refs interface {
	// Ref returns a reference's value, or nil.
	Ref(name string) ([]byte, error)
	// HeadBranch returns the branch that HEAD points to.
	HeadBranch() (string, error)
	// TagsOf calls each for the annotated tags under refs/tags/ that finally point to an object, and that a request may be sent.
	TagsOf(request *pb.Fetch, peeled git.ID, each func(tag git.ID)) error
}

// IncludesTags reports whether a pack is to have the annotated tags of what is in it.
func IncludesTags(request *pb.Fetch) bool { return request.IncludeTag || request.IncludeVisibleTags }

// Budget bounds the work for one pack.
type Budget struct {
	// Objects bounds the objects sent.
	Objects int
	// CatchingUp raises that for a reader that has some of the history, and is not shallow.
	CatchingUp int
	// Commits bounds the commits walked. The default is a third of Objects, as a commit seldom comes without a tree and a blob.
	Commits int
	// Bytes bounds the size of the pack.
	Bytes int
}

func (b Budget) commits() int { return cmp.Or(b.Commits, b.Objects/3) }

var (
	// Small is the budget of a peer's fetch whose answer travels in a message.
	Small = Budget{Objects: 6000, Bytes: protocol.MaxInlinePackBytes}
	// Quick is the budget of a client's fetch as short work, which gives way to no push and is done again for each asker.
	// Its pack takes about as long to make as a job takes to start. It negotiates as far as Small, which spares clients rounds.
	// A racer that catches up holds the branch's turn meanwhile, and no other asks for its pack. So it gets a few milliseconds.
	Quick = Budget{Objects: 128, CatchingUp: 512, Commits: Small.commits(), Bytes: Small.Bytes}
)

const (
	// expansion is how many times the budget's bytes one object may take once
	// inflated, and treeExpansion the same for all the trees that are compared.
	expansion     = 8
	treeExpansion = 256

	// usualPackBytes is room for a commit and the deltas of its trees.
	usualPackBytes = 1 << 10

	// maxNegotiatedCommits bounds the memory that it takes to spare a reader some rounds.
	maxNegotiatedCommits = 20_000
	// BytesPerCommit is about the most memory that Round takes for each commit that it passes on its way to the shallow ones.
	BytesPerCommit = 100

	filterNoBlobs = "blob:none"
	filterNoTrees = "tree:0"
)

// Round answers one round of a fetch. A pack that is due and over the budget is left for the answer's Rest.
// It returns git.ErrLarge if even the negotiation is over the budget. No answer comes with an error.
func Round(stored *pack.Source, request *pb.Fetch, refs Refs, budget Budget) (*pb.Fetched, error) {
	answer := &pb.Fetched{}
	if err := fill(answer, limited(stored, budget), request, refs, budget); err != nil {
		return nil, err
	}
	return answer, nil
}

func fill(answer *pb.Fetched, source *pack.Source, request *pb.Fetch, refs Refs, budget Budget) error {
	rest, err := deepen(source, request, refs, budget, answer)
	if rest == nil {
		return err
	}
	if request.Done && len(rest.Haves) == 0 && len(rest.Wants) > budget.Objects {
		return leaveAll(answer, source, rest)
	}
	s := newSelector(withoutParents(pack.Reached{Source: source}, rest.Shallows), budget, rest)
	defer s.free()
	s.budget.Objects = math.MaxInt // Negotiation goes on however much is wanted.
	s.mayEnd = !request.Done && !request.WaitForDone && request.Deepen == nil && len(request.Shallows) == 0
	rest.Haves, answer.Unknown, err = s.start(rest)
	if err != nil || answer.Unknown != nil {
		return err
	}
	s.budget.Objects = budget.Objects
	answer.Common = s.commitsAmong(rest.Haves)[len(answer.Unshallow):]
	if len(answer.Common) > 0 && len(rest.Shallows) == 0 {
		s.budget.Objects = max(budget.Objects, budget.CatchingUp)
	}
	if due, err := s.due(request, len(answer.Common) > 0); !due {
		return err
	}
	out := bounded{data: make([]byte, 0, usualPackBytes), room: budget.Bytes}
	err = git.ErrLarge
	if len(rest.Wants) <= budget.Objects {
		err = s.selectSmall(source, rest, refs)
	}
	if err == nil {
		s.MaxBytes = uint64(budget.Bytes)
		_, err = pack.Assemble(&out, source, s.Selection)
	}
	if errors.Is(err, git.ErrLarge) {
		leave(answer, rest, len(s.commits) > 0)
		return nil
	}
	answer.Pack = out.data
	return err
}

// leaveAll answers a clone that is plainly over the budget. There is nothing to negotiate, so it reads no commit.
func leaveAll(answer *pb.Fetched, source *pack.Source, rest *pb.Fetch) error {
	var work pack.Work
	mayWantCommits := false
	for _, want := range rest.Wants {
		work.Add(0)
		kind, err := kindOf(source, git.IDOf(want))
		if kind == git.None {
			answer.Unknown = want
			return err
		}
		mayWantCommits = mayWantCommits || kind == git.Commit || kind == git.Tag
	}
	leave(answer, rest, mayWantCommits)
	return nil
}

// leave leaves the pack for the answer's Rest. The shallow commits of a partial clone change nothing when it fetches only files.
// Without them, sparse checkouts of different commits share the pack of a folder that has not changed.
func leave(answer *pb.Fetched, rest *pb.Fetch, mayWantCommits bool) {
	if !mayWantCommits && rest.Filter != "" && len(rest.Haves) == 0 {
		rest.Shallows = nil
	}
	answer.Rest = rest
}

// due reports whether negotiation is over. It may always say no before the reader is done, at the price of another round.
func (s *selector) due(request *pb.Fetch, anyCommon bool) (bool, error) {
	switch {
	case request.Done:
		return true, nil
	case request.WaitForDone || !anyCommon:
		return false, nil
	case request.Deepen.GetDepth() == 1 && !request.Deepen.Relative: // Such a want leads nowhere.
		return true, nil
	}
	err := s.walkUpTo(min(s.budget.commits(), maxNegotiatedCommits))
	if errors.Is(err, git.ErrLarge) {
		return false, nil
	}
	return err == nil && s.ready(), err
}

// Answer is Round for a caller with no use for the rest of a large pack. It returns git.ErrLarge for one.
func Answer(stored *pack.Source, request *pb.Fetch, refs Refs, budget Budget) (*pb.Fetched, error) {
	answer, err := Round(stored, request, refs, budget)
	if err == nil && answer.Rest != nil {
		return nil, git.ErrLarge
	}
	return answer, err
}

// Write writes the pack that an answer's Rest asks for. Budget.Bytes bounds only
// what is held in memory. If it returns git.ErrLarge, it has written nothing.
func Write(out io.Writer, stored *pack.Source, rest *pb.Fetch, refs Refs, budget Budget) error {
	s := newSelector(withoutParents(pack.Reached{Source: stored}, rest.Shallows), budget, rest)
	defer s.free()
	_, unknown, err := s.start(rest)
	if err == nil && unknown != nil {
		err = &git.Missing{IDs: [][]byte{unknown}}
	}
	if err == nil {
		err = s.selectAll(rest, refs)
	}
	if err != nil {
		return err
	}
	if slices.ContainsFunc(s.blobs, func(id git.ID) bool { return tooLargeToHold(stored, id, budget) }) {
		return git.ErrLarge
	}
	_, err = pack.Assemble(out, stored, s.Selection)
	return err
}

func tooLargeToHold(stored *pack.Source, blob git.ID, budget Budget) bool {
	if size, err := stored.Size(blob); err != nil || size <= uint64(budget.Bytes) {
		return false // Assemble meets any error again.
	}
	// A blob that is stored whole is held only as its stream.
	packed, err := limited(stored, budget).Packed(blob)
	return errors.Is(err, git.ErrLarge) || !packed.Base.IsZero() || len(packed.Deflated) > budget.Bytes
}

func limited(stored *pack.Source, budget Budget) *pack.Source {
	source := *stored
	source.MaxBytes = expansion * uint64(budget.Bytes)
	return &source
}

type bounded struct {
	data []byte
	room int
}

func (b *bounded) Write(p []byte) (int, error) {
	if len(b.data)+len(p) > b.room {
		return 0, git.ErrLarge
	}
	b.data = append(b.data, p...)
	return len(p), nil
}
