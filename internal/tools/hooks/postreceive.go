package hooks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/tools/client"
)

// delivery is the body of a post-receive call.
type delivery struct {
	Repository  string  `json:"repository"`
	StoredSum   string  `json:"stored_sum"`
	Generation  uint64  `json:"generation"`
	LostThrough uint64  `json:"lost_through"`
	Events      []event `json:"events"`
}

type event struct {
	types.Event
	RawOptions [][]byte `json:"options_base64"`
}

func (d delivery) repo() string { return d.Repository }

// isOf reports whether the call is of the repository that its name leads to now. A purge frees the name, for a new
// repository or for an older one that is renamed to it. A gateway of release 0.8.0 gives no sum.
func (d delivery) isOf(source types.ExcerptSource) bool {
	sameRow := d.StoredSum == "" || source.StoredSum == "" || d.StoredSum == source.StoredSum
	return sameRow && (d.Generation == 0 || source.FirstGeneration <= d.Generation && d.Generation <= source.Generation)
}

// eventKey names an event. Pushes that apply together share an id and a position, but no reference.
type eventKey struct {
	repo, id             string
	generation, position uint64
	firstRef             string
}

// bytes is about what is remembered of an event, with its run.
func (k eventKey) bytes() int64 { return int64(256 + len(k.repo) + len(k.id) + len(k.firstRef)) }

// run is the scripts' work for one event. The cluster sends a call again if its answer takes long, and that call waits
// for the same run.
type run struct {
	done chan struct{}
	// err says that some scripts have not had their run, so a later call must try again. Finished has the paths of
	// those that have.
	err      error
	finished []string
}

