package tenants

// Each process posts its running totals to control under its own name, and after a restart goes on from its last post.
// A post replaces the one before, so one that is repeated counts nothing twice, and a process that is down still counts.
// A process that is killed loses what it had not posted.

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"quorate/internal/base/tenant"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/process/telemetry"
)

const (
	metersBoard = "meters"
	// Posts are leastPostGap apart, and further for each node of the cluster and each byte. So control takes about
	// 20 posts a second from any fleet, and 10 KB a second from any process.
	leastPostGap, postGapPerNode, postGapPerByte = time.Second, 50 * time.Millisecond, 100 * time.Microsecond
	// repostEvery gives the totals back to a control that has lost them.
	repostEvery = 10 * time.Minute
)

// Totals is what a tenant has used since it was set.
type Totals struct {
	Pushes      uint64 `json:"p,omitempty"`
	BytesIn     uint64 `json:"i,omitempty"`
	BytesOut    uint64 `json:"o,omitempty"`
	Nanoseconds uint64 `json:"t,omitempty"`
}

func (t Totals) plus(more Totals) Totals {
	return Totals{t.Pushes + more.Pushes, t.BytesIn + more.BytesIn, t.BytesOut + more.BytesOut, t.Nanoseconds + more.Nanoseconds}
}

// totalsIn returns a post's totals by their tenants' ids.
func totalsIn(post []byte) (totals map[string]Totals) {
	_ = json.Unmarshal(post, &totals) // A process that has never posted has none.
	return totals
}

// StartPosting posts the meters of the process with a name, until stop is called and once more then. It does nothing while there is no tenant.
func (r *Registry) StartPosting(name string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var posting sync.WaitGroup
	posting.Go(func() { r.keepPosting(ctx, name) })
	return func() {
		cancel()
		posting.Wait()
	}
}

func (r *Registry) keepPosting(ctx context.Context, name string) {
	p := poster{Registry: r, name: name}
	for gap := leastPostGap; r.awaitAny(ctx) == nil && wake.After(ctx, wake.OnBeat(gap)) == nil; {
		gap = leastPostGap + time.Duration(len(r.control.View().Disks()))*postGapPerNode + time.Duration(p.post(ctx))*postGapPerByte
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), clustermap.AttemptTimeout)
	defer cancel()
	p.post(last)
}

func (r *Registry) awaitAny(ctx context.Context) error {
	return r.control.Await(ctx, func(*clustermap.View) bool { return r.Present() != nil })
}

type poster struct {
	*Registry
	name string
	// earlier has the totals of the process's earlier runs. It is nil until they have been read.
	earlier, posted map[string]Totals
	postedAt        time.Time
	// used is the process's processor time at the last try.
	used time.Duration
}

// post returns the size of what it has posted, if anything. After a failure the next post has all the same.
func (p *poster) post(ctx context.Context) (bytes int) {
	if p.Present() == nil {
		return 0
	}
	used := telemetry.ProcessorTime()
	tenant.Settle(used - p.used)
	if p.used = used; p.earlier == nil {
		last, err := p.control.ReadPost(ctx, metersBoard, p.name)
		if err != nil {
			return 0
		}
		p.earlier = map[string]Totals{}
		maps.Copy(p.earlier, totalsIn(last))
	}
	totals := map[string]Totals{}
	for _, t := range p.All() {
		m := t.meter
		if sum := p.earlier[t.ID].plus(Totals{m.Pushes.Load(), m.BytesIn.Load(), m.BytesOut.Load(), m.Nanoseconds.Load()}); sum != (Totals{}) {
			totals[t.ID] = sum
		}
	}
	if len(totals) == 0 || maps.Equal(totals, p.posted) && time.Since(p.postedAt) < repostEvery {
		return 0
	}
	text, _ := json.Marshal(totals) // Numbers always encode.
	if p.control.Post(ctx, metersBoard, p.name, text) == nil {
		p.posted, p.postedAt = totals, time.Now()
	}
	return len(text)
}

// Totals adds up what all processes have posted, by their tenants' ids.
func (r *Registry) Totals(ctx context.Context) (map[string]Totals, error) {
	posts, err := r.control.Board(ctx, metersBoard, nil)
	sums := map[string]Totals{}
	for _, post := range posts {
		for id, totals := range totalsIn(post.Value) {
			sums[id] = sums[id].plus(totals)
		}
	}
	return sums, err
}
