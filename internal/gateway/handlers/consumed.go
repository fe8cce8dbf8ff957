package handlers

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (s *Server) listLandings(c *call) error {
	from, err := c.number("from")
	if err != nil {
		return err
	}
	state, rows, err := router.ReadConsumed(c.Context(), s.Cluster, c.repo, &pb.ReadConsumed{Which: &pb.ReadConsumed_From{From: from}})
	err = c.checked(state, err)
	if err != nil {
		return err
	}
	if !protocol.Exists(state) {
		return errNoRepo
	}
	page := types.LandingsPage{Rows: [][]byte{}, Count: state.Consumed.GetCount(), Digest: append([]byte{}, state.Consumed.GetDigest()...)}
	for _, row := range rows {
		data, _ := row.MarshalVT() // Numbers and strings always encode.
		page.Rows = append(page.Rows, data)
	}
	return reply(c, http.StatusOK, page)
}

// addLandings writes nothing if the repository has all the rows, so that a restore can tell whether it has changed anything.
func (s *Server) addLandings(c *call) error {
	request, err := decode[types.AddLandingsRequest](c)
	if err != nil {
		return err
	}
	push := &pb.Push{Op: pb.Op_OP_CONFIGURE}
	if push.Consumed, err = types.DecodeLandings(request.Rows); err != nil {
		return invalid("%v", err)
	}
	if len(push.Consumed) > types.MaxPage || push.SizeVT() > maxPageBytes {
		return invalid("rows has more than one page")
	}
	if push.Consumed, err = s.lackedRows(c.Context(), c.repo, push.Consumed); err != nil {
		return err
	}
	if len(push.Consumed) > 0 && !request.DryRun {
		if _, err := s.write(c, push); err != nil {
			return err
		}
	}
	return reply(c, http.StatusOK, types.AddedLandings{Added: len(push.Consumed)})
}

// lackedRows returns those of some rows that a repository does not have.
func (s *Server) lackedRows(ctx context.Context, repo string, rows []*pb.Consumed) (lacked []*pb.Consumed, _ error) {
	for page := range slices.Chunk(rows, types.MaxPage) {
		_, known, err := router.ReadConsumed(ctx, s.Cluster, repo, &pb.ReadConsumed{Like: page})
		if err != nil {
			return nil, err
		}
		for _, row := range page {
			if !slices.ContainsFunc(known, row.EqualVT) {
				lacked = append(lacked, row)
			}
		}
	}
	return lacked, nil
}

// allRows returns the rows of a stage, which had a count of them.
func (s *Server) allRows(ctx context.Context, stage string, count uint64) (rows []*pb.Consumed, _ error) {
	for uint64(len(rows)) < count {
		_, page, err := router.ReadConsumed(ctx, s.Cluster, stage, &pb.ReadConsumed{Which: &pb.ReadConsumed_From{From: uint64(len(rows))}})
		if err != nil || len(page) == 0 {
			return nil, cmp.Or[error](err, errStageChanged)
		}
		rows = append(rows, page...)
	}
	return rows, nil
}

// inheritLeftOut gives a push that starts a fork the parent's newest rows of the commits that were left out of some branches.
// It returns their Rewinds, which doubt the commits of any older rows.
//
// A commit that landed needs no row there: the fork shares the commit that names it. So a fork costs the same however many have landed.
func (s *Server) inheritLeftOut(ctx context.Context, push *pb.Push, branches []string, rewinds []*pb.Rewinds) ([]*pb.Rewinds, error) {
	const most = protocol.MaxInheritedLeftOut
	for _, branch := range branches {
		asked := &pb.ReadConsumed{Which: &pb.ReadConsumed_LeftOutOf{LeftOutOf: branch}}
		_, rows, err := router.ReadConsumed(ctx, s.Cluster, push.Meta.ForkOf, asked)
		if err != nil {
			return nil, err
		}
		push.Consumed = append(push.Consumed, rows[:min(len(rows), most)]...)
		if len(rows) <= most {
			continue
		}
		doubt := &pb.Rewinds{Ref: branch, WholeFrom: rows[most].Date + 1}
		if i := slices.IndexFunc(rewinds, func(r *pb.Rewinds) bool { return r.Ref == branch }); i >= 0 {
			rewinds[i] = protocol.JoinRewinds(rewinds[i], doubt)
		} else {
			rewinds = append(rewinds, doubt)
		}
	}
	return rewinds, nil
}
