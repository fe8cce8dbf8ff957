package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// On the wire, each side sends a hello and then batches. A batch is a header
// and its messages, each after its length. Numbers are little-endian.
var order = binary.LittleEndian

// hello opens a connection. Its layout is the same in every wire version, but version 1 ends before the oldest.
type hello struct {
	versions protocol.Versions
	session  uint64
}

func (h hello) write(w io.Writer) error {
	return binary.Write(w, order, [...]uint64{h.versions.Newest, h.session, h.versions.Oldest})
}

func readHello(r io.Reader) (hello, error) {
	var start [2]uint64
	err := binary.Read(r, order, &start)
	h := hello{versions: protocol.Versions{Oldest: start[0], Newest: start[0]}, session: start[1]}
	if err == nil && h.versions.Newest > 1 {
		err = binary.Read(r, order, &h.versions.Oldest)
	}
	return h, err
}

const (
	headerBytes = 11*8 + 4 + 1
	lengthBytes = 4
	// chunkBytes is how much of a batch is gathered for one write.
	chunkBytes = 256 << 10
	// A message of slowBytes can take long to encode. Meanwhile its sender writes
	// filler, in place of a length, so as not to seem silent.
	slowBytes = 4 << 20
	filler    = 1<<32 - 1
)

type header struct {
	// The sender's watermark.
	disk, starts, writes uint64
	// As in peer.
	serving, heard uint64
	// stamp is the sender's clock when the batch became due. Unless it is zero, echo is
	// a stamp of the receiver's, which the sender had held for that long by then.
	stamp, echo, held time.Duration
	report            health.Report
	messages          uint32
	// ping asks for a batch in return.
	ping bool
	// afterOutage says that the sender has dropped messages since its last batch.
	afterOutage bool
	// leadsPeak is the sender's loop.LeadsPeak.
	leadsPeak bool
}

// bits lists those of a header's last byte, the lowest first. Each release ignores those that it does not know.
func (h *header) bits() [5]*bool {
	return [...]*bool{&h.ping, &h.report.Repairing, &h.afterOutage, &h.report.CutOff, &h.leadsPeak}
}

// The three highest bits of that byte have report.Busy, rounded up: none, 4 ms, 8 ms and so on to 256 ms. Release 0.8.0 says none.
const (
	busyShift, mostBusyCode = 5, 7
	leastBusy               = 2 * time.Millisecond
)

func busyCode(busy time.Duration) (code byte) {
	for code < mostBusyCode && busy > leastBusy<<code {
		code++
	}
	return code
}

func busyOf(code byte) time.Duration {
	if code == 0 {
		return 0
	}
	return leastBusy << code
}

func (h *header) counts() [5]*uint64 {
	return [...]*uint64{&h.disk, &h.starts, &h.writes, &h.serving, &h.heard}
}

func (h *header) times() [6]*time.Duration {
	return [...]*time.Duration{&h.stamp, &h.echo, &h.held, &h.report.Backlog, &h.report.SyncDelay, &h.report.PeerRoundTrip}
}

func (h *header) append(b []byte) []byte {
	for _, n := range h.counts() {
		b = order.AppendUint64(b, *n)
	}
	for _, d := range h.times() {
		b = order.AppendUint64(b, uint64(*d))
	}
	bits := busyCode(h.report.Busy) << busyShift
	for i, set := range h.bits() {
		if *set {
			bits |= 1 << i
		}
	}
	return append(order.AppendUint32(b, h.messages), bits)
}

func (h *header) read(r *bufio.Reader) error {
	b, err := r.Peek(headerBytes)
	if err != nil {
		return err
	}
	for _, n := range h.counts() {
		*n, b = order.Uint64(b), b[8:]
	}
	for _, d := range h.times() {
		*d, b = time.Duration(order.Uint64(b)), b[8:]
	}
	h.messages, h.report.Busy = order.Uint32(b), busyOf(b[4]>>busyShift)
	for i, set := range h.bits() {
		*set = b[4]&(1<<i) != 0
	}
	_, err = r.Discard(headerBytes)
	return err
}

// buffers are shared, so that an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func recycle(b *[]byte) {
	if cap(*b) <= 4*protocol.MaxInlinePackBytes {
		buffers.Put(b)
	}
}

func writeBatch(w io.Writer, h *header, batch []queued) error {
	buffer := buffers.Get().(*[]byte)
	defer recycle(buffer)
	b := h.append((*buffer)[:0])
	for _, q := range batch {
		slow := q.size >= slowBytes
		if slow || len(b) >= chunkBytes {
			if err := write(w, b); err != nil {
				return err
			}
			b = b[:0]
		}
		var err error
		if slow {
			b, err = withFiller(w, q.encode)
		} else {
			b, err = q.append(b)
		}
		if err != nil {
			return err
		}
	}
	*buffer = b
	return write(w, b)
}

// quietMark sets the field quiet of the message that it follows, as protobuf merges two encodings in a row.
var quietMark, _ = (&pb.Message{Quiet: true}).MarshalVT() // It cannot fail.

// tellsOfLoad reports whether m says if its repository is quiet. That word goes from a gateway to the coordinator and the
// replicas, and never back, or the nodes could keep each other believing it.
func tellsOfLoad(m *pb.Message) bool {
	return m.From == pb.Role_CLIENT || m.From == pb.Role_COORDINATOR && m.To == pb.Role_REPLICA
}

func (q queued) length() int {
	if q.quiet {
		return q.size + len(quietMark)
	}
	return q.size
}

func (q queued) append(b []byte) ([]byte, error) {
	b = order.AppendUint32(b, uint32(q.length()))
	b = slices.Grow(b, q.size)[:len(b)+q.size]
	_, err := q.message.MarshalToSizedBufferVT(b)
	if q.quiet {
		b = append(b, quietMark...)
	}
	return b, err
}

func (q queued) encode() ([]byte, error) { return q.append(nil) }

// withFiller writes filler to w until encode returns.
func withFiller(w io.Writer, encode func() ([]byte, error)) ([]byte, error) {
	var b []byte
	done := make(chan error, 1)
	go func() {
		var err error
		b, err = encode()
		done <- err
	}()
	for {
		loop.Detach()
		select {
		case err := <-done:
			return b, err
		case <-time.After(health.Tick):
			if err := write(w, order.AppendUint32(nil, filler)); err != nil {
				return nil, err
			}
		}
	}
}

func write(w io.Writer, b []byte) error {
	n, err := w.Write(b)
	sentBytes.Add(float64(n))
	return err
}

// readMessage returns a message that shares no memory with r.
func readMessage(r *bufio.Reader) (*pb.Message, error) {
	b, err := r.Peek(lengthBytes)
	for err == nil && order.Uint32(b) == filler {
		_, _ = r.Discard(lengthBytes) // It is in the buffer.
		b, err = r.Peek(lengthBytes)
	}
	if err != nil {
		return nil, err
	}
	length := order.Uint32(b)
	if length > MaxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes is over the limit", length)
	}
	size := lengthBytes + int(length)
	if size <= r.Size() {
		b, err = r.Peek(size)
		if err == nil {
			_, err = r.Discard(size)
		}
	} else {
		buffer := buffers.Get().(*[]byte)
		defer recycle(buffer)
		*buffer = slices.Grow((*buffer)[:0], size)
		b = (*buffer)[:size]
		_, err = io.ReadFull(r, b)
	}
	if err != nil {
		return nil, err
	}
	if size > longBytes {
		loop.Detach()
	}
	m := new(pb.Message)
	return m, m.UnmarshalVT(b[lengthBytes:])
}
