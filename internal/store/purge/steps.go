package purge

import (
	"cmp"
	"context"
	"errors"

	"quorate/internal/base/wake"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
)

// Prune takes the first step of a repository's purge, if that is due.
func (p *Purger) Prune(repo string) error {
	purge := p.Of(repo)
	if !purge.GetPrune() {
		return nil
	}
	switch err := p.core.Repack(repo, purge); {
	case err == nil:
		wake.Signal(p.ready)
		return nil
	case p.core.Overtaken(err):
		return maintenance.NotYet(pruneAgainAfter)
	case errors.Is(err, git.ErrDamaged): // Unlike other tasks, a purge is still due after the repair.
		return errors.Join(err, maintenance.NotYet(maintenance.RetryAfter))
	default:
		return err
	}
}

// Watch returns the context of a repack for a purge, which may be nil. It ends as soon as another purge needs the repository.
func (p *Purger) Watch(ctx context.Context, repo string, purge *db.StoredPurge) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.interrupts[repo] = cancel
	if p.due[repo] != purge {
		p.interrupt(repo)
	}
	return ctx, func() {
		cancel(nil)
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.interrupts, repo)
	}
}

// interrupt ends a repository's repack, if one runs. It needs mu.
func (p *Purger) interrupt(repo string) {
	if cancel := p.interrupts[repo]; cancel != nil {
		cancel(maintenance.ErrOvertaken)
	}
}

// Sweep is Core.Sweep, and ends the repack that may be in the way of the next attempt.
func (p *Purger) Sweep(repo string) error {
	p.mu.Lock()
	p.interrupt(repo)
	p.mu.Unlock()
	return p.core.Sweep(repo)
}

// Finish takes the second step of every purge that is ready for it.
// One that fails or must wait stays due, and holds up no other family's.
func (p *Purger) Finish() (failures error) {
	swept := map[string]*db.StoredPurge{}
	for family, due := range p.readyByFamily() {
		links := p.core.Unlink(family, due)
		for repo, purge := range due {
			err := p.core.Tasks.Attempt(Task, repo, func() error {
				return cmp.Or(links, errors.Join(p.Sweep(repo), p.core.DropStaged(repo, purge.TimeMs)))
			})
			if err == nil {
				swept[repo] = purge
			} else if !p.core.Overtaken(err) {
				failures = errors.Join(failures, err)
			}
		}
	}
	return errors.Join(failures, p.erase(swept))
}

func (p *Purger) readyByFamily() map[string]map[string]*db.StoredPurge {
	families := map[string]map[string]*db.StoredPurge{}
	for repo, purge := range p.All() {
		if family := protocol.FamilyOf(repo); !purge.Prune && !p.core.InFlight(repo, purge.TimeMs) {
			if families[family] == nil {
				families[family] = map[string]*db.StoredPurge{}
			}
			families[family][repo] = purge
		}
	}
	return families
}

// erase ends purges whose files are gone.
func (p *Purger) erase(swept map[string]*db.StoredPurge) error {
	if len(swept) == 0 {
		return nil
	}
	if err := p.core.Erase(swept); err != nil {
		return err
	}
	for repo, purge := range swept {
		err := p.core.Write(repo, func(b db.Batch) {
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.due[repo] == purge {
				delete(p.due, repo)
				maintenance.SetWaiting(Task, len(p.due))
				b.Delete(db.NamedKey(db.PurgeKeys, repo))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
