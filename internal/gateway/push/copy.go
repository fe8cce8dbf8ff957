package push

import (
	"context"
	"io"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/protocol/pb"
)

// Copy submits a follower's own write to a repository that is at a position. Its pack, if from is not nil, has passed the primary's limits and webhooks.
func (svc *Service) Copy(ctx context.Context, repo string, position uint64, push *pb.Push, from io.Reader, memory *admission.Budget) router.Answer {
	push.Rules, push.TimeMs = intake.Trusted.CloneVT(), svc.nowMs()
	push.Rules.Version = svc.Rules()
	p := pack{copied: true}
	defer p.discard()
	if from != nil {
		s := &gateway.Session{Ctx: ctx, Repo: repo, Memory: memory.For(repo), Conn: packConn{from: from}}
		defer s.Memory.Release()
		if err := svc.receivePack(s, git.Format(push.Meta.Format).Size(), &p, nil); err != nil {
			return router.Answer{Status: router.Refused, Err: err}
		}
	}
	if push.Pack = p.about; p.about.GetStaged() {
		if err := svc.stage(ctx, repo, position, push, &p); err != nil {
			return failed(err)
		}
	}
	answer := svc.Repos.Cluster.Push(repo, push, p.inline)
	if outcomeOf(answer) == request.OK {
		packBytes.Add(float64(p.about.GetSize()))
	}
	return answer
}

// packConn is a connection that is only read.
type packConn struct {
	gateway.Conn
	from io.Reader
}

func (c packConn) Read(p []byte) (int, error) { return c.from.Read(p) }
