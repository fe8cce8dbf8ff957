package clustermap

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"

	"quorate/internal/consensus/protocol"
	"quorate/internal/loop"
	"quorate/internal/wake"
)

// The tables hold rights, so a gateway does not act on its own copy alone. Invariants:
//   - A copy is confirmed by control, or by at least half of the nodes that were asked.
//     A control that is recovering may have forgotten a change, and does not count. Nor does a node that may have its copy from that control alone.
//   - A request uses a copy that was confirmed within tablesLease, or else waits while the others are asked.
//     A copy that was read from the saved file has never been confirmed.
//   - If fewer answer, the copy is in doubt, and does only for a stale read.
//     The commands that end a recovery cannot wait for nodes that are gone. For those it is enough that control and the nodes that are up have answered.
//   - While a gateway is silent, a change is answered only once too few nodes lack it to confirm a copy.

const (
	// tablesLease is long enough for the nodes to take over from a silent control before any request waits.
	tablesLease = 5 * time.Second
	relayEvery  = time.Second
	// relayNodes is how many nodes are asked at a time.
	relayNodes = 5
	// relayGrace is how long the others are waited for once a copy is confirmed, since one of them may know more.
	relayGrace = 100 * time.Millisecond
	// clockRow is in a node's answer and is never stored. Its version is the node's time in milliseconds.
	clockRow = "clock"
	// unsureRow is in the answer of a node that does not count, and is never stored.
	unsureRow = "unsure"
)

// ErrUnconfirmed says that nobody could be asked whether rights have changed.
var ErrUnconfirmed = errors.New("neither control nor any node answers, so this gateway cannot tell who has access")

// confirmation is when the tables were last known to be current. It counts on the monotonic clock, which nobody sets.
type confirmation struct{ at atomic.Pointer[time.Time] }

func (c *confirmation) within(d time.Duration) bool {
	at := c.at.Load()
	return at != nil && time.Since(*at) < d
}

// extend is for a watch that is still sound. It cannot make up for a lapse, as the rows of that time may still be on their way.
func (c *confirmation) extend(at time.Time) {
	if c.within(tablesLease) {
		c.at.Store(&at)
	}
}

// tables returns the rows of every Table, and a digest of them.
func (v *View) tables() (rows []*Row, digest uint64) {
	for key, row := range v.Under(valueRows) {
		rows, digest = append(rows, row), digest+(xxhash.Sum64String(key)|1)*row.Version
	}
	return rows, digest
}

// Tables takes in the rows that a gateway offers, if any. It returns this process's time and, unless
// the gateway's digest shows that it has the same, the cluster's row and this process's copy of every Table. Self is the node and its disk.
func (c *Client) Tables(self protocol.Peer, theirs uint64, offered []byte) []byte {
	if view, err := parseSnapshot(offered); err == nil {
		rows, _ := view.tables()
		c.publish(rows...)
	}
	answer := []*Row{{Key: clockRow, Version: uint64(time.Now().UnixMilli())}}
	view := c.View()
	// No group moves during a recovery, so a disk that is a member of any is from before it.
	if view.Recovery().GetWaiting() && !view.isMember(self) {
		answer = append(answer, &Row{Key: unsureRow})
	}
	if rows, digest := view.tables(); digest != theirs {
		answer = append(append(answer, &Row{Key: ClusterRow}), rows...)
	}
	return frame(answer)
}

// pull takes in control's rows whose keys start with prefix, and returns the revision at which it read them.
func (c *Client) pull(ctx context.Context, prefix string, filters ...etcd.OpOption) (revision int64, _ error) {
	found, revision, err := c.link.Get(ctx, etcd.OpGet(RowKeys+ClusterRow), etcd.OpGet(RowKeys+prefix, append(filters, etcd.WithPrefix())...))
	if err != nil {
		return 0, err
	}
	cluster, err := parseRow(found[0])
	if err != nil || cluster.GetCluster().GetId() != c.View().Cluster().GetId() {
		return 0, errors.Join(ErrUnavailable, errors.New("it does not have this cluster's data"))
	}
	rows, err := parseRows(found[1])
	c.publish(rows...)
	return revision, err
}

// Relay keeps a gateway's tables current where its watch on control does not: at a start,
// after a pause, and while control is out of reach. So an outage of control stops nothing.
type Relay struct {
	Client *Client
	// Ask calls Tables on a node.
	Ask func(ctx context.Context, node string, digest uint64, offered []byte) ([]byte, error)
	// Up reports whether a node is answering heartbeats.
	Up func(node string) bool

	rounds singleflight.Group
	clock  clock
	// unconfirmed says that the last round did not confirm the tables.
	unconfirmed atomic.Bool
	// provisional says that it would have, had the unsure counted.
	provisional atomic.Bool
}

// Provisional reports whether tables that are in doubt have all that a recovering control and the nodes that are up know.
func (r *Relay) Provisional() bool { return r.provisional.Load() }

// InDoubt reports whether the tables may lack a change that was answered, even after Await.
func (r *Relay) InDoubt() bool {
	return r.unconfirmed.Load() && !r.Client.confirmed.within(tablesLease)
}

// Now returns the time by which credentials expire.
func (r *Relay) Now() time.Time {
	now, _ := r.clock.now()
	return now
}

// Run exchanges the tables whenever the watch fails to confirm them, until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	for {
		c := r.Client
		if c.synced.Load() == nil || !c.confirmed.within(checkEvery+relayEvery/2) || r.clock.due() {
			_, _ = r.join() // A request that needs the answer asks again.
		}
		if wake.After(ctx, wake.OnBeat(relayEvery)) != nil {
			return
		}
	}
}

