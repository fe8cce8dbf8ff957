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
	// bareETags is set by Lock for a server that takes an ETag in If-Match only without its quotes, as Ceph's does.
	bareETags bool
	// unversioned has the keys that KeepNoVersions was given.
	unversioned *sync.Map
	// seen is set in the view of a claim. It has the version of each file that the view has opened or written.
	seen *sync.Map
}

// version is one state of a file. It has an id only in a bucket that keeps versions.
type version struct{ etag, id string }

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
	return &s3{client: minio.Core{Client: client}, bucket: name, path: under, unversioned: &sync.Map{}}, nil
}

func (s *s3) Location(key string) string { return "s3://" + path.Join(s.bucket, s.path, key) }

// object returns a key's name in the S3 bucket.
func (s *s3) object(key string) string { return path.Join("/", s.path, key)[1:] }

// request calls do with a key's object, and words its failure.
func (s *s3) request(key string, do func(object string) error) error {
	err := errors.New("path escapes from parent")
	if fs.ValidPath(path.Clean(key)) {
		err = do(s.object(key))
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
			s.seen.LoadOrStore(key, version{info.ETag, info.VersionID})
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
	_, err = s.upload(ctx, path.Join(dir, name), io.NewSectionReader(file, 0, size), size)
	return err
}

func (s *s3) putText(ctx context.Context, key, text string) (version, error) {
	return s.upload(ctx, key, strings.NewReader(text), int64(len(text)))
}

// upload, in a claim, replaces only what the claim has seen. A new file in parts is not fenced, so its name must be unique.
func (s *s3) upload(ctx context.Context, key string, body io.ReadSeeker, size int64) (written version, err error) {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, DisableMultipart: size <= singlePutBytes}
	var replaced version
	if s.seen != nil {
		if seen, exists := s.seen.Load(key); exists {
			replaced = seen.(version)
			s.matchETag(&options, replaced.etag)
			options.DisableMultipart = true
		} else if options.DisableMultipart {
			options.SetMatchETagExcept("*")
		}
	}
	put := func() error {
		return s.request(key, func(object string) error {
			done, err := s.client.Client.PutObject(ctx, s.bucket, object, body, size, options)
			if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
				return ErrOvertaken
			}
			written = version{done.ETag, done.VersionID}
			return err
		})
	}
	if options.DisableMultipart {
		err = put()
	} else {
		err = s.withUploadNote(ctx, key, put)
	}
	if err != nil || s.seen == nil {
		return written, err
	}
	s.seen.Store(key, written)
	if _, unversioned := s.unversioned.Load(key); unversioned && replaced.id != written.id {
		s.dropVersion(ctx, key, replaced.id)
	}
	return written, nil
}

func (s *s3) matchETag(options *minio.PutObjectOptions, etag string) {
	options.SetMatchETag(etag)
	if s.bareETags {
		// The client has no way to leave out the quotes, and a transport would come after the signature. Header shares its values with options.
		options.Header()["If-Match"][0] = etag
	}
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

func (s *s3) outsideClaim() *s3 {
	plain := *s
	plain.seen = nil
	return &plain
}

func (s *s3) Claim(ctx context.Context, _ string, do func(Bucket) error) error {
	if err := s.lease.confirm(ctx); err != nil {
		return err
	}
	return do(s.view())
}

func (*s3) IgnoresCase() bool { return false }

func (s *s3) Close() { s.lease.release() }
