package hooks

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"

	"quorate/internal/auth/webhook"
)

const (
	// maxCallBytes is far more than the largest push that a gateway takes by default, with every byte escaped.
	// It also bounds the disk that bodies take before their signatures have been checked.
	maxCallBytes = 2 << 30
	// smallCallBytes is the size up to which such a body is kept in memory. It counts eight times, so those take 256
	// MiB in all.
	smallCallBytes, memoryWeight = 1 << 20, 8
)

var errSignature = errors.New("the hook server's QUORATE_WEBHOOK_SECRET is not the one that this webhook was set with")

// readSigned returns a call's body if its signature is right.
func (s *Server) readSigned(r *http.Request) (body []byte, err error) {
	weight, small := r.ContentLength, r.ContentLength <= smallCallBytes
	if small {
		weight *= memoryWeight
	}
	if err := s.bodies.Acquire(r.Context(), weight); err != nil {
		return nil, err
	}
	defer s.bodies.Release(weight)
	mac := hmac.New(sha256.New, []byte(s.Secret))
	check := func(err error) error {
		if err == nil && !hmac.Equal([]byte(r.Header.Get(webhook.SignatureHeader)), []byte("sha256="+hex.EncodeToString(mac.Sum(nil)))) {
			return errSignature
		}
		return err
	}
	if small {
		body, err = io.ReadAll(io.TeeReader(r.Body, mac))
		return body, check(err)
	}
	if err := s.mirrors.makeBase(); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.Cache, "call-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err = os.Remove(file.Name()); err == nil {
		_, err = io.Copy(file, io.TeeReader(r.Body, mac))
	}
	if err := check(err); err != nil {
		return nil, err
	}
	body = make([]byte, r.ContentLength)
	_, err = file.ReadAt(body, 0)
	return body, err
}
