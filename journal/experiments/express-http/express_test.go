//go:build ignore

package express

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// echo answers with the request's body, and says who served it.
func echo(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	_, inLane := w.(*response)
	w.Header().Set("Lane", strconv.FormatBool(inLane))
	w.Header().Set("Content-Type", "text/plain")
	if r.URL.RawQuery == "sized" {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	_, _ = w.Write(body)
}

type client struct {
	t testing.TB
	net.Conn
	in     *bufio.Reader
	server *Server
}

// connect returns a connection that is in the lane, to a server that gives /special to handler.
func connect(t testing.TB, secure bool, handler http.HandlerFunc) *client {
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/special" {
			handler(w, r)
		} else {
			echo(w, r)
		}
	}))
	c := &client{t: t, server: New(front.Config, func(r *http.Request) bool { return r.URL.Path != "/other" })}
	var err error
	if secure {
		front.StartTLS()
		c.Conn, err = tls.Dial("tcp", front.Listener.Addr().String(), front.Client().Transport.(*http.Transport).TLSClientConfig)
	} else {
		front.Start()
		c.Conn, err = net.Dial("tcp", front.Listener.Addr().String())
	}
	require.NoError(t, err)
	t.Cleanup(func() { c.Close(); c.server.Close(); front.Close() })
	require.NoError(t, c.SetDeadline(time.Now().Add(time.Minute)))
	c.in = bufio.NewReader(c)
	c.send(get("/"))
	require.True(t, c.expect(""))
	return c
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: h\r\n\r\n" }

func post(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func (c *client) send(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

func (c *client) receive() (status int, header http.Header, body string, err error) {
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0, nil, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(data), err
}

func (c *client) expect(want string) (inLane bool) {
	status, header, body, err := c.receive()
	require.NoError(c.t, err)
	require.Equal(c.t, http.StatusOK, status)
	require.Equal(c.t, want, body)
	require.NotEmpty(c.t, header.Get("Date"))
	return header.Get("Lane") == "true"
}

func TestAConnectionChangesSidesAndLosesNothing(t *testing.T) {
	medium, large := strings.Repeat("m", 3*bufferBytes), strings.Repeat("x", largeBytes)
	steps := []struct {
		request, body string
		inLane        bool
	}{
		{post("/", "small"), "small", true},
		{post("/?sized", "sized"), "sized", true},
		{post("/", medium), medium, true},
		{post("/", large), large, false},
		{post("/", "only a GET comes back"), "only a GET comes back", false},
		{get("/"), "", true},
		{"POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n", "hi", false},
		{get("/?sized"), "", true},
		{get("/other"), "", false},
		{get("/%41"), "", true},
		{post("/", get("/smuggled")), get("/smuggled"), true},
	}
	for _, secure := range []bool{false, true} {
		c := connect(t, secure, nil)
		var all string
		for i, step := range steps {
			c.send(step.request)
			require.Equal(t, step.inLane, c.expect(step.body), "step %d", i)
			all += step.request
		}
		go func() { _, _ = io.WriteString(c, all+all) }()
		for _, step := range append(steps, steps...) {
			c.expect(step.body)
		}
	}
}

func TestARequestMayArriveInPieces(t *testing.T) {
	c := connect(t, false, nil)
	for _, b := range post("/", "body") {
		c.send(string(b))
	}
	c.expect("body")
}

func TestAStalledRequestGoesToNetHTTP(t *testing.T) {
	reached := make(chan struct{})
	c := connect(t, true, func(w http.ResponseWriter, r *http.Request) {
		close(reached)
		echo(w, r)
	})
	c.send(strings.TrimSuffix(post("/special", "body"), "dy"))
	<-reached
	c.send("dy")
	require.False(t, c.expect("body"))
}

func TestNetHTTPRefusesWhatIsMalformed(t *testing.T) {
	c := connect(t, false, nil)
	c.send("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab")
	status, _, _, _ := c.receive()
	require.Equal(t, http.StatusBadRequest, status)
}

func TestACutOffAnswerDoesNotLookWhole(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"aborted": func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "part")
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		},
		"short": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "5")
			_, _ = io.WriteString(w, "part")
		},
	} {
		c := connect(t, false, handler)
		c.send(get("/special"))
		_, _, body, err := c.receive()
		require.Equal(t, "part", body, name)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, name)
	}
}

