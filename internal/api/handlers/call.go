package handlers

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"quorate/internal/gateway"
	"quorate/internal/gateway/request"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/control/clustermap"
)

const (
	maxBodyBytes = 4 << 20
	bodyTimeout  = 30 * time.Second
	defaultPage  = 100
)

// call is one authenticated request.
type call struct {
	*http.Request
	w     http.ResponseWriter
	token *auth.Token
	// name is the repository in the path, if there is one, and repo the valid name under which it is stored.
	name, repo string
	params     url.Values
	// body is the JSON text, once decoded.
	body []byte
}

// admin reports whether the caller may see and write what settings keep from others.
func (c *call) admin() bool { return c.token.Allows(c.repo, auth.Admin) }

// transfer reports whether an admin is importing or restoring, and so copies names as they are.
func (c *call) transfer() bool { return c.Header.Get(types.TransferHeader) != "" && c.admin() }

func problem(status int, format string, args ...any) *types.Error {
	return types.Errorf(status, format, args...)
}

func invalid(format string, args ...any) *types.Error {
	return problem(http.StatusBadRequest, format, args...)
}

var errNoRepo = problem(http.StatusNotFound, "no such repository")

func (c *call) fail(err error) {
	// What is not the client's fault is the cluster's, and worth a retry.
	e := problem(http.StatusServiceUnavailable, "%v", err)
	switch {
	case errors.As(err, &e):
	case errors.Is(err, auth.ErrUnauthenticated):
		e.Status = http.StatusUnauthorized
		c.w.Header().Set("WWW-Authenticate", `Basic realm="Quorate"`)
	case errors.Is(err, auth.ErrForbidden):
		e.Status = http.StatusForbidden
	case errors.Is(err, auth.ErrInvalid):
		e.Status = http.StatusBadRequest
	case errors.Is(err, clustermap.ErrRefused), errors.Is(err, auth.ErrConflict):
		e.Status = http.StatusConflict
	case errors.Is(err, auth.ErrNotFound):
		e.Status = http.StatusNotFound
	}
	if e.Status == http.StatusServiceUnavailable {
		c.w.Header().Set("Retry-After", "1")
	}
	request.From(c.Context()).End(outcomeOf(e.Status, err), e.Message)
	if e.Status >= http.StatusInternalServerError {
		e = problem(e.Status, "%s", request.WithoutPaths(e.Message))
	}
	_ = reply(c, e.Status, e)
}

// discardBody lets a known client finish sending. Many read no answer before that, and would see only a broken connection.
func (c *call) discardBody() {
	if c.token == nil || c.ContentLength == 0 || c.body != nil || c.Header.Get("Expect") != "" {
		return
	}
	deadlines := http.NewResponseController(c.w)
	_ = deadlines.SetReadDeadline(time.Now().Add(gateway.DrainTime))
	if _, err := io.Copy(io.Discard, c.Body); err == nil { // Otherwise the connection is closed after the answer.
		_ = deadlines.SetReadDeadline(time.Time{})
	}
}

func outcomeOf(status int, err error) request.Outcome {
	switch status {
	case http.StatusUnauthorized:
		return request.Unauthenticated
	case http.StatusGatewayTimeout:
		return request.Unknown
	}
	if status < http.StatusInternalServerError {
		return request.Rejected
	}
	return gateway.OutcomeOf(err)
}

func reply[T any](c *call, status int, body T) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", "application/json")
	c.w.WriteHeader(status)
	_, _ = c.w.Write(append(text, '\n')) // Only a client that has gone fails this.
	return nil
}

// done answers 204 unless there was an error.
func (c *call) done(err error) error {
	if err == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// decode reads the JSON body. An empty one is the zero value.
func decode[T any](c *call) (body T, err error) { return decodeUpTo[T](c, maxBodyBytes) }

func decodeUpTo[T any](c *call, maxBytes int64) (body T, err error) {
	deadlines := http.NewResponseController(c.w)
	_ = deadlines.SetReadDeadline(time.Now().Add(bodyTimeout))
	text, err := io.ReadAll(http.MaxBytesReader(c.w, c.Body, maxBytes))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return body, problem(http.StatusRequestEntityTooLarge, "the body is larger than %d bytes", maxBytes)
	} else if err != nil {
		return body, invalid("reading the body: %v", err)
	}
	_ = deadlines.SetReadDeadline(time.Time{})
	text = bytes.TrimSpace(text)
	if len(text) == 0 {
		return body, nil
	}
	if !utf8.Valid(text) { // The decoder would change such bytes without a word.
		return body, invalid(`invalid body: it is not UTF-8; in a reference's name, write other bytes as \\xNN`)
	}
	c.body = text
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			return body, invalid("invalid body: %s cannot be a JSON %s", cmp.Or(e.Field, "it"), e.Value)
		}
		return body, invalid("invalid body: %s", strings.TrimPrefix(err.Error(), "json: "))
	}
	if decoder.InputOffset() != int64(len(text)) {
		return body, invalid("invalid body: text after the JSON value")
	}
	return body, nil
}

func (c *call) query(name string) string { return c.params.Get(name) }

// number returns a parameter, or zero if it is absent.
func (c *call) number(name string) (uint64, error) {
	n, err := strconv.ParseUint(cmp.Or(c.query(name), "0"), 10, 63)
	if err != nil {
		return 0, invalid("%s must be a whole number", name)
	}
	return n, nil
}

func (c *call) flag(name string) (bool, error) {
	on, err := strconv.ParseBool(cmp.Or(c.query(name), "false"))
	if err != nil {
		return false, invalid("%s must be true or false", name)
	}
	return on, nil
}

func (c *call) limit(most int) (int, error) { return c.limitOr(defaultPage, most) }

func (c *call) limitOr(usual, most int) (int, error) {
	n, err := strconv.Atoi(cmp.Or(c.query("limit"), strconv.Itoa(usual)))
	if err != nil || n < 1 || n > most {
		return 0, invalid("limit must be from 1 to %d", most)
	}
	return n, nil
}

// generation returns the generation that If-Match names, or zero if any will do.
func (c *call) generation() (uint64, error) {
	tag := strings.Join(c.Header.Values("If-Match"), ",")
	if len(c.Header.Values("If-Match")) == 0 || tag == "*" {
		return 0, nil
	}
	generation, err := strconv.ParseUint(strings.Trim(tag, `"`), 10, 64)
	if err != nil {
		return 0, invalid("If-Match must be one generation, such as \"3\"")
	}
	if generation == 0 {
		return 0, errGeneration
	}
	return generation, nil
}

var errGeneration = problem(http.StatusPreconditionFailed, "the repository is not of that generation")
