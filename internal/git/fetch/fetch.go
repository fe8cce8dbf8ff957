// Package fetch makes small packs for readers without starting a process.
package fetch

import (
	"bytes"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// Tags calls each for the annotated tags under refs/tags/ that finally point to an object.
type Tags func(peeled git.ID, each func(tag git.ID)) error

// Budget bounds the work for one pack.
type Budget struct {
	// Objects bounds the objects sent. The walk visits a third as many commits,
	// as a commit seldom comes without a tree and a blob.
	Objects int
	// Bytes bounds the size of the pack.
	Bytes int
}

// Small is the budget of a fetch whose answer travels in a message.
var Small = Budget{Objects: 6000, Bytes: protocol.MaxInlinePackBytes}

const (
	// expansion is how many times the budget's bytes one object may take once
	// inflated, and treeExpansion the same for all the trees that are compared.
	expansion     = 8
	treeExpansion = 256
)

// Answer answers one round of a fetch, or returns git.ErrLarge. With Done and
// no haves, the pack holds all that the wants reach. Tags is called only for include-tag.
func Answer(stored *pack.Source, request *pb.Fetch, tags Tags, budget Budget) (*pb.Fetched, error) {
	if len(request.Wants) > budget.Objects || len(request.Haves) > budget.Objects {
		return nil, git.ErrLarge
	}
	source := *stored
	source.MaxBytes = expansion * uint64(budget.Bytes)
	s := newSelector(&source, budget, request.Thin)
	for _, want := range request.Wants {
		if known, err := s.want(git.IDOf(want)); err != nil {
			return nil, err
		} else if !known {
			return &pb.Fetched{Unknown: want}, nil
		}
	}
	answer := &pb.Fetched{}
	for _, have := range request.Haves {
		if known, err := s.have(git.IDOf(have)); err != nil {
			return nil, err
		} else if known {
			answer.Common = append(answer.Common, have)
		}
	}
	if !request.Done && len(answer.Common) == 0 {
		return answer, nil
	}
	if err := s.walkAll(); err != nil {
		return nil, err
	}
	if !request.Done && !s.ready() {
		return answer, nil
	}
	if err := s.selectAll(); err != nil {
		return nil, err
	}
	if request.IncludeTag {
		if err := s.includeTags(tags); err != nil {
			return nil, err
		}
	}
	out := bounded{room: budget.Bytes}
	if _, err := pack.Assemble(&out, &source, s.Selection); err != nil {
		return nil, err
	}
	answer.Pack = out.Bytes()
	return answer, nil
}

type bounded struct {
	bytes.Buffer
	room int
}

func (b *bounded) Write(p []byte) (int, error) {
	if b.Len()+len(p) > b.room {
		return 0, git.ErrLarge
	}
	return b.Buffer.Write(p)
}
