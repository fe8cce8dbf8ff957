//go:build otherclients

// Package production builds the set-up that docs/operations.md recommends, and takes each feature through it with real clients.
// Other tests use `quorate up`, which has plain HTTP, no proxy and a folder for Git LFS, and so miss what fails only here.
// It needs Debian's haproxy, nginx, git-lfs and openssh-client, and SeaweedFS.
package production

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/tools/provision"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// machines stand for db1, db2 and db3, and balancer for git.example.com.
var machines = []string{"127.0.0.11", "127.0.0.12", "127.0.0.13"}

const (
	balancer = "127.0.0.1"
	// These are added to a cluster's first port. `init` chooses the first two, and leaves the others free.
	gatewayHTTP, gatewaySSH, balancerHTTPS, balancerSSH = 0, 16, 50, 51
)

// site is three machines behind a load balancer.
type site struct {
	*harness.Cluster
	t *testing.T
	// proxyDir has the load balancer's files. Its certificate, tls.crt, is not of the cluster's authority.
	proxyDir string
	// https and ssh are the addresses that users are given.
	https, ssh string
	gateways   map[string]*exec.Cmd
}

// newSite follows "Make the cluster".
func newSite(t *testing.T, initFlags ...string) *site {
	s := &site{Cluster: harness.Prepare(t), t: t, proxyDir: t.TempDir(), gateways: map[string]*exec.Cmd{}}
	s.https = "https://" + s.address(balancer, balancerHTTPS)
	flags := []string{"init", fmt.Sprint("--port=", s.Port), "--groups=16", "--root", t.TempDir()}
	for i, host := range machines {
		flags = append(flags, fmt.Sprint(host, "@zone", i))
	}
	s.Quorate(append(flags, initFlags...)...)
	described, err := provision.ReadCluster(s.Dir)
	require.NoError(t, err)
	s.Cluster.Cluster = *described
	require.NoError(t, os.Mkdir(filepath.Join(s.Dir, "logs"), 0o700))
	for i, host := range machines {
		for _, role := range []string{"control", "node", "gateway"} {
			s.start(host, role, fmt.Sprint(role, i+1))
		}
	}
	harness.Eventually(t, func() error { return failureOf(s.Try("control", "found")) })
	s.Quorate("status", "--wait", harness.Timeout.String())
	s.shell(`openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=balancer -addext subjectAltName=IP:` + balancer + ` -keyout tls.key -out tls.crt
		cat tls.crt tls.key > tls.pem && cp "$CLUSTER/keys/ca.crt" .`)
	return s
}

func failureOf(result harness.Result) error {
	if result.Code != 0 {
		return fmt.Errorf("%+v", result)
	}
	return nil
}

func (s *site) address(host string, offset int) string { return fmt.Sprint(host, ":", s.Port+offset) }

// start runs a process with the settings that `init` wrote, and for a gateway those that the manual has the operator add.
func (s *site) start(host, role, name string) {
	path := filepath.Join(s.Dir, "config", host, name, "config.toml")
	text, err := os.ReadFile(path)
	require.NoError(s.t, err)
	if role == "gateway" {
		cfg := config.DefaultGateway()
		require.NoError(s.t, config.Load(path, cfg))
		cfg.SSH.HTTPURL, cfg.Webhooks.Allow = s.https, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
		cfg.Webhooks.Timeout.Duration = harness.Timeout
		text, err = config.Format(cfg, config.DefaultGateway())
		require.NoError(s.t, err)
	}
	// Real machines each have a loopback address of their own.
	require.NoError(s.t, os.WriteFile(path, []byte(strings.Replace(string(text), "metrics = '127.0.0.1:", "metrics = '"+host+":", 1)), 0o600))
	process := harness.Command(s.t.Context(), role, "--config", path)
	if s.run(process, name); role == "gateway" {
		s.gateways[name] = process
	}
}

// run starts a server that ends with the test.
func (s *site) run(server *exec.Cmd, name string) {
	log, err := os.Create(filepath.Join(s.Dir, "logs", name+".log"))
	require.NoError(s.t, err)
	defer log.Close()
	server.Stdout, server.Stderr, server.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(s.t, server.Start())
	s.t.Cleanup(func() { _ = server.Wait() }) // It was killed.
}

