// Package tables reads and writes the rows that features keep in a repository, under protocol.TableRefs.
//
// A table is a reference to a commit, and a row is a file of that commit. The row with the key "abcdef" is the file a/b/c/d/ef,
// so with hashes as keys a write makes five small trees, whether the table has a hundred rows or a million.
// Each commit has the one before as its parent. A backup or a follower then fetches only what has changed.
//
// Invariants:
//   - A read is linearizable, and all its rows are from one commit.
//   - An update is a compare-and-swap of the reference, so it applies to the very rows that it has read.
package tables

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// MaxRowBytes is the size of the largest row. A thousand of them fit one answer of a replica.
	MaxRowBytes = 8 << 10
	// maxFolderBytes is the size of a folder with about 50,000 rows. Only keys that were chosen to start alike could fill one.
	maxFolderBytes = 4 << 20
	// MaxKeys is the most rows that one call may name or list.
	MaxKeys = 1000
)

// Repos is the gateway's way to a repository.
type Repos interface {
	// BrowseBriefly asks a current replica a question whose answer has no body. It fails if the repository does not exist.
	BrowseBriefly(ctx context.Context, repo string, q *pb.Browse) (*pb.Reading, error)
	WriteTable(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer
}

// Tables is the tables of all repositories. It is safe for concurrent use.
type Tables struct {
	Repos Repos
	// Board, unless nil, lets gateways take turns.
	Board Board

	slots   [turnSlots]slot
	mu      sync.Mutex
	writers map[Table]*writer
}

// Table names a table.
type Table struct {
	Repo string
	// Generation is that of the repository. A repository that is deleted and made anew has none of the earlier one's rows.
	Generation uint64
	// Name is the Push.name of its writes.
	Name string
	// Ref starts with protocol.TableRefs.
	Ref string
	// Deleted lets the table be read even if the repository is deleted, until it is purged.
	Deleted bool
	// Upkeep makes its writes those of protocol.UpkeepPusher.
	Upkeep bool
}

// Rows maps keys to their values. A row that is absent has no value, and no value is empty.
type Rows map[string][]byte

// Get returns the rows that have those keys.
func (ts *Tables) Get(ctx context.Context, t Table, keys []string) (Rows, error) {
	rows, _, err := ts.get(ctx, t, t.Ref, keys)
	return rows, err
}

// GetAt is Get as of a commit that the table has had. With no commit, it is Get.
func (ts *Tables) GetAt(ctx context.Context, t Table, commit []byte, keys []string) (Rows, error) {
	rows, _, err := ts.get(ctx, t, cmp.Or(hex.EncodeToString(commit), t.Ref), keys)
	return rows, err
}

// Exists reports whether a table has ever been written.
func (ts *Tables) Exists(ctx context.Context, t Table) (bool, error) {
	_, commit, err := ts.get(ctx, t, t.Ref, nil)
	return len(commit) > 0, err
}

// get returns rows as of a revision, and its commit, which is nil if the table has never been written.
func (ts *Tables) get(ctx context.Context, t Table, rev string, keys []string) (_ Rows, commit []byte, _ error) {
	paths := make([]string, len(keys))
	for i, key := range keys {
		paths[i] = protocol.RowPath(key)
	}
	found, commit, err := ts.read(ctx, t, rev, paths, git.Blob)
	rows := Rows{}
	for i, data := range found {
		if data != nil {
			rows[keys[i]] = data
		}
	}
	return rows, commit, err
}

// read returns the contents of the files or the folders at some paths of a revision, and the commit that it names.
func (ts *Tables) read(ctx context.Context, t Table, rev string, paths []string, kind git.Kind) (found [][]byte, commit []byte, _ error) {
	what := &pb.Browse_Objects{Paths: [][]byte{nil}, MaxBytes: MaxRowBytes, FromEvents: true}
	if kind == git.Tree {
		what.MaxBytes = maxFolderBytes
	}
	for _, p := range paths {
		what.Paths = append(what.Paths, []byte(p))
	}
	q := &pb.Browse{Revs: slices.Repeat([][]byte{[]byte(rev)}, len(what.Paths)), What: &pb.Browse_Objects_{Objects: what}}
	answer, err := ts.ask(ctx, t, q)
	if err != nil {
		return nil, nil, err
	}
	if rev != t.Ref && len(answer.Objects[0].Id) == 0 { // A restore has put another commit in its place.
		return nil, nil, errContended
	}
	for i, o := range answer.Objects[1:] {
		if o.Kind != uint32(git.None) && (o.Kind != uint32(kind) || uint64(len(o.Data)) != o.Size) {
			return nil, nil, fmt.Errorf("%s of %s is not a table: %q is too large, or of the wrong kind", t.Ref, t.Repo, paths[i])
		}
		found = append(found, o.Data)
	}
	return found, answer.Objects[0].Id, nil
}

func (ts *Tables) ask(ctx context.Context, t Table, q *pb.Browse) (*pb.Browsed, error) {
	q.SeeHidden, q.Deleted = true, t.Deleted
	switch reading, err := ts.Repos.BrowseBriefly(ctx, t.Repo, q); {
	case err != nil:
		return nil, err
	case reading.State.Meta.Generation != t.Generation:
		return nil, gateway.ErrNoRepository
	case protocol.IsPartlyCopied(reading.State):
		return nil, gateway.ErrCopying
	case reading.Browsed.Failure == pb.Browsed_NOT_FOUND: // The commit to build on is no longer the table's.
		return nil, errContended
	case reading.Browsed.Failure != pb.Browsed_NONE:
		return nil, fmt.Errorf("%s of %s is not a table: %s", t.Ref, t.Repo, reading.Browsed.Reason)
	default:
		return reading.Browsed, nil
	}
}
