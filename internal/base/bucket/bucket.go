// Package bucket stores files in a folder or in an S3 bucket, behind one interface.
//
// In both, a file appears whole or not at all, and is durable once Put returns. A key is a path with slashes, and none leads
// out of the bucket. A missing file is fs.ErrNotExist. Readers need no lock, and so no permission to write.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"time"
)

var (
	// ErrLocked says that another process has the lock, or has taken it over.
	ErrLocked = errors.New("another process is writing there")
	// ErrUnreachable says that the server takes no connection or does not renew the lock, so other calls would fail too.
	ErrUnreachable = errors.New("the bucket is out of reach")
	// ErrOvertaken says that another writer has come since a claim began. A new claim may succeed.
	ErrOvertaken = errors.New("another writer has come between")
)

// Files is a tree of files, for those who need no lock.
type Files interface {
	Streamer
	// Location returns a key's path or URL, for messages.
	Location(key string) string
	Open(ctx context.Context, key string) (io.ReadCloser, error)
	Stat(ctx context.Context, key string) (Info, error)
	// List returns what is directly in dir, which is nothing if there is no such folder. The top is ".".
	List(ctx context.Context, dir string) ([]Info, error)
	// Remove deletes a file, if it is there.
	Remove(ctx context.Context, key string) error
	// OldVersions lists what is still stored of removed and replaced files whose keys start with prefix.
	OldVersions(ctx context.Context, prefix string) ([]Remnant, error)
	// Uploads lists the unfinished files whose keys start with prefix, if List does not show those.
	Uploads(ctx context.Context, prefix string) ([]Remnant, error)

	Close()
}

// Bucket is Files with a lock and claims, for writers that replace what they have read.
type Bucket interface {
	Files
	// Put adds or replaces a file in dir.
	Put(ctx context.Context, dir string, write Writer) error
	// IgnoresCase reports whether keys that differ only in case name one file. It cannot tell in a folder that is empty.
	IgnoresCase() bool

	// Lock keeps out every other process that calls it, until Close or until this process ends.
	// It comes before any Claim, and refuses a server on which claims would not work.
	Lock(ctx context.Context) error
	// Claim calls do with a view for changing dir. Even if this process is paused until it has lost the lock,
	// the view replaces nothing that a later claim has written. Open a file in the view before you replace it.
	Claim(ctx context.Context, dir string, do func(Bucket) error) error

	// KeepNoVersions is for a file that is rewritten all day. A claim that replaces it destroys the version that it has replaced.
	KeepNoVersions(key string)
}

// Writer writes a file and then returns its name, which may depend on its contents.
type Writer func(io.Writer) (name string, err error)

// Info describes a file or a folder. Only a regular file has a size and a time.
type Info struct {
	Name     string
	Type     fs.FileMode
	Size     int64
	Modified time.Time
}

// Remnant is stored data that no listing shows.
type Remnant struct {
	Key string
	// Written is set for an old version.
	Written time.Time
	Destroy func(context.Context) error
}

var scheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://|^s3:`)

// IsURL reports whether a location is not meant as a path.
func IsURL(location string) bool { return scheme.MatchString(location) }

// Valid checks how a location is written, and not what is there.
func Valid(location string) (err error) {
	if location == "" {
		err = errors.New("it is empty: give a folder, or s3://BUCKET/PATH")
	} else if IsURL(location) {
		_, _, err = parseURL(location)
	}
	return err
}

// Open returns the bucket at a location, which is a folder's path or s3://BUCKET/PATH.
func Open(location string) (Bucket, error) {
	if IsURL(location) {
		return openS3(location)
	}
	root, err := os.OpenRoot(location)
	if err != nil {
		return nil, err
	}
	return &folder{root: root}, nil
}

// Create is Open, but makes a folder that is missing. An S3 bucket must exist.
func Create(location string) (Bucket, error) {
	if !IsURL(location) {
		if err := os.MkdirAll(location, 0o700); err != nil {
			return nil, err
		}
	}
	return Open(location)
}

// ReadFile returns all of a file.
func ReadFile(ctx context.Context, b Files, key string) ([]byte, error) {
	file, err := b.Open(ctx, key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Download returns a file on this machine, so that it can be read more than once.
func Download(ctx context.Context, b Bucket, key string) (*os.File, error) {
	stream, err := b.Open(ctx, key)
	if file, local := stream.(*os.File); local || err != nil {
		return file, err
	}
	defer stream.Close()
	file, err := tempFile()
	if err != nil {
		return nil, err
	}
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), stream); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", b.Location(key), err)
	}
	return file, nil
}

// tempFile has no name, so a process that is killed leaves nothing.
func tempFile() (*os.File, error) {
	file, err := os.CreateTemp("", "quorate-bucket-")
	if err != nil {
		return nil, fmt.Errorf("cannot make a temporary file: %v", err) //nolint:errorlint // It must not pass for a missing key.
	}
	return file, os.Remove(file.Name())
}
