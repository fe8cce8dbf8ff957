package clustermap

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
)

// The tables hold rights, so a gateway does not act on its own copy alone. Invariants:
//   - A change is answered only once a majority of the voters has saved it, none of which has declared another absent.
//   - A copy is confirmed by half of the voters, or by a control that has been verified against a confirmed copy.
//     A node that may have its copy only from an unverified control does not count, unless every voter and control have answered.
//     Nor does one of the nodes that wait after a restart, as any one machine may have been put back.
//     It waits for as long as it has UnreadVoters, too.
//   - A request uses a copy that was confirmed within tablesLease, or else waits while the others are asked.
//     A copy that was read from the saved file has never been confirmed.
//   - If fewer answer, the copy is in doubt, and does only for a stale read.

const (
	// tablesLease is long enough for the nodes to take over from a silent control before any request waits.
	tablesLease = 5 * time.Second
	relayEvery  = time.Second
	// relayGrace is how long the others are waited for once a copy is confirmed, since one of them may know more.
	relayGrace = 100 * time.Millisecond
)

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
}

// InDoubt reports whether the tables may lack a change that was answered, even after Await.
func (r *Relay) InDoubt() bool {
	return r.unconfirmed.Load() && !r.Client.confirmed.within(tablesLease)
}

// Earliest returns a time that has come by every clock that was compared, or zero if none has been.
func (r *Relay) Earliest() time.Time { return r.clock.earliest() }

// Now returns the time by which credentials expire.
func (r *Relay) Now() time.Time {
	now, _ := r.clock.now()
	return now
}

// Run exchanges the tables whenever the watch fails to confirm them, and keeps the voters, until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	go r.keepVoters(ctx)
	for {
		c := r.Client
		if c.synced.Load() == nil || !c.confirmed.within(checkEvery+relayEvery/2) || r.clock.due() {
			r.join()
		}
		if wake.After(ctx, wake.OnBeat(relayEvery)) != nil {
			return
		}
	}
}

// Await returns once the tables are confirmed or in doubt, which is nearly always at once.
func (r *Relay) Await() {
	if r.Client.confirmed.within(tablesLease) {
		return
	}
	loop.Detach()
	if arrived := time.Now(); arrived.Sub(r.join()) >= relayEvery {
		r.join() // That round began too long ago.
	}
}

// join waits for the round in progress or a new one, and returns when that began.
func (r *Relay) join() time.Time {
	began, _, _ := r.rounds.Do("", func() (any, error) {
		began := time.Now()
		confirmed := r.round()
		if confirmed {
			r.Client.confirmed.at.Store(&began)
		}
		r.unconfirmed.Store(!confirmed)
		return began, nil
	})
	return began.(time.Time)
}

// answer is what control or one node said. It is zero if that failed.
type answer struct {
	// Either node or control is set.
	node    string
	control *standing
	// sure says that it counts towards confirming a copy.
	sure bool
	// waits and absent are those of Voter.
	waits  bool
	absent []string
	// clock is zero unless a node told its time.
	clock time.Time
	// hasOurs says that the node has now saved every row of this gateway's.
	hasOurs bool
	// leasesEnd is when the last lease runs out that the node's earlier answers have begun.
	leasesEnd time.Time
}

// tally is the answers to one poll.
type tally struct {
	voters voters
	// sure has the nodes that have answered, and says which of them count towards confirming a copy.
	sure        map[string]bool
	waiting     []string
	control     *standing
	controlSure bool
	// unheard has the voters' disks whose nodes have not answered.
	unheard []protocol.Peer
	clocks  []time.Time
}

func (t *tally) add(a answer) {
	if a.control != nil {
		t.control, t.controlSure = a.control, a.sure
	} else if a.node != "" {
		t.sure[a.node] = a.sure
		t.unheard = slices.DeleteFunc(t.unheard, func(disk protocol.Peer) bool { return disk.Node == a.node })
	}
	if a.waits {
		t.waiting = append(t.waiting, a.node)
	}
	if !a.clock.IsZero() {
		t.clocks = append(t.clocks, a.clock)
	}
}

func (t *tally) heard() bool { return t.control != nil || len(t.sure) > 0 }

// confirms also holds if nobody is left who could know more, as after most disks were emptied or given up.
func (t *tally) confirms() bool {
	tooFewWithout := func(old string) bool {
		return !t.voters.half(func(node string) bool { return t.sure[node] && node != old })
	}
	return t.controlSure || !tooFewWithout("") && !slices.ContainsFunc(t.waiting, tooFewWithout) ||
		len(t.unheard) == 0 && t.control != nil && !t.control.recovering
}

