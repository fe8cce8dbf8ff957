package clustermap

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	etcd "go.etcd.io/etcd/client/v3"
)

// maxValueBytes keeps what every process caches small.
const maxValueBytes = 16 << 10

// Table is a map, stored as JSON, that every process caches. No row is ever deleted, but by a floor. Reading it never blocks.
// A change returns once it and all earlier ones are in force at every gateway, or else auth.ErrNotEverywhere.
type Table[T any] struct {
	client *Client
	name   string
	prefix string
	cached atomic.Pointer[tree[tableKey, *T]]
	// subscribers is guarded by the client's publishing.
	subscribers []func(keys []string)
}

type tableKey string

func (k tableKey) less(other tableKey) bool { return k < other }

// NewTable returns the table with a name, which has no slash.
func NewTable[T any](c *Client, name string) *Table[T] {
	t := &Table[T]{client: c, name: name, prefix: valueRows + name + "/"}
	c.OnChange(func(change Change) {
		if t.cached.Load() == nil {
			t.cached.Store(&tree[tableKey, *T]{})
			change.values = slices.Collect(maps.Keys(c.borrowedIn(c.View(), t.prefix)))
			for _, row := range c.View().Under(t.prefix) {
				change.values = append(change.values, row.Key)
			}
		}
		t.decode(change.values)
	})
	return t
}

// decode takes in the rows with some keys, and looks at no others. It gives the zero value to a row that cannot be read,
// and to one that an earlier release deleted.
func (t *Table[T]) decode(changed []string) {
	var values tree[tableKey, *T]
	var keys []string
	for _, full := range changed {
		key, own := strings.CutPrefix(full, t.prefix)
		if !own {
			continue
		}
		if keys = append(keys, key); len(keys) == 1 {
			values = t.cached.Load().copy()
		}
		row, value := t.client.shown(full), new(T)
		if row == nil {
			values.delete(tableKey(key))
			continue
		}
		if err := json.Unmarshal(row.Value, value); err != nil && len(row.Value) > 0 {
			t.client.log.Error("cannot read a row", "key", row.Key, "error", err)
			value = new(T)
		}
		values.set(tableKey(key), value)
	}
	if len(keys) > 0 {
		t.cached.Store(&values)
		for _, fn := range t.subscribers {
			fn(keys)
		}
	}
}

// OnChange calls fn at once with every key, and then after each change with the keys that it concerns. It must not block.
func (t *Table[T]) OnChange(fn func(keys []string)) {
	t.client.publishing.Lock()
	defer t.client.publishing.Unlock()
	t.subscribers = append(t.subscribers, fn)
	fn(slices.Collect(maps.Keys(t.All())))
}

// Get returns one value.
func (t *Table[T]) Get(key string) (value T, found bool) {
	if stored := t.cached.Load().get(tableKey(key)); stored != nil {
		return *stored, true
	}
	return value, false
}

// Under yields the values whose keys start with prefix, in order.
func (t *Table[T]) Under(prefix string) iter.Seq2[string, T] {
	return func(yield func(string, T) bool) {
		for key, value := range t.cached.Load().from(tableKey(prefix)) {
			if !strings.HasPrefix(string(key), prefix) || !yield(string(key), *value) {
				return
			}
		}
	}
}

// Before returns the last key that sorts before another, or nothing.
func (t *Table[T]) Before(key string) string { return string(t.cached.Load().before(tableKey(key))) }

// Len returns the number of rows.
func (t *Table[T]) Len() int { return t.cached.Load().len() }

// All returns a copy of the table.
func (t *Table[T]) All() map[string]T { return maps.Collect(t.Under("")) }

// Refresh returns once Get shows control's present values of the keys that start with prefix.
func (t *Table[T]) Refresh(ctx context.Context, prefix string) error {
	if _, err := t.client.sync(ctx); err != nil {
		return err
	}
	_, err := t.client.pull(ctx, t.prefix+prefix)
	return err
}

// Add stores the values whose keys are new. Such a row has one version for good, so copies of it merge by union.
func (t *Table[T]) Add(ctx context.Context, values map[string]T) error {
	return t.write(ctx, func(view *View) ([]*Row, []etcd.Cmp, error) {
		rows, err := t.newRows(view, values)
		return rows, nil, err
	})
}

// Extend is Add for the values that next makes of those under prefix. It calls next again if another write there came first.
func (t *Table[T]) Extend(ctx context.Context, prefix string, next func() (map[string]T, error)) error {
	return t.write(ctx, func(view *View) ([]*Row, []etcd.Cmp, error) {
		revision, err := t.client.pull(ctx, t.prefix+prefix)
		if err != nil {
			return nil, nil, err
		}
		values, err := next()
		if err != nil {
			return nil, nil, err
		}
		rows, err := t.newRows(view, values)
		return rows, []etcd.Cmp{etcd.Compare(etcd.ModRevision(RowKeys+t.prefix+prefix), "<", revision+1).WithPrefix()}, err
	})
}

