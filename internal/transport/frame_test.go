package transport

import (
	"bufio"
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/health"
)

func TestSlowEncodingWritesFillerThatTheReaderSkips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wire bytes.Buffer
		m := numbered(1)
		encoded, err := withFiller(&wire, func() ([]byte, error) {
			time.Sleep(10*health.Tick + 1) // A fake clock.
			return queued{message: m, size: m.SizeVT()}.encode()
		})
		require.NoError(t, err)
		require.Equal(t, 10*lengthBytes, wire.Len())
		wire.Write(encoded)
		got, err := readMessage(bufio.NewReader(&wire))
		require.NoError(t, err)
		require.True(t, m.EqualVT(got))
	})
}

// FuzzBatch checks that whatever can be read comes back the same when written.
func FuzzBatch(f *testing.F) {
	encode := func(t testing.TB, h *header, batch []queued) []byte {
		var out bytes.Buffer
		require.NoError(t, writeBatch(&out, h, batch))
		return out.Bytes()
	}
	decode := func(input []byte) (h header, batch []queued, err error) {
		r := bufio.NewReaderSize(bytes.NewReader(input), 2*headerBytes)
		if err := h.read(r); err != nil {
			return h, nil, err
		}
		for range h.messages {
			m, err := readMessage(r)
			if err != nil {
				return h, nil, err
			}
			batch = append(batch, queued{message: m, size: m.SizeVT()})
		}
		return h, batch, nil
	}
	short, long := numbered(1), carrying(2, make([]byte, 200))
	f.Add(encode(f, &header{disk: 1, starts: 2, writes: 3, serving: 4, heard: 5, messages: 2, ping: true},
		[]queued{{message: short, size: short.SizeVT()}, {message: long, size: long.SizeVT()}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		h, batch, err := decode(input)
		if err != nil {
			return
		}
		again, batchAgain, err := decode(encode(t, &h, batch))
		require.NoError(t, err)
		require.Equal(t, h, again)
		for i, q := range batch {
			require.True(t, q.message.EqualVT(batchAgain[i].message))
		}
	})
}

func TestAHeaderCarriesHowBusyItsSenderIsInBitsThatEarlierReleasesIgnore(t *testing.T) {
	const ms = time.Millisecond
	for busy, want := range map[time.Duration]time.Duration{0: 0, 2 * ms: 0, 3 * ms: 4 * ms, 20 * ms: 32 * ms, time.Hour: 256 * ms} {
		sent, got := header{leadsPeak: true}, header{}
		earlier := sent.append(nil)
		sent.report.Busy = busy
		wire := sent.append(nil)
		require.NoError(t, got.read(bufio.NewReader(bytes.NewReader(wire))))
		sent.report.Busy = want
		require.Equal(t, sent, got)
		wire[headerBytes-1] &= 1<<len(sent.bits()) - 1
		require.Equal(t, earlier, wire)
	}
}
