package bench

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"quorate/internal/tools/bench/report"
)

// cloneFlags has the flag of git clone for each kind of clone.
var cloneFlags = map[string]string{"full": "--no-filter", "blobless": "--filter=blob:none", "shallow": "--depth=1"}

// keepCloning runs each kind of clone again and again, and times those that end before stop is called.
// Git checks that each has all that its references reach.
func (m *Monorepo) keepCloning(ctx context.Context, r *run) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var jobs sync.WaitGroup
	r.clones = make([]report.Clones, len(m.CloneKinds))
	for i, kind := range m.CloneKinds {
		r.clones[i].Kind = kind
		jobs.Go(func() {
			for ctx.Err() == nil {
				began := r.now()
				switch err := m.gitClient(r, i, identity{}, "").cloneOnce(ctx, cloneFlags[kind]); {
				case err == nil:
					r.clones[i].TookMs.Add((r.now() - began).Seconds() * 1000)
				case ctx.Err() == nil:
					r.explain(kind+" clone: "+err.Error(), began)
					sleepUntil(ctx, time.Now().Add(time.Second))
				}
			}
		})
	}
	return func() {
		cancel()
		jobs.Wait()
	}
}

func (b *gitBot) cloneOnce(ctx context.Context, flag string) error {
	dir, err := os.MkdirTemp("", "quorate-clone-")
	if err != nil {
		return err
	}
	_, err = b.command(ctx, "", "clone", "--quiet", "--bare", flag, "--end-of-options", b.url, dir)
	return errors.Join(err, os.RemoveAll(dir))
}
