package httploop

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/loop"
)

func settingsFor(handler http.HandlerFunc) *http.Server {
	return &http.Server{
		Handler: handler, MaxHeaderBytes: 8 << 10, ReadHeaderTimeout: time.Minute, ReadTimeout: time.Minute, IdleTimeout: time.Minute,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx }, ConnState: func(net.Conn, http.ConnState) {},
		ErrorLog: log.New(io.Discard, "", 0),
	}
}

func listen(t testing.TB) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	return listener
}

func start(t testing.TB, settings *http.Server) (_ *Server, address string) {
	listener, err := loop.AdoptListener(listen(t))
	require.NoError(t, err)
	server := Serve(listener, settings, new(Door))
	t.Cleanup(func() { server.Close() })
	return server, listener.Addr().String()
}

func dial(t testing.TB, address, input string) *net.TCPConn {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
	go func() { _, _ = io.WriteString(socket, input) }() // A server may refuse the rest.
	return socket.(*net.TCPConn)
}

// behave does what the request's path names.
func behave(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	switch name, size, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); name {
	case "ignore":
		http.Error(w, "no", http.StatusUnauthorized)
	case "close-body":
		r.Body.Close()
	case "sized", "unsized", "flushed":
		n, _ := strconv.Atoi(size)
		if name == "sized" {
			w.Header().Set("Content-Length", size)
		}
		for rest := strings.Repeat("x", n); rest != ""; rest = rest[min(len(rest), 1500):] {
			_, _ = io.WriteString(w, rest[:min(len(rest), 1500)])
			if name == "flushed" {
				_ = control.Flush()
			}
		}
	case "short", "long":
		w.Header().Set("Content-Length", map[string]string{"short": "9", "long": "2"}[name])
		_, _ = io.WriteString(w, "four")
	case "status":
		status, _ := strconv.Atoi(size)
		w.Header().Set("Content-Type", "a/b")
		w.WriteHeader(status)
		w.Header().Set("Late", "1")
		_, _ = io.WriteString(w, "body")
	case "headers":
		w.Header()["Split"] = []string{"a\r\nInjected: 1", " b "}
		w.Header()["Bad Name"] = []string{"1"}
	case "last":
		w.Header().Set("Connection", "close")
	case "duplex":
		_ = control.EnableFullDuplex()
		_ = control.Flush()
		_, _ = io.Copy(w, r.Body)
	case "abort":
		_, _ = io.WriteString(w, "part")
		_ = control.Flush()
		panic(http.ErrAbortHandler)
	case "panic":
		panic("on purpose")
	default:
		text, err := io.ReadAll(r.Body)
		_, _ = fmt.Fprintf(w, "%s %s %q %v %v %d %q %v", r.Method, r.URL, r.Host, r.Header, r.TransferEncoding, r.ContentLength, text, err != nil)
	}
}

const last = "GET /last HTTP/1.1\r\nHost: h\r\n\r\n"

