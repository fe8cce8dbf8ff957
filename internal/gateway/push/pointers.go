package push

import (
	"context"
	"crypto/rand"
	"errors"

	"quorate/internal/gateway"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Files is what a push needs of lfs.Service to keep hidden files hidden.
type Files interface {
	HasTable(ctx context.Context, repo string, generation uint64) (bool, error)
	CheckPushed(ctx context.Context, repo string, state *pb.State, held string) error
}

// checkPointers keeps one who is no admin from publishing a hidden file of Git LFS. Only a pack can do that,
// as an object that no visible reference reaches counts as absent. Nodes of release 0.8.0 cannot list a push's pointers.
func (w *write) checkPointers() progress {
	state := w.view.State
	if len(state.GetMeta().GetSettings().GetHiddenFromFetch()) == 0 || w.pack.about == nil || w.table || w.staged || w.Files == nil ||
		w.byAdmin() || w.Rules() < protocol.Level14 {
		return nextStep
	}
	switch has, err := w.Files.HasTable(w.ctx, w.repo, state.Meta.Generation); {
	case errors.Is(err, gateway.ErrNoRepository) && !w.cached: // It is another generation by now.
		return nextAttempt
	case err != nil:
		return w.fail(err)
	case !has:
		return nextStep
	case w.cached:
		return nextAttempt
	}
	err := offloop.Do(func() error {
		ctx, release := context.WithCancel(w.ctx)
		defer release()
		id := rand.Text()
		if err := w.holdUnder(ctx, id); err != nil {
			return err
		}
		return w.Files.CheckPushed(ctx, w.repo, state, id)
	})
	if no, is := errors.AsType[*git.Rejection](err); is {
		return w.refuse(reject(no.Verdict, "", no.Reason), state)
	} else if err != nil {
		return w.fail(err)
	}
	return nextStep
}

func (w *write) byAdmin() bool {
	if w.session != nil {
		return w.session.Admin
	}
	return request.From(w.ctx).ByAdmin
}
