package policy

import (
	"cmp"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is rule 25. Only pushes of level 13 write a Naming, so for any earlier entry it decides nothing.

// checkName holds a push to the name under which its pusher's rights were checked. After a transfer, a push
// that the old owner began before it would otherwise still apply. A write of a Naming goes by the count instead.
func checkName(meta *pb.Meta, push *pb.Push) *pb.Outcome {
	asked := push.Meta.GetNaming()
	switch {
	case protocol.IsVerbatim(push), push.Op == pb.Op_OP_DELIVERED, push.Op == pb.Op_OP_EXPIRE:
	case asked != nil && (push.Op == pb.Op_OP_NAME || push.Op == pb.Op_OP_CREATE):
		if asked.Count != meta.GetNaming().GetCount()+1 {
			return renamed()
		}
	case push.Name == protocol.AnyName && push.Op != pb.Op_OP_CREATE:
	case protocol.IsAlias(meta), push.Name != protocol.NameIn(meta) && push.Name != protocol.AnyName:
		return renamed()
	}
	return nil
}

func renamed() *pb.Outcome {
	return reject(pb.Verdict_RENAMED, "", "the name has just changed, or passed to another repository")
}

// setNaming decides OP_NAME. A row that was never used becomes a tombstone, which followers copy as they do any other.
func setNaming(state *pb.State, push *pb.Push, generation uint64) *pb.Outcome {
	meta, asked := cmp.Or(state.GetMeta().CloneVT(), &pb.Meta{}), push.Meta.GetNaming().CloneVT()
	switch {
	case asked == nil, len(push.Updates)+len(push.Rewinds)+len(push.Consumed) > 0:
		return reject(pb.Verdict_INVALID, "", "a write of names has those, and nothing else")
	case asked.AliasOf != "" && meta.StorageId != 0: // A repository was made under the name since it was read.
		return renamed()
	case protocol.Renames(push) && !protocol.Exists(state):
		return reject(pb.Verdict_NO_REPOSITORY, "", "repository not found")
	}
	asked.Bare = meta.Generation == 0 || protocol.IsBare(meta)
	if meta.Generation == 0 {
		meta.Generation, meta.DeletedMs = generation, max(push.TimeMs, 1)
		if meta.Origin == nil && push.Term != 0 {
			meta.Origin = &pb.Origin{Term: push.Term}
		}
	}
	// A transfer removes the old owner's webhooks in its own entry, so no later push can call them.
	if settings := push.Meta.Settings; settings != nil && push.Rules.GetVersion() >= protocol.Level14 {
		meta.Owed = meta.Owed || meta.Settings.GetPostReceive() != nil // The entry takes that back if no event is waiting.
		meta.Settings = settings
	}
	if asked.AliasOf != "" { // The row no longer says under which name a purged repository had them.
		meta.Erased = erasedInRow(meta)
	}
	meta.Naming, meta.Erased = asked, withErased(meta.Erased, push.Meta.Erased)
	return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: meta}
}

// namingAtCreate returns the Naming of a repository that is made over a row. It has none of that row's names.
func namingAtCreate(row *pb.Meta, push *pb.Push) *pb.Naming {
	switch asked := push.Meta.GetNaming(); {
	case asked != nil:
		return &pb.Naming{Count: asked.Count, Name: asked.Name, Former: asked.Former}
	case row.GetNaming() != nil:
		return &pb.Naming{Count: row.Naming.Count + 1}
	}
	return nil
}

// namingAtPurge keeps the names, so that events and tenants' counts can tell whose the repository was. They are free all the same.
func namingAtPurge(meta *pb.Meta) *pb.Naming {
	if meta.Naming == nil {
		return nil
	}
	return protocol.NextNaming(meta)
}
