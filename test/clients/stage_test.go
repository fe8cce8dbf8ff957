// Package clients tests a cluster with real Git clients. The git on the PATH is the one tested.
package clients

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/wire"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

// keyVariable makes the test binary act as Git's ssh, so that the tests need no OpenSSH.
const keyVariable = "TEST_SSH_KEY"

func TestMain(m *testing.M) {
	if file := os.Getenv(keyVariable); file != "" {
		err := runSSH(file, os.Args[1:])
		if exit, ok := errors.AsType[*ssh.ExitError](err); ok {
			os.Exit(exit.ExitStatus())
		} else if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(255)
		}
		os.Exit(0)
	}
	harness.Main(m)
}

// runSSH takes the arguments that Git gives OpenSSH, which end with: -p PORT USER@HOST COMMAND.
func runSSH(keyFile string, args []string) error {
	keys, err := auth.HostKeys(keyFile)
	if err != nil {
		return err
	}
	args = args[len(args)-3:]
	_, host, _ := strings.Cut(args[1], "@")
	client, err := dialSSH(host+":"+args[0], keys[0])
	if err != nil {
		return err
	}
	session, err := client.NewSession()
	if err != nil {
		return err
	}
	if err := session.Setenv("GIT_PROTOCOL", os.Getenv("GIT_PROTOCOL")); err != nil {
		return err
	}
	session.Stdout, session.Stderr = os.Stdout, os.Stderr
	in, err := session.StdinPipe()
	if err != nil {
		return err
	}
	go func() {
		_, _ = os.Stdin.WriteTo(in)
		in.Close()
	}()
	return session.Run(args[2])
}

func dialSSH(address string, key ssh.Signer) (*ssh.Client, error) {
	return ssh.Dial("tcp", address, sshConfig(key))
}

func newKey(t *testing.T) (_ ssh.Signer, file string) {
	_, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	block, err := ssh.MarshalPrivateKey(private, "")
	require.NoError(t, err)
	file = filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(file, pem.EncodeToMemory(block), 0o600))
	signer, err := ssh.NewSignerFromKey(private)
	require.NoError(t, err)
	return signer, file
}

func publicLine(key ssh.Signer) string {
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key.PublicKey())))
}

// register gives a key its grant, and returns its fingerprint once the first gateway knows it.
func register(t *testing.T, c *harness.Cluster, key ssh.Signer, row auth.SSHKey) string {
	row.PublicKey = publicLine(key)
	row, err := client.New(c.URLs[:1], c.Token, nil).AddSSHKey(t.Context(), row)
	require.NoError(t, err)
	return row.Fingerprint
}

// forge is a cluster with a key that may write everywhere.
type forge struct {
	*harness.Cluster
	keyFile string
	repos   atomic.Int32
}

func newForge(t *testing.T, flags ...string) *forge {
	f := &forge{Cluster: harness.Start(t, flags...)}
	var key ssh.Signer
	key, f.keyFile = newKey(t)
	register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "ada", Repo: "*", Scope: auth.Write}})
	return f
}

// way is how a client meets a server.
type way struct {
	ssh     bool
	version int
	format  git.Format
	// large gives the history a file that is staged on its way in, and that stock Git on the nodes sends out.
	large bool
}

func (w way) String() string {
	return fmt.Sprintf("%s-v%d-%s-%s", map[bool]string{false: "http", true: "ssh"}[w.ssh], w.version, w.format,
		map[bool]string{false: "small", true: "large"}[w.large])
}

// ways has every pair of transport, protocol and size.
var ways = []way{
	{version: 2}, {version: 0, format: git.SHA256}, {version: 0, large: true},
	{ssh: true, version: 0}, {ssh: true, version: 2, format: git.SHA256, large: true},
}

// stage is one empty repository on a server, a work tree that pushes to it, and a record of what clients saw.
type stage struct {
	*testing.T
	way
	name, url string
	env       []string
	work      *gittest.Repo
	commits   int
	seen      []string
}

func (f *forge) stage(t *testing.T, w way) *stage {
	name := fmt.Sprint("team/r", f.repos.Add(1))
	_, err := f.API.Create(t.Context(), name, types.CreateRequest{ObjectFormat: w.format.String()})
	require.NoError(t, err)
	url := f.Remote(0, name)
	if w.ssh {
		url = f.SSH[0] + "/" + name + ".git"
	}
	self, err := os.Executable()
	require.NoError(t, err)
	s := newStage(t, w, url, "GIT_SSH="+self, "GIT_SSH_VARIANT=ssh", keyVariable+"="+f.keyFile)
	s.name = name
	return s
}

