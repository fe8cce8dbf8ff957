// Package land replays a push's commits on a branch that has moved on. The
// result depends only on the commits, the tip, the pusher and the push's time.
package land

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/graph"
)

const (
	// MaxCommits is the most that one landing replays. A fast-forward has no limit.
	MaxCommits = 1000
	// A walk that has not met the branch after trustDatesCommits doubts their
	// dates, and reads deepenCommits more of the branch's past at each step.
	trustDatesCommits = 8
	deepenCommits     = 64
)

// Objects is where a landing reads objects and puts those that it makes.
type Objects interface {
	git.Source
	// Fresh reports whether the push is the first to bring an object, so that no branch reaches it.
	Fresh(id git.ID) bool
	// Add adds an object, which delta makes from base unless that is zero.
	Add(object git.Object, base git.ID, delta []byte) (git.ID, error)
}

// Landing is one push to land.
type Landing struct {
	Objects Objects
	Graph   *graph.Cache
	// Branch names the repository and the branch in Graph.
	Branch       string
	Pusher       string
	TimeMs       int64
	MaxTreeDepth int
}

type commit struct {
	id git.ID
	git.CommitHeader
}

// Land returns the tip after the commits that head reaches and tip does not
// have been put on tip. Both must be stored commits.
func (l Landing) Land(head, tip git.ID) (git.ID, error) {
	var commits []commit
	err := l.Graph.With(l.Objects, l.Branch, tip, func(line *graph.Line) (err error) {
		commits, err = l.unreached(line, head, tip)
		return err
	})
	if err != nil || len(commits) == 0 {
		return tip, err
	}
	base := commits[len(commits)-1].FirstParent()
	merges := slices.ContainsFunc(commits, commit.IsMerge)
	forward := base == tip
	if !forward && (merges || len(commits) > MaxCommits) {
		if forward, err = graph.Reaches(l.Objects, head, tip); err != nil {
			return git.ID{}, err
		}
	}
	switch {
	case forward:
		return head, nil
	case len(commits) > MaxCommits:
		return git.ID{}, conflict("more than %d commits land only by fast-forward", MaxCommits)
	case merges:
		return git.ID{}, conflict("a merge lands only by fast-forward")
	case base.IsZero():
		return git.ID{}, conflict("the commits share no history with the branch")
	case slices.ContainsFunc(commits, commit.signed):
		return git.ID{}, conflict("a signed commit lands only by fast-forward")
	default:
		return l.replay(commits, base, tip)
	}
}

// unreached returns head and its first-parent ancestors, for as long as tip
// does not reach them, up to one more than MaxCommits.
func (l Landing) unreached(line *graph.Line, head, tip git.ID) ([]commit, error) {
	var commits []commit
	straight := false
	for id := head; !id.IsZero() && len(commits) <= MaxCommits; {
		var found bool
		if found, straight = line.Find(id); found {
			break
		}
		header, err := git.ReadCommit(l.Objects, id)
		if err == nil && !l.Objects.Fresh(id) {
			err = line.Deepen(deepenCommits*min(1, len(commits)/trustDatesCommits), header.Time())
		}
		if err != nil {
			return nil, err
		}
		commits, id = append(commits, commit{id, header}), header.FirstParent()
	}
	// Deepening may have brought the last of them onto the line.
	for i, c := range commits {
		if found, noMerge := line.Find(c.id); found {
			commits, straight = commits[:i], noMerge
			break
		}
	}
	if straight {
		return commits, nil // Only a merge since the base could have brought in any of them.
	}
	// Tip reaches all that come after the first that it reaches.
	low, high := 0, len(commits)
	for low < high {
		middle, reached := (low+high)/2, false
		if id := commits[middle].id; !l.Objects.Fresh(id) {
			var err error
			if reached, err = graph.Reaches(l.Objects, tip, id); err != nil {
				return nil, err
			}
		}
		if reached {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return commits[:low], nil
}

func (c commit) signed() bool {
	sha1, _ := c.Field("gpgsig ")
	sha256, _ := c.Field("gpgsig-sha256 ")
	return sha1 != nil || sha256 != nil
}

// replay puts commits, which are newest first and start from base, on tip.
func (l Landing) replay(commits []commit, base, tip git.ID) (git.ID, error) {
	from, err := git.ReadCommit(l.Objects, base)
	if err != nil {
		return git.ID{}, err
	}
	onto, err := git.ReadCommit(l.Objects, tip)
	if err != nil {
		return git.ID{}, err
	}
	m := merger{objects: l.Objects, maxDepth: l.MaxTreeDepth}
	before, tree := from.Tree, onto.Tree
	for _, c := range slices.Backward(commits) {
		if tree, err = m.root(before, c.Tree, tree); err != nil {
			return git.ID{}, err
		}
		if tip, err = l.Objects.Add(git.Object{Kind: git.Commit, Data: l.rewrite(c, tree, tip)}, git.ID{}, nil); err != nil {
			return git.ID{}, err
		}
		before = c.Tree
	}
	return tip, nil
}

var identityCleaner = strings.NewReplacer("<", "", ">", "", "\n", " ", "\x00", "")

// rewrite returns c with another tree, parent and committer.
func (l Landing) rewrite(c commit, tree, parent git.ID) []byte {
	pusher := strings.TrimSpace(identityCleaner.Replace(l.Pusher))
	if pusher == "" {
		pusher = "unknown"
	}
	committer, at := c.Field("committer ")
	return bytes.Join([][]byte{
		[]byte("tree " + tree.String() + "\nparent " + parent.String() + "\n"),
		c.Rest[:at],
		[]byte("committer " + pusher + " <" + pusher + "> " + strconv.FormatInt(max(l.TimeMs, 0)/1000, 10) + " +0000\n"),
		c.Rest[at+len(committer):],
	}, nil)
}

func conflict(format string, args ...any) error {
	return &git.Rejection{Verdict: pb.Verdict_CONFLICT, Reason: fmt.Sprintf(format, args...)}
}
