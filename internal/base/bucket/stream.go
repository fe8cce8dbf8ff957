package bucket

// This file is for large files that pass through a process which a client is waiting for, and so cannot be spooled first.

import (
	"context"
	"errors"
	"io"
	"path"

	"github.com/minio/minio-go/v7"
)

// streamPartBytes is the size of the parts in which a stream goes to S3, which takes at most 10,000 for a file.
const streamPartBytes = 8 << 20

// MaxStreamBytes is the size of the largest file that Stream takes.
const MaxStreamBytes = 10_000 * streamPartBytes

// Streamer reads and writes files outside any claim.
type Streamer interface {
	// Stream adds or replaces a file as its contents arrive, unless reading them fails. Size is below zero if it is not known.
	Stream(ctx context.Context, key string, contents io.Reader, size int64) error
	// StreamBytes returns the memory that Stream takes.
	StreamBytes(size int64) int64
	// OpenFrom is Open for what follows an offset, which is within the file.
	OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, error)
}

func (f *folder) Stream(ctx context.Context, key string, contents io.Reader, _ int64) error {
	return f.Put(ctx, path.Dir(key), func(w io.Writer) (string, error) {
		_, err := io.Copy(w, contents)
		return path.Base(key), err
	})
}

func (*folder) StreamBytes(int64) int64 { return 96 << 10 }

func (f *folder) OpenFrom(_ context.Context, key string, offset int64) (io.ReadCloser, error) {
	file, err := f.root.Open(key)
	if err != nil {
		return nil, err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *s3) Stream(ctx context.Context, key string, contents io.Reader, size int64) error {
	// For its checksum, each part is read whole before it is sent. So it can also be sent again.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, PartSize: streamPartBytes}
	return s.request(key, func(object string) error {
		_, err := s.client.Client.PutObject(ctx, s.bucket, object, contents, size, options)
		return err
	})
}

func (*s3) StreamBytes(size int64) int64 {
	if size < 0 {
		return streamPartBytes
	}
	return min(size, streamPartBytes)
}

func (s *s3) OpenFrom(ctx context.Context, key string, offset int64) (body io.ReadCloser, _ error) {
	err := s.request(key, func(object string) (err error) {
		var options minio.GetObjectOptions
		if offset > 0 {
			err = options.SetRange(offset, 0)
		}
		if err == nil {
			body, _, _, err = s.client.GetObject(ctx, s.bucket, object, options)
		}
		return err
	})
	return body, err
}
