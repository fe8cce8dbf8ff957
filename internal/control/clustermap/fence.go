package clustermap

import (
	"context"
	"encoding/json"

	etcd "go.etcd.io/etcd/client/v3"
)

// Fence runs around each Add, Extend, Put and Update of a client's tables. It calls write, with a condition or nil, or else refuses.
type Fence func(ctx context.Context, table string, write func(Condition) error) error

// Condition refuses a write in a view, or else says what control must still have for the write to apply.
type Condition func(*View) (etcd.Cmp, error)

// FenceTables sets the client's one fence.
func (c *Client) FenceTables(fence Fence) { c.fence.Store(&fence) }

// While returns the condition that check accepts a key's value at the moment of the write. An absent key has the zero value.
func (t *Table[T]) While(key string, check func(T) error) Condition {
	return func(view *View) (etcd.Cmp, error) {
		row, value := view.Row(t.prefix+key), *new(T)
		if row != nil {
			if err := json.Unmarshal(row.Value, &value); err != nil {
				return etcd.Cmp{}, err
			}
		}
		return Holds(t.prefix+key, row), check(value)
	}
}
