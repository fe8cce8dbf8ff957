//go:build ignore

package express

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	protocol = "HTTP/1.1"
	// maxFields bounds what a connection keeps of its last request.
	maxFields = 32
)

// parsed is the request that a connection uses again and again.
type parsed struct {
	http.Request
	url    url.URL
	values [maxFields]string
	body   body
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

func (p *parsed) init(ctx context.Context) {
	r := http.Request{Proto: protocol, ProtoMajor: 1, ProtoMinor: 1, URL: &p.url, Header: http.Header{}, Body: &p.body}
	p.Request = *r.WithContext(ctx)
}

// parse reads a head that ends with its blank line. It takes only what has one
// plain meaning, to net/http and to any proxy before it.
func (p *parsed) parse(head string) bool {
	line, head, _ := strings.Cut(head, "\r\n")
	if !p.parseLine(strings.Clone(line)) { // Caches keep parts of the path, and should not keep the rest.
		return false
	}
	clear(p.Header)
	p.Host, p.ContentLength = "", 0
	for i := range p.values {
		if line, head, _ = strings.Cut(head, "\r\n"); line == "" {
			return p.Host != ""
		}
		name, value, found := strings.Cut(line, ":")
		if !found || !httpguts.ValidHeaderFieldName(name) || !printable(value) {
			return false
		}
		name, p.values[i] = http.CanonicalHeaderKey(name), strings.Trim(value, " ")
		if !p.parseField(name, p.values[i:i+1:i+1]) {
			return false
		}
	}
	return false
}

func (p *parsed) parseLine(line string) bool {
	line, known := strings.CutSuffix(line, " "+protocol)
	p.Method, p.RequestURI, _ = strings.Cut(line, " ")
	path, query, asks := strings.Cut(p.RequestURI, "?")
	p.url = url.URL{Path: path, RawQuery: query, ForceQuery: asks && query == ""}
	return known && (p.Method == http.MethodGet || p.Method == http.MethodPost) &&
		strings.HasPrefix(path, "/") && unescaped(path) && unescaped(query)
}

func (p *parsed) parseField(name string, values []string) bool {
	switch value := values[0]; name {
	case "Host":
		first := p.Host == ""
		p.Host = value
		return first && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 30)
		if p.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade":
		return false
	}
	before := len(p.Header)
	p.Header[name] = values
	return len(p.Header) > before
}

func printable(text string) bool {
	for i := range len(text) {
		if text[i]-' ' > '~'-' ' {
			return false
		}
	}
	return true
}

// unescaped reports whether part of a URL stands for itself.
func unescaped(text string) bool {
	for i := range len(text) {
		if c := text[i]; (c|0x20)-'a' > 'z'-'a' && c-'-' > '9'-'-' && strings.IndexByte("_~=&+@", c) < 0 {
			return false
		}
	}
	return true
}