func TestAHangUpEndsTheRequest(t *testing.T) {
	ended := make(chan struct{})
	c := connect(t, false, func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		close(ended)
	})
	c.send(get("/special"))
	c.Close()
	<-ended
}

func TestASlowAnswerKeepsItsConnection(t *testing.T) {
	c := connect(t, true, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(watchAfter * 5 / 4)
		echo(w, r)
	})
	c.send(post("/special", "slow"))
	require.True(t, c.expect("slow"))
	c.send(post("/", "next"))
	require.True(t, c.expect("next"))
}

func TestAClientThatDoesNotReadMeetsTheDeadline(t *testing.T) {
	failed := make(chan error)
	c := connect(t, false, func(w http.ResponseWriter, _ *http.Request) {
		err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		for err == nil {
			_, err = w.Write(make([]byte, 1<<20))
		}
		failed <- err
	})
	c.send(get("/special"))
	require.ErrorContains(t, <-failed, "timeout")
}

func TestShutdownClosesIdleConnectionsAndWaitsForTheRest(t *testing.T) {
	idle := connect(t, false, nil)
	require.NoError(t, idle.server.Shutdown(t.Context()))
	_, err := idle.in.ReadByte()
	require.ErrorIs(t, err, io.EOF)

	reached, proceed := make(chan struct{}), make(chan struct{})
	busy := connect(t, false, func(w http.ResponseWriter, r *http.Request) {
		close(reached)
		<-proceed
		echo(w, r)
	})
	busy.send(post("/special", "last"))
	<-reached
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, busy.server.Shutdown(brief), context.DeadlineExceeded)
	close(proceed)
	busy.expect("last")
	require.NoError(t, busy.server.Shutdown(t.Context()))
}

// agrees checks that a head which the lane takes means the same to net/http.
func agrees(t require.TestingT, head string) (taken bool) {
	var p parsed
	p.init(context.Background())
	if !p.parse(head) {
		return false
	}
	in := bufio.NewReader(strings.NewReader(head))
	want, err := http.ReadRequest(in)
	require.NoError(t, err)
	require.Zero(t, in.Buffered())
	if p.Header.Get("Pragma") == "no-cache" && p.Header["Cache-Control"] == nil {
		delete(want.Header, "Cache-Control") // net/http adds it.
	}
	require.Equal(t, want.Header, p.Header)
	require.Equal(t, want.URL, p.URL)
	require.Equal(t, []string{want.Method, want.Host, want.RequestURI, want.Proto}, []string{p.Method, p.Host, p.RequestURI, p.Proto})
	require.Equal(t, want.ContentLength, p.ContentLength)
	require.Empty(t, want.TransferEncoding)
	require.False(t, want.Close)
	return true
}

const gitsHead = "POST /team/app~1.git/git-upload-pack?a=b HTTP/1.1\r\nHost: git.example.com:8443\r\nAuthorization: Basic eDp5\r\n" +
	"User-Agent: git/2.39.5\r\nAccept-Encoding: deflate, gzip\r\nPragma: no-cache\r\nconnection: Keep-Alive\r\ncontent-length: 12\r\n\r\n"

func TestParsingAgreesWithNetHTTP(t *testing.T) {
	require.True(t, agrees(t, gitsHead))
	insertions := rapid.SampledFrom([]string{
		"", " ", "\t", "\r", "\n", "\r\n", ":", "%", "%41", "#", "?", "/", "+", "-", "0", "\x00", "\x7f", "é", "\r\n ", "http://h",
		"\r\nHost: b", "\r\nContent-Length: 3", "\r\nTransfer-Encoding: chunked", "\r\nConnection: close", "\r\nA:", "\r\nPragma: x",
	})
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			head := gitsHead
			for range rapid.IntRange(1, 3).Draw(t, "edits") {
				at := int(rapid.Uint32().Draw(t, "at") * 2654435761 % uint32(len(head)-5))
				head = head[:at] + insertions.Draw(t, "insertion") + head[at+rapid.IntRange(0, 1).Draw(t, "cut"):]
			}
			agrees(t, head[:strings.Index(head, "\r\n\r\n")+4])
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(gitsHead)
	f.Fuzz(func(t *testing.T, text string) {
		if head, _, whole := strings.Cut(text, "\r\n\r\n"); whole {
			agrees(t, head+"\r\n\r\n")
		}
	})
}
