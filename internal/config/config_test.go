package config_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

// common has ten lines, once the two of a role are filled in.
const common = `name = "n1"
state = "state"
controls = ["c1:7413"]
tls.ca = "pem"
tls.cert = "pem"
tls.key = "pem"
# A comment.
%s

`

const (
	nodeKeys    = `data = "data"` + "\n" + `machine = "m1"`
	gatewayKeys = `token_key = "pem"` + "\n"
	controlKeys = `data = "data"` + "\n" + `peers.n1 = "c1:7414"`
)

// load reads a valid file of cfg's role with more from line 11 on.
func load(t *testing.T, cfg config.File, more string, edit ...string) (dir string, err error) {
	keys := nodeKeys
	switch cfg.(type) {
	case *config.Gateway:
		keys = gatewayKeys
	case *config.Control:
		keys = controlKeys
	}
	dir = t.TempDir()
	text := strings.NewReplacer(edit...).Replace(strings.Replace(common, "%s", keys, 1) + more)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "pem"), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "q.toml"), []byte(text), 0o600))
	return dir, config.Load(filepath.Join(dir, "q.toml"), cfg)
}

func TestDefaultsAreLoopbackAndPathsFollowTheFile(t *testing.T) {
	node := config.DefaultNode()
	dir, err := load(t, node, "")
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7440", node.Advertise)
	require.Equal(t, filepath.Join(dir, "data"), node.Data)
	require.Equal(t, filepath.Join(dir, "pem"), node.TLS.CA)
}

func TestFileSavedOnWindows(t *testing.T) {
	node := config.DefaultNode()
	_, err := load(t, node, "weight = 2\n[log]\nlevel = \"debug\"\n", "\n", "\r\n", "name =", "\ufeffname =")
	require.NoError(t, err)
	require.Equal(t, 2.0, node.Weight)
	require.Equal(t, slog.LevelDebug, node.Log.Level)
}

func TestMistakesNameTheirLineAndKey(t *testing.T) {
	for _, c := range []struct {
		cfg        config.File
		more, want string
	}{
		{config.DefaultNode(), "wieght = 2", "q.toml:11: wieght: unknown key"},
		{config.DefaultNode(), "[log]\nverbosity = 'info'", "q.toml:12: log.verbosity: unknown key"},
		{config.DefaultNode(), `weight = "heavy"`, "q.toml:11: weight: "},
		{config.DefaultNode(), "weight = 0", "q.toml:11: weight: must be a positive number"},
		{config.DefaultNode(), "weight = nan", "q.toml:11: weight: must be a positive number"},
		{config.DefaultNode(), "zone =\u00a0'east'", "the line has the invisible character U+00A0"},
		{config.DefaultNode(), "zone = east", "q.toml:11: "},
		{config.DefaultNode(), "zone = 'east\u200b'", "q.toml:11: zone: has the invisible character U+200B"},
		{config.DefaultNode(), `machine = "again"`, "q.toml:11: machine: "},
		{config.DefaultNode(), "[log]\nlevel = 'loud'", "q.toml:12: log.level: "},
		{config.DefaultNode(), "[log]\nformat = 'xml'", "q.toml:12: log.format: must be"},
		{config.DefaultNode(), `listen = "7440"`, `q.toml:11: listen: "7440" is not host:port`},
		{config.DefaultNode(), `listen = "h:70000"`, "q.toml:11: listen: "},
		{config.DefaultNode(), `listen = "0.0.0.0:7440"`, "q.toml: advertise: others cannot dial"},
		{config.DefaultNode(), `advertise = "a,b:7440"`, "looks like a list"},
		{config.DefaultGateway(), `listen = ":7400"`, "q.toml:11: listen: tokens would cross the network in the clear"},
		{config.DefaultGateway(), "[https]\ncert = 'absent'\nkey = 'pem'", "q.toml:12: https.cert: open "},
		{config.DefaultGateway(), "[ssh]\nlisten = ':22'", "q.toml: ssh.host_key: must be set"},
		{config.DefaultGateway(), "[ssh]\nlisten = ':22'\nhost_key = '~/key'", "q.toml:13: ssh.host_key: starts with ~"},
		{config.DefaultControl(), "groups = 0", "q.toml:11: groups: must be"},
		{config.DefaultControl(), "groups = -1", "q.toml:11: groups: "},
		{config.DefaultControl(), "peers.n2 = 'c2'", "q.toml:11: peers.n2: "},
	} {
		_, err := load(t, c.cfg, c.more)
		require.ErrorContains(t, err, c.want)
	}
}

func TestEveryMistakeIsReportedAtOnce(t *testing.T) {
	_, err := load(t, config.DefaultNode(), "", `"n1"`, `"Node 1"`, `"state"`, `"data/state"`)
	require.ErrorContains(t, err, "q.toml:1: name: ")
	require.ErrorContains(t, err, "q.toml:2: state: must be outside the data folder")
}

func TestGatewayLeavesLoopbackWithHTTPSOrAProxy(t *testing.T) {
	for _, more := range []string{"behind_proxy = true", "https = {cert = 'pem', key = 'pem'}"} {
		_, err := load(t, config.DefaultGateway(), "listen = ':7400'\n"+more)
		require.NoError(t, err)
	}
}

func TestFormatLeavesDefaultsAsComments(t *testing.T) {
	node := config.DefaultNode()
	dir, err := load(t, node, "zone = 'east'")
	require.NoError(t, err)
	text, err := config.Format(node, config.DefaultNode())
	require.NoError(t, err)
	require.Contains(t, string(text), "\n# weight = 1.0\n")

	path, again := filepath.Join(dir, "again.toml"), config.DefaultNode()
	require.NoError(t, os.WriteFile(path, text, 0o600))
	require.NoError(t, config.Load(path, again))
	require.Equal(t, node, again)
}
