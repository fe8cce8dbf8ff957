package bucket

// An S3 server stores two things that no listing of files shows: old versions, and the parts of uploads that were never finished.
//
// MinIO lists uploads reliably only by a whole key. Any other prefix finds nothing, and no prefix finds what one of its processes
// has seen since it started. So a note that names the key is written before an upload in parts begins, and removed after it ends.

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	uploadNotes = "@uploads"
	// tidyFor bounds a request that only saves space, as the lock's next renewal may be waiting for it.
	tidyFor = time.Second
)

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

func (s *s3) KeepNoVersions(key string) { s.unversioned.Store(key, true) }

// dropVersion destroys a version that nobody needs, if the server keeps versions and lets it.
// It spares the one called null: while versioning is suspended, the next write takes that name too.
func (s *s3) dropVersion(ctx context.Context, key, id string) {
	if id != "" && id != "null" {
		ctx, cancel := context.WithTimeout(ctx, tidyFor)
		defer cancel()
		_ = s.removeVersion(ctx, key, id) // The bucket's lifecycle rule expires what this leaves.
	}
}

// discard removes a file that only this process has written, and leaves no version of it behind.
func (s *s3) discard(ctx context.Context, key string, last version) error {
	err := s.removeVersion(ctx, key, "")
	if err == nil && last.id != "" {
		s.dropVersions(ctx, key)
	}
	return err
}

// dropVersions destroys the versions of a file that has been removed, and then the marker of its removal.
func (s *s3) dropVersions(ctx context.Context, key string) {
	var markers []string
	object := s.object(key)
	for found := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: object, WithVersions: true}) {
		if found.Key == object && found.IsDeleteMarker {
			markers = append(markers, found.VersionID)
		} else if found.Err != nil || found.Key == object && s.removeVersion(ctx, key, found.VersionID) != nil {
			return // Without its marker, the file would be back.
		}
	}
	for _, id := range markers {
		s.dropVersion(ctx, key, id)
	}
}

// withUploadNote calls upload while a note names key. A failure leaves the note, as it may leave parts.
func (s *s3) withUploadNote(ctx context.Context, key string, upload func() error) error {
	note, plain := path.Join(uploadNotes, rand.Text()), s.outsideClaim()
	written, err := plain.putText(ctx, note, key)
	if err == nil {
		err = upload()
	}
	if err != nil {
		return err
	}
	return plain.discard(ctx, note, written)
}

func (s *s3) Uploads(ctx context.Context, prefix string) (all []Remnant, _ error) {
	notes, err := s.uploadNotes(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := s.listUploads(ctx, under(s.path)+prefix)
	if err != nil {
		return nil, err
	}
	// Releases before 0.8.0 wrote no notes, and this is all that MinIO tells of their uploads.
	everywhere, err := s.listUploads(ctx, "")
	if answer, _ := errors.AsType[minio.ErrorResponse](err); err != nil && answer.StatusCode != http.StatusForbidden {
		return nil, err
	}
	keys := slices.Collect(maps.Keys(notes))
	for _, upload := range slices.Concat(listed, everywhere) {
		if key, ours := strings.CutPrefix(upload.Key, under(s.path)); ours {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if strings.HasPrefix(key, prefix) {
			all = append(all, Remnant{Key: key, Destroy: func(ctx context.Context) error { return s.abortUploads(ctx, key, notes[key]) }})
		}
	}
	return all, nil
}

// uploadNotes returns the notes that name each key.
func (s *s3) uploadNotes(ctx context.Context) (map[string][]string, error) {
	notes := map[string][]string{}
	files, err := s.List(ctx, uploadNotes)
	for _, file := range files {
		note := path.Join(uploadNotes, file.Name)
		if key, err := ReadFile(ctx, s.outsideClaim(), note); err == nil {
			notes[string(key)] = append(notes[string(key)], note)
		} else if !errors.Is(err, fs.ErrNotExist) { // Its upload has just ended.
			return nil, err
		}
	}
	return notes, err
}

func (s *s3) listUploads(ctx context.Context, prefix string) (all []minio.ObjectMultipartInfo, _ error) {
	err := s.request(".", func(string) error {
		for found := range s.client.ListIncompleteUploads(ctx, s.bucket, prefix, true) {
			if found.Err != nil {
				return found.Err
			}
			all = append(all, found)
		}
		return ctx.Err()
	})
	return all, err
}

// abortUploads ends all those of a key, and only then removes its notes.
func (s *s3) abortUploads(ctx context.Context, key string, notes []string) error {
	uploads, err := s.listUploads(ctx, s.object(key))
	for _, upload := range uploads {
		if upload.Key != s.object(key) {
			continue
		}
		if err := s.client.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID); err != nil &&
			minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
			return err
		}
	}
	for i := 0; i < len(notes) && err == nil; i++ {
		err = s.removeVersion(ctx, notes[i], "")
	}
	return err
}
