package httploop

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Handlers are written for net/http. One that reads a field which only net/http sets would take HTTPS for plain HTTP, or the like.
func TestARequestHasEveryFieldThatNetHTTPSets(t *testing.T) {
	nameFields := func(w http.ResponseWriter, r *http.Request) {
		for field, value := range reflect.ValueOf(*r).Fields() {
			if field.IsExported() && !value.IsZero() {
				_, _ = io.WriteString(w, field.Name+" ")
			}
		}
	}
	standard := httptest.NewTLSServer(http.HandlerFunc(nameFields))
	defer standard.Close()
	settings := settingsFor(nameFields)
	settings.TLSConfig = standard.TLS
	_, address := start(t, settings)
	fieldsAt := func(address string, body io.Reader) string {
		answer, err := standard.Client().Post("https://"+address+"/path?query", "text/plain", body)
		require.NoError(t, err)
		defer answer.Body.Close()
		fields, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		return string(fields)
	}
	sized := func() io.Reader { return strings.NewReader("body") }
	chunked := func() io.Reader { return &net.Buffers{[]byte("body")} }
	for _, body := range []func() io.Reader{sized, chunked} {
		want := fieldsAt(standard.Listener.Addr().String(), body())
		require.Contains(t, want, "TLS")
		require.Equal(t, want, fieldsAt(address, body()))
	}
}
