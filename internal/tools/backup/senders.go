package backup

// Forks can share history that no repository before them has, as when their parent was deleted or force-pushed. If they were
// restored side by side, each would send it. So the first says which commits it is about to send, and the others wait and start from it.
//
// A job becomes a sender only once it waits for nobody, so no two wait for each other.

import (
	"context"
	"slices"
	"strings"
	"sync"

	"quorate/internal/protocol"
)

// senders has the forks that are sending commits in one restore, or have sent some.
type senders struct {
	mu sync.Mutex
	// byCommit has only the oldest commits that each sends, as whoever needs a later one needs one of those too.
	byCommit map[familyCommit]*commitSender
	last     map[string]*commitSender
}

type familyCommit struct{ family, id string }

type commitSender struct {
	name string
	done chan struct{}
}

func newSenders() *senders {
	return &senders{byCommit: map[familyCommit]*commitSender{}, last: map[string]*commitSender{}}
}

func (s *commitSender) wait(ctx context.Context) error {
	select {
	case <-s.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// findOrBecome returns the sender of the newest of some commits that has one, apart from those that were tried.
// If there is none, fork becomes their sender, and must call release once it is restored or has failed.
func (s *senders) findOrBecome(fork string, commits, tried []string) (other *commitSender, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	family, sent := protocol.FamilyOf(fork), map[string]bool{}
	for _, commit := range slices.Backward(commits) {
		id, _, _ := strings.Cut(commit, " ")
		if other := s.byCommit[familyCommit{family, id}]; other != nil && !slices.Contains(tried, other.name) {
			return other, nil
		}
		sent[id] = true
	}
	mine := &commitSender{fork, make(chan struct{})}
	for _, commit := range commits {
		if ids := strings.Fields(commit); !slices.ContainsFunc(ids[1:], func(parent string) bool { return sent[parent] }) {
			s.byCommit[familyCommit{family, strings.Clone(ids[0])}] = mine
		}
	}
	return nil, func() {
		close(mine.done)
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(commits) > 0 {
			s.last[family] = mine
		}
	}
}

// latest returns the last of a fork's siblings to have sent commits, if there is one.
func (s *senders) latest(fork string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.last[protocol.FamilyOf(fork)]; last != nil && last.name != fork {
		return []string{last.name}
	}
	return nil
}
