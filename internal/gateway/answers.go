package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/base/cache"
	"quorate/internal/gateway/flight"
	"quorate/internal/gateway/refs"
	gitfetch "quorate/internal/git/fetch"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

const (
	// answersLast is how long an answer is given again. Those who fetch a push, such as its CI jobs, mostly come together.
	answersLast = 10 * time.Second
	// maxAnswerBytes bounds a request or an answer that is kept.
	maxAnswerBytes = WriteBytes
	answerShards   = 8
)

// Answers keeps the rounds that have lately ended in a small pack, or in the request for a larger one. An equal round on the same state asks no node.
// It is safe for concurrent use. A nil one keeps nothing.
//
// Invariant: a kept pack holds only what the references of its state reach. So neither a prune
// in progress nor the end of protocol.ReadersGrace could make a replica at that state refuse it.
type Answers struct {
	ring   *cache.Ring
	asking flight.Group[answerKey, *pb.Reading]
	// used says that an answer was kept since the last ageing, and ageing that another is due.
	used, ageing atomic.Bool
}

// NewAnswers returns a cache of maxBytes.
func NewAnswers(maxBytes int64) *Answers {
	return &Answers{ring: cache.NewRing(maxBytes, answerShards)}
}

// answerKey names a fetch of one state of a repository. It is zero for a fetch that is not kept.
type answerKey [sha256.Size]byte

func (a *Answers) keyOf(repo string, state *pb.State, fetch *pb.Fetch) answerKey {
	size := fetch.SizeVT()
	if a == nil || size > maxAnswerBytes {
		return answerKey{}
	}
	text := append(append(append(make([]byte, 0, 1<<10), repo...), 0), state.Id...)
	text = slices.Grow(text, size)[:len(text)+size]
	_, _ = fetch.MarshalToSizedBufferVT(text) // It has room.
	return sha256.Sum256(text)
}

// share answers a fetch of a view with a kept answer, or with that of an equal fetch that is on its way. Otherwise it asks.
// A push's CI jobs come all at once, so most of them find nothing kept yet.
func (a *Answers) share(ctx context.Context, repo string, view *refs.View, fetch *pb.Fetch, ask func(context.Context) (*pb.Reading, error)) (*pb.Reading, error) {
	key := a.keyOf(repo, view.State, fetch)
	if key == (answerKey{}) {
		return ask(ctx)
	}
	if fetched := a.find(key); fetched != nil {
		return &pb.Reading{State: view.State, Fetched: fetched}, nil
	}
	return a.asking.ShareOwn(ctx, key, func(ctx context.Context) (*pb.Reading, error) {
		reading, err := ask(ctx)
		if err == nil {
			a.keep(key, view, fetch, reading)
		}
		return reading, err
	})
}

// find returns nil if it has no answer.
func (a *Answers) find(key answerKey) *pb.Fetched {
	keptAt, encoded, found := a.ring.Get(key[:])
	if !found || time.Since(start)-time.Duration(keptAt) > answersLast {
		return nil
	}
	fetched := &pb.Fetched{}
	_ = fetched.UnmarshalVT(encoded) // Keep made it.
	repeatedAnswers.Inc()
	return fetched
}

// keep takes a replica's answer to the fetch of a view that key names.
func (a *Answers) keep(key answerKey, view *refs.View, fetch *pb.Fetch, reading *pb.Reading) {
	fetched := reading.Fetched
	if fetched == nil || !wire.HasPack(fetched) || fetched.SizeVT() > maxAnswerBytes || !bytes.Equal(reading.State.Id, view.State.Id) ||
		len(gitfetch.Unshallowed(fetch)) > 0 || !view.HasValues(fetch.Wants) {
		return
	}
	buffer := WriteBuffers.Get().(*[WriteBytes]byte)
	defer WriteBuffers.Put(buffer)
	size, _ := fetched.MarshalToVT(buffer[:]) // It has room.
	a.ring.Add(key[:], uint64(time.Since(start)), buffer[:size])
	if !a.used.Load() && !a.used.Swap(true) && !a.ageing.Swap(true) {
		time.AfterFunc(answersLast, a.age)
	}
}

// age gives back the memory of old answers. It comes to rest once there are none.
func (a *Answers) age() {
	used := a.used.Swap(false)
	a.ring.Age()
	if a.ageing.Store(false); (used || a.used.Load()) && !a.ageing.Swap(true) {
		time.AfterFunc(answersLast, a.age)
	}
}
