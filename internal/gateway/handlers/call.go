package handlers

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
)

// call is one authenticated request.
type call struct {
	*http.Request
	w     http.ResponseWriter
	token *auth.Token
	// admitted is how the token was checked.
	admitted rightsCheck
	// name is the repository in the path, if there is one, and repo the valid name under which it is stored.
	name, repo string
	// route leads from the one to the other, and rerouted says that an earlier one has failed.
	route    gateway.Route
	rerouted bool
	params   url.Values
	// body is the JSON text, once it has arrived. Invited says that reading it has begun.
	body    []byte
	invited bool
	// held is all the memory that the call counts for. A second reservation would compete with it.
	held *admission.Reservation
}

// admin reports whether the caller may see and write what settings keep from others.
func (c *call) admin() bool { return c.token.Allows(c.route.Name, auth.Admin) }

// transfer reports whether an admin is importing or restoring, and so copies names as they are.
func (c *call) transfer() bool { return c.Header.Get(types.TransferHeader) != "" && c.admin() }

// sight returns which references the caller may be told of.
func (c *call) sight() refs.Sight {
	switch {
	case c.transfer() && c.token.Allows(auth.Everything, auth.Admin):
		return refs.FullSight
	case c.admin():
		return refs.AdminsSight
	}
	return refs.ReadersSight
}

func problem(status int, format string, args ...any) *types.Error {
	return types.Errorf(status, format, args...)
}

func invalid(format string, args ...any) *types.Error {
	return problem(http.StatusBadRequest, format, args...)
}

var errNoRepo = problem(http.StatusNotFound, "no such repository")

func (c *call) fail(err error) {
	if _, own := errors.AsType[*types.Error](err); !own && request.From(c.Context()).Overdue() && errors.Is(err, context.Canceled) {
		err = gateway.ErrOverdue
	}
	// What is not the client's fault is the cluster's, and worth a retry.
	e := problem(http.StatusServiceUnavailable, "%v", err)
	switch {
	case errors.As(err, &e):
	case errors.Is(err, auth.ErrUnauthenticated), errors.Is(err, router.ErrRevoked):
		e.Status = http.StatusUnauthorized
		c.w.Header().Set("WWW-Authenticate", `Basic realm="Quorate"`)
	case errors.Is(err, auth.ErrForbidden):
		e.Status = http.StatusForbidden
	case errors.Is(err, gateway.ErrOverRate):
		e.Status = http.StatusTooManyRequests
	case errors.Is(err, auth.ErrInvalid):
		e.Status = http.StatusBadRequest
	case errors.Is(err, clustermap.ErrRefused), errors.Is(err, auth.ErrConflict):
		e.Status = http.StatusConflict
	case errors.Is(err, auth.ErrNotEverywhere):
		e.Status = http.StatusGatewayTimeout
	case errors.Is(err, gateway.ErrNoRepository):
		e = errNoRepo
	case errors.Is(err, auth.ErrNotFound):
		e.Status = http.StatusNotFound
	case errors.Is(err, gateway.ErrOverLimit) && c.ContentLength == 0:
		e.Status = http.StatusUnprocessableEntity
	case errors.Is(err, gateway.ErrOverLimit):
		e.Status = http.StatusRequestEntityTooLarge
	}
	if e.Status == http.StatusServiceUnavailable && clustermap.MayHaveWritten(c.Context()) {
		e = problem(http.StatusGatewayTimeout, "outcome unknown, as control may store all or part of the change; send it again: %s", e.Message)
	}
	if e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTooManyRequests {
		c.w.Header().Set("Retry-After", "1")
	}
	request.From(c.Context()).End(outcomeOf(e.Status, err), e.Message)
	if e.Status >= http.StatusInternalServerError {
		e = problem(e.Status, "%s", request.WithoutPaths(e.Message))
	}
	_ = reply(c, e.Status, e)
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

// replyBuffers are large enough for most answers to leave in one write.
var replyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

// reply sends the JSON as it is made, because escapes can make it six times the size of the text that it holds.
func reply[T any](c *call, status int, body T) error {
	c.w.Header().Set("Content-Type", "application/json")
	c.w.WriteHeader(status)
	out := replyBuffers.Get().(*bufio.Writer)
	defer replyBuffers.Put(out)
	out.Reset(c.w)
	defer out.Reset(nil)
	// Every type of the API has a JSON form, so these fail only if the client has gone.
	_ = json.MarshalWrite(out, &body, jsonv1.DefaultOptionsV1())
	_ = out.WriteByte('\n')
	_ = out.Flush()
	return nil
}

// done answers 204 unless there was an error.
func (c *call) done(err error) error {
	if err == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// generation returns the generation that If-Match names, or zero if any will do.
func (c *call) generation() (uint64, error) { return types.GenerationIn(c.Header) }

var errGeneration = types.ErrGeneration