// shell runs commands in the load balancer's folder, and returns their output.
func (s *site) shell(script string, env ...string) string {
	s.t.Helper()
	var said strings.Builder
	cmd := exec.CommandContext(s.t.Context(), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Stderr, cmd.Env = s.proxyDir, &said, append([]string{"PATH=" + os.Getenv("PATH"), "CLUSTER=" + s.Dir}, env...)
	out, err := cmd.Output()
	require.NoError(s.t, err, "%s\n%s", script, &said)
	return string(out)
}

// runProxy moves a proxy's settings to this test's addresses, and starts it.
func (s *site) runProxy(file, settings string, command ...string) {
	moves := []string{
		"/etc/quorate-proxy", s.proxyDir, "port 7400", fmt.Sprint("port ", s.Port+gatewayHTTP),
		"0.0.0.0:443", s.address(balancer, balancerHTTPS), "0.0.0.0:2222", s.address(balancer, balancerSSH),
	}
	for i, host := range machines {
		for _, name := range []string{fmt.Sprint("db", i+1), fmt.Sprint("edge", i+1)} {
			moves = append(moves, name+":7400", s.address(host, gatewayHTTP), name+":7416", s.address(host, gatewaySSH))
		}
	}
	require.NoError(s.t, os.WriteFile(filepath.Join(s.proxyDir, file), []byte(strings.NewReplacer(moves...).Replace(settings)), 0o600))
	proxy := exec.CommandContext(s.t.Context(), command[0], command[1:]...)
	proxy.Dir = s.proxyDir
	s.run(proxy, command[0])
	s.shell("curl -sS --fail --retry 100 --retry-delay 1 --retry-all-errors --cacert tls.crt " + s.https + "/readyz")
}

// behindHAProxy runs the commands of "The load balancer" as they are written. HAProxy then reaches the gateways over HTTPS.
func behindHAProxy(t *testing.T, initFlags ...string) *site {
	s := newSite(t, initFlags...)
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(manual), "### The load balancer\n")
	_, block, _ := strings.Cut(section, "```sh\n")
	block, _, found := strings.Cut(block, "```")
	require.True(t, found)
	deploy, err := filepath.Abs("../../deploy")
	require.NoError(t, err)
	settings := s.shell(`ssh() { :; }; scp() { :; }; ln -s "$DEPLOY" deploy`+"\n"+block+"cat haproxy.cfg", "DEPLOY="+deploy)
	s.runProxy("haproxy.cfg", settings, "haproxy", "-db", "-f", "haproxy.cfg")
	s.ssh = "ssh://git@" + s.address(balancer, balancerSSH)
	return s
}

// behindNginx has the gateways speak plain HTTP. nginx passes on no SSH, so users reach the last gateway for that.
func behindNginx(t *testing.T, initFlags ...string) *site {
	s := newSite(t, append(initFlags, "--behind-proxy")...)
	supplied, err := os.ReadFile("../../deploy/proxies/nginx.conf")
	require.NoError(t, err)
	settings := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n" + string(supplied) +
		"client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .; }"
	s.runProxy("nginx.conf", settings, "nginx", "-e", "stderr", "-p", "./", "-c", "nginx.conf")
	s.ssh = "ssh://git@" + s.address(machines[2], gatewaySSH)
	return s
}

// as runs quorate as a customer does: through the load balancer, with a token.
func (s *site) as(token string, args ...string) harness.Result {
	s.t.Helper()
	return harness.Run(s.t, []string{"QUORATE_URL=" + s.https, "QUORATE_TOKEN=" + token, "QUORATE_CA=" + filepath.Join(s.proxyDir, "tls.crt")}, args...)
}

// api calls a path under /api/v1 with curl, through the load balancer. It posts a body that is not nil.
func (s *site) api(token, path string, body any) string {
	s.t.Helper()
	script := `curl -sS --fail-with-body --location-trusted --cacert tls.crt -u ":$TOKEN" "$URL"`
	encoded, err := json.Marshal(body)
	require.NoError(s.t, err)
	if body != nil {
		script += ` -d "$BODY"`
	}
	return s.shell(script+" | tee /dev/stderr", "TOKEN="+token, "URL="+s.https+"/api/v1/"+path, "BODY="+string(encoded))
}