func (t *Table[T]) newRows(view *View, values map[string]T) (rows []*Row, _ error) {
	for key, value := range values {
		data, err := encodeValue(key, value)
		if err != nil {
			return nil, err
		}
		if view.Row(t.prefix+key) == nil && !view.isDropped(t.prefix+key) {
			rows = append(rows, &Row{Key: t.prefix + key, Version: 1, Value: data})
		}
	}
	return rows, nil
}

func encodeValue[T any](key string, value T) ([]byte, error) {
	data, err := json.Marshal(value)
	if len(key)+len(data) > maxValueBytes {
		return nil, fmt.Errorf("%w: a row may take at most %d bytes", ErrRefused, maxValueBytes)
	}
	return data, err
}

// Put stores a value.
func (t *Table[T]) Put(ctx context.Context, key string, value T) error {
	return t.Update(ctx, key, func(T, bool) (T, error) { return value, nil })
}

// Update stores what change makes of the present value. It may call change again, if another write came first.
func (t *Table[T]) Update(ctx context.Context, key string, change func(value T, found bool) (T, error)) error {
	return t.UpdateIf(ctx, nil, key, change)
}

// UpdateIf is Update under a condition, which may be nil.
func (t *Table[T]) UpdateIf(ctx context.Context, condition Condition, key string, change func(value T, found bool) (T, error)) error {
	return t.write(ctx, condition.guard(func(view *View) ([]*Row, []etcd.Cmp, error) {
		old, value := view.Row(t.prefix+key), *new(T)
		found := json.Unmarshal(old.GetValue(), &value) == nil
		value, err := change(value, found)
		row := Revise(t.prefix+key, old)
		if err == nil {
			row.Value, err = encodeValue(key, value)
		}
		return []*Row{row}, nil, err
	}))
}

// Note is Update for a row that no right depends on. It does not wait for the other gateways.
func (t *Table[T]) Note(ctx context.Context, key string, change func(T) T) error {
	return t.store(ctx, func(view *View) (_ []*Row, _ []etcd.Cmp, err error) {
		old, value := view.Row(t.prefix+key), *new(T)
		_ = json.Unmarshal(old.GetValue(), &value) // A row that is missing has the zero value.
		row := Revise(t.prefix+key, old)
		row.Value, err = encodeValue(key, change(value))
		return []*Row{row}, nil, err
	})
}

// guard adds a condition, which may be nil, to a write.
func (c Condition) guard(propose func(*View) ([]*Row, []etcd.Cmp, error)) func(*View) ([]*Row, []etcd.Cmp, error) {
	if c == nil {
		return propose
	}
	return func(view *View) ([]*Row, []etcd.Cmp, error) {
		holds, err := c(view)
		if err != nil {
			return nil, nil, err
		}
		rows, conditions, err := propose(view)
		return rows, append(conditions, holds), err
	}
}

// TableRow returns one row of a Table, or nil.
func (v *View) TableRow(table, key string) *Row { return v.Row(valueRows + table + "/" + key) }

// Copy stores those of another cluster's values whose keys are new. It does not wait for the other gateways.
func (t *Table[T]) Copy(ctx context.Context, values map[string]T) error {
	return t.store(ctx, func(view *View) ([]*Row, []etcd.Cmp, error) {
		rows, err := t.newRows(view, values)
		return rows, nil, err
	})
}

// write is store behind the client's fence, and returns once the rows are in force at every gateway.
func (t *Table[T]) write(ctx context.Context, propose func(*View) ([]*Row, []etcd.Cmp, error)) error {
	write := func(condition Condition) error {
		if err := t.store(ctx, condition.guard(propose)); err != nil {
			return err
		}
		if r := t.client.relay.Load(); r != nil && holdsRights(t.name) {
			r.tellGroups(ctx)
		}
		return t.client.announce(ctx)
	}
	if fence := t.client.fence.Load(); fence != nil {
		return (*fence)(ctx, t.name, write)
	}
	return write(nil)
}

// store stores the rows that propose makes of a view, if its conditions hold and control has what the view has in their places.
func (t *Table[T]) store(ctx context.Context, propose func(*View) ([]*Row, []etcd.Cmp, error)) error {
	c := t.client
	if _, err := c.sync(ctx); err != nil {
		return err
	}
	for view := c.View(); ; { // The cached rows are nearly always control's.
		rows, conditions, err := propose(view)
		if err != nil {
			return err
		}
		n, err := c.link.Swap(ctx, view, rows, conditions...)
		if n == len(rows) {
			c.publish(rows...)
			return nil
		}
		if err == nil {
			view, err = c.Fresh(ctx)
		}
		if err != nil {
			return err
		}
	}
}
