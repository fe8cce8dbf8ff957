package clustermap

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"

	etcd "go.etcd.io/etcd/client/v3"
)

// KeepCopy keeps a second copy of the view in a file, until stop is called. A node has one beside its data, so that the map of
// where that data belongs is lost only together with it. The file may be as old as the disk, which does no harm: only those of
// its rows that are newer than the view's are taken in, and they are offered to control before the node's next report.
// The client must be Ready. The copy is written behind the view, as a stalled data disk must not hold that up.
func (c *Client) KeepCopy(path string) (stop func()) {
	if err := c.takeCopy(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("ignoring the data folder's copy of the map", "file", path, "error", err)
	}
	file, changed := savedFile{path: path}, &rowQueue{wake: make(chan struct{}, 1)}
	c.copied.Store(changed)
	ctx, cancel := context.WithCancel(context.Background())
	var saving sync.WaitGroup
	saving.Go(func() {
		err := file.save(c.View(), nil)
		for ended, warned := false, false; !ended; {
			if err != nil && !warned {
				c.log.Warn("cannot copy the map to the data folder", "error", err)
			}
			ended, warned = ctx.Err() != nil, err != nil
			if rows := changed.take(ctx); len(rows) > 0 || err != nil {
				err = file.save(c.View(), rows)
			}
		}
	})
	return func() {
		c.copied.Store(nil)
		cancel()
		saving.Wait()
	}
}

func (c *Client) takeCopy(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	copied, err := parseSnapshot(data)
	if err != nil {
		return err
	}
	if copied.Cluster().GetId() != c.View().Cluster().Id {
		return errors.New("it belongs to another cluster")
	}
	if before, after := c.publish(copied.newerThan(c.View())...); before != after {
		// A comparison in progress may have begun without these rows.
		c.syncing <- struct{}{}
		c.synced.Store(nil)
		<-c.syncing
	}
	return nil
}

// offeredKey names the planner's term in which a recovering control last got a data folder's copy of the map.
const offeredKey = "/quorate/offered"

// NoteOffered is for a node that cannot serve yet, and so cannot tell a gateway its tables. It returns the term that it has noted, which the next call takes.
func (c *Client) NoteOffered(ctx context.Context, noted string) string {
	at, err := c.sync(ctx)
	if err != nil || at.Term == noted || !c.View().Recovery().GetWaiting() {
		return noted
	}
	if _, err = c.Fresh(ctx); err == nil {
		_, err = c.link.Txn(ctx, nil, etcd.OpPut(offeredKey, at.Term))
	}
	if err != nil {
		return noted
	}
	return at.Term
}

// Recovering reports whether control waits to hear from every node, and whether one that cannot serve yet has called NoteOffered.
func (c *Client) Recovering(ctx context.Context) (waiting, offered bool, _ error) {
	found, _, err := c.link.Get(ctx, etcd.OpGet(RowKeys+RecoveryRow), etcd.OpGet(TermKey), etcd.OpGet(offeredKey))
	if err != nil {
		return false, false, err
	}
	row, err := parseRow(found[0])
	term, _ := First(found[1])
	noted, at := First(found[2])
	waiting = row.GetRecovery().GetWaiting()
	return waiting, waiting && at != 0 && bytes.Equal(noted, term), err
}
