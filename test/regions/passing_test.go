package regions_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/wire"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// rawRequest goes out as it is written, which no HTTP library would allow.
type rawRequest struct{ line, headers, body string }

type rawAnswer struct {
	status int
	header http.Header
	body   string
}

// pending sends the rest of a request, and returns its answer.
type pending func() *http.Response

// begin sends the head, and waits to be asked for the body if it says that it will.
func (r rawRequest) begin(t *testing.T, c *harness.Cluster, token string) pending {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.URLs[0], "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Timeout)))
	switch {
	case !strings.Contains(r.headers, chunked):
		r.headers += fmt.Sprintln("Content-Length:", len(r.body))
	case r.body == "":
		r.body = "0\r\n\r\n"
	default:
		r.body = fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(r.body), r.body)
	}
	_, err = io.WriteString(conn, strings.ReplaceAll(r.line+" HTTP/1.1\nHost: git\nAuthorization: Bearer "+token+"\n"+r.headers+"\n", "\n", "\r\n"))
	require.NoError(t, err)
	answers := bufio.NewReader(conn)
	next := func() *http.Response {
		response, err := http.ReadResponse(answers, &http.Request{Method: strings.Fields(r.line)[0]})
		require.NoError(t, err, "%s\n%s", r.line, r.headers)
		response.Body = struct {
			io.Reader
			io.Closer
		}{response.Body, conn}
		return response
	}
	if strings.Contains(r.headers, expects) {
		if early := next(); early.StatusCode != http.StatusContinue { //nolint:bodyclose // That would close the connection.
			return func() *http.Response { return early }
		}
	}
	return func() *http.Response {
		go func() { _, _ = io.WriteString(conn, r.body) }() // A refusal need not wait for it.
		return next()
	}
}

var requestIDs = regexp.MustCompile(`"request_id":"\w+"`)

// answerOf leaves out what differs between any two answers.
func answerOf(t *testing.T, finish pending) rawAnswer {
	response := finish()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	for _, name := range []string{"Date", "Quorate-Request-Id", "Quorate-Status"} {
		response.Header.Del(name)
	}
	return rawAnswer{response.StatusCode, response.Header, requestIDs.ReplaceAllString(string(body), "")}
}

const expects, chunked = "Expect: 100-continue\n", "Transfer-Encoding: chunked\n"

// startCache returns a primary with the repository app, and a follower that passes on every request for it.
func startCache(t *testing.T, link *relay.Link) (primary, cache *harness.Cluster, work *gittest.Repo) {
	primary = start(t, small...)
	cache = follow(t, primary, link, append([]string{"--follow-prefix=ci/"}, small...)...)
	primary.Quorate("repo", "create", "app")
	work = gittest.New(t, git.SHA1)
	work.Commit("first", "file", strings.Repeat("text\n", 2000))
	work.Git("push", primary.Remote(0, "app"), "main")
	return primary, cache, work
}

