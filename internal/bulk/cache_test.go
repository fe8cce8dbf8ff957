package bulk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testCache(t *testing.T, maxBytes int64) *cache {
	return newCache(t.TempDir(), maxBytes, func() int64 { return unlimited })
}

func produce(a *answer, data []byte, err error) {
	for chunk := range slices.Chunk(data, 50_000) {
		_, _ = a.Write(chunk)
	}
	a.end(err, true)
}

func consume(t *testing.T, r *reader) ([]byte, error) {
	defer r.close()
	var got []byte
	err := r.sendTo(t.Context(), func(p []byte) error { got = append(got, p...); return nil })
	return got, err
}

func TestReadersGetTheWholeAnswerWhateverFits(t *testing.T) {
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	for _, maxBytes := range []int64{0, 300_000, 2 << 20} {
		synctest.Test(t, func(t *testing.T) {
			c := testCache(t, maxBytes)
			stuck, _ := c.open(repo, cacheKey{})
			for range 3 {
				r, fresh := c.open(repo, cacheKey{})
				require.False(t, fresh)
				go func() {
					got, err := consume(t, r)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(data, got))
				}()
			}
			produce(stuck.answer, data, nil)
			synctest.Wait()
			if _, err := consume(t, stuck); maxBytes < int64(len(data)) {
				require.ErrorIs(t, err, errStalled)
				require.Zero(t, c.bytes)
			} else {
				require.NoError(t, err, "a slow reader holds nobody up")
			}
		})
	}
}

func TestOldestAnswerMakesRoom(t *testing.T) {
	c := testCache(t, 2<<20)
	cached := func(key byte) bool {
		r, fresh := c.open(repo, cacheKey{key})
		defer r.close()
		if fresh {
			produce(r.answer, make([]byte, 1<<20), nil)
		}
		require.LessOrEqual(t, c.bytes, c.maxBytes)
		return !fresh
	}
	require.Equal(t, []bool{false, false, true, false, true, false},
		[]bool{cached(1), cached(2), cached(1), cached(3), cached(1), cached(2)})
}

func TestEarlyFailureShowsNothingAndIsNotKept(t *testing.T) {
	c, failure := testCache(t, 1<<20), errors.New("failed")
	r, _ := c.open(repo, cacheKey{})
	produce(r.answer, []byte("0008NAK\n"), failure)
	got, err := consume(t, r)
	require.ErrorIs(t, err, failure)
	require.Empty(t, got)
	require.Zero(t, c.answers.Len())
}