// stockStage is a bare repository that stock Git serves.
func stockStage(t *testing.T, w way) *stage {
	server := gittest.New(t, w.format)
	for _, setting := range []string{
		"core.bare", "receive.fsckObjects", "receive.advertisePushOptions", "uploadpack.allowFilter", "uploadpack.allowAnySHA1InWant",
	} {
		server.Git("config", setting, "true")
	}
	return newStage(t, w, "file://"+server.Dir+"/.git")
}

func newStage(t *testing.T, w way, url string, env ...string) *stage {
	env = append(env, "GIT_NO_LAZY_FETCH=0", fmt.Sprintf("GIT_CONFIG_PARAMETERS='protocol.version=%d'", w.version))
	s := &stage{T: t, way: w, url: url, env: env, work: gittest.New(t, w.format)}
	s.work.Env = env
	s.work.Git("remote", "add", "origin", url)
	return s
}

// commit adds count commits to repo, a day apart, and returns the last.
func (s *stage) commit(repo *gittest.Repo, count int) git.ID {
	var id git.ID
	for range count {
		s.commits++
		files := []string{fmt.Sprint("dir/", s.commits%3), strings.Repeat("a line that stays\n", 50) + fmt.Sprint(s.commits)}
		if s.large && s.commits == 1 {
			files = append(files, "noise", noise(0, 3<<20))
		}
		repo.Env = append(slices.Clip(s.env), fmt.Sprint("GIT_COMMITTER_DATE=", day(s.commits), " +0000"))
		id = repo.Commit(fmt.Sprint("commit ", s.commits), files...)
	}
	return id
}

// emptyCommits quickly makes a branch of its own history, newer than any other.
func emptyCommits(repo *gittest.Repo, branch string, count int) {
	var stream []byte
	for i := range count {
		stream = fmt.Appendf(stream, "commit refs/heads/%s\ncommitter Cy <cy@example.com> %d +0000\ndata 0\n", branch, day(100+i))
	}
	repo.Pipe(stream, "fast-import", "--quiet")
}

func day(n int) int { return 1_700_000_000 + n*24*60*60 }

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// publish pushes count new commits to main.
func (s *stage) publish(count int) git.ID {
	id := s.commit(s.work, count)
	s.work.Git("push", "origin", "main")
	return id
}

func (s *stage) clone(flags ...string) *gittest.Repo { return s.cloneOf(s.url, flags...) }

func (s *stage) cloneOf(url string, flags ...string) *gittest.Repo {
	repo := gittest.New(s, s.format)
	require.NoError(s, os.RemoveAll(filepath.Join(repo.Dir, ".git")))
	repo.Env = s.env
	repo.Fetching(append(append([]string{"clone", "--template="}, flags...), url, ".")...)
	return repo
}

// fails requires that Git fails, and returns what it said.
func (s *stage) fails(repo *gittest.Repo, args ...string) string {
	s.Helper()
	_, err := repo.Try(nil, args...)
	require.Error(s, err)
	return err.Error()
}

// says requires that Git succeeds, and returns what it said on standard error.
func (s *stage) says(repo *gittest.Repo, args ...string) string {
	s.Helper()
	return repo.Git(append([]string{"-c", `alias.loud=!f() { git "$@" 2>&1; }; f`, "loud"}, args...)...)
}

// see records what a clone holds, and requires that it is sound.
func (s *stage) see(repo *gittest.Repo) {
	repo.Git("fsck", "--connectivity-only")
	s.seen = append(s.seen, repo.Git("for-each-ref", "refs/heads", "refs/tags", "refs/remotes/origin/main"),
		repo.Git("rev-list", "--all", "--parents", "--objects", "--missing=print"))
}

// literal stores an object in the work tree's repository, unchecked.
func (s *stage) literal(kind, content string) git.ID {
	return s.work.ID(strings.TrimSpace(string(s.work.Pipe([]byte(content), "hash-object", "-w", "--literally", "--stdin", "-t", kind))))
}

// request is the body of a push that creates ref, from a client with no side-band.
func (s *stage) request(ref string, id git.ID, pack []byte) []byte {
	command := wire.Append(nil, strings.Repeat("00", s.format.Size()), " ", id.String(), " ", ref, "\x00report-status")
	return slices.Concat(command, []byte(wire.FlushPacket), pack)
}

// post pushes any pack over HTTP, and returns the report.
func (s *stage) post(ref string, id git.ID, pack []byte) string {
	response, err := http.Post(s.url+"/git-receive-pack", "application/x-git-receive-pack-request", bytes.NewReader(s.request(ref, id, pack)))
	require.NoError(s, err)
	defer response.Body.Close()
	report, err := io.ReadAll(response.Body)
	require.NoError(s, err)
	return string(report)
}