// Await returns once the tables are fit to decide a request, which is nearly always at once.
func (r *Relay) Await() error {
	if r.Client.confirmed.within(tablesLease) {
		return nil
	}
	loop.Detach()
	for arrived := time.Now(); ; {
		if began, err := r.join(); arrived.Sub(began) < relayEvery {
			return err
		}
	}
}

// join waits for the round in progress or a new one, and returns when that began.
func (r *Relay) join() (time.Time, error) {
	began, err, _ := r.rounds.Do("", func() (any, error) {
		began := time.Now()
		confirmed, provisional, err := r.round()
		if confirmed {
			r.Client.confirmed.at.Store(&began)
		}
		r.provisional.Store(provisional)
		r.unconfirmed.Store(!confirmed)
		return began, err
	})
	return began.(time.Time), err
}

// answer is what control or one node said in a round.
type answer struct {
	// weight is the number of nodes that it counts for, which is zero if it failed.
	weight int
	// unsure says that it comes from a recovering control, or may have.
	unsure bool
	// clock is zero unless a node told its time.
	clock time.Time
	// hasOurs says that the node now has every row of this gateway's.
	hasOurs bool
}

// confirmingNodes returns how many nodes confirm a copy, in a cluster of that many. Half do, since a change reaches more than the other half.
func confirmingNodes(all int) int { return max(1, (min(all, relayNodes)+1)/2) }

// round asks control and some nodes at once. Both are asked, as either may have gone back in time.
func (r *Relay) round() (confirmed, provisional bool, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), tablesLease)
	defer cancel()
	nodes, up := r.choose()
	enough := confirmingNodes(len(nodes))
	answers := make(chan answer, 1+len(nodes))
	go func() { answers <- r.askControl(ctx, enough, up) }()
	for _, node := range nodes {
		go func() { answers <- r.exchange(ctx, node) }()
	}
	heard, sure, clocks := gather(answers, enough, up)
	if len(clocks) > len(nodes)/2 {
		r.clock.compare(clocks)
	}
	if heard == 0 {
		return false, false, ErrUnconfirmed
	}
	return sure >= enough, heard >= enough, nil
}

// askControl takes in control's tables. One that is recovering leaves room for the answer of each node that is up, and of at least one with data.
func (r *Relay) askControl(ctx context.Context, enough, up int) answer {
	recovering, offered, err := r.Client.Recovering(ctx) // First, as the rows come back before the recovery says so.
	if err == nil {
		_, err = r.Client.pull(ctx, valueRows)
	}
	switch {
	case err != nil:
		return answer{}
	case !recovering:
		return answer{weight: enough}
	case !offered:
		up = max(up, 1)
	}
	return answer{weight: max(enough-up, 0), unsure: true}
}

// gather waits for every answer, but the more it has heard, the less long. If enough nodes are up, it gives those all their time.
func gather(answers <-chan answer, enough, up int) (heard, sure int, clocks []time.Time) {
	patience := time.NewTimer(tablesLease)
	for range cap(answers) {
		select {
		case a := <-answers:
			heard += a.weight
			if !a.unsure {
				sure += a.weight
			}
			if !a.clock.IsZero() {
				clocks = append(clocks, a.clock)
			}
		case <-patience.C:
			return heard, sure, clocks
		}
		if sure >= enough {
			patience.Reset(relayGrace)
		} else if heard > 0 && up < enough {
			patience.Reset(relayEvery)
		}
	}
	return heard, sure, clocks
}

// choose draws the nodes to ask, from those that are up if there are enough. It also counts those.
func (r *Relay) choose() (chosen []string, answering int) {
	var up, down []string
	nodes := r.Client.View().Nodes()
	for _, i := range rand.Perm(len(nodes)) {
		if name := nodes[i].Info.Name; r.Up(name) {
			up = append(up, name)
		} else {
			down = append(down, name)
		}
	}
	return append(up, down...)[:min(len(nodes), relayNodes)], len(up)
}

// exchange leaves this gateway and a node each with the newer of their rows.
// If control failed just after a change, the gateway that made it may be the only one to know.
func (r *Relay) exchange(ctx context.Context, node string) answer {
	_, digest := r.Client.View().tables()
	data, err := r.Ask(ctx, node, digest, nil)
	if err != nil {
		return answer{}
	}
	heard := answer{weight: 1, hasOurs: true}
	if len(data) == 0 { // An earlier version says nothing if it has the same.
		return heard
	}
	theirs, err := parseSnapshot(data)
	if err != nil {
		r.Client.log.Error("cannot read a node's tables", "node", node, "error", err)
		return answer{}
	}
	heard.unsure = theirs.Row(unsureRow) != nil
	if row := theirs.Row(clockRow); row != nil {
		heard.clock = time.UnixMilli(int64(row.Version))
	}
	rows, _ := theirs.tables()
	_, view := r.Client.publish(rows...)
	rows, digest = view.tables()
	rows = slices.DeleteFunc(rows, func(row *Row) bool { return theirs.Like(row).GetVersion() >= row.Version })
	if len(rows) > 0 && theirs.Row(ClusterRow) != nil {
		_, err = r.Ask(ctx, node, digest, frame(rows)) // The next round offers them again.
		heard.hasOurs = err == nil
	}
	return heard
}
