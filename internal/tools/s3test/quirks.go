package s3test

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
)

// Quirk is a way in which some other server answers differently. It cannot change a request, which is signed.
type Quirk func(server http.Handler) http.Handler

// UseWith is Use, for a proxy that gives a server some quirks.
func UseWith(t *testing.T, server minio.Core, quirks ...Quirk) {
	var handler http.Handler = httputil.NewSingleHostReverseProxy(server.EndpointURL())
	for _, quirk := range quirks {
		handler = quirk(handler)
	}
	proxy := httptest.NewServer(handler)
	t.Cleanup(proxy.Close)
	Use(t, proxy.URL)
}

// Refuses answers some requests with a status and one of S3's codes, and does not pass them on.
func Refuses(status int, code string, matches func(*http.Request) bool) Quirk {
	return func(server http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !matches(r) {
				server.ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body) // Otherwise the client may see its connection closed instead.
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
		})
	}
}

// CephETags is Ceph 16's gateway, which compares a write's If-Match with an ETag that has no quotes.
func CephETags(server http.Handler) http.Handler {
	quoted := func(r *http.Request) bool { return strings.HasPrefix(r.Header.Get("If-Match"), `"`) }
	return Refuses(http.StatusPreconditionFailed, minio.PreconditionFailed, quoted)(server)
}

// MinIOUploads is MinIO, which lists unfinished uploads only by their whole key or with no prefix.
// For the latter it goes by its memory, so once it has restarted it lists none.
func MinIOUploads(restarted bool) Quirk {
	return func(server http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			prefix := r.URL.Query().Get("prefix")
			if r.Method != http.MethodGet || !r.URL.Query().Has("uploads") || prefix == "" && !restarted {
				server.ServeHTTP(w, r)
				return
			}
			answer := httptest.NewRecorder()
			server.ServeHTTP(answer, r)
			var listing minio.ListMultipartUploadsResult
			if err := xml.NewDecoder(bytes.NewReader(answer.Body.Bytes())).Decode(&listing); err != nil || answer.Code != http.StatusOK {
				http.Error(w, answer.Body.String(), http.StatusBadGateway)
				return
			}
			named := func(u minio.ObjectMultipartInfo) bool { return strings.ReplaceAll(u.Key, "%2F", "/") == prefix }
			if slices.ContainsFunc(listing.Uploads, named) {
				_, _ = answer.Body.WriteTo(w) // The client meets any failure.
			} else {
				_, _ = io.WriteString(w, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
			}
		})
	}
}
