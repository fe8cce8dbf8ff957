package backup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path"
	"regexp"
	"sync/atomic"

	"quorate/internal/base/bucket"
)

// fault is given each request, such as "PUT app.git/manifest.json", and what carries it out. Nil is no fault.
type fault func(request string, do func() error) error

// errRefused is not worth another try, unlike errCut.
var errRefused, errCut = errors.New("the request is refused"), io.ErrUnexpectedEOF

func matching(pattern string) func(request string) bool {
	return regexp.MustCompile(pattern).MatchString
}

// killAt lets no request through from the first that matches, so the files are as if the process had ended there.
func killAt(matches func(request string) bool) fault {
	var dead atomic.Bool
	return func(request string, do func() error) error {
		if dead.Load() || matches(request) {
			dead.Store(true)
			return errRefused
		}
		return do()
	}
}

func failAt(matches func(request string) bool, with error) fault {
	return func(request string, do func() error) error {
		if matches(request) {
			return with
		}
		return do()
	}
}

func loseAnswerAt(matches func(request string) bool) fault {
	return func(request string, do func() error) error {
		if err := do(); !matches(request) {
			return err
		}
		return errCut
	}
}

// nth matches only one of the requests that another function does, counted from 1.
func nth(n int, matches func(request string) bool) func(string) bool {
	var seen atomic.Int64
	return func(request string) bool { return matches(request) && seen.Add(1) == int64(n) }
}

func (f fault) wrap(b bucket.Bucket) bucket.Bucket {
	if f == nil {
		return b
	}
	return faulty{b, f}
}

type faulty struct {
	bucket.Bucket
	fault fault
}

func (b faulty) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	var data []byte
	err := b.fault("GET "+key, func() (err error) {
		data, err = bucket.ReadFile(ctx, b.Bucket, key)
		return err
	})
	return io.NopCloser(bytes.NewReader(data)), err
}

func (b faulty) Stat(ctx context.Context, key string) (info bucket.Info, _ error) {
	err := b.fault("HEAD "+key, func() (err error) {
		info, err = b.Bucket.Stat(ctx, key)
		return err
	})
	return info, err
}

func (b faulty) List(ctx context.Context, dir string) ([]bucket.Info, error) {
	if err := b.fault("LIST "+dir, func() error { return nil }); err != nil {
		return nil, err
	}
	return b.Bucket.List(ctx, dir)
}

func (b faulty) Put(ctx context.Context, dir string, write bucket.Writer) error {
	var data bytes.Buffer
	name, err := write(&data)
	if err != nil {
		return err
	}
	return b.fault("PUT "+path.Join(dir, name), func() error {
		return b.Bucket.Put(ctx, dir, func(w io.Writer) (string, error) {
			_, err := data.WriteTo(w)
			return name, err
		})
	})
}

func (b faulty) Remove(ctx context.Context, key string) error {
	return b.fault("DELETE "+key, func() error { return b.Bucket.Remove(ctx, key) })
}

func (b faulty) Claim(ctx context.Context, dir string, do func(bucket.Bucket) error) error {
	return b.Bucket.Claim(ctx, dir, func(view bucket.Bucket) error { return do(faulty{view, b.fault}) })
}

// OldVersions gives each folder one, of long ago.
func (b faulty) OldVersions(_ context.Context, prefix string) ([]bucket.Remnant, error) {
	key := prefix + "old.bundle"
	return []bucket.Remnant{{Key: key, Destroy: func(context.Context) error { return b.fault("DESTROY "+key, func() error { return nil }) }}}, nil
}
