package control

import (
	"context"
	"errors"
)

// ErrRefused starts the error of an operator's request that is mistaken or unsafe.
var ErrRefused = errors.New("refused")

// edit changes one row, and takes the result into the view.
func (c *Client) edit(ctx context.Context, key string, change func(old, next *Row) error) error {
	if _, err := c.sync(ctx); err != nil {
		return err
	}
	row, err := c.link.edit(ctx, key, change)
	if err == nil {
		c.publish(row)
	}
	return err
}
