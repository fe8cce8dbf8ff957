package bulk

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/replica"
)

const (
	// chunkBytes leaves room for a chunk's framing within 64 KB of memory.
	chunkBytes      = 64<<10 - 16
	maxMessageBytes = 256 << 20
)

// typed lists the errors that keep their identity across a stream.
var typed = map[codes.Code]error{
	codes.ResourceExhausted:  ErrBusy,
	codes.FailedPrecondition: ErrGeneration,
	codes.NotFound:           replica.ErrNoPack,
}

func toStatus(err error) error {
	for code, kind := range typed {
		if errors.Is(err, kind) {
			return status.Error(code, kind.Error())
		}
	}
	return err
}

func fromStatus(err error) error {
	s, ok := status.FromError(err)
	if !ok {
		return err
	}
	if kind := typed[s.Code()]; kind != nil && kind.Error() == s.Message() {
		return kind
	}
	return errors.New(s.Message())
}

// unavailable sums up why each node failed.
func unavailable(failures []error) error {
	all := errors.Join(failures...)
	if errors.Is(all, ErrBusy) {
		return ErrBusy
	}
	return fmt.Errorf("%w: %v", ErrUnavailable, failures)
}

// each calls fn for every item of a stream.
func each[T any](next func() (*T, error), fn func(*T) error) error {
	for {
		item, err := next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = fn(item)
		}
		if err != nil {
			return err
		}
	}
}

// chunkWriter sends what is written to it, one chunk a call.
type chunkWriter func(data []byte) error

func (send chunkWriter) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, chunkBytes) {
		if err := send(data); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// copyFrom is io.Copy in whole chunks.
func (send chunkWriter) copyFrom(r io.Reader) error {
	_, err := io.CopyBuffer(send, struct{ io.Reader }{r}, make([]byte, chunkBytes))
	return err
}

// chunkReader reads the chunks that next returns.
type chunkReader struct {
	next func() ([]byte, error)
	data []byte
	// err is why the stream ended. It comes before whatever the reader made of a pack that was cut short.
	err error
}

func readChunks(stream grpc.ServerStreamingClient[bulkpb.Chunk]) *chunkReader {
	return &chunkReader{next: func() ([]byte, error) {
		chunk, err := stream.Recv()
		return chunk.GetData(), err
	}}
}

// fill waits until there is something to read.
func (r *chunkReader) fill() error {
	for len(r.data) == 0 && r.err == nil {
		r.data, r.err = r.next()
	}
	return r.err
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if err := r.fill(); err != nil {
		return 0, err
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}

// explain returns why reading failed, given the error of whoever read.
func (r *chunkReader) explain(err error) error {
	if err != nil && r.err != nil && !errors.Is(r.err, io.EOF) {
		return r.err
	}
	return err
}
