package streams

import (
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// ChunkBytes leaves room for a chunk's framing within 64 KB of memory.
	ChunkBytes      = 64<<10 - 16
	maxMessageBytes = 256 << 20
)

// Each calls fn for every item of a stream.
func Each[T any](next func() (*T, error), fn func(*T) error) error {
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

// EachChunk calls fn with the data of each streamspb.Chunk of a stream. It uses one buffer for them all.
func EachChunk(stream interface{ RecvMsg(any) error }, fn func(data []byte) error) error {
	var data chunkData
	return Each(func() (*chunkData, error) { return &data, stream.RecvMsg(&data) }, func(*chunkData) error { return fn(data) })
}

// chunkData decodes only the data of a streamspb.Chunk, over that of the last.
type chunkData []byte

func (d *chunkData) UnmarshalVT(encoded []byte) error {
	const dataField = 1
	for *d = (*d)[:0]; len(encoded) > 0; {
		field, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if field == dataField && kind == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			data, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			*d = append((*d)[:0], data...)
		}
		encoded = encoded[size:]
	}
	return nil
}

// ChunkWriter sends what is written to it, one chunk a call.
type ChunkWriter func(data []byte) error

func (send ChunkWriter) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, ChunkBytes) {
		if err := send(data); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// CopyFrom is io.Copy in whole chunks.
func (send ChunkWriter) CopyFrom(r io.Reader) error {
	_, err := io.CopyBuffer(send, struct{ io.Reader }{r}, make([]byte, ChunkBytes))
	return err
}

// ChunkReader reads the chunks that next returns.
type ChunkReader struct {
	next func() ([]byte, error)
	data []byte
	// err is why the stream ended. It comes before whatever the reader made of a pack that was cut short.
	err error
}

// ReadChunks returns a reader of data, and then of the data in each message that recv returns.
func ReadChunks[M interface{ GetData() []byte }](data []byte, recv func() (M, error)) *ChunkReader {
	return &ChunkReader{data: data, next: func() ([]byte, error) {
		message, err := recv()
		return message.GetData(), err
	}}
}

// Fill waits until there is something to read.
func (r *ChunkReader) Fill() error {
	for len(r.data) == 0 && r.err == nil {
		r.data, r.err = r.next()
	}
	return r.err
}

func (r *ChunkReader) Read(p []byte) (int, error) {
	if err := r.Fill(); err != nil {
		return 0, err
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}

// Explain returns why reading failed, given the error of whoever read.
func (r *ChunkReader) Explain(err error) error {
	if err != nil && r.err != nil && !errors.Is(r.err, io.EOF) {
		return r.err
	}
	return err
}