func TestWhatAFollowerPassesOnGetsThePrimarysAnswer(t *testing.T) {
	t.Parallel()
	a, b, work := startCache(t, new(relay.Link))
	tip, zero := work.ID("main").String(), strings.Repeat("0", 40)
	ask := func(c *harness.Cluster, r rawRequest) rawAnswer { return answerOf(t, r.begin(t, c, a.Token)) }
	same := func(line, headers, body string) int {
		r := rawRequest{line, headers, body}
		want := ask(a, r)
		require.Equal(t, want, ask(b, r), "%s\n%s%.100s", line, headers, body)
		return want.status
	}
	headers := []string{
		"", expects, chunked, expects + chunked, "Expect: more\n", "Connection: Upgrade\nUpgrade: \xff\n", "TE: trailers\n", "Accept-Encoding: gzip\n",
		"Content-Encoding: gzip\n", "Range: bytes=1-2\n", "If-Match: \"1\"\n", "If-Match: x\n", "If-None-Match: W/\"" + work.ID("main:file").String() + "\"\n",
		"Idempotency-Key: " + strings.Repeat("k", 300) + "\n", "Quorate-On-Behalf-Of: a\nQuorate-On-Behalf-Of: b\n", "Quorate-If-Settings: x\n",
		"Quorate-If-Off: true\n", "Quorate-Transfer: true\n", "Quorate-Transfer: import\nQuorate-Staged: true\nIf-Match: x\n", "Quorate-Proof: x\n",
		"Quorate-Prefixes: refs/tags/\n", "Quorate-Prefixes: x\n", "Quorate-Stale-Reads: any\n", "Quorate-Stale-Reads: x\n", "X-Forwarded-For: x\n",
	}

	// No request of this part changes anything.
	spec, err := harness.Specification()
	require.NoError(t, err)
	own := regexp.MustCompile(`^/(nodes/.*|control/.*|status|ok-to-stop|repos|verify|regions/(promote|unsent))$`)
	for path, item := range spec.Paths.Map() {
		if own.MatchString(path) {
			continue
		}
		url := " /api/v1" + strings.Replace(path, "{name}", "app", 1)
		for method := range item.Operations() {
			for _, query := range []string{"?unknown=1", "?limit=1;dry_run=true", "?limit=%zz", "?limit=1&limit=2"} {
				require.Equal(t, 400, same(method+url+query, "", ""))
			}
			for _, header := range headers {
				require.GreaterOrEqual(t, same(method+url, header, `{"unknown": 1}`), 400)
			}
		}
		if strings.HasSuffix(url, "/raw") || strings.HasSuffix(url, "/blame") {
			url += "?path=file"
		} else if path == "/events" {
			url += "?cursor=x" // A page has the time in it.
		}
		for i := 0; item.Get != nil && i < len(headers); i++ {
			same("GET"+url, headers[i], "")
		}
		same("HEAD"+url, "", "")
		require.Equal(t, 405, same("TRACE"+url, "", ""))
	}
	require.Equal(t, 412, same("POST /api/v1/repos/app/-/purge", "Connection: If-Match\nIf-Match: \"1\"\n", ""))
	require.Equal(t, 413, same("POST /api/v1/repos/app/-/refs", "", strings.Repeat(" ", 5<<20)))
	packets := func(lines ...string) (text string) {
		for _, line := range lines {
			text += string(wire.Append(nil, line))
		}
		return text + wire.FlushPacket
	}
	const fetch, push = "Content-Type: application/x-git-upload-pack-request\nGit-Protocol: version=2\n", "Content-Type: application/x-git-receive-pack-request\n"
	require.Equal(t, 422, same("POST /app.git/info/lfs/objects/batch", "", "{}"))
	a.Quorate("repo", "settings", "app", "--lfs-url=https://lfs.example.com/{repo}")
	require.Equal(t, 307, same("POST /app.git/info/lfs/objects/batch?a=b", "", "{}"))
	for _, repo := range []string{" /app.git/", " /missing.git/"} {
		for _, header := range headers {
			same("POST"+repo+"info/lfs/objects/batch", header, "{}")
			for _, r := range []rawRequest{
				{"GET" + repo + "info/refs?service=git-upload-pack", header, ""},
				{"GET" + repo + "info/refs?service=git-receive-pack", header, ""},
				{"POST" + repo + "git-upload-pack", fetch + header, packets("command=ls-refs")},
				{"POST" + repo + "git-upload-pack", fetch + header, "0011command=fetch0001" + packets("want "+tip, "no-progress", "done")},
				{"POST" + repo + "git-upload-pack", fetch + header, "nonsense"},
				{"POST" + repo + "git-receive-pack", push + header, packets(tip + " " + zero + " refs/heads/in..valid\x00report-status")},
				{"POST" + repo + "git-receive-pack", push + header, "nonsense"},
			} {
				want, got := ask(a, r), ask(b, r)
				want.header.Del("Content-Length") // The follower sends Git's answers as they come.
				got.header.Del("Content-Length")
				require.Equal(t, want, got, "%+v", r)
			}
		}
	}

	// A write is made through the follower. Its key has the primary give the same answer again.
	for i, header := range []string{"", expects, chunked} {
		body := fmt.Sprintf(`{"branch": "b%d", "old": %q, "message": "m", "changes": [{"path": "f", "content": %q}]}`, i, zero, strings.Repeat("x", 2<<20))
		r := rawRequest{"POST /api/v1/repos/app/-/commits", header + fmt.Sprintln("Idempotency-Key:", i), body}
		const accepted = `quorate_gateway_push_seconds_count{outcome="accepted"}`
		got := ask(b, r)
		require.Equal(t, 200, got.status, got.body)
		require.Equal(t, got.body, ask(a, r).body)
		harness.Eventually(t, func() error {
			if n := b.Metric(accepted, "gateway1"); n != float64(i+1) {
				return fmt.Errorf("the follower has counted %v pushes", n)
			}
			return nil
		})
	}
}

func TestAnAnswerThatTheLinkCutsOffDoesNotLookWhole(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	a, b, work := startCache(t, link)
	var files []string
	for i := range 128 { // That is more than the sockets hold.
		files = append(files, fmt.Sprint(i), strings.Repeat("\x00", 1<<20))
	}
	work.Commit("large", files...)
	work.Git("push", a.Remote(0, "app"), "main")
	response := rawRequest{line: "GET /api/v1/repos/app/-/archive?format=tar"}.begin(t, b, a.Token)()
	defer response.Body.Close()
	require.Equal(t, 200, response.StatusCode)
	link.Break()
	_, err := io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestAFollowerAsksThePrimaryOnceARequestHasArrivedWhole(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	tip := work.ID("main").String()
	const fetch = expects + "Content-Type: application/x-git-upload-pack-request\n"
	var held []pending
	for _, r := range []rawRequest{
		{"POST /app.git/git-upload-pack", fetch + "Git-Protocol: version=2\n", "0013command=ls-refs0000"},
		{"POST /app.git/git-upload-pack", fetch + "Git-Protocol: version=2\n", "0011command=fetch00010031want " + tip + "0008done0000"},
		{"POST /app.git/git-upload-pack", fetch, "0031want " + tip + "00000008done"},
		{"POST /api/v1/repos/app/-/objects", expects, `{"objects": [{"rev": "main"}]}`},
		{"GET /api/v1/repos/app/-/refs", expects, "{}"},
	} {
		served := answerOf(t, r.begin(t, b, a.Token))
		require.Equal(t, 200, served.status, served.body)
		require.Regexp(t, "PACK|"+tip, served.body)
		held = append(held, r.begin(t, b, a.Token))
	}
	a.Kill("gateway1")
	for _, finish := range held {
		require.Contains(t, answerOf(t, finish).body, "cannot reach its primary")
	}
}

func TestAFormerPrimarySearchesItsOwnStages(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	stage := harness.Decode[struct{ Name string }](a.REST(a.Token, 0).Call("PUT repos/app/-/stage", `{"source": "x", "object_format": "sha1"}`).Is(200)).Name
	promote(t, b)
	tip := work.ID("main").String()
	a.REST(a.Token, 0).Call("GET repos/"+stage+"/-/remains?object="+tip, "").Is(200, tip)
}
