package bucket

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// singlePutBytes is the size above which a new file is sent in parts, each of which is retried alone.
const singlePutBytes = 64 << 20

// errUnexplained is a 404 without S3's words for a missing key, which the client supplies itself. A proxy with no route answers so.
var errUnexplained = errors.New("the answer is 404, but does not say that the file is missing")

// s3 is a Bucket under a path of an S3 bucket. It relies on reads and listings that show every finished write, and on conditional writes.
type s3 struct {
	client       minio.Core
	bucket, path string
	lease        *lease
	// seen is set in the view of a claim. It has the ETag of each file that the view has opened or written.
	seen *sync.Map
}

func parseURL(location string) (name, under string, _ error) {
	rest, isS3 := strings.CutPrefix(location, "s3://")
	if !isS3 {
		return "", "", fmt.Errorf("%s starts a URL that is not supported: give a folder, or s3://BUCKET/PATH", scheme.FindString(location))
	}
	name, under, _ = strings.Cut(rest, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return "", "", fmt.Errorf("give s3://BUCKET/PATH: %w", err)
	}
	if under = strings.TrimRight(under, "/"); under == "." || under != "" && !fs.ValidPath(under) {
		return "", "", fmt.Errorf("%s has an empty part, or a part that is . or ..: give s3://BUCKET/PATH", location)
	}
	return name, under, nil
}

func openS3(location string) (Bucket, error) {
	name, under, err := parseURL(location)
	if err != nil {
		return nil, err
	}
	client, err := clientFromEnvironment()
	if err != nil {
		return nil, err
	}
	return &s3{client: minio.Core{Client: client}, bucket: name, path: under}, nil
}

func (s *s3) Location(key string) string { return "s3://" + path.Join(s.bucket, s.path, key) }

// request calls do with a key's name in the S3 bucket, and words its failure.
func (s *s3) request(key string, do func(object string) error) error {
	err := errors.New("path escapes from parent")
	if fs.ValidPath(path.Clean(key)) {
		err = do(path.Join("/", s.path, key)[1:])
	}
	network, _ := errors.AsType[*net.OpError](err)
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case network != nil && network.Op == "dial":
		err = fmt.Errorf("%w: %w", ErrUnreachable, network)
	case answer.Code == minio.NoSuchKey && answer.XMLName.Local == "":
		err = errUnexplained
	case answer.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case answer.StatusCode == http.StatusPreconditionFailed, answer.Code == "ConditionalRequestConflict":
		err = ErrOvertaken
	}
	return fmt.Errorf("%s: %w", s.Location(key), err)
}

// under returns what the names in a folder start with.
func under(object string) string { return strings.TrimPrefix(object+"/", "/") }

func (s *s3) Open(ctx context.Context, key string) (body io.ReadCloser, _ error) {
	err := s.request(key, func(object string) (err error) {
		var info minio.ObjectInfo
		if body, info, _, err = s.client.GetObject(ctx, s.bucket, object, minio.GetObjectOptions{}); err == nil && s.seen != nil {
			s.seen.LoadOrStore(key, info.ETag)
		}
		return err
	})
	return body, err
}

func (s *s3) Stat(ctx context.Context, key string) (info Info, _ error) {
	err := s.request(key, func(object string) error {
		found, err := s.client.StatObject(ctx, s.bucket, object, minio.StatObjectOptions{})
		info = Info{Name: path.Base(key), Size: found.Size, Modified: found.LastModified}
		return err
	})
	if errors.Is(err, errUnexplained) { // The answer to HEAD has no body.
		body, failure := s.view().Open(ctx, key)
		if failure != nil {
			return info, failure
		}
		body.Close()
	}
	return info, err
}

func (s *s3) List(ctx context.Context, dir string) (all []Info, _ error) {
	err := s.request(dir, func(object string) error {
		for found := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: under(object)}) {
			name, isDir := strings.CutSuffix(strings.TrimPrefix(found.Key, under(object)), "/")
			switch {
			case found.Err != nil:
				return found.Err
			case name == "", name == ".", name == "..": // Consoles make an empty object to stand for a folder.
			case isDir:
				all = append(all, Info{Name: name, Type: fs.ModeDir})
			default:
				all = append(all, Info{Name: name, Size: found.Size, Modified: found.LastModified})
			}
		}
		return ctx.Err() // A listing that is cancelled just ends.
	})
	return all, err
}