// answers describes what a server says to a request and one more, until it closes the connection.
func answers(t testing.TB, address, request string) (all []string) {
	socket := dial(t, address, request+last)
	defer socket.Close()
	method, _, _ := strings.Cut(request, " ")
	for in := bufio.NewReader(socket); ; method = http.MethodGet {
		response, err := http.ReadResponse(in, &http.Request{Method: method})
		if err != nil {
			require.NotContains(t, err.Error(), "timeout")
			return all
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode >= http.StatusBadRequest && response.Header.Get("Date") == "" { // The server's own refusals differ in wording.
			return append(all, strconv.Itoa(response.StatusCode))
		}
		response.Header.Del("Date")
		response.Header.Del("Connection") // Close says what it means.
		all = append(all, fmt.Sprintf("%s %d %v %v close=%v %q cut=%v",
			response.Proto, response.StatusCode, response.Header, response.TransferEncoding, response.Close, text, err != nil))
	}
}

func requests() []string {
	post := func(path, headers, body string) string {
		return "POST " + path + " HTTP/1.1\r\nHost: h\r\n" + headers + "\r\n" + body
	}
	sized := func(path string, n int) string {
		return post(path, fmt.Sprintf("Content-Length: %d\r\n", n), strings.Repeat("y", n))
	}
	const chunked, chunks, expect = "Transfer-Encoding: chunked\r\n", "3\r\nabc\r\n0\r\n\r\n", "Expect: 100-continue\r\nContent-Length: 3\r\n"
	all := []string{
		"GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.0\r\n\r\n", "GET / HTTP/1.1\r\nHost:\r\n\r\n", "GET / HTTP/1.1\r\nHost: a b\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n", "GET http://a/ HTTP/1.1\r\n\r\n", "GET http://a/ HTTP/1.1\r\nHost: b\r\n\r\n",
		"GET http://a/ HTTP/1.1\r\nHost: b/c\r\n\r\n", "CONNECT a:1 HTTP/1.1\r\n\r\n", "OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET / HTTP/2.0\r\nHost: h\r\n\r\n", "GET / HTTP/0.9\r\nHost: h\r\n\r\n", "GET / HTTP/1.2\r\nHost: h\r\n\r\n", "GET /\r\n\r\n",
		"GET /%zz HTTP/1.1\r\nHost: h\r\n\r\n", "G(T / HTTP/1.1\r\nHost: h\r\n\r\n", "\r\n", "GET / HTTP/1.1\nHost: h\n\n",
		"POST / HTTP/1.0\r\n" + expect + "\r\nabc",
		post("/", "A : b\r\n", ""), post("/", "A: b\x00\r\n", ""), post("/", "A: b\x7f\r\n", ""), post("/", "A: b\rc\r\n", ""),
		post("/", "A: b\r\n c\r\n", ""), post("/", ": b\r\n", ""), post("/", "A\r\n", ""), post("/", "A: \xff\r\n", ""),
		post("/", "Connection: close\r\n", ""), post("/", "Expect: more\r\n", ""),
		post("/", "A: "+strings.Repeat("a", 8000)+"\r\n", ""), post("/", "A: "+strings.Repeat("a", 20000)+"\r\n", ""),
		post("/", "Content-Length: 1\r\nContent-Length: 2\r\n", "ab"), post("/", "Content-Length: 2\r\nContent-Length: 2\r\n", "ab"),
		post("/", "Content-Length: +2\r\n", "ab"), post("/", "Content-Length: -1\r\n", ""), post("/", "Content-Length:\r\n", ""),
		post("/", "Content-Length : 2\r\n", "ab"), post("/", "Transfer-Encoding : chunked\r\n", chunks),
		post("/", "Transfer-Encoding: gzip\r\n", ""), post("/", "Transfer-Encoding: identity\r\n", ""), post("/", chunked+chunked, chunks),
		post("/", chunked+"Content-Length: 2\r\n", chunks), post("/", chunked, "3\r\nabc\r\n0\r\nT: 1\r\n\r\n"),
		post("/", chunked, "zz\r\n"), post("/", chunked, "3\nabc\n0\n\n"), post("/ignore", chunked, "3\r\nabcd\r\n0\r\n\r\n"),
		post("/ignore", chunked, "50000\r\n"+strings.Repeat("y", 0x50000)+"\r\n0\r\n\r\n"),
		sized("/", 3) + "\r\n", sized("/", 100_000), sized("/ignore", 100_000), sized("/ignore", 300_000), sized("/close-body", 3),
		post("/", "Transfer-Encoding: chun\u212aed\r\n", chunks), post("/", chunked+"Trailer: a, content-length\r\n", chunks),
		post("/", chunked+"Trailer: T\r\n", chunks), post("/", chunked, "0\r\nT\r\n\r\n"), post("/", "a-b:\t1 \r\nA-B:\r\n\t2\r\n", ""),
		"GET / HTTP/1.1\r\n Host: h\r\n\r\n", post("/", "Content-Length: 1\r\n 2\r\n", "ab"), post("/", "Content-Length: 9223372036854775808\r\n", ""),
		post("/", expect, "abc"), post("/ignore", expect, "abc"), post("/", "Expect: 100-continue\r\n", ""),
	}
	for _, path := range []string{"/", "/ignore", "/duplex"} {
		all = append(all, sized(path, 3), post(path, chunked, chunks))
	}
	for _, path := range strings.Fields(`/ /sized/0 /sized/10 /sized/100000 /unsized/0 /unsized/2048 /unsized/100000
		/flushed/10 /flushed/100000 /short /long /status/204 /status/304 /status/404 /headers /last /abort /panic`) {
		for _, form := range []string{"GET %s HTTP/1.1", "HEAD %s HTTP/1.1", "GET %s HTTP/1.0", "GET %s HTTP/1.0\r\nConnection: keep-alive"} {
			all = append(all, fmt.Sprintf(form+"\r\nHost: h\r\n\r\n", path))
		}
	}
	return all
}

func TestAnswersAreThoseOfNetHTTP(t *testing.T) {
	_, own := start(t, settingsFor(behave))
	library, listener := settingsFor(behave), listen(t)
	go func() { _ = library.Serve(listener) }()
	t.Cleanup(func() { library.Close() })
	for _, request := range requests() {
		t.Run(fmt.Sprintf("%.90q", request), func(t *testing.T) {
			require.Equal(t, answers(t, listener.Addr().String(), request), answers(t, own, request))
		})
	}
}

func TestNoRequestHidesInAChunkedBodyOfHTTP10(t *testing.T) {
	_, address := start(t, settingsFor(behave))
	text, err := io.ReadAll(dial(t, address, "POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n"+last))
	require.NoError(t, err)
	require.Regexp(t, `^HTTP/1.1 400 `, string(text))
	require.Equal(t, 1, strings.Count(string(text), "HTTP/1."))
}

func TestAHangUpCancelsTheRequest(t *testing.T) {
	began, cancelled := make(chan struct{}), make(chan struct{})
	_, address := start(t, settingsFor(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		loop.Detach()
		began <- struct{}{}
		<-r.Context().Done()
		cancelled <- struct{}{}
	}))
	for _, request := range []string{last, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\na"} {
		socket := dial(t, address, request)
		<-began
		socket.Close()
		<-cancelled
	}
}

