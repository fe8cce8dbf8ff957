package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/protocol/pb"
)

func TestAPollKeepsOnePackHoweverManyReplicasAnswer(t *testing.T) {
	const packBytes = 1 << 20
	held := NewMemoryBudget(admission.LimitToFit(3*packBytes + 1<<10)).For("app")
	kept := newPolled(&held)
	answer := func(current bool, made string, fill byte) ([]byte, error) {
		reading, err := kept.read(current, func(take func(int64) error) (*pb.Reading, error) {
			r := &pb.Reading{Browsed: &pb.Browsed{Made: []byte(made), Pack: bytes.Repeat([]byte{fill}, packBytes)}}
			return r, take(int64(r.SizeVT()))
		})
		return reading.Browsed.Pack, err
	}
	for _, made := range []string{"first", "after the source has moved"} {
		kept.discard()
		_, err := answer(false, made, 'x')
		require.NoError(t, err)
		for _, fill := range []byte("abcd") {
			pack, err := answer(true, made, fill)
			require.NoError(t, err)
			require.EqualValues(t, 'a', pack[0], "it is the first current replica's")
		}
	}
	_, err := answer(true, "another", 'e')
	require.NoError(t, err)
	_, err = answer(true, "a third", 'f')
	require.ErrorIs(t, err, ErrOverLimit)
}
