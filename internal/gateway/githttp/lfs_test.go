package githttp

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnAddressIsPlainOnlyIfTheRequestIsKnownToHaveBeen(t *testing.T) {
	for _, c := range []struct {
		asked, header, value string
		behindProxy          bool
		want                 string
	}{
		{asked: "http", want: "http"},
		{asked: "https", want: "https"},
		{asked: "http", behindProxy: true, want: "https"},
		{asked: "http", header: "X-Forwarded-For", value: "192.0.2.1", want: "https"},
		{asked: "http", header: "Forwarded", value: "proto=https", want: "https"},
		{asked: "http", header: "X-Forwarded-Proto", value: "HTTPS", want: "https"},
		{asked: "http", header: "X-Forwarded-Proto", value: "http", behindProxy: true, want: "http"},
	} {
		r := httptest.NewRequest(http.MethodPost, c.asked+"://git.example.com/", nil)
		if c.header != "" {
			r.Header.Set(c.header, c.value)
		}
		assert.Equal(t, c.want+"://git.example.com", origin(r, c.behindProxy).String(), "%+v", c)
	}
}
