package land

import (
	"cmp"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// dropIt is the advice for a push with merges. Once the branch has been merged in, git pull --rebase no longer sees what that has had.
const dropIt = "a merge cannot leave it out: drop it with git rebase -i, and land again"

// refuseRepeated refuses a push with merges that brings a commit which has, or may have, been through a landing before.
//
// A landing in another repository, or under earlier rules, has left no row here, and only a commit of the branch names its origin.
// The push may have merged that commit too, so what counts is all that the branch has gained since each commit's own base.
func (l *Landing) refuseRepeated(line *graph.Line, head, tip git.ID) error {
	headers, history := &graph.Headers{Source: l.Objects}, l.history()
	history.Source = headers
	nodes, _, err := history.Difference(head, tip, math.MaxInt)
	if err != nil {
		return err
	}
	// why has the commits of the push, each with the reason against it, if any.
	why := make(map[git.ID]string, len(nodes))
	for _, node := range nodes {
		if err := l.recall(line, tip, commit{id: node.ID}); err != nil {
			return err
		}
		switch known := l.known[node.ID]; {
		case l.wasLeftOut(commit{id: node.ID}):
			why[node.ID] = "was left out by an earlier landing"
		case known.answer != nil:
			why[node.ID] = "is on the branch already as " + git.IDOf(known.answer.New).String()
		default:
			why[node.ID] = ""
		}
	}
	bases, err := l.basesOf(nodes, why, tip)
	if err != nil {
		return err
	}
	found, err := suspects{l, tip, bases, why}.find(headers)
	if err != nil {
		return err
	}
	for _, id := range found {
		if l.isSkipsWholeFrom(id) {
			return forgotten(head)
		}
		c, err := l.readCommit(id)
		if err != nil {
			return err
		}
		origin := originOf(l.Objects.Format(), c.CommitHeader)
		if replayed, err := l.isReplay(c, origin); err != nil {
			return err
		} else if replayed {
			why[origin] = "is on the branch already as " + id.String()
		}
	}
	for _, node := range slices.Backward(nodes) {
		if why[node.ID] == "" {
			continue
		}
		// Where dates are wrong, nodes may have commits of the branch.
		if reached, err := l.reaches(tip, node.ID); !reached {
			return cmp.Or(err, conflict("%s %s, and %s", node.ID, why[node.ID], dropIt))
		}
	}
	return nil
}

// basesOf returns, the oldest first, the commits outside pushed on which nodes build. A merge is never replayed, so its own do not count.
// Where dates are wrong, nodes may go down to a root of the branch, which is then a base too.
func (l *Landing) basesOf(nodes []*graph.Node, pushed map[git.ID]string, tip git.ID) (bases []commit, _ error) {
	for _, node := range nodes {
		parent := node.FirstParent()
		if parent.IsZero() {
			reached, err := l.reaches(tip, node.ID)
			if err != nil {
				return nil, err
			}
			if reached {
				bases = append(bases, commit{node.ID, node.CommitHeader})
			}
			continue
		}
		if _, inside := pushed[parent]; inside || node.IsMerge() {
			continue
		}
		base, err := l.readCommit(parent)
		if err != nil {
			return nil, err
		}
		bases = append(bases, base)
	}
	slices.SortFunc(bases, func(a, b commit) int { return cmp.Or(cmp.Compare(a.Time(), b.Time()), a.id.Compare(b.id)) })
	return slices.CompactFunc(bases, func(a, b commit) bool { return a.id == b.id }), nil
}
