package hooks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"quorate/internal/api/types"
)

// delivery is the body of a post-receive call.
type delivery struct {
	Repository  string        `json:"repository"`
	Generation  uint64        `json:"generation"`
	LostThrough uint64        `json:"lost_through"`
	Events      []types.Event `json:"events"`
}

func (d delivery) repo() string { return d.Repository }

// eventKey names an event. Pushes that apply together share an id and a position, but no reference.
type eventKey struct {
	repo, id             string
	generation, position uint64
	firstRef             string
}

// run is the scripts' work for one event. The cluster sends a call again if its answer takes long, and that call waits for the same run.
type run struct {
	done chan struct{}
	// err says that the scripts have not been started, so a later call must try again.
	err error
}

func (r *run) isRunning() bool {
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

// afterPushes runs the scripts for each event in turn. It answers only then, so the cluster sends again whatever a crash has cut short.
func (s *Server) afterPushes(ctx context.Context, d delivery) (status int, text string) {
	if d.LostThrough != 0 {
		s.Log.Warn("some pushes get no post-receive script, as their events were lost or undone", "repo", d.Repository, "through", d.LostThrough)
	}
	for _, event := range d.Events {
		if len(event.Updates) == 0 {
			continue
		}
		r := s.start(d, event)
		select {
		case <-r.done:
		case <-ctx.Done():
			return http.StatusServiceUnavailable, "the scripts are still running\n"
		}
		if r.err != nil {
			s.Log.Warn("could not run the post-receive scripts, and will be asked again", "repo", d.Repository, "error", r.err)
			return http.StatusServiceUnavailable, r.err.Error() + "\n"
		}
	}
	return http.StatusOK, ""
}

// start returns the run for an event, which it begins unless this server has done so before.
func (s *Server) start(d delivery, event types.Event) *run {
	key := eventKey{d.Repository, event.ID, d.Generation, event.Position, event.Updates[0].Ref}
	return s.events.Update(key, func(r *run, found bool) *run {
		if found && (r.isRunning() || r.err == nil) {
			return r
		}
		r = &run{done: make(chan struct{})}
		shown := s.recent.add(place{d.Repository, d.Generation, event.Position}, key.firstRef, r)
		s.running.Go(func() {
			defer close(r.done)
			r.err = s.notify(push{d.Repository, event.Pusher, event.OnBehalfOf, event.Updates, event.Options}, shown)
		})
		return r
	})
}

// notify runs the post-receive and post-update scripts. As in Git, one that fails is not run again.
func (s *Server) notify(p push, shown io.Writer) error {
	scripts, err := s.find(p.Repository, postReceive, postUpdate)
	if err != nil || len(scripts) == 0 {
		return err
	}
	if err := s.post.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.post.Release(1)
	ctx, cancel := context.WithTimeout(s.ctx, s.PostTimeout)
	defer cancel()
	repo, err := s.fetch(ctx, s.Cluster.Token, p.Repository, p.Updates)
	if isFinal(err) { // To ask for the call again would hold up the repository's later pushes for good.
		s.Log.Error("a push gets no post-receive script", "repo", p.Repository, "pusher", p.Pusher, "error", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("the hook server could not read the repository: %w", err)
	}
	defer repo.remove()
	if err := repo.fetchForcedOff(ctx, p.Updates); err != nil {
		s.Log.Warn("the scripts lack commits that were forced away or deleted", "repo", p.Repository, "error", err)
	}
	for _, script := range scripts {
		var said output
		var refs []string
		for i := 0; script.hook == postUpdate && i < len(p.Updates); i++ {
			refs = append(refs, types.UnescapeRef(p.Updates[i].Ref))
		}
		err := script.run(ctx, repo, p, io.MultiWriter(&said, shown), refs...)
		s.Log.Info("ran a script", "repo", p.Repository, "script", script.path, "output", said.String(), "error", err)
	}
	return s.ctx.Err()
}

// isFinal reports whether a push can never be read: its repository is gone, or it is too large.
func isFinal(err error) bool {
	e, answered := errors.AsType[*types.Error](err)
	return answered && (e.Status == http.StatusNotFound && e.Message == "no such repository" ||
		e.Status == http.StatusUnprocessableEntity || e.Status == http.StatusRequestEntityTooLarge)
}
