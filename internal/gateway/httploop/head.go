package httploop

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"
)

// This file parses a request's head into memory that is used again.
// It accepts what net/http's server does, but for Transfer-Encoding in HTTP/1.0, and the tests compare the two.

// refusal is the answer to a request that no handler may see.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

var (
	errMalformed = refusal{http.StatusBadRequest, "malformed request"}
	errNoHost    = refusal{http.StatusBadRequest, "missing required Host header"}
	errBadHost   = refusal{http.StatusBadRequest, "malformed Host header"}
	errLargeHead = refusal{http.StatusRequestHeaderFieldsTooLarge, "the request's headers are too large"}
	errEncoding  = refusal{http.StatusNotImplemented, "unsupported transfer encoding"}
	errVersion   = refusal{http.StatusHTTPVersionNotSupported, "unsupported protocol version"}
)

// headReader reads the lines of one head.
type headReader struct {
	in *bufio.Reader
	// left is how many more bytes the head may have.
	left int
	// room has space for the first values of the headers.
	room []string
}

// read fills in r, whose Header must be empty. It leaves the body to the caller.
func (h *headReader) read(r *http.Request) error {
	line, err := h.line()
	if err != nil {
		return err
	}
	if !parseRequestLine(r, string(line)) {
		return errMalformed
	}
	if err := h.readFields(r.Header); err != nil {
		return err
	}
	if err := takeFraming(r); err != nil {
		return err
	}
	if r.ProtoMajor != 1 {
		return errVersion
	}
	options := r.Header["Connection"]
	r.Close = httpguts.HeaderValuesContainsToken(options, "close") ||
		r.ProtoMinor == 0 && !httpguts.HeaderValuesContainsToken(options, "keep-alive")
	return takeHost(r)
}

// line returns the next line without its end. It is valid until the next read.
func (h *headReader) line() ([]byte, error) {
	for long := []byte(nil); ; {
		part, err := h.in.ReadSlice('\n')
		if h.left -= len(part); h.left < 0 || h.left == 0 && err != nil {
			return nil, errLargeHead
		}
		switch {
		case err == nil:
			if long != nil {
				part = slices.Concat(long, part)
			}
			return bytes.TrimSuffix(part[:len(part)-1], []byte("\r")), nil
		case errors.Is(err, bufio.ErrBufferFull):
			long = append(long, part...)
		case errors.Is(err, io.EOF):
			return nil, errMalformed
		default:
			return nil, err
		}
	}
}

func parseRequestLine(r *http.Request, line string) (valid bool) {
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	r.ProtoMajor, r.ProtoMinor, valid = http.ParseHTTPVersion(r.Proto)
	var err error
	if r.Method != http.MethodConnect || strings.HasPrefix(r.RequestURI, "/") {
		r.URL, err = url.ParseRequestURI(r.RequestURI)
	} else if r.URL, err = url.ParseRequestURI("http://" + r.RequestURI); err == nil {
		r.URL.Scheme = ""
	}
	return valid && err == nil && httpguts.ValidHeaderFieldName(r.Method) // Both are tokens.
}

// readFields reads headers up to an empty line.
func (h *headReader) readFields(header http.Header) error {
	var values []string
	for {
		line, err := h.line()
		if err != nil || len(line) == 0 {
			return err
		}
		if line[0] == ' ' || line[0] == '\t' { // It continues the last header.
			if values == nil || !httpguts.ValidHeaderFieldValue(string(line)) {
				return errMalformed
			}
			last := &values[len(values)-1]
			*last = strings.TrimLeft(*last+" "+strings.Trim(string(line), blanks), blanks)
			h.left -= len(*last) / foldCost
			continue
		}
		f := parseField(line)
		if f == nil {
			return errMalformed
		}
		if values = header[f.name]; values == nil && len(h.room) > 0 {
			values, h.room = h.room[:0:1], h.room[1:]
		}
		values = append(values, f.value)
		header[f.name] = values
	}
}

const (
	blanks = " \t"
	// Each continuation copies its header's value. That counts toward the head's size, at one byte in foldCost, which bounds the work.
	foldCost = 16
	// maxKnownBytes is the longest line that knownFields keeps.
	maxKnownBytes = 2 << 10
)

// field is a valid line of a head. It never changes.
type field struct{ line, name, value string }

// knownFields has recent lines, by their hashes. Nearly all of a head's lines have been seen before, and need no check and no copy.
var (
	knownFields [2048]atomic.Pointer[field]
	fieldSeed   = maphash.MakeSeed()
)

// parseField returns nil for a line that is not valid.
func parseField(line []byte) *field {
	slot := &knownFields[maphash.Bytes(fieldSeed, line)%uint64(len(knownFields))]
	if f := slot.Load(); f != nil && f.line == string(line) {
		return f
	}
	text := string(line)
	name, value, found := strings.Cut(text, ":")
	if !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return nil
	}
	f := &field{text, http.CanonicalHeaderKey(name), strings.Trim(value, blanks)}
	if len(line) <= maxKnownBytes {
		slot.Store(f)
	}
	return f
}

// takeFraming finds where the body ends, by section 6.3 of RFC 9112.
func takeFraming(r *http.Request) error {
	if encodings := r.Header["Transfer-Encoding"]; encodings != nil {
		delete(r.Header, "Transfer-Encoding")
		if !r.ProtoAtLeast(1, 1) { // HTTP/1.0 has no chunks, so a proxy may see another end of the body than this server would.
			return errMalformed
		}
		// With the length, no letter outside ASCII can pass for one of these.
		if len(encodings) > 1 || len(encodings[0]) != len("chunked") || !strings.EqualFold(encodings[0], "chunked") {
			return errEncoding
		}
		r.TransferEncoding = []string{"chunked"}
	}
	if lengths := r.Header["Content-Length"]; lengths != nil {
		if len(lengths) > 1 {
			lengths = slices.Compact(lengths)
			r.Header["Content-Length"] = lengths
		}
		length, err := strconv.ParseUint(lengths[0], 10, 63)
		if err != nil || len(lengths) > 1 {
			return errMalformed
		}
		r.ContentLength = int64(length)
	}
	if r.TransferEncoding == nil {
		return nil
	}
	for _, name := range []string{"Transfer-Encoding", "Trailer", "Content-Length"} {
		if httpguts.HeaderValuesContainsToken(r.Header["Trailer"], name) {
			return errMalformed
		}
	}
	delete(r.Header, "Trailer")
	delete(r.Header, "Content-Length")
	r.ContentLength = -1
	return nil
}

func takeHost(r *http.Request) error {
	switch hosts := r.Header["Host"]; {
	case hosts == nil && r.ProtoMinor > 0 && r.Method != http.MethodConnect:
		return errNoHost
	case hosts == nil:
		r.Host = r.URL.Host
	case len(hosts) > 1 || !httpguts.ValidHostHeader(hosts[0]):
		return errBadHost
	default:
		r.Host = cmp.Or(r.URL.Host, hosts[0])
		delete(r.Header, "Host")
	}
	return nil
}
