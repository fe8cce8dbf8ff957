package client

import (
	"context"
	"errors"
	"time"

	"quorate/internal/base/wake"
)

// While a call lasts, its gateway is probed every watchGap, and has watchTimeout to answer.
const watchGap, watchTimeout = 500 * time.Millisecond, 1500 * time.Millisecond

var errHung = errors.New("the gateway has stopped answering")

// UnlessHung runs calls that may rightly take long. It ends them if their gateway stops answering probes and another
// does answer, which later calls then use.
func (c *Client) UnlessHung(ctx context.Context, calls func(context.Context) error) error {
	url, err := c.URL(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for len(c.urls) > 1 && wake.After(ctx, watchGap) == nil {
			probing, stop := context.WithTimeout(ctx, watchTimeout)
			err := c.probe(probing, url+"/healthz")
			if stop(); err == nil || ctx.Err() != nil {
				continue
			}
			if chosen := c.chosen.Load(); chosen != nil && *chosen == url {
				c.chosen.CompareAndSwap(chosen, nil)
			}
			if other, err := c.URL(ctx); err == nil && other != url {
				cancel(errHung)
			}
		}
	}()
	if err = calls(ctx); err != nil && errors.Is(context.Cause(ctx), errHung) {
		return errHung
	}
	return err
}
