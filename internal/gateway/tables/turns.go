package tables

// A write of a table is a compare-and-swap that takes several round trips. A gateway that has steady work begins its next write as
// soon as one has won, so one that is further from the nodes would lose every race. It therefore asks for a turn on a board in control,
// and the busy one holds back until that is over. Nothing depends on this but speed: without control the gateways only race.

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/base/wake"
)

const (
	turnBoard = "table-turns"
	// turnSlots is how many posts the board has. Tables that share one only delay each other's turns.
	turnSlots = 64
	// A gateway asks once it has lost races for turnGap. One that writes more often than that looks at the board each turnGap.
	turnGap = 300 * time.Millisecond
	// turnTime is the longest that a gateway holds back for one request, which may be that of a gateway that has died.
	turnTime = 2 * time.Second
)

// Board is a clustermap.Client.
type Board interface {
	Post(ctx context.Context, board, key string, value []byte) error
	ReadPost(ctx context.Context, board, key string) ([]byte, error)
}

// slot is a gateway's view of one post.
type slot struct {
	mu            sync.Mutex
	wrote, looked time.Time
	looking       bool
	// served is the last request that needs no turn from this gateway, as it is its own or has had one.
	served string
	// While over is open, writes of the table that yieldFor names wait.
	yieldFor string
	over     chan struct{}
}

// turnOf returns what a request for a table starts with, and where it is posted.
func (ts *Tables) turnOf(t Table) (name, key string, _ *slot) {
	sum := xxhash.Sum64String(t.Repo + " " + t.Ref)
	return fmt.Sprintf("%x ", sum), fmt.Sprint(sum % turnSlots), &ts.slots[sum%turnSlots]
}

// giveTurn comes before a write, and waits while another gateway has its turn. It never waits for control.
func (ts *Tables) giveTurn(t Table) {
	name, key, s := ts.turnOf(t)
	s.mu.Lock()
	if ts.Board != nil && !s.looking && time.Since(s.wrote) < turnGap && time.Since(s.looked) > turnGap {
		s.looking = true
		go ts.look(name, key, s)
	}
	yields, over := s.yieldFor == name, s.over
	s.mu.Unlock()
	if yields {
		<-over
	}
}

// noteWrite follows a write.
func (ts *Tables) noteWrite(t Table) {
	_, _, s := ts.turnOf(t)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wrote = time.Now()
}

func (ts *Tables) look(name, key string, s *slot) {
	ctx, cancel := context.WithTimeout(context.Background(), turnTime)
	defer cancel()
	read := func() string {
		post, _ := ts.Board.ReadPost(ctx, turnBoard, key) // What cannot be read asks for nothing.
		return string(post)
	}
	asked, over := read(), make(chan struct{})
	defer close(over)
	s.mu.Lock()
	defer s.mu.Unlock()
	if strings.HasPrefix(asked, name) && asked != s.served {
		s.served, s.yieldFor, s.over = asked, name, over
		s.mu.Unlock()
		for waits := true; waits; {
			waits = wake.After(ctx, turnGap/10) == nil && read() == asked
		}
		s.mu.Lock()
	}
	s.yieldFor, s.looking, s.looked = "", false, time.Now()
}

// askForTurn asks the other gateways to hold back, until end is called.
func (ts *Tables) askForTurn(t Table) (end func()) {
	if ts.Board == nil {
		return func() {}
	}
	name, key, s := ts.turnOf(t)
	request, ended := name+rand.Text(), make(chan struct{})
	s.mu.Lock()
	s.served = request
	s.mu.Unlock()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*turnTime)
		defer cancel()
		if ts.Board.Post(ctx, turnBoard, key, []byte(request)) != nil {
			return
		}
		<-ended
		if post, _ := ts.Board.ReadPost(ctx, turnBoard, key); string(post) == request {
			_ = ts.Board.Post(ctx, turnBoard, key, nil) // Otherwise each gateway holds back for it once.
		}
	}()
	return func() { close(ended) }
}
