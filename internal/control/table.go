package control

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
)

// maxValueBytes keeps what every process caches small.
const maxValueBytes = 16 << 10

// Table names a small map, stored as JSON, that every process caches. Its name has no slash.
type Table[T any] struct{ Name string }

func (t Table[T]) prefix() string { return valueRows + t.Name + "/" }

// Put stores a value. When it returns, this client's watchers have seen it.
func (t Table[T]) Put(ctx context.Context, c *Client, key string, value T) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if len(key)+len(data) > maxValueBytes {
		return fmt.Errorf("an item of %s may take at most %d bytes", t.Name, maxValueBytes)
	}
	return c.edit(ctx, t.prefix()+key, func(_, next *Row) error {
		next.Value = data
		return nil
	})
}

// Delete removes a value, if there is one.
func (t Table[T]) Delete(ctx context.Context, c *Client, key string) error {
	return c.edit(ctx, t.prefix()+key, func(_, _ *Row) error { return nil })
}

// All decodes the cached table. A hot path keeps what Watch gives it instead.
func (t Table[T]) All(c *Client) map[string]T {
	values := map[string]T{}
	for key, row := range c.View().under(t.prefix()) {
		if len(row.Value) == 0 {
			continue
		}
		var value T
		if err := json.Unmarshal(row.Value, &value); err != nil {
			c.log.Error("cannot read an item", "table", t.Name, "key", key, "error", err)
			continue
		}
		values[key] = value
	}
	return values
}

// Watch calls fn with the whole table, now and after each change. Fn may keep it, and must not block.
func (t Table[T]) Watch(c *Client, fn func(map[string]T)) {
	var seen map[string]*Row
	c.OnChange(func(change Change) {
		if !change.Other {
			return
		}
		if rows := maps.Collect(c.View().under(t.prefix())); seen == nil || !maps.Equal(rows, seen) {
			seen = rows
			fn(t.All(c))
		}
	})
}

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
