package bucket

// Servers differ in what they make of a condition on a write: some ignore one, and some refuse one that holds.
// So whoever takes the lock first tries each kind of change, on a file of its own. A server that fails leaves the lock as it was.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

var errIgnoresConditions = errors.New("the server ignores If-Match or If-None-Match on a write")

// probe fails unless the server does all that a claim relies on. It finds out whether the server needs bareETags.
func (s *s3) probe(ctx context.Context) (err error) {
	key := "@probe-" + rand.Text()
	s.KeepNoVersions(key)
	writer := s.view()
	if err := writer.mustWrite(ctx, key); errors.Is(err, ErrOvertaken) {
		return errors.New("the server refuses a new file that is written with If-None-Match")
	} else if err != nil {
		return err
	}
	first, _ := writer.seen.Load(key)
	defer func() {
		if failure := s.discard(ctx, key, first.(version)); err == nil && failure != nil {
			err = fmt.Errorf("the server does not let a file be deleted: %w", failure)
		}
	}()
	if err := s.view().mustNotWrite(ctx, key); err != nil {
		return err
	}
	for _, s.bareETags = range []bool{false, true} {
		// Like a claim, the writer goes by the ETag that it has read. The late one has read the same, and has been overtaken.
		writer, late := s.view(), s.view()
		for _, view := range []*s3{writer, late} {
			if _, err := ReadFile(ctx, view, key); err != nil {
				return err
			}
		}
		if err := writer.mustWrite(ctx, key); err == nil {
			return late.mustNotWrite(ctx, key)
		} else if !errors.Is(err, ErrOvertaken) {
			return err
		}
	}
	return errors.New("the server refuses a write with If-Match, though the file has that ETag")
}

// mustWrite gives a file new contents. The client repeats a write whose answer was lost, and that is then refused though it has applied.
func (s *s3) mustWrite(ctx context.Context, key string) error {
	text := rand.Text()
	_, err := s.putText(ctx, key, text)
	if errors.Is(err, ErrOvertaken) {
		if stored, _ := ReadFile(ctx, s, key); string(stored) == text {
			return nil
		}
	}
	return err
}

func (s *s3) mustNotWrite(ctx context.Context, key string) error {
	switch _, err := s.putText(ctx, key, rand.Text()); {
	case err == nil:
		return errIgnoresConditions
	case !errors.Is(err, ErrOvertaken):
		return err
	}
	return nil
}