func (r *run) isRunning() bool {
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

// afterPushes runs the scripts for each event in turn. It answers only then, so the cluster sends again whatever a
// crash has cut short.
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
func (s *Server) start(d delivery, e event) *run {
	key := eventKey{d.Repository, e.ID, d.Generation, e.Position, e.Updates[0].Ref}
	return s.events.Update(key, func(earlier *run, found bool) *run {
		r := &run{done: make(chan struct{})}
		if found && (earlier.isRunning() || earlier.err == nil) {
			return earlier
		} else if found {
			r.finished = earlier.finished
		}
		shown := s.recent.add(place{d.Repository, d.Generation, e.Position}, key.firstRef, r)
		s.running.Go(func() {
			defer close(r.done)
			r.err = s.notify(push{d.Repository, e.Pusher, e.OnBehalfOf, e.Updates, e.Options, e.RawOptions}, d, shown)
		})
		return r
	})
}

// notify runs the post-receive and post-update scripts. As in Git, one that fails by itself is not run again.
func (s *Server) notify(p push, d delivery, r *shownRun) error {
	source, err := s.mirrors.own.describe(s.stopping, p.Repository, types.ShowExcerptSourceParams{Token: true})
	if isGone(err) || err == nil && !d.isOf(source) {
		s.Log.Warn("a push gets no post-receive script, as its repository was purged", "repo", p.Repository, "pusher", p.Pusher)
		return nil
	}
	if client.Status(err) == http.StatusForbidden { // A token need only cover the repositories that have such scripts.
		source.Names = []string{p.Repository}
	} else if err != nil {
		return fmt.Errorf("the hook server could not read the repository: %w", err)
	}
	homes, findErr := s.homesOf(s.ctx, source.Names)
	if findErr != nil {
		return findErr
	}
	homes = s.ofOwner(homes, p.Repository, source.Names)
	scripts, findErr := s.find(homes, postReceive, postUpdate)
	switch {
	case findErr != nil || len(scripts) == 0:
		return findErr
	case err != nil:
		return fmt.Errorf("the hook server could not read the repository: %w", err)
	case source.Deleted:
		return errors.New("the repository is deleted, so its scripts wait until it is brought back or purged")
	}
	m, err := s.mirrors.open(source)
	if err != nil {
		return err
	}
	defer s.mirrors.release(m)
	gone, err := s.mirrors.update(s.stopping, m, "", valuesOf(p.Updates))
	if err != nil {
		return fmt.Errorf("the hook server could not read the repository: %w", err)
	} else if len(gone) > 0 { // No later try would get them either, and the repository's later pushes would wait for good.
		s.Log.Error("the scripts lack commits that were forced away, and have since been pruned or hidden", "repo", p.Repository, "id", gone[0])
	}
	for _, turn := range []*semaphore.Weighted{m.serving, s.post} {
		if err := turn.Acquire(s.stopping, 1); err != nil {
			return err
		}
		defer turn.Release(1)
	}
	if slices.ContainsFunc(homes, func(h Home) bool { return path.Dir(h.name) != path.Dir(source.Name) }) {
		// The run has waited through a transfer. The old owner's scripts get it only if they would see nothing of the new
		// owner's, so they get no token. The question comes after served, which fixes the references that they see.
		repo, err := s.served(m, withoutToken(source), homes)
		if err != nil {
			return err
		}
		if changed, err := s.mirrors.own.changedAfterRename(s.stopping, source.Name, r.place); err != nil {
			return fmt.Errorf("the hook server could not read the repository: %w", err)
		} else if !changed {
			return s.runAfter(scripts, repo, m, p, r)
		}
		homes = s.ofOwner(homes, source.Name, source.Names)
		if scripts, err = s.find(homes, postReceive, postUpdate); err != nil {
			return err
		}
	}
	repo, err := s.served(m, source, homes)
	if err != nil {
		return err
	}
	return s.runAfter(scripts, repo, m, p, r)
}

func withoutToken(source types.ExcerptSource) types.ExcerptSource {
	source.Token = ""
	return source
}

// valuesOf returns the old and new values that are not absent.
func valuesOf(updates []types.Update) (ids []string) {
	for _, u := range updates {
		for _, id := range []string{u.Old, *u.New} {
			if strings.Trim(id, "0") != "" {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// runAfter runs those of an event's scripts that an earlier try has not finished.
func (s *Server) runAfter(scripts []script, repo view, m *cached, p push, r *shownRun) error {
	for _, script := range scripts {
		if slices.Contains(r.finished, script.path) {
			continue
		}
		var said output
		var refs []string
		for i := 0; script.hook == postUpdate && i < len(p.Updates); i++ {
			refs = append(refs, types.UnescapeRef(p.Updates[i].Ref))
		}
		ctx, cancel := context.WithTimeout(s.ctx, s.PostTimeout)
		script.ended = func(group int) { s.awaitJobs(group, m) }
		err := script.runInParts(ctx, repo, p, io.MultiWriter(&said, &r.said), refs)
		timedOut := ctx.Err() != nil
		cancel()
		s.Log.Info("ran a script", "repo", p.Repository, "script", script.path, "output", said.String(), "error", err)
		failure, ran := errors.AsType[*declined](err)
		switch damage := m.check(); {
		case damage != nil:
			return damage
		case timedOut, err == nil:
		case !ran:
			return err
		case s.isStopping(failure):
			return fmt.Errorf("the hook server is stopping, and %w", err)
		case failure.unstarted:
			r.said.note(err.Error())
		}
		r.finished = append(r.finished, script.path)
	}
	if ref := repo.writtenRef(); ref != "" {
		s.Log.Warn("a script has changed a reference in its copy of the repository, which is not kept", "repo", p.Repository, "ref", ref)
		r.said.note("A script has changed " + ref + " in its copy of the repository. That is not kept, unless the script has pushed it.")
	}
	return nil
}

// stopNotice is how long the signal that stops the server may come after the one that has ended its script.
const stopNotice = time.Second

// isStopping reports whether a script may have failed because the server is being stopped. Systemd signals every
// process of a service.
func (s *Server) isStopping(failure *declined) bool {
	if failure.signaled {
		return wake.After(s.stopping, stopNotice) != nil
	}
	return s.stopping.Err() != nil
}

// jobGap is how often the server looks whether a script's background jobs have ended.
const jobGap = 100 * time.Millisecond

// awaitJobs keeps a mirror for what a script has left running in its process group, for up to PostTimeout. It does not
// wait for that.
func (s *Server) awaitJobs(group int, m *cached) {
	if syscall.Kill(-group, 0) != nil {
		return
	}
	s.mirrors.retain(m)
	s.running.Go(func() {
		defer s.mirrors.release(m)
		ctx, cancel := context.WithTimeout(s.ctx, s.PostTimeout)
		defer cancel()
		for wake.After(ctx, jobGap) == nil {
			if syscall.Kill(-group, 0) != nil {
				return
			}
		}
	})
}
