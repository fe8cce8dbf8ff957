package intake

import (
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

const (
	pieceBytes = 256 << 10
	// maxPieces bounds what waits to be hashed. One blob is hashed by one core, so only blobs smaller than all these are hashed side by side.
	maxPieces = 32
	// maxLanes hash faster than one core inflates.
	maxLanes = 4
	// blobCostBytes is what a blob costs to hash besides its bytes.
	blobCostBytes = 128
)

// piece is the next bytes of a lane, in which its blobs lie end to end.
type piece struct {
	data []byte
	// begun has the blobs that begin in data.
	begun []blob
}

type blob struct {
	item int32
	size uint64
	id   git.ID
}

var pieces = sync.Pool{New: func() any { return &piece{data: make([]byte, 0, pieceBytes)} }}

// blobHasher hashes the blobs that are written to it on other cores, and enters their ids in job.blobIDs.
// It is for one goroutine, which must call wait.
type blobHasher struct {
	job   *job
	lanes []chan *piece
	// open is being filled for the lane, which has been given laneBytes since its turn began.
	open      *piece
	lane      int
	laneBytes uint64
	// room has a token for each piece in a lane.
	room    chan struct{}
	workers errgroup.Group
}

func newBlobHasher(j *job) *blobHasher {
	lanes := make([]chan *piece, min(maxLanes, (runtime.GOMAXPROCS(0)+1)/2))
	return &blobHasher{job: j, lanes: lanes, open: pieces.Get().(*piece), room: make(chan struct{}, maxPieces)}
}

// begin announces the blob whose bytes are written next.
func (h *blobHasher) begin(item int32, size uint64) {
	if h.laneBytes >= pieceBytes/2 {
		h.send()
		h.lane, h.laneBytes = (h.lane+1)%len(h.lanes), 0
	}
	h.open.begun = append(h.open.begun, blob{item: item, size: size})
	h.laneBytes += size + blobCostBytes
}

func (h *blobHasher) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(h.open.data) == pieceBytes {
			h.send()
		}
		n := min(len(rest), pieceBytes-len(h.open.data))
		h.open.data, rest = append(h.open.data, rest[:n]...), rest[n:]
	}
	return len(p), jobs.Yield(h.job.ctx) // A few bytes of a pack may stand for many megabytes.
}

func (h *blobHasher) send() {
	if h.lanes[h.lane] == nil {
		queue := make(chan *piece, maxPieces)
		h.lanes[h.lane] = queue
		h.workers.Go(func() error { return h.work(queue) })
	}
	h.room <- struct{}{}
	h.lanes[h.lane] <- h.open
	h.open = pieces.Get().(*piece)
}

// wait returns once all that was written is hashed.
func (h *blobHasher) wait() (err error) {
	h.send()
	pieces.Put(h.open)
	for _, queue := range h.lanes {
		if queue != nil {
			close(queue)
		}
	}
	return h.workers.Wait()
}

func (h *blobHasher) work(queue <-chan *piece) (err error) {
	defer jobs.Join(h.job.ctx)()
	l := lane{job: h.job}
	for p := range queue {
		if err == nil {
			err = l.hash(p)
		}
		p.data, p.begun = p.data[:0], p.begun[:0]
		pieces.Put(p)
		<-h.room
	}
	return err
}

// lane hashes one blob after another.
type lane struct {
	job *job
	// hasher is nil between blobs. Otherwise current's size is what is yet to come of it.
	hasher  *git.Hasher
	current blob
	done    []blob
}

func (l *lane) hash(p *piece) (err error) {
	for data, begun := p.data, p.begun; l.hasher != nil || len(begun) > 0; {
		if l.hasher == nil {
			l.current, begun = begun[0], begun[1:]
			l.hasher = l.job.format.NewHasher(git.Blob, l.current.size)
		}
		n := min(l.current.size, uint64(len(data)))
		l.hasher.Write(data[:n])
		if data, l.current.size = data[n:], l.current.size-n; l.current.size > 0 {
			break
		}
		if l.current.id, err = l.hasher.Finish(); err != nil {
			return err
		}
		l.hasher, l.done = nil, append(l.done, l.current)
	}
	if err := l.enter(); err != nil {
		return err
	}
	return jobs.Yield(l.job.ctx)
}

func (l *lane) enter() (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	l.job.mu.Lock()
	defer l.job.mu.Unlock()
	for _, b := range l.done {
		l.job.blobIDs.Set(int(b.item), b.id)
	}
	l.done = l.done[:0]
	return nil
}
