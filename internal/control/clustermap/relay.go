package clustermap

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/wake"
)

const (
	relayEvery   = time.Second
	relayTimeout = 5 * time.Second
)

// tables returns the rows of every Table, and a digest of them.
func (v *View) tables() (rows []*Row, digest uint64) {
	for key, row := range v.Under(valueRows) {
		rows, digest = append(rows, row), digest+(xxhash.Sum64String(key)|1)*row.Version
	}
	return rows, digest
}

// Tables returns this process's copy of every Table, or nothing if the asker's digest shows that it has the same.
func (c *Client) Tables(theirs uint64) []byte {
	if rows, digest := c.View().tables(); digest != theirs && len(rows) > 0 {
		return frame(rows)
	}
	return nil
}

// FollowNodes keeps the tables current while this process cannot reach control, until ctx ends.
// Ask calls Tables on a node. So a revocation reaches a gateway that is cut off from control,
// and an outage of control still stops nothing.
func (c *Client) FollowNodes(ctx context.Context, ask func(ctx context.Context, node string, digest uint64) ([]byte, error)) {
	for wake.After(ctx, relayEvery) == nil {
		if c.synced.Load() != nil {
			continue
		}
		nodes := c.View().Nodes()
		if len(nodes) == 0 {
			continue
		}
		// A node that is down, or cut off as well, costs only one turn.
		_, digest := c.View().tables()
		attempt, cancel := context.WithTimeout(ctx, relayTimeout)
		data, err := ask(attempt, nodes[rand.N(len(nodes))].Info.Name, digest)
		cancel()
		if err != nil || len(data) == 0 {
			continue
		}
		theirs, err := parseSnapshot(data)
		if err != nil {
			c.log.Error("cannot read a node's tables", "error", err)
			continue
		}
		rows, _ := theirs.tables()
		c.publish(rows...)
	}
}
