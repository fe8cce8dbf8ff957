package spool

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testSpool(t *testing.T, room int64) *Spool {
	return New(t.TempDir(), time.Minute, func() int64 { return room })
}

func produce(w *Writer, data []byte, err error) {
	for chunk := range slices.Chunk(data, 50_000) {
		_, _ = w.Write(chunk)
	}
	w.End(err)
}

func consume(t *testing.T, r *Reader, pause time.Duration) ([]byte, error) {
	defer r.Close()
	var got []byte
	err := r.Each(t.Context(), make([]byte, 30_000), func(p []byte) error {
		time.Sleep(pause)
		got = append(got, p...)
		return nil
	})
	return got, err
}

func TestReadersOfAnySpeedGetTheWholeAnswerWhateverFits(t *testing.T) {
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	for _, room := range []int64{0, 300_000, 2 << 20} {
		synctest.Test(t, func(t *testing.T) {
			s, began := testSpool(t, room), time.Now()
			first, w := s.Open("repo", Key{1})
			overflowed := false
			w.OnOverflow = func() { overflowed = true }
			for _, pause := range []time.Duration{0, time.Second, time.Hour} {
				r, second := s.Open("repo", Key{1})
				require.Nil(t, second)
				go func() {
					got, err := consume(t, r, pause)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(data, got))
				}()
			}
			first.Close()
			produce(w, data, nil)
			require.Equal(t, room < int64(len(data)), overflowed)
			require.Equal(t, overflowed, time.Since(began) > 0, "a slow reader holds up only a writer that has no room")
			time.Sleep(100 * time.Hour)
			require.Zero(t, s.Bytes())
		})
	}
}

func TestOldestAnswerMakesRoom(t *testing.T) {
	s := testSpool(t, 2<<20)
	kept := func(key byte) bool {
		r, w := s.Open("repo", Key{key})
		defer r.Close()
		if w != nil {
			produce(w, make([]byte, 1<<20), nil)
		}
		require.LessOrEqual(t, s.Bytes(), int64(2<<20))
		return w == nil
	}
	require.Equal(t, []bool{false, false, true, false, true, false}, []bool{kept(1), kept(2), kept(1), kept(3), kept(1), kept(2)})
}

func TestFailedAnswerShowsNothingAndIsNotKept(t *testing.T) {
	s, failure := testSpool(t, 1<<20), errors.New("failed")
	r, w := s.Open("repo", Key{1})
	produce(w, make([]byte, 100_000), failure)
	require.ErrorIs(t, r.Await(t.Context()), failure)
	got, err := consume(t, r, 0)
	require.ErrorIs(t, err, failure)
	require.Empty(t, got)
	require.Zero(t, s.Bytes())
	_, w = s.Open("repo", Key{1})
	require.NotNil(t, w)
}

func TestWriterStopsWithItsLastReader(t *testing.T) {
	s := testSpool(t, 0)
	r, w := s.Open("repo", Key{1})
	go r.Close()
	_, err := w.Write(make([]byte, 100_000))
	require.Error(t, err)
}

func TestAHungDiskHoldsFewWritersAndOtherAnswersPassIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, thaw, data := testSpool(t, 1<<30), make(chan struct{}), make([]byte, 100_000)
		defer close(thaw)
		s.Take = func(uint64) error {
			<-thaw
			return errors.New("the disk has failed")
		}
		var writers atomic.Int32
		for range 500 {
			r, w := s.Open("repo", Key{})
			writers.Add(1)
			go func() {
				defer writers.Add(-1)
				produce(w, data, nil)
			}()
			synctest.Wait()
			r.Close()
		}
		synctest.Wait()
		require.Less(t, writers.Load(), int32(50))

		r, w := s.Open("repo", Key{})
		go produce(w, data, nil)
		got, err := consume(t, r, 0)
		require.NoError(t, err)
		require.Equal(t, data, got)
	})
}
