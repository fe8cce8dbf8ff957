package replica

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// consumedKey names a branch and a commit.
type consumedKey struct{ ref, commit string }

// noteConsumed has later pushes of the run see the rows of an accepted one.
func (e *evaluator) noteConsumed(rows ...*pb.Consumed) {
	for _, row := range rows {
		if e.consumed == nil {
			e.consumed = map[consumedKey][]*pb.Consumed{}
		}
		key := consumedKey{row.Ref, string(row.Commit)}
		e.consumed[key] = append(e.consumed[key], row)
	}
}

// consumedOn returns the means to look up a branch's rows, with those of the run so far.
func (e *evaluator) consumedOn(branch string) protocol.FindConsumed {
	return func(commit []byte) ([]*pb.Consumed, error) {
		rows, err := e.view.Consumed(branch, commit)
		return append(rows, e.consumed[consumedKey{branch, string(commit)}]...), err
	}
}

// addedConsumed returns those of the rows in a push that the repository lacks.
func (e *evaluator) addedConsumed(push *pb.Push) (added []*pb.Consumed, _ error) {
	if push.Op == pb.Op_OP_CREATE || push.Replace.GetDropsRows() { // Either starts from no rows.
		return push.Consumed, nil
	}
	for _, row := range push.Consumed {
		known, err := e.consumedOn(row.Ref)(row.Commit)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(known, row.EqualVT) {
			added = append(added, row)
			e.noteConsumed(row)
		}
	}
	return added, nil
}

func readConsumed(v View, asked *pb.ReadConsumed) (found []*pb.Consumed, err error) {
	switch which := asked.Which.(type) {
	case *pb.ReadConsumed_From:
		size := 0
		err = v.ConsumedFrom(which.From, func(row *pb.Consumed) bool {
			found, size = append(found, row), size+row.SizeVT()
			return len(found) < maxPageRows && size < maxPageRowBytes
		})
	case *pb.ReadConsumed_LeftOutOf:
		return v.LeftOut(which.LeftOutOf, protocol.MaxInheritedLeftOut+1)
	case *pb.ReadConsumed_AnswerTo:
		return answerTo(v, which.AnswerTo)
	}
	for i := 0; i < len(asked.Like) && err == nil; i++ {
		var rows []*pb.Consumed
		rows, err = v.Consumed(asked.Like[i].Ref, asked.Like[i].Commit)
		found = append(found, rows...)
	}
	return found, err
}

// answerTo returns the row that answers a landing, if one stands. It needs none of the landing's objects.
func answerTo(v View, landing *pb.Update) ([]*pb.Consumed, error) {
	rows, err := v.Consumed(landing.Ref, landing.New)
	if len(rows) == 0 || err != nil {
		return nil, err
	}
	tip, err := v.Ref(landing.Ref)
	if tip == nil || err != nil {
		return nil, err
	}
	published, err := v.Check(&pb.Push{Rules: &pb.Rules{Version: protocol.RulesVersion}}, nil, nil)
	if err != nil {
		return nil, err
	}
	first, err := protocol.FirstAnswer(rows, func(row *pb.Consumed) (bool, error) { return published.Reaches(tip, row.New) })
	if first == nil {
		return nil, err
	}
	return []*pb.Consumed{first}, nil
}
