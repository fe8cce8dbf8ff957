package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
)

// Contend is many clients in one repository, each on its own branch, with narrow advertisements.
type Contend struct {
	Clients int     `default:"700" help:"Clients, each with a branch."`
	Refs    int     `default:"30000" help:"Other references in the repository."`
	Scale   float64 `help:"Use the monorepo of that scale, in place of a small repository with --refs."`

	repo *repository
}

// Validate reports a setting that makes no sense.
func (c *Contend) Validate() error {
	if c.Clients < 1 || c.Refs < 0 {
		return errors.New("--clients must be positive, and --refs cannot be negative")
	}
	if !(c.Scale >= 0 && c.Scale <= maxScale) {
		return fmt.Errorf("--scale takes a number from 0 to %d", maxScale)
	}
	return nil
}

func (c *Contend) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	if c.Scale > 0 {
		large := &Monorepo{Scale: c.Scale, Shape: shapeAt(c.Scale)}
		if err := large.openAtScale(ctx, r); err != nil {
			return "", "", err
		}
		c.repo, large.repo.mainStays = large.repo, true
		return "contend", c.repo.name, nil
	}
	c.repo, err = r.createOwn(ctx, "contend", "{}", smallShape)
	if err == nil {
		err = r.addRefs(ctx, c.repo, c.Refs)
	}
	c.repo.mainStays = true
	return "contend", c.repo.name, err
}

func (c *Contend) drive(ctx context.Context, r *run) {
	r.closedLoop(ctx, c.Clients, func(client int, rng *rand.Rand) func() bool {
		w := newWriter(client)
		view := r.narrow(c.repo, w.branch, w.tag)
		return func() bool {
			return r.followUp(w.push(r.operation(r.now(), c.repo, view), rng), rng, c.repo, view)
		}
	})
}
