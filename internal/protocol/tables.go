package protocol

import (
	"path"
	"strings"

	"quorate/internal/protocol/pb"
)

// A table is a feature's rows, kept as the files of a commit under a reserved reference. To the replicas it is a reference
// like any other, so deletes, purges, prunes, backups, restores and followers carry it with no code of their own.
//
// Invariants:
//   - Only gateways and an admin's restore write a table. No client is told of its reference, and its writes make no event of references.
//   - A table holds only what every reader of the repository may know. Its objects are not confined as those of hidden
//     references are, which would slow every push.
const (
	// ReservedRefs starts the names that no client may create or move. A reference that an earlier release stored there
	// can still be listed, fetched and deleted, unless it is under TableRefs.
	ReservedRefs = "refs/quorate/"
	// TableRefs starts the name of every table.
	TableRefs = ReservedRefs + "tables/"
	// InheritedTableRefs starts the names of the tables that a new fork takes from its parent.
	InheritedTableRefs = TableRefs + "inherited/"
)

// IsReserved reports whether a reference is under ReservedRefs, or has the name of that folder and so would clash with all under it.
func IsReserved(ref string) bool {
	return strings.HasPrefix(ref, ReservedRefs) || ref == ReservedRefs[:len(ReservedRefs)-1]
}

// IsTable reports whether a reference holds a table.
func IsTable(ref string) bool { return strings.HasPrefix(ref, TableRefs) }

// UpkeepPusher makes the writes of a table that add nothing to a repository, such as a prune's.
const UpkeepPusher = "quorate-upkeep"

// IsUpkeep reports whether a push is such a write. Neither a block nor read-only stops it, or a leak could not be erased meanwhile.
// A client may have the same name, but cannot write a table.
func IsUpkeep(push *pb.Push) bool {
	return push.Pusher == UpkeepPusher && push.Op == pb.Op_OP_UPDATE && len(push.Updates) == 1 && IsTable(push.Updates[0].Ref)
}

// RowDepth is how many characters of a row's key each name a folder. A key is longer than that.
const RowDepth = 4

// RowPath returns the file that holds the row with a key: a/b/c/d/ef for "abcdef".
func RowPath(key string) string {
	return path.Join(append(strings.Split(key[:RowDepth], ""), key[RowDepth:])...)
}