func TestEachWaitForAClientHasItsLimit(t *testing.T) {
	const short = 50 * time.Millisecond
	for input, shorten := range map[string]func(*http.Server){
		"":                                  func(s *http.Server) { s.ReadHeaderTimeout = short },
		"\x16\x03":                          func(s *http.Server) { s.ReadHeaderTimeout, s.TLSConfig = short, &tls.Config{} },
		"GET / HTTP/1.1\r\n":                func(s *http.Server) { s.ReadHeaderTimeout = short },
		"GET / HTTP/1.1\r\nHost: h\r\n\r\n": func(s *http.Server) { s.IdleTimeout = short },
		"GET / HTTP/1.1\r\nHost: h\r\n\r\nGET / HTTP/1.1\r\n":     func(s *http.Server) { s.ReadHeaderTimeout = short },
		"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n": func(s *http.Server) { s.ReadTimeout = short },
	} {
		settings := settingsFor(behave)
		shorten(settings)
		_, address := start(t, settings)
		if _, err := io.ReadAll(dial(t, address, input)); err != nil {
			require.NotContains(t, err.Error(), "timeout", input)
		}
	}
}

func TestShutdownEndsIdleConnectionsAndWaitsForAnswers(t *testing.T) {
	began, release := make(chan struct{}), make(chan struct{})
	server, address := start(t, settingsFor(func(w http.ResponseWriter, _ *http.Request) {
		loop.Detach()
		close(began)
		<-release
		_, _ = io.WriteString(w, "whole")
	}))
	idle, busy := dial(t, address, ""), dial(t, address, last)
	<-began
	stopped := make(chan error, 1)
	go func() { stopped <- server.Shutdown(t.Context()) }()
	_, err := idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, stopped)
	close(release)
	text, err := io.ReadAll(busy)
	require.NoError(t, err)
	require.Regexp(t, `(?s)Connection: close\r\n.*whole$`, string(text))
	require.NoError(t, <-stopped)
}

func TestPlainHTTPIsToldOfTLS(t *testing.T) {
	sample := httptest.NewTLSServer(nil)
	sample.Close()
	settings := settingsFor(behave)
	settings.TLSConfig = sample.TLS
	_, address := start(t, settings)
	text, _ := io.ReadAll(dial(t, address, last))
	require.Contains(t, string(text), "HTTP request to an HTTPS server")
}
