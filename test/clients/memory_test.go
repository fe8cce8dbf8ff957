package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"
	"golang.org/x/sys/unix"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/memory"
	"quorate/internal/config"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/wire"
	"quorate/test/harness"
)

// crowd is clients of one tenant who keep every queue full until ctx ends.
type crowd struct {
	*forge
	ctx     context.Context
	token   string
	running sync.WaitGroup
}

// repeat has so many clients do something over and over, and returns how often that has succeeded.
func (c *crowd) repeat(clients int, do func(client int) (served bool)) *atomic.Int32 {
	served := new(atomic.Int32)
	for i := range clients {
		c.running.Go(func() {
			for ; c.ctx.Err() == nil; time.Sleep(2 * time.Second) {
				if do(i) {
					served.Add(1)
				}
			}
		})
	}
	return served
}

// ask returns the body of an answer, which is empty unless it has succeeded.
func (c *crowd) ask(method, path, service string, body io.Reader) io.ReadCloser {
	request, _ := http.NewRequestWithContext(c.ctx, method, c.URLs[0]+path, body) // The URL is valid.
	request.Header = http.Header{
		"Authorization": {"Bearer " + c.token}, "Git-Protocol": {"version=2"}, "Content-Type": {"application/x-" + service + "-request"},
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return http.NoBody
	} else if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return http.NoBody
	}
	return response.Body
}

// stall reads the start of a long answer, and then nothing until the crowd leaves.
func (c *crowd) stall(answer io.ReadCloser) (began bool) {
	defer answer.Close()
	if _, err := io.CopyN(io.Discard, answer, 64<<10); err != nil {
		return false
	}
	<-c.ctx.Done()
	return true
}

func says(answer io.ReadCloser, text string) bool {
	defer answer.Close()
	said, _ := io.ReadAll(answer)
	return bytes.Contains(said, []byte(text))
}

// creating is the commands of a push that creates references at one commit.
func creating(tip git.ID, refs ...string) (commands []byte) {
	for i, ref := range refs {
		if i == 0 {
			ref += "\x00report-status"
		}
		commands = wire.Append(commands, strings.Repeat("0", 40), " ", tip.String(), " ", ref)
	}
	return append(commands, wire.FlushPacket...)
}

func (c *crowd) pushOverSSH(key ssh.Signer, repo string, push io.Reader) bool {
	client, err := dialSSH(strings.TrimPrefix(c.SSH[0], "ssh://git@"), key)
	if err != nil {
		return false
	}
	defer client.Close()
	defer context.AfterFunc(c.ctx, func() { client.Close() })()
	session, err := client.NewSession()
	if err != nil {
		return false
	}
	session.Stdin = push
	report, _ := session.Output("git-receive-pack '" + repo + "'")
	return bytes.Contains(report, []byte("ok refs/"))
}

func TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants(t *testing.T) {
	t.Parallel()
	harness.ReserveLoad(t)
	f := newForge(t, "--gateways=1")
	processes := []string{"node1", "node2", "node3", "gateway1"}
	f.Stop(processes[:3]...)
	for _, node := range processes[:3] {
		path := filepath.Join(f.Dir, "config", node, "config.toml")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "memory_bytes = '%dMiB'\n%s", memory.MinBytes>>20, text), 0o600))
	}
	f.restartGateway(t, func(cfg *config.Gateway) {
		cfg.MemoryBytes, cfg.Limits.MaxPackBytes, cfg.Limits.SpoolBytes = memory.MinBytes, 16<<20, 128<<20 // Slow clones soon fill that.
	})
	quiet := f.stage(t, way{version: 2})
	key, _ := newKey(t)
	register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "ssh-bot", Repo: "bot/*", Scope: auth.Write}})
	ctx, leave := context.WithCancel(t.Context())
	c := &crowd{forge: f, ctx: ctx, token: f.Quorate("token", "create", "--repo=bot/*", "--scope=write", "--subject=bot")}
	defer c.running.Wait()
	defer leave()

	const clients = 200
	blob := gittest.Blob(noise(1, 4<<20))
	tree := gittest.Tree(gittest.Entry("100644 noise", gittest.Hash(git.SHA1, blob)))
	objects, tips := []git.Object{blob, tree}, []git.ID{}
	for i := range clients {
		objects = append(objects, gittest.Commit(gittest.Hash(git.SHA1, tree), i, "commit", tips[max(i-1, 0):]...))
		tips = append(tips, gittest.Hash(git.SHA1, objects[len(objects)-1]))
	}
	pack := gittest.Pack(git.SHA1, objects...)
	var pushes atomic.Int32
	push := func(refs int) io.Reader {
		names, number := make([]string, refs), pushes.Add(1)
		for i := range names {
			names[i] = fmt.Sprintf("refs/heads/%d/%d", number, i)
		}
		return io.MultiReader(bytes.NewReader(creating(tips[clients-1], names...)), bytes.NewReader(pack))
	}
	post := func(repo, service string, body io.Reader) io.ReadCloser {
		return c.ask(http.MethodPost, "/"+repo+".git/"+service, service, body)
	}
	for repo, refs := range map[string]int{"bot/events": 20_000, "bot/clones": 1, "bot/archives": 1, "bot/http": 1, "bot/ssh": 1} {
		_, err := f.API.Create(ctx, repo, types.CreateRequest{})
		require.NoError(t, err)
		require.True(t, says(post(repo, "git-receive-pack", push(refs)), "ok refs/"))
	}

	c.repeat(clients, func(i int) bool {
		fetch := slices.Concat(wire.Append(nil, "command=fetch"), []byte("0001"), wire.Append(nil, "want ", tips[i].String()), wire.Append(nil, "done"))
		return c.stall(post("bot/clones", "git-upload-pack", bytes.NewReader(append(fetch, wire.FlushPacket...))))
	})
	c.repeat(5*clients, func(int) bool {
		return c.stall(c.ask(http.MethodGet, "/api/v1/repos/bot/archives/-/archive?rev="+tips[0].String(), "", nil))
	})
	served := map[string]*atomic.Int32{
		"events": c.repeat(clients/4, func(int) bool {
			return says(c.ask(http.MethodGet, "/api/v1/repos/bot/events/-/events?after=1", "", nil), "refs/heads/")
		}),
		"pushes over HTTP": c.repeat(clients, func(int) bool { return says(post("bot/http", "git-receive-pack", push(1)), "ok refs/") }),
		"pushes over SSH":  c.repeat(clients/2, func(int) bool { return c.pushOverSSH(key, "bot/ssh", push(1)) }),
	}
	for what, count := range served {
		require.Eventually(t, func() bool { return count.Load() >= 3 }, 3*harness.Timeout, 100*time.Millisecond, "no %s are served", what)
	}
	quiet.work.Commit("large", "noise", noise(2, 1<<20))
	quiet.work.Git("push", "origin", "main")
	quiet.work.Git("clone", quiet.url, t.TempDir())

	for _, name := range processes {
		process, err := procfs.NewProc(f.PID(name))
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		// The program's own pages are a third of the least budget, but the kernel can drop those.
		most := status.VmHWM - status.RssFile
		t.Logf("%s took %d MiB", name, most>>20)
		assert.Less(t, most, uint64(memory.MinBytes*4/3), "%s would be killed in a container that has this budget by default", name)
	}
	leave()
	c.running.Wait()
	harness.Eventually(t, func() error {
		for _, held := range []string{
			`quorate_gateway_held_bytes{kind="memory"}`, `quorate_gateway_held_bytes{kind="spool"}`,
			`quorate_bulk_held_bytes{kind="receiving"}`, `quorate_bulk_held_bytes{kind="open"}`, `quorate_bulk_held_bytes{kind="sending"}`,
			`quorate_bulk_held_bytes{kind="uploads"}`, `quorate_bulk_held_bytes{kind="slow_clients"}`,
		} {
			if bytes := f.Metric(held, processes...); bytes > 0 {
				return fmt.Errorf("%s is still %v", held, bytes)
			}
		}
		return nil
	})
}

func TestIdleConnectionsThatUseUpTheDescriptorsLockNobodyOut(t *testing.T) {
	t.Parallel()
	const descriptors = 200
	f := newForge(t)
	s := f.stage(t, way{version: 2})
	require.NoError(t, unix.Prlimit(f.PID("gateway1"), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptors, Max: descriptors}, nil))
	for range descriptors {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.URLs[0], "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n")
		require.NoError(t, err)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+"/info/refs?service=git-upload-pack", nil)
	require.NoError(t, err)
	response, err := (&http.Client{Timeout: 20 * time.Second, Transport: new(http.Transport)}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
