package faults_test

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha1"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// sendUnread leaves a call of the API in a socket of gateway2's, which is paused.
func sendUnread(c *trial.Trial, line, body string) net.Conn {
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, c.URLs[1]+types.Prefix+path, strings.NewReader(body))
	require.NoError(c.T, err)
	return writeUnread(c, request)
}

func writeUnread(c *trial.Trial, request *http.Request) net.Conn {
	socket, err := net.Dial("tcp", request.Host)
	require.NoError(c.T, err)
	c.T.Cleanup(func() { socket.Close() })
	request.SetBasicAuth("", c.Token)
	require.NoError(c.T, request.Write(socket))
	return socket
}

func statusOn(t *testing.T, socket net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAGatewayRunsNoWriteWhoseClientHasGone(t *testing.T) {
	c := trial.New(t)
	c.Pause("gateway2")
	var sockets []net.Conn
	for i := range 20 {
		// Half a close looks the same to the gateway, and lets this test see that the request has ended.
		sockets = append(sockets, sendUnread(c, fmt.Sprint("PUT repos/gone", i), ""))
		require.NoError(t, sockets[i].(*net.TCPConn).CloseWrite())
	}
	c.Resume("gateway2")
	for _, socket := range sockets {
		require.Equal(t, http.StatusServiceUnavailable, statusOn(t, socket))
	}
	require.NotContains(t, c.Quorate("repo", "list"), "gone")
}

// The connections stay open, as a proxy may keep them, and no request names a version.
func TestWhatAPausedGatewayReadsLateUndoesNothing(t *testing.T) {
	c := trial.New(t)
	api, work := c.REST(c.Token, 0), c.NewRepo("app")
	tip := work.Commit("one").String()
	work.Git("push", "origin", "main")
	c.Quorate("repo", "create", "reused")
	public, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	key, err := ssh.NewPublicKey(public)
	require.NoError(t, err)
	addKey := fmt.Sprintf(`{"public_key":%q,"subject":"ada","repo":"app","scope":"write"}`, ssh.MarshalAuthorizedKey(key))
	branch := func(name string) string {
		return fmt.Sprintf(`{"updates":[{"ref":"refs/heads/%s","old":"","new":%q}]}`, name, tip)
	}

	c.Pause("gateway2")
	settled := []net.Conn{
		sendUnread(c, "POST repos/reused/-/purge", ""), sendUnread(c, "POST repos/app/-/refs", branch("topic")), sendUnread(c, "POST ssh-keys", addKey),
	}
	lock, err := http.NewRequest(http.MethodPost, c.URLs[1]+"/app.git/info/lfs/locks", strings.NewReader(`{"path":"a.psd"}`))
	require.NoError(t, err)
	settled = append(settled, writeUnread(c, lock))
	onlySlow, givenUp := sendUnread(c, "POST repos/app/-/refs", branch("slow")), time.After(3*time.Second)
	time.Sleep(50 * time.Millisecond) // The kernel tells a request's age in ticks of its own.
	api.Call("POST repos/reused/-/purge", "").Is(http.StatusNoContent)
	api.Call("PUT repos/reused", "{}").Is(http.StatusCreated)
	api.Call("POST repos/app/-/refs", branch("topic")).Is(http.StatusOK)
	work.Git("push", "origin", ":refs/heads/topic")
	<-givenUp
	c.Resume("gateway2")

	for _, socket := range settled {
		require.Contains(t, []int{http.StatusConflict, http.StatusServiceUnavailable}, statusOn(t, socket))
	}
	require.Equal(t, http.StatusOK, statusOn(t, onlySlow))
	api.Call("GET repos/reused", "").Is(http.StatusOK)
	require.Empty(t, work.Git("ls-remote", "origin", "refs/heads/topic"))
	require.NotContains(t, api.Call("GET ssh-keys", "").Is(http.StatusOK).Body, "ada")
}

func TestWhatAPausedGatewayReadsLateGainsNothingByWaiting(t *testing.T) {
	c := trial.New(t)
	api, work := c.REST(c.Token, 0), c.NewRepo("app")
	base, rival, ours := work.Commit("base").String(), work.Commit("rival").String(), work.Commit("ours").String()
	work.Git("push", "origin", rival+":refs/heads/main", base+":refs/heads/slow", ours+":refs/heads/objects")
	c.Quorate("repo", "create", "reused")
	c.Quorate("repo", "create", "next")
	swap := func(branch, from, to string) string {
		return fmt.Sprintf(`{"updates":[{"ref":"refs/heads/%s","old":%q,"new":%q}]}`, branch, from, to)
	}
	command := fmt.Sprintf("%s %s refs/heads/main\x00report-status", base, rival)
	push, err := http.NewRequest(http.MethodPost, c.URLs[1]+"/app.git/git-receive-pack", strings.NewReader(fmt.Sprintf("%04x%s0000%s", len(command)+4, command, emptyPack())))
	require.NoError(t, err)
	push.Header.Set("Content-Type", "application/x-git-receive-pack-request")

	c.Pause("gateway2")
	purge, update, pushed := sendUnread(c, "POST repos/reused/-/purge", ""), sendUnread(c, "POST repos/app/-/refs", swap("main", base, ours)), writeUnread(c, push)
	onlySlow, givenUp := sendUnread(c, "POST repos/app/-/refs", swap("slow", base, ours)), time.After(2*time.Second)
	time.Sleep(200 * time.Millisecond) // A request's age is told in the kernel's ticks, and by the median of several clocks.
	api.Call("POST repos/reused/-/purge", "").Is(http.StatusNoContent)
	api.Call("POST repos/next/-/rename", `{"name":"reused"}`).Is(http.StatusOK)
	api.Call("POST repos/app/-/refs", swap("main", base, ours)).Is(http.StatusConflict)
	api.Call("POST repos/app/-/refs", swap("main", rival, base)).Is(http.StatusOK)
	<-givenUp
	c.Resume("gateway2")

	assert.Equal(t, http.StatusConflict, statusOn(t, purge))
	assert.Equal(t, http.StatusConflict, statusOn(t, update))
	assert.Contains(t, bodyOn(t, pushed), "overtaken")
	require.Equal(t, http.StatusOK, statusOn(t, onlySlow))
	api.Call("GET repos/reused", "").Is(http.StatusOK)
	require.Contains(t, work.Git("ls-remote", "origin", "refs/heads/main"), base)
}

func emptyPack() string {
	const header = "PACK\x00\x00\x00\x02\x00\x00\x00\x00"
	sum := sha1.Sum([]byte(header))
	return header + string(sum[:])
}

func bodyOn(t *testing.T, socket net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestACallThatNamesAVersionAppliesOnlyUntilItIsSentAgain(t *testing.T) {
	c := trial.New(t)
	api, work := c.REST(c.Token, 0), c.NewRepo("app")
	for _, call := range []struct {
		line, body string
		again      func()
	}{
		{"POST repos/app/-/prune", "", func() { c.Quorate("repo", "prune", "app", "--yes") }},
		{"POST repos/app/-/purge", "", func() { c.Quorate("repo", "purge", "app", "--yes"); c.Quorate("repo", "create", "app") }},
		{"PATCH tenants", `{"prefix":"team/","max_repos":5}`, func() { api.Call("DELETE tenants?prefix=team/", "") }},
		{"POST nodes/undrain", `{"nodes":["node1"]}`, func() { c.Try("nodes", "drain", "node1") }}, // That is refused, as there is no spare.
	} {
		ask := func() string {
			return api.Call(call.line, call.body, types.VersionHeader, types.AskVersion).Is(http.StatusPreconditionRequired).Header.Get(types.VersionHeader)
		}
		early := ask()
		call.again()
		api.Call(call.line, call.body, types.VersionHeader, early).Is(http.StatusPreconditionFailed)
		present := ask()
		work.Commit("a push overtakes none of them")
		work.Git("push", "origin", "main")
		require.Less(t, api.Call(call.line, call.body, types.VersionHeader, present).Status, http.StatusMultipleChoices, call.line)
		c.Quorate("repo", "create", "app")
	}
}

func TestAVersionIsOfTheRepositoryThatItsNameLeadsTo(t *testing.T) {
	c := trial.New(t)
	api, other := c.REST(c.Token, 0), c.REST(c.Token, 1) // The other has never heard of the new name.
	api.Call("PUT repos/old", "{}").Is(http.StatusCreated)
	api.Call("POST repos/old/-/rename", `{"name":"new"}`).Is(http.StatusOK)
	version := other.Call("POST repos/new/-/purge", "", types.VersionHeader, types.AskVersion).Is(http.StatusPreconditionRequired).Header.Get(types.VersionHeader)
	api.Call("POST repos/new/-/purge", "", types.VersionHeader, version).Is(http.StatusNoContent)
}

func TestNoPushBringsBackWhatWasErased(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("app")
	clean := work.Commit("clean").String()
	work.Commit("leak", "password", "hunter2")
	work.Git("push", "origin", "main")
	work.Git("push", "origin", "+"+clean+":refs/heads/main")
	c.Quorate("repo", "erase", "app", work.ID("main:password").String(), "--yes")
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "was erased from this repository")

	work.Git("reset", "--hard", clean)
	work.Commit("another", "password", "correct horse")
	work.Git("push", "origin", "main")
}

func TestAPurgeKeepsOutWhatWasErased(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("other/parent")
	work.Commit("leak", "password", "hunter2")
	push := func(repo string) error {
		_, err := work.Try(nil, "push", c.Remote(0, repo), "main")
		return err
	}
	prune := func(repo string) harness.Answer {
		return c.REST(c.Token, 0).Call("POST repos/"+repo+"/-/prune", "", types.EraseHeader, work.ID("main:password").String())
	}
	successors := map[string]func(name string){
		"made":   func(name string) { c.Quorate("repo", "create", name) },
		"forked": func(name string) { c.Quorate("repo", "fork", "other/parent", name) },
		"renamed": func(name string) {
			c.Quorate("repo", "create", name+"-clean")
			c.Quorate("repo", "rename", name+"-clean", name)
		},
	}
	for how, succeed := range successors {
		for _, order := range []string{"erased-first", "purged-first"} {
			for _, first := range []string{"newco/", "acme/"} {
				name := "newco/" + how + "-" + order + "-in-" + strings.TrimSuffix(first, "/")
				stored := first + strings.TrimPrefix(name, "newco/")
				if c.Quorate("repo", "create", stored); stored != name {
					c.Quorate("repo", "rename", stored, name)
				}
				if order == "erased-first" {
					prune(name).Is(http.StatusNoContent)
				}
				if c.Quorate("repo", "purge", name, "--yes"); order == "purged-first" {
					prune(name).Is(http.StatusNoContent)
				}
				succeed(name)
				require.ErrorContains(t, push(name), "was erased from this repository", name)
				if stored != name { // The former owner neither inherits the new one's ids, nor adds to them.
					prune(stored).Is(http.StatusNotFound)
					c.Quorate("repo", "create", stored)
					require.NoError(t, push(stored))
				}
			}
		}
	}

	work = c.NewRepo("app")
	work.Commit("leak", "password", "hunter2")
	require.NoError(t, push("app"))
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("repo", "erase", "app", work.ID("main:password").String(), "--yes")
	c.Quorate("repo", "create", "app")
	require.ErrorContains(t, push("app"), "was erased from this repository")
}

func TestTheNextTenantOfANameMayPushWhatTheLastOneErased(t *testing.T) {
	c := trial.New(t)
	c.Quorate("tenant", "set", "acme/", "--max-repos=4")
	work := c.NewRepo("acme/app")
	work.Commit("licence", "LICENSE", "a text that many projects have")
	c.Quorate("repo", "purge", "acme/app", "--yes")
	c.Quorate("repo", "erase", "acme/app", work.ID("main:LICENSE").String(), "--yes")
	c.Quorate("tenant", "remove", "acme/")

	c.Quorate("tenant", "set", "acme/", "--max-repos=4")
	c.Quorate("repo", "create", "acme/app")
	_, err := work.Try(nil, "push", c.Remote(0, "acme/app"), "main")
	knownissue.Expect(t, "erased-ids-bind-the-next-owner", "was erased from this repository", err)
}