// Put goes through a temporary file, as a request needs the name, the size and the checksum before the contents.
func (s *s3) Put(ctx context.Context, dir string, write Writer) error {
	file, err := tempFile()
	if err != nil {
		return err
	}
	defer file.Close()
	buffered := bufio.NewWriterSize(file, 64<<10)
	name, err := write(buffered)
	if err := errors.Join(err, buffered.Flush()); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, s.lease.confirm(ctx)); err != nil {
		return err
	}
	return s.upload(ctx, path.Join(dir, name), io.NewSectionReader(file, 0, size), size)
}

// upload, in a claim, replaces only what the claim has seen. A new file in parts is not fenced, so its name must be unique.
func (s *s3) upload(ctx context.Context, key string, body io.ReadSeeker, size int64) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, DisableMultipart: size <= singlePutBytes}
	if s.seen != nil {
		if etag, exists := s.seen.Load(key); exists {
			options.SetMatchETag(etag.(string))
			options.DisableMultipart = true
		} else if options.DisableMultipart {
			options.SetMatchETagExcept("*")
		}
	}
	return s.request(key, func(object string) error {
		done, err := s.client.Client.PutObject(ctx, s.bucket, object, body, size, options)
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return ErrOvertaken
		} else if err == nil && s.seen != nil {
			s.seen.Store(key, done.ETag)
		}
		return err
	})
}

// Remove is fenced only by the lease, as many servers have no conditional deletes. So a name that is removed should not be used again.
func (s *s3) Remove(ctx context.Context, key string) error {
	if err := s.lease.confirm(ctx); err != nil {
		return err
	}
	if s.seen != nil {
		s.seen.Delete(key)
	}
	return s.removeVersion(ctx, key, "")
}

func (s *s3) removeVersion(ctx context.Context, key, version string) error {
	return s.request(key, func(object string) error {
		return s.client.RemoveObject(ctx, s.bucket, object, minio.RemoveObjectOptions{VersionID: version})
	})
}

func (s *s3) view() *s3 {
	view := *s
	view.seen = &sync.Map{}
	return &view
}

func (s *s3) Claim(ctx context.Context, _ string, do func(Bucket) error) error {
	if err := s.lease.confirm(ctx); err != nil {
		return err
	}
	return do(s.view())
}

func (s *s3) OldVersions(ctx context.Context, prefix string) (all []Remnant, _ error) {
	err := s.request(".", func(top string) error {
		for found := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: under(top) + prefix, Recursive: true, WithVersions: true}) {
			key := strings.TrimPrefix(found.Key, under(top))
			switch {
			case minio.ToErrorResponse(found.Err).StatusCode == http.StatusNotImplemented: // This server keeps no versions.
			case found.Err != nil:
				return found.Err
			case !found.IsLatest && !found.IsDeleteMarker:
				all = append(all, Remnant{key, found.LastModified, func(ctx context.Context) error { return s.removeVersion(ctx, key, found.VersionID) }})
			}
		}
		return ctx.Err()
	})
	return all, err
}

func (s *s3) Uploads(ctx context.Context, prefix string) (all []Remnant, _ error) {
	err := s.request(".", func(top string) error {
		for found := range s.client.ListIncompleteUploads(ctx, s.bucket, under(top)+prefix, true) {
			if found.Err != nil {
				return found.Err
			}
			all = append(all, Remnant{Key: strings.TrimPrefix(found.Key, under(top)), Destroy: func(ctx context.Context) error {
				err := s.client.AbortMultipartUpload(ctx, s.bucket, found.Key, found.UploadID)
				if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
					return nil
				}
				return err
			}})
		}
		return ctx.Err()
	})
	return all, err
}

func (s *s3) Close() { s.lease.release() }
