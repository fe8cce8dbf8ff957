// Package intake checks the objects that a push brings.
package intake

import (
	"context"
	"errors"
	"io"
	"iter"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
)

var errPending = errors.New("not written yet")

// Repo is a repository that takes in pushes.
type Repo struct {
	Name string
	// Source holds the published objects.
	Source *pack.Source
	Graph  *graph.Cache
	// Scratch is a folder for nameless files, which hold what is too large for memory.
	Scratch string
}

// Trusted are the rules for objects from another replica: they set no limit.
var Trusted = &protocol.Rules{}

// Check takes in a push with its inline pack, which may be empty and is kept.
// Earlier is the accepted push before this one in the run, or nil.
func (r Repo) Check(push *protocol.Push, data []byte, earlier *Checked) (*Checked, error) {
	return nil, errPending
}

// Stage checks the pack of any size at path, NAME.pack, as far as that does not
// depend on when it runs. It appends the bases that a thin pack lacks, writes
// NAME.idx and NAME.edge beside it, and syncs the three, though not the folder.
// After an error the files are the caller's to remove.
func (r Repo) Stage(ctx context.Context, rules *protocol.Rules, path string) error { return errPending }

// CheckStaged is Check for a pack that Stage has accepted, and that the caller
// keeps open while it uses the result's methods.
func (r Repo) CheckStaged(push *protocol.Push, file *pack.File, earlier *Checked) (*Checked, error) {
	return nil, errPending
}

// Original writes a staged pack as it was before Stage.
func Original(out io.Writer, file *pack.File) error { return errPending }

// Checked is a push's objects, on top of what they may refer to. It implements replica.Checked.
type Checked struct{}

// Objects yields the objects to store: those of an inline pack that were not
// published at the check, and those that Land made. A base comes before its
// deltas. One that has been stored meanwhile must be left as it is.
func (c *Checked) Objects() iter.Seq2[git.ID, git.Packed] { return nil }

// Edge returns the published objects on which the push relies, as delta bases too.
func (c *Checked) Edge() []git.ID { return nil }

// Target describes an object that a reference is to name.
func (c *Checked) Target(id []byte) (isCommit bool, peeled []byte, err error) {
	return false, nil, errPending
}

// Reaches reports whether ancestor is the commit tip or one of its ancestors.
func (c *Checked) Reaches(tip, ancestor []byte) (bool, error) { return false, errPending }

// Land replays on tip the commits of the push that tip does not reach.
func (c *Checked) Land(tip []byte) ([]byte, error) { return nil, errPending }

// Bytes estimates the memory held.
func (c *Checked) Bytes() int { return 0 }
