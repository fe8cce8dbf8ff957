package hooks

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"quorate/internal/api/types"
)

// question is the body of a pre-receive call.
type question struct {
	push
	Landing bool   `json:"landing"`
	Token   string `json:"token"`
}

// beforePush runs the pre-receive scripts, and then the update scripts for each reference, until one fails.
func (s *Server) beforePush(ctx context.Context, q question) (status int, text string) {
	ctx, cancel := context.WithTimeout(ctx, s.PreTimeout)
	defer cancel()
	var said output
	err := s.check(ctx, q, &said)
	if err == nil {
		return http.StatusOK, said.String()
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("the hook scripts did not finish within %v", s.PreTimeout)
	}
	s.Log.Info("refused a push", "repo", q.Repository, "pusher", q.Pusher, "reason", err)
	if _, declined := errors.AsType[*declined](err); !declined || said.String() == "" { // A script that says why it declines is enough.
		said.note(err.Error())
	}
	return http.StatusForbidden, said.String()
}

func (s *Server) check(ctx context.Context, q question, said *output) error {
	scripts, err := s.find(q.Repository, preReceive, update)
	if err != nil || len(scripts) == 0 {
		return err
	}
	if q.Token == "" || len(q.Updates) == 0 { // With no token, the scripts would be shown the repository without the push.
		return errors.New("that is no pre-receive call")
	}
	if err := s.pre.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pre.Release(1)
	repo, err := s.fetch(ctx, q.Token, q.Repository, nil)
	if err != nil {
		return fmt.Errorf("the hook server could not read the push: %w", err)
	}
	defer repo.remove()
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
		if err != nil {
			return err
		}
	}
	return nil
}
