package smart

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"
)

const (
	// maxGrowBytes bounds the memory that is taken on the word of a server.
	maxGrowBytes = 64 << 20
	// A buffer of largeBytes belongs to a session only from when an answer needs it. If hundreds that
	// wait for a turn kept theirs, the generator would hold gigabytes, and stall on fresh pages.
	largeBytes = 256 << 10
)

var (
	largeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	inflaters    = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

// readBody replaces what into holds by the inflated body.
func readBody(response *http.Response, into *bytes.Buffer) error {
	if response.Header.Get("Content-Encoding") != "gzip" {
		return fill(into, response.Body, response.ContentLength)
	}
	var packed bytes.Buffer
	defer release(&packed)
	if err := fill(&packed, response.Body, response.ContentLength); err != nil {
		return err
	}
	whole := packed.Bytes()
	inflater := inflaters.Get().(*gzip.Reader)
	defer inflaters.Put(inflater)
	if err := inflater.Reset(&packed); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(whole[len(whole)-4:]) // A gzip member ends with its text's length.
	return fill(into, inflater, int64(size))
}

// fill reads all of from, which is expected to be that long. A buffer that grew by itself would double.
func fill(into *bytes.Buffer, from io.Reader, expectedBytes int64) error {
	size := int(min(expectedBytes, maxGrowBytes)) + bytes.MinRead
	if size >= largeBytes && into.Cap() < largeBytes {
		*into = *largeBuffers.Get().(*bytes.Buffer)
	}
	into.Reset()
	if size > into.Cap() {
		*into = *bytes.NewBuffer(make([]byte, 0, size+size/16))
	}
	_, err := into.ReadFrom(from)
	return err
}

// release takes a buffer's memory for others, if it is large.
func release(buffer *bytes.Buffer) {
	if buffer.Cap() >= largeBytes {
		largeBuffers.Put(new(*buffer))
		*buffer = bytes.Buffer{}
	}
}
