package replica

import (
	"slices"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A page of Rewinds or of Consumed rows ends once it has this many, or this many bytes. It then fits one request of the API, and one push.
const maxPageRows, maxPageRowBytes = 1000, 512 << 10

// rewound returns what a push takes off the branches on which commits may land.
func (e *evaluator) rewound(push *pb.Push, objects Checked) (changes []*pb.Rewound, err error) {
	moves := policy.WatchedMoves(e.meta, push)
	if len(moves) == 0 {
		return nil, nil
	}
	for i := range moves {
		if moves[i].Rewinds, err = e.view.Rewinds(moves[i].Ref); err != nil {
			return nil, err
		}
	}
	var all []*pb.Rewinds
	if len(e.won.GetRewound()) > len(push.Rewinds) && policy.MayNeedIndex(push) {
		all = rewindsIn(e.won, push, moves) // A replay cannot wait for the index, and all later entries wait for the replay.
	} else {
		all, err = objects.Rewind(moves)
	}
	for i, after := range all {
		if after != nil {
			changes = append(changes, &pb.Rewound{Old: protocol.HashRewinds(moves[i].Rewinds), New: after})
		}
	}
	return changes, err
}

// rewindsIn is Checked.Rewind by the word of a push's outcome. That ends with a change for each of the push's own Rewinds.
func rewindsIn(outcome *pb.Outcome, push *pb.Push, moves []protocol.Move) (all []*pb.Rewinds) {
	byRef := map[string]*pb.Rewinds{}
	for _, change := range outcome.Rewound[:len(outcome.Rewound)-len(push.Rewinds)] {
		byRef[change.New.Ref] = change.New
	}
	for _, m := range moves {
		all = append(all, byRef[m.Ref])
	}
	return all
}

// withAddedRewinds returns some changes, followed by those that the Rewinds in a push make.
func (e *evaluator) withAddedRewinds(changes []*pb.Rewound, push *pb.Push) (_ []*pb.Rewound, err error) {
	changed := map[string]*pb.Rewinds{}
	for _, change := range changes {
		changed[change.New.Ref] = change.New
	}
	for _, more := range push.Rewinds {
		before := changed[more.Ref]
		if before == nil && push.Op != pb.Op_OP_CREATE { // That starts a storage id.
			if before, err = e.view.Rewinds(more.Ref); err != nil {
				return nil, err
			}
		}
		if push.ResumesLandings {
			more = policy.ResumedRewinds(before, more.Ref, push)
		} else if !protocol.IsVerbatim(push) {
			more = protocol.AddRewinds(before, more, push)
		}
		changes = append(changes, &pb.Rewound{Old: protocol.HashRewinds(before), New: more})
	}
	return changes, nil
}

// withUnwatched returns the Rewinds that a landing heeds. Those of a branch that was not watched while landing was off are whole only from when that ended.
func (e *evaluator) withUnwatched(branch string, own *pb.Rewinds) (*pb.Rewinds, error) {
	if branch == e.meta.Head || protocol.IsUsualHead(branch) {
		return own, nil
	}
	unwatched, err := e.view.Rewinds(protocol.Branches)
	if unwatched == nil {
		return own, err
	}
	return protocol.JoinRewinds(own, unwatched), nil
}

func readRewinds(v View, asked *pb.ReadRewinds) (found []*pb.Rewinds, err error) {
	if len(asked.Refs) == 0 {
		size := 0
		err = v.RewindsAfter(asked.After, func(r *pb.Rewinds) bool {
			found, size = append(found, r), size+r.SizeVT()
			return len(found) < maxPageRows && size < maxPageRowBytes
		})
		return found, err
	}
	found = make([]*pb.Rewinds, len(asked.Refs))
	for i := 0; i < len(found) && err == nil; i++ {
		found[i], err = v.Rewinds(asked.Refs[i])
	}
	return slices.DeleteFunc(found, func(r *pb.Rewinds) bool { return r == nil }), err
}
