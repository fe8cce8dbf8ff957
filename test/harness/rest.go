package harness

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

// Specification is the API's OpenAPI file.
var Specification = sync.OnceValues(func() (*openapi3.T, error) {
	spec, err := openapi3.NewLoader().LoadFromData([]byte(types.Specification))
	if err != nil {
		return nil, err
	}
	return spec, spec.Validate(context.Background())
})

// REST makes raw requests of the API, and holds every exchange to the OpenAPI file.
type REST struct {
	URL, Token string
	t          testing.TB
}

// REST returns a caller with that token at a gateway, counted from 0.
func (c *Cluster) REST(token string, gateway int) REST { return REST{c.URLs[gateway], token, c.t} }

// Answer is an answer of the API.
type Answer struct {
	Status int
	Header http.Header
	Body   string
	t      testing.TB
}

// Call sends a request such as "GET repos?limit=2". Headers come in pairs of name and value.
func (r REST) Call(line, body string, headers ...string) Answer {
	r.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.URL+types.Prefix+path, strings.NewReader(body))
	require.NoError(r.t, err)
	request.SetBasicAuth("anyone", r.Token)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(r.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)

	answer := Answer{response.StatusCode, response.Header, string(text), r.t}
	request.Body = io.NopCloser(strings.NewReader(body))
	r.conform(request, answer)
	return answer
}

func (r REST) conform(request *http.Request, answer Answer) {
	r.t.Helper()
	spec, err := Specification()
	require.NoError(r.t, err)
	path, name := "/"+strings.TrimPrefix(request.URL.Path, types.Prefix), ""
	if rest, ok := strings.CutPrefix(path, "/repos/"); ok {
		name, _, _ = strings.Cut(rest, "/-/")
		path = "/repos/{name}" + rest[len(name):]
	}
	item := spec.Paths.Value(path)
	if item == nil || item.GetOperation(request.Method) == nil {
		require.GreaterOrEqual(r.t, answer.Status, http.StatusBadRequest, "%s is not in the OpenAPI file", path)
		return
	}
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: map[string]string{"name": name},
		Route:   &routers.Route{Spec: spec, PathItem: item, Operation: item.GetOperation(request.Method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true},
	}
	if answer.Status < http.StatusBadRequest {
		require.NoError(r.t, openapi3filter.ValidateRequest(r.t.Context(), input))
	}
	require.NoError(r.t, openapi3filter.ValidateResponse(r.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Options: input.Options,
		Status: answer.Status, Header: answer.Header, Body: io.NopCloser(strings.NewReader(answer.Body)),
	}))
}

// Is requires a status, and that the body has each text.
func (a Answer) Is(status int, texts ...string) Answer {
	a.t.Helper()
	require.Equal(a.t, status, a.Status, a.Body)
	for _, text := range texts {
		require.Contains(a.t, a.Body, text)
	}
	return a
}

// Decode returns an answer's body.
func Decode[T any](a Answer) (body T) {
	a.t.Helper()
	require.NoError(a.t, json.Unmarshal([]byte(a.Body), &body), a.Body)
	return body
}
