package lfs

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// pointers is a question about the files that a history names. It holds one page of the answer at a time.
type pointers struct {
	tables *tables.Tables
	repo   string
	q      *pb.Browse
	// page is in order of id. Once it is read, last says whether another follows.
	page       []git.LFSPointer
	read, last bool
}

func (s *Service) pointers(repo string, q *pb.Browse, what *pb.Browse_Pointers) *pointers {
	what.Paged, q.What = true, &pb.Browse_Pointers_{Pointers: what}
	return &pointers{tables: s.Tables, repo: repo, q: q}
}

// namedByRefs asks for the pointers that any of a repository's references leads to. With former, those that it has had count too.
func (s *Service) namedByRefs(t tables.Table, former bool) *pointers {
	return s.pointers(t.Repo, &pb.Browse{SeeHidden: true, Deleted: t.Deleted}, &pb.Browse_Pointers{Former: former})
}

// after has the first page begin past an id, unless that is empty.
func (p *pointers) after(id string) *pointers {
	p.q.GetPointers().After, _ = hex.DecodeString(id) // The caller has checked it.
	return p
}

// turn reads the next page.
func (p *pointers) turn(ctx context.Context) error {
	if len(p.page) > 0 {
		p.after(p.page[len(p.page)-1].ID)
	}
	reading, err := p.tables.Repos.BrowseBriefly(ctx, p.repo, p.q)
	if err != nil {
		return err
	} else if reading.Browsed.Failure != pb.Browsed_NONE {
		return refuse(http.StatusUnprocessableEntity, "%s", reading.Browsed.Reason)
	}
	p.page, p.read, p.last = p.page[:0], true, reading.Browsed.MoreAfter == 0
	for i, id := range reading.Browsed.LfsIds {
		p.page = append(p.page, git.LFSPointer{ID: hex.EncodeToString(id), Size: reading.Browsed.LfsSizes[i]})
	}
	// A node of release 0.8.0 gives all in one answer, as it finds them.
	slices.SortStableFunc(p.page, func(a, b git.LFSPointer) int { return strings.Compare(a.ID, b.ID) })
	p.page = slices.CompactFunc(p.page, func(a, b git.LFSPointer) bool { return a.ID == b.ID })
	return nil
}

// among returns those of some ids that are named. They are in order, and come after those of any earlier call.
func (p *pointers) among(ctx context.Context, ids []string) (named map[string]bool, _ error) {
	named = map[string]bool{}
	for _, id := range ids {
		for !p.read || !p.last && id > p.page[len(p.page)-1].ID {
			if err := p.turn(ctx); err != nil {
				return nil, err
			}
		}
		_, found := slices.BinarySearchFunc(p.page, id, func(file git.LFSPointer, id string) int { return strings.Compare(file.ID, id) })
		if found {
			named[id] = true
		}
	}
	return named, nil
}

// each calls do with all the ids, some at a time and in order.
func (p *pointers) each(ctx context.Context, do func(ids []string) error) error {
	for !p.last {
		if err := p.turn(ctx); err != nil {
			return err
		}
		for some := range slices.Chunk(p.page, maxBatch) {
			if err := do(idsIn(some)); err != nil {
				return err
			}
		}
	}
	return nil
}

func idsIn(files []git.LFSPointer) (ids []string) {
	for _, file := range files {
		ids = append(ids, file.ID)
	}
	return ids
}
