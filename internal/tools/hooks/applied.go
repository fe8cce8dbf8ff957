package hooks

// A gateway asks for the output of a push's post-receive scripts, to show it to the pusher. That call starts nothing:
// it waits for the run that the post-receive webhook starts. So the scripts run as often, and in the same order, as
// without it.

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
)

// maxRecent bounds the outputs that are kept, which take 15 KB each at most.
const maxRecent = 2048

// applied is the body of that call.
type applied struct {
	Repository string   `json:"repository"`
	Generation uint64   `json:"generation"`
	Position   uint64   `json:"position"`
	Refs       []string `json:"refs"`
}

func (a applied) repo() string { return a.Repository }

// place is where some pushes have applied, which share no reference.
type place struct {
	repo                 string
	generation, position uint64
}

// shownRun is a run with what it has printed so far.
type shownRun struct {
	*run
	place    place
	firstRef string
	said     output
}

// recentRuns has the last runs to start. It is safe for concurrent use.
type recentRuns struct {
	mu   sync.Mutex
	runs []*shownRun
	// added, unless nil, is closed by the next add.
	added chan struct{}
}

func (rs *recentRuns) add(at place, firstRef string, r *run) *shownRun {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	shown := &shownRun{run: r, place: at, firstRef: firstRef}
	if rs.runs = append(rs.runs, shown); len(rs.runs) > maxRecent {
		rs.runs = slices.Delete(rs.runs, 0, 1)
	}
	if rs.added != nil {
		close(rs.added)
		rs.added = nil
	}
	return shown
}

// find returns the last run for a push, or else a channel that is closed when another has started.
func (rs *recentRuns) find(a applied) (*shownRun, <-chan struct{}) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range slices.Backward(rs.runs) {
		if r.place == (place{a.Repository, a.Generation, a.Position}) && slices.Contains(a.Refs, r.firstRef) && (r.isRunning() || r.err == nil) {
			return r, nil
		}
	}
	if rs.added == nil {
		rs.added = make(chan struct{})
	}
	return nil, rs.added
}

// showOutput answers when a push's scripts have ended, or else with what they have printed within PreTimeout.
func (s *Server) showOutput(ctx context.Context, a applied) (status int, text string) {
	ctx, cancel := context.WithTimeout(ctx, s.PreTimeout)
	defer cancel()
	for {
		r, added := s.recent.find(a)
		if r != nil {
			added = r.done
		}
		select {
		case <-added:
			if r != nil && r.err == nil { // Otherwise the cluster will send the event again.
				return http.StatusOK, r.text("")
			}
		case <-ctx.Done():
			if r == nil {
				return http.StatusOK, "The push has applied. Its post-receive scripts have yet to start, and the hook server's log will have their output.\n"
			}
			return http.StatusOK, r.text("The push has applied. Its post-receive scripts go on, and the hook server's log will have the rest.")
		}
	}
}

func (r *shownRun) text(note string) string {
	return strings.TrimSuffix(r.said.String(), "\n") + "\n" + note
}