// round reports whether the tables are confirmed as of its start.
func (r *Relay) round() bool {
	ctx, cancel := context.WithTimeout(context.Background(), tablesLease)
	defer cancel()
	t := r.poll(ctx)
	if t.control != nil && (t.confirms() || r.Client.confirmed.within(tablesLease)) {
		r.tryToVerify(*t.control)
	}
	return t.confirms()
}

// poll asks control and the voters at once. Both are asked, as either may have gone back in time. If they know of other voters, it asks those.
func (r *Relay) poll(ctx context.Context) *tally {
	view := r.Client.View()
	t := &tally{voters: view.voters(), sure: map[string]bool{}}
	nodes := t.voters.nodes()
	t.unheard = slices.DeleteFunc(view.Disks(), func(disk protocol.Peer) bool { return !slices.Contains(nodes, disk.Node) })
	answers := make(chan answer, 1+len(nodes))
	go func() { answers <- r.askControl(ctx) }()
	for _, node := range nodes {
		go func() { answers <- r.exchange(ctx, node, &Row{Key: leaseRow}) }()
	}
	t.gather(answers, t.voters.half(r.Up))
	if len(t.clocks) > len(nodes)/2 {
		if r.clock.compare(t.clocks, len(nodes)) {
			theirs, _ := r.clock.now()
			slog.Warn("this machine's clock is wrong, so credentials expire by the nodes' time", "theirs", theirs)
		}
	}
	if !t.controlSure && !t.voters.equal(r.Client.View().voters()) {
		return r.poll(ctx)
	}
	return t
}

// askControl takes in control's tables.
func (r *Relay) askControl(ctx context.Context) answer {
	c := r.Client
	s, err := c.standing(ctx)
	sure := err == nil && s.verified && !c.options.OwnEtcd
	if sure && !s.listed {
		_, err = c.link.Txn(ctx, nil, NoteUnlisted())
	}
	if err == nil { // Last, so that the rows are no older than any of that.
		_, err = c.pull(ctx, valueRows)
	}
	if err != nil {
		return answer{}
	}
	return answer{control: &s, sure: sure}
}

// gather waits for every answer, but the more it has heard, the less long. If enough nodes are up, it gives those all their time.
func (t *tally) gather(answers <-chan answer, enoughAreUp bool) {
	patience := time.NewTimer(tablesLease)
	for range cap(answers) {
		select {
		case a := <-answers:
			t.add(a)
		case <-patience.C:
			return
		}
		if t.confirms() {
			patience.Reset(relayGrace)
		} else if t.heard() && !enoughAreUp {
			patience.Reset(relayEvery)
		}
	}
}

// exchange leaves this gateway and a node each with the newer of their rows.
// If control failed just after a change, the gateway that made it may be the only one to know.
func (r *Relay) exchange(ctx context.Context, node string, question ...*Row) answer {
	heard, theirs := r.askNode(ctx, node, question...)
	if theirs.Row(ClusterRow) == nil { // It has the same, or has not answered.
		return heard
	}
	rows := r.Client.View().valuesUnlike(theirs.Row(sumsRow))
	if rows = slices.DeleteFunc(rows, func(row *Row) bool { return theirs.Like(row).GetVersion() >= row.Version }); len(rows) > 0 {
		later, _ := r.askNode(ctx, node, rows...) // The next round offers them again.
		heard.hasOurs, heard.leasesEnd = later.hasOurs, later.leasesEnd
	}
	return heard
}

// askNode offers a node some rows. It takes in those of the node's that differ, and returns them with its answer.
// The answer's hasOurs is about the rows that the node has.
func (r *Relay) askNode(ctx context.Context, node string, offered ...*Row) (answer, *View) {
	view := r.Client.View()
	data, err := r.Ask(ctx, node, view.values.digest, frame(append(offered, view.sumsOfValues())))
	if err != nil {
		return answer{}, new(View)
	}
	theirs, err := parseSnapshot(data)
	if err != nil {
		r.Client.log.Error("cannot read a node's tables", "node", node, "error", err)
		return answer{}, new(View)
	}
	r.Client.publish(theirs.valuesUnlike(nil)...)
	heard := answer{
		node: node, sure: theirs.Row(unsureRow) == nil, hasOurs: theirs.Row(unsavedRow) == nil, waits: theirs.Row(waitsRow) != nil,
		leasesEnd: time.Now().Add(time.Duration(theirs.Row(leaseRow).GetVersion()) * time.Millisecond),
	}
	for _, row := range theirs.Under(absentRows) {
		heard.absent = append(heard.absent, row.Key[len(absentRows):])
	}
	if row := theirs.Row(clockRow); row != nil {
		heard.clock = time.UnixMilli(int64(row.Version))
	}
	return heard, theirs
}
