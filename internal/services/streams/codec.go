package streams

import (
	"fmt"
	"sync"

	"google.golang.org/grpc/mem"
)

// codec stands for the usual one, which refuses names that are not UTF-8 though Git allows them.
// It reuses the memory of chunks: a gigabyte of them would otherwise keep the collector running beside the pushes.
type codec struct{}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(message)
	if !ok {
		return nil, fmt.Errorf("cannot send a %T", v)
	}
	data := chunkPool{}.Get(m.SizeVT())
	if _, err := m.MarshalToSizedBufferVT(*data); err != nil {
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, chunkPool{})}, nil
}

// Unmarshal relies on UnmarshalVT, which copies all that it keeps.
func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(interface{ UnmarshalVT([]byte) error })
	if !ok {
		return fmt.Errorf("cannot receive a %T", v)
	}
	whole := data.MaterializeToBuffer(chunkPool{})
	defer whole.Free()
	return m.UnmarshalVT(whole.ReadOnlyData())
}

// framedChunkBytes holds a message that has one chunk.
const framedChunkBytes = 64 << 10

var framedChunks = sync.Pool{New: func() any { return new(make([]byte, framedChunkBytes)) }}

// chunkPool is a mem.BufferPool that reuses only what is about the size of a chunk.
type chunkPool struct{}

func (chunkPool) Get(length int) *[]byte {
	if length <= framedChunkBytes/4 || length > framedChunkBytes {
		return new(make([]byte, length))
	}
	data := framedChunks.Get().(*[]byte)
	*data = (*data)[:length]
	return data
}

func (chunkPool) Put(data *[]byte) {
	if cap(*data) == framedChunkBytes {
		framedChunks.Put(data)
	}
}
