package bulk

import (
	"context"
	"io"
)

// sendTo sends the whole answer, following it as it grows.
func (r *reader) sendTo(ctx context.Context, send func([]byte) error) error {
	defer context.AfterFunc(ctx, func() {
		r.cache.mu.Lock()
		defer r.cache.mu.Unlock()
		r.changed.Broadcast()
	})()
	buffer := make([]byte, chunkBytes)
	for {
		n, err := r.read(ctx, buffer)
		if err == io.EOF { //nolint:errorlint // A run that failed may wrap EOF.
			return nil
		}
		if err == nil {
			err = send(buffer[:n])
		}
		if err != nil {
			return err
		}
	}
}

func (r *reader) read(ctx context.Context, p []byte) (n int, err error) {
	r.cache.mu.Lock()
	defer r.cache.mu.Unlock()
	for r.stalled || !r.released || r.offset == r.size {
		switch {
		case r.stalled:
			return 0, errStalled
		case r.err != nil:
			return 0, r.err
		case r.ended:
			return 0, io.EOF
		case ctx.Err() != nil:
			return 0, ctx.Err()
		}
		r.changed.Wait()
	}
	switch inFile := r.offset - headBytes; {
	case inFile < 0:
		n = copy(p, r.head[r.offset:])
	case inFile < r.fileBytes:
		file, left := r.file, r.fileBytes-inFile
		r.cache.mu.Unlock()
		n, err = file.ReadAt(p[:min(int64(len(p)), left)], inFile)
		r.cache.mu.Lock()
		if err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
	default:
		n = copy(p, r.tail[int64(len(r.tail))-(r.size-r.offset):])
	}
	r.offset += int64(n)
	if r.overflowed && r.offset == r.size {
		r.changed.Broadcast()
	}
	return n, err
}

// close stops the run if this was its last reader.
func (r *reader) close() {
	r.cache.mu.Lock()
	defer r.cache.mu.Unlock()
	delete(r.readers, r)
	if len(r.readers) == 0 && !r.ended {
		r.cancel()
		r.unlist()
	}
	r.changed.Broadcast()
	r.tidy()
}
