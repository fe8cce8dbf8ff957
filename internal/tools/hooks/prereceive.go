package hooks

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth/webhook"
	"quorate/internal/git/stock"
	"quorate/internal/tools/client"
)

// question is the body of a pre-receive call.
type question struct {
	push
	Landing bool   `json:"landing"`
	Token   string `json:"token"`
}

var errFilling = errors.New("the hook server is still copying the repository, so the push could not be checked in time. The copy goes on: push again shortly")

// beforePush runs the pre-receive scripts, and then the update scripts for each reference, until one fails.
// Its own failures are no 4xx, which a write with an Idempotency-Key would get again at each retry.
func (s *Server) beforePush(ctx context.Context, q question, reply http.Header) (status int, text string) {
	ctx, cancel := context.WithTimeout(ctx, s.PreTimeout)
	defer cancel()
	var said output
	err := s.check(ctx, q, reply, &said)
	if err == nil {
		return http.StatusOK, said.String()
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && !errors.Is(err, errFilling) {
		err = fmt.Errorf("the hook scripts did not finish within %v", s.PreTimeout)
	}
	s.Log.Info("refused a push", "repo", q.Repository, "pusher", q.Pusher, "reason", err)
	failure, ran := errors.AsType[*declined](err)
	if !ran || failure.unstarted || said.String() == "" { // A script that says why it declines is enough.
		said.note(err.Error())
	}
	if status := client.Status(err); ran || status == http.StatusConflict || status == http.StatusUnprocessableEntity { // It is invalid, or too large.
		return http.StatusForbidden, said.String()
	}
	reply.Set(webhook.ExplainsHeader, "1")
	return http.StatusServiceUnavailable, said.String()
}

func (s *Server) check(ctx context.Context, q question, reply http.Header, said *output) error {
	if q.Token == "" || len(q.Updates) == 0 {
		return errors.New("that is no pre-receive call")
	}
	from := reader{api: s.Cluster, token: q.Token}
	source, err := from.describe(ctx, q.Repository, types.ShowExcerptSourceParams{})
	if err != nil {
		return fmt.Errorf("the hook server could not read the repository: %w", err)
	}
	homes, err := s.homesOf(ctx, source.Names)
	if err != nil {
		return err
	}
	scripts, err := s.find(homes, preReceive, update)
	if err != nil {
		return err
	}
	after, _ := s.find(s.ofOwner(homes, q.Repository, source.Names), postReceive, postUpdate) // Their run does not depend on this.
	if len(after) > 0 {
		reply.Set(webhook.AfterHeader, "1")
	} else if len(scripts) == 0 {
		return nil
	}
	m, err := s.mirrors.open(source)
	if err != nil {
		return err
	}
	defer s.mirrors.release(m)
	if len(scripts) == 0 {
		// Once a push has forced the old values away, a repository with hidden references serves them only to an admin.
		ctx, cancel := context.WithTimeout(ctx, s.PreTimeout/2)
		defer cancel()
		_, _ = s.mirrors.update(ctx, m, q.Token, nil) // The run after the push tries again.
		return nil
	}
	top, err := os.MkdirTemp(m.top, "push-")
	if err != nil {
		return err
	}
	defer s.mirrors.remove(top)
	repo, err := s.prepare(ctx, top, m, from, source)
	if err != nil {
		return err
	}
	if err := s.requireOldValues(ctx, repo, m, q); err != nil {
		return err
	}
	source.Token = q.Token
	if err := s.furnish(&repo, m.mirror, source, homes); err != nil {
		return err
	}
	err = s.runBefore(ctx, scripts, repo, q, said)
	// A script that ignores a failure of Git passes a push that it could not read.
	if damage := m.check(); damage != nil || !repo.isWhole() {
		return errDamaged
	}
	return err
}

// prepare returns a repository in top that has everything that a held push reaches.
func (s *Server) prepare(ctx context.Context, top string, m *cached, from reader, source types.ExcerptSource) (view, error) {
	if err := s.pre.Acquire(ctx, 1); err != nil {
		return view{}, err
	}
	repo, needs, err := quarantined(ctx, top, m.mirror, from, source)
	if s.pre.Release(1); err != nil {
		return repo, fmt.Errorf("the hook server could not read the push: %w", err)
	}
	// This takes no turn, or the pushes that wait for one large repository's first copy would hold up all others.
	switch gone, err := s.mirrors.update(ctx, m, from.token, needs); {
	case err != nil && ctx.Err() != nil:
		return repo, errFilling
	case err != nil:
		return repo, fmt.Errorf("the hook server could not read the repository: %w", err)
	case len(gone) > 0:
		return repo, fmt.Errorf("the push builds on %s, which has just been removed: try again", gone[0])
	}
	return repo, nil
}

// requireOldValues refuses a push that replaces a value which the server may not read, as that of a hidden reference.
// Git would fail on NEW..OLD, and a script that looks for lost commits would find none.
func (s *Server) requireOldValues(ctx context.Context, repo view, m *cached, q question) error {
	var ids []string
	for _, u := range q.Updates {
		if strings.Trim(u.Old, "0") != "" {
			ids = append(ids, u.Old)
		}
	}
	ids, err := missingFrom(ctx, stock.Git{Dir: repo.dir, Limits: stock.Unknown.Limits()}, ids)
	if err == nil && len(ids) > 0 { // Another push may have forced it away just now.
		ids, err = s.mirrors.update(ctx, m, q.Token, ids)
	}
	if err != nil {
		return fmt.Errorf("the hook server could not read the repository: %w", err)
	} else if len(ids) > 0 {
		return fmt.Errorf("the hook server may not read the old value %s: for a hidden reference, its token needs admin scope over *", ids[0])
	}
	return nil
}

func (s *Server) runBefore(ctx context.Context, scripts []script, repo view, q question, said *output) (err error) {
	if err := s.pre.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pre.Release(1)
	if q.Landing {
		q.Updates = slices.Clone(q.Updates)
		if q.Updates[0].Old, err = repo.baseOf(ctx, q.Updates[0]); err != nil {
			return err
		}
	}
	for _, script := range scripts {
		if script.hook == preReceive {
			err = script.run(ctx, repo, q.push, said)
		}
		for i := 0; script.hook == update && i < len(q.Updates) && err == nil; i++ {
			u := q.Updates[i]
			err = script.run(ctx, repo, q.push, said, types.UnescapeRef(u.Ref), u.Old, *u.New)
		}
		if failure, ran := errors.AsType[*declined](err); ran && failure.signaled && s.stopping.Err() != nil {
			return errors.New("the hook server is stopping: try again")
		} else if err != nil {
			return err
		}
	}
	return nil
}
