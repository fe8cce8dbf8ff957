package coordinator

import (
	"bytes"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A move's listing comes from a majority that has promised this epoch and lacks nothing since its restart, as the answers to rule 2 do.
// So it settles each repository in which none of them has recorded past the furthest published entry. Such a repository is quiet.
// Nearly all are, and one message secures many of them, so neither the coordinator nor a member that holds them loads any.

const (
	// maxSecuredAtOnce bounds one SecureAll, which a member answers only when it has them all.
	maxSecuredAtOnce = 1024
	// quietPerTurn repositories are about one batch of a new member's copying, and cost about as much as one that is secured by itself.
	// They may be of several groups. A small cluster has thousands with one or two each, and those then share their batches.
	quietPerTurn = 24
)

// divide returns the furthest entries of the quiet repositories, and the names of the others.
func (h holdings) divide(t *term, repos []string) (quiet []*pb.Summary, others []string) {
	for _, repo := range repos {
		furthest := h.furthest(repo)
		isUnsettled := func(held holding) bool {
			return held.Diverged || held.Position == furthest.Position && (held.Recorded || !bytes.Equal(held.Id, furthest.Id))
		}
		if t.move.singly || slices.ContainsFunc(h[repo], isUnsettled) || protocol.OwesReset(t.config, furthest.Position, furthest.Reopening) {
			others = append(others, repo)
		} else {
			quiet = append(quiet, &pb.Summary{Repo: repo, Position: furthest.Position, Id: furthest.Id})
		}
	}
	return quiet, others
}

// secureQuiet secures the next page of the quiet repositories. If that fails, they and the rest are secured one by one.
func (c *copying) secureQuiet() {
	if c.paging || len(c.quiet) == 0 || c.term.ended {
		return
	}
	page := c.quiet[:min(len(c.quiet), maxSecuredAtOnce)]
	c.paging, c.active = true, c.active+1
	c.term.paceQuiet(len(page), func() {
		if c.term.ended {
			return
		}
		c.gather(&poll{question: always(&pb.Message_SecureAll{SecureAll: &pb.SecureAll{Repos: page}})}, func(secured bool) {
			if c.paging = false; secured {
				c.quiet = c.quiet[len(page):]
				return
			}
			for _, s := range c.quiet {
				c.left = append(c.left, s.Repo)
			}
			c.quiet, c.term.move.singly = nil, true
		})
	})
}

// paceQuiet calls secure when some quiet repositories may be copied. In a switch, nearly all have been.
func (t *term) paceQuiet(repos int, secure func()) {
	if isSwitch(t.config) {
		t.env.After(0, secure)
		return
	}
	m := &t.coordinator.moves
	turns := (m.unpaced + repos) / quietPerTurn
	m.unpaced = (m.unpaced + repos) % quietPerTurn
	m.pacer.DoAfter(turns, secure)
}
