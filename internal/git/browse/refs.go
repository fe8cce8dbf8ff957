package browse

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// dated is a reference with the commit that it leads to, if any.
type dated struct {
	*pb.Browsed_Ref
	commit git.ID
}

func (r *reader) refs(q *pb.Browse_Refs, limit int) error {
	byName, from := q.Order == pb.Browse_Refs_BY_NAME, ""
	if byName {
		from = string(q.After)
	}
	order := func(a, b dated) int {
		switch q.Order {
		case pb.Browse_Refs_NEWEST_FIRST:
			return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), bytes.Compare(a.Name, b.Name))
		case pb.Browse_Refs_OLDEST_FIRST:
			return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), bytes.Compare(a.Name, b.Name))
		default:
			return bytes.Compare(a.Name, b.Name)
		}
	}
	after := dated{Browsed_Ref: &pb.Browsed_Ref{Name: q.After, Seconds: q.AfterSeconds}}
	var best []dated // In order, and one more than a page at most.
	err := r.eachRef(string(q.Prefix), from, func(ref *pb.Ref) (more bool, err error) {
		if protocol.IsTable(ref.Name) {
			return true, nil
		}
		d, err := r.date(ref)
		if err != nil || len(q.After) > 0 && order(d, after) <= 0 {
			return true, err
		}
		if at, _ := slices.BinarySearchFunc(best, d, order); at <= limit {
			best = slices.Insert(best[:min(len(best), limit)], at, d)
		}
		return !byName || len(best) <= limit, nil
	})
	if err != nil {
		return err
	}
	r.endPage(limit, len(best))
	for _, d := range best[:min(len(best), limit)] {
		if !d.commit.IsZero() {
			place, err := r.list(d.commit)
			if err != nil {
				return err
			}
			d.Commit = &place
		}
		r.Refs = append(r.Refs, d.Browsed_Ref)
	}
	return nil
}

func (r *reader) date(ref *pb.Ref) (dated, error) {
	d := dated{Browsed_Ref: &pb.Browsed_Ref{Name: []byte(ref.Name), Id: ref.Id, Peeled: ref.Peeled}}
	c, found, err := r.commitOf(target(ref))
	if found {
		d.commit, d.Seconds = target(ref), r.history().Time(c)
	}
	return d, err
}
