package clustermap

import (
	"context"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"
)

// A follower's gateway takes its primary's rows into memory first, so that an outage of its own control stops no read.
// A borrowed row counts only while the row that it stands in for is unchanged, so it never undoes a later write.

// borrowedRow is shown by the tables in place of over, which is nil for a new key.
type borrowedRow struct{ row, over *Row }

// borrowedIn returns the borrowed rows that count in a view, of those whose keys start with prefix.
func (c *Client) borrowedIn(view *View, prefix string) map[string]borrowedRow {
	counting := map[string]borrowedRow{}
	if all := c.borrowed.Load(); all != nil {
		for key, b := range *all {
			if strings.HasPrefix(key, prefix) && view.Row(key).EqualVT(b.over) && !view.isDropped(key) {
				counting[key] = b
			}
		}
	}
	return counting
}

// shown returns the row that the tables show under a key: a borrowed one that counts, or else the view's, which may be nil.
func (c *Client) shown(key string) *Row {
	row := c.View().Row(key)
	if all := c.borrowed.Load(); all != nil {
		if b, found := (*all)[key]; found && row.EqualVT(b.over) && !c.View().isDropped(key) {
			return b.row
		}
	}
	return row
}

// droppedBy returns the keys of the rows, borrowed or not, that the tables show now and that are under the floor of the next view.
func (c *Client) droppedBy(next *View) (keys []string) {
	view := c.View()
	if view == nil || view.values.floor == next.values.floor {
		return nil
	}
	for _, row := range view.rowsUnder(next.values.floor) {
		keys = append(keys, row.Key)
	}
	for key := range c.borrowedIn(view, revokedRows) {
		if next.isDropped(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Borrow has this process use another cluster's values at once, but for keys whose rows have changed since a view. It needs no control.
func (t *Table[T]) Borrow(since *View, values map[string]T) error {
	c := t.client
	c.publishing.Lock()
	defer c.publishing.Unlock()
	all, change := c.borrowedIn(c.View(), ""), Change{Other: true}
	for key, value := range values {
		data, err := encodeValue(key, value)
		if err != nil {
			return err
		}
		all[t.prefix+key] = borrowedRow{&Row{Key: t.prefix + key, Value: data}, since.Row(t.prefix + key)}
		change.values = append(change.values, t.prefix+key)
	}
	c.borrowed.Store(&all)
	for _, fn := range c.subscribers {
		fn(change)
	}
	return nil
}

// HasBorrowed reports whether some table may have values for StoreBorrowed.
func (c *Client) HasBorrowed() bool {
	all := c.borrowed.Load()
	return all != nil && len(*all) > 0
}

// StoreBorrowed writes the borrowed values to control. It does not wait for the other gateways.
func (t *Table[T]) StoreBorrowed(ctx context.Context) (err error) {
	c := t.client
	if len(c.borrowedIn(c.View(), t.prefix)) > 0 {
		err = t.store(ctx, func(view *View) (rows []*Row, _ []etcd.Cmp, _ error) {
			for key, b := range c.borrowedIn(view, t.prefix) {
				row := Revise(key, b.over)
				row.Value, rows = b.row.Value, append(rows, row)
			}
			return rows, nil, nil
		})
	}
	c.publishing.Lock()
	defer c.publishing.Unlock()
	c.borrowed.Store(new(c.borrowedIn(c.View(), "")))
	return err
}
