package replica

import "quorate/internal/protocol"

func appliesToTombstone(op protocol.Op) bool {
	return op == protocol.Op_OP_CREATE || op == protocol.Op_OP_UNDELETE || op == protocol.Op_OP_PURGE || op == protocol.Op_OP_EXPIRE
}

// administer decides a push that is about the repository as a whole.
func administer(state *protocol.State, push *protocol.Push) *protocol.Outcome {
	meta, asked := state.GetMeta().CloneVT(), push.Meta
	// Taken from the time, so that a repository restored into another cluster does not repeat one.
	nextGeneration := max(meta.GetGeneration()+1, uint64(max(push.TimeMs, 0)))
	now := max(push.TimeMs, 1)
	switch op := push.Op; {
	case state.Exists() && (op == protocol.Op_OP_CREATE || op == protocol.Op_OP_UNDELETE || op == protocol.Op_OP_EXPIRE):
		return reject(protocol.Verdict_EXISTS, "", "the repository exists")
	case op == protocol.Op_OP_CREATE:
		meta = &protocol.Meta{
			Generation: nextGeneration, Shelf: nextGeneration,
			Format: asked.GetFormat(), Head: asked.GetHead(), Settings: asked.GetSettings(),
		}
	case meta.GetShelf() == 0:
		return reject(protocol.Verdict_NO_REPOSITORY, "", "repository not found")
	case op == protocol.Op_OP_DELETE:
		meta.DeletedMs = now
	case op == protocol.Op_OP_UNDELETE:
		meta.Generation, meta.DeletedMs = nextGeneration, 0
	case op == protocol.Op_OP_EXPIRE && meta.DeletedMs > asked.GetDeletedMs():
		return reject(protocol.Verdict_DENIED, "", "the repository was deleted too recently")
	case op == protocol.Op_OP_PURGE || op == protocol.Op_OP_EXPIRE:
		meta = &protocol.Meta{Generation: meta.Generation, DeletedMs: now}
	case op == protocol.Op_OP_PRUNE:
		meta.PurgedMs = max(meta.PurgedMs+1, now)
	case op == protocol.Op_OP_CONFIGURE:
		if asked.GetHead() != "" {
			meta.Head = asked.Head
		}
		if asked.GetSettings() != nil {
			meta.Settings = asked.Settings
		}
	case op == protocol.Op_OP_DELIVERED:
		meta.Delivered = max(meta.Delivered, asked.GetDelivered())
	default:
		return reject(protocol.Verdict_INVALID, "", "unknown operation %d", op)
	}
	return &protocol.Outcome{Verdict: protocol.Verdict_ACCEPTED, Meta: meta}
}
