package land

import (
	"encoding/binary"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxRewindsBytes bounds the rewinds that one push changes. Its outcome has each whole, and must fit one message with the push.
const maxRewindsBytes = 128 << 20

func rewindID(id git.ID) uint64 { return binary.BigEndian.Uint64(id.Bytes()) }

// Rewind returns, for each of a push's moves, its branch's rewinds with what it takes off, or nil if that is nothing.
func Rewind(repo graph.Repo, push *pb.Push, moves []protocol.Move) ([]*pb.Rewinds, error) {
	losses, err := lossesOf(repo, push, moves)
	if err != nil {
		return nil, err
	}
	all, size := make([]*pb.Rewinds, len(moves)), 0
	for i, loss := range losses {
		if loss == nil {
			continue
		}
		more := &pb.Rewinds{Ref: moves[i].Ref, WholeFrom: loss.WholeFrom, Unnamed: loss.Unnamed, Descendants: loss.Descendants}
		for _, id := range loss.Listed {
			header, err := git.ReadBrief(repo.Source, id)
			if err != nil {
				return nil, err
			}
			more.Commits, more.Dates = append(more.Commits, rewindID(id)), append(more.Dates, header.Time())
			// Whoever pushed the commit still has it under its first id.
			if origin := originOf(repo.Source.Format(), header); !origin.IsZero() {
				more.Commits, more.Dates = append(more.Commits, rewindID(origin)), append(more.Dates, header.Time())
			}
		}
		all[i] = protocol.AddRewinds(moves[i].Rewinds, more, push)
		keepSkips(all[i], moves[i].Rewinds, loss, git.IDOf(moves[i].New), push)
		if size += all[i].SizeVT(); size > maxRewindsBytes {
			return nil, git.Invalid("the record of what has been forced off these branches is over %d MiB: push fewer of them at once", maxRewindsBytes>>20)
		}
	}
	return all, nil
}

func lossesOf(repo graph.Repo, push *pb.Push, moves []protocol.Move) ([]*graph.Loss, error) {
	asked := make([]graph.Move, len(moves))
	for i, m := range moves {
		asked[i] = graph.Move{From: git.IDOf(m.Old), To: git.IDOf(m.New), Past: m.Past, Future: m.Future, Whole: m.Whole}
	}
	return repo.Losses(asked, push.TimeMs/1000)
}
