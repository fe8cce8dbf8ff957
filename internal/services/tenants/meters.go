package tenants

// Each process posts its running totals to control under its own name, and after a restart goes on from its last post.
// A post replaces the one before, so one that is repeated counts nothing twice, and a process that is down still counts.
// It also keeps them in its state folder, every second. So neither a restart while control is away loses them, nor control's loss of its data.
// A process that is killed loses its last second.

import (
	"context"
	"encoding/json"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
)

const (
	metersBoard, metersFile = "meters", "meters.json"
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

// furthest is for two readings of the same meters.
func (t Totals) furthest(o Totals) Totals {
	return Totals{max(t.Pushes, o.Pushes), max(t.BytesIn, o.BytesIn), max(t.BytesOut, o.BytesOut), max(t.Nanoseconds, o.Nanoseconds)}
}

// totalsIn returns a post's totals by their tenants' ids.
func totalsIn(post []byte) (totals map[string]Totals) {
	_ = json.Unmarshal(post, &totals) // A process that has never posted has none.
	return totals
}

// StartPosting posts the meters of the process with a name, until stop is called and once more then. It does nothing while there is no tenant.
func (r *Registry) StartPosting(name, stateFolder string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.keepPosting(ctx, name, filepath.Join(stateFolder, metersFile))
	}()
	return func() {
		cancel()
		select {
		case <-ended:
		case <-time.After(2 * clustermap.AttemptTimeout): // The state folder's disk hangs.
		}
	}
}

func (r *Registry) keepPosting(ctx context.Context, name, file string) {
	p := poster{Registry: r, name: name, book: openBook(file)}
	var saving sync.WaitGroup
	saving.Go(func() { // A post may wait long for control.
		for r.awaitAny(ctx) == nil && wake.After(ctx, wake.OnBeat(leastPostGap)) == nil {
			p.book.save(r.All())
		}
	})
	for gap := leastPostGap; r.awaitAny(ctx) == nil && wake.After(ctx, wake.OnBeat(gap)) == nil; {
		gap = leastPostGap + time.Duration(len(r.control.View().Disks()))*postGapPerNode + time.Duration(p.post(ctx))*postGapPerByte
	}
	saving.Wait()
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), clustermap.AttemptTimeout)
	defer cancel()
	p.book.save(r.All())
	p.post(last)
}

func (r *Registry) awaitAny(ctx context.Context) error {
	return r.control.Await(ctx, func(*clustermap.View) bool { return r.Present() != nil })
}

type poster struct {
	*Registry
	name     string
	book     *book
	posted   map[string]Totals
	postedAt time.Time
}

// post returns the size of what it has posted, if anything. After a failure the next post has all the same.
func (p *poster) post(ctx context.Context) (bytes int) {
	if p.Present() == nil {
		return 0
	}
	if !p.book.hasLastPost() {
		last, err := p.control.ReadPost(ctx, metersBoard, p.name)
		if err != nil {
			return 0
		}
		p.book.takeLastPost(totalsIn(last))
	}
	totals := p.book.toPost(p.All())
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
