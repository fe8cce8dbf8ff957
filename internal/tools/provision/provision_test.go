package provision_test

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
	"quorate/internal/tools/provision"
)

func tryInit(t *testing.T, dir string, r provision.Request) (*provision.Folder, []provision.Process, error) {
	folder, err := provision.Create(dir)
	require.NoError(t, err)
	defer folder.Close()
	r.NodesPerMachine = max(r.NodesPerMachine, 1)
	added, err := folder.Init(r)
	return folder, added, err
}

func initMachines(t *testing.T, dir string, machines ...string) (*provision.Folder, []provision.Process) {
	folder, added, err := tryInit(t, dir, provision.Request{Nodes: machines})
	require.NoError(t, err)
	return folder, added
}

func load[C config.File](t *testing.T, path string, cfg C) C {
	require.NoError(t, config.Load(path, cfg))
	return cfg
}

func TestEachProcessFolderWorksWhereverItIsCopied(t *testing.T) {
	folder, added := initMachines(t, t.TempDir(), "a@east", "b@east", "c@west", "d@north")
	require.Len(t, added, 4+3+3)
	moved := func(role auth.Role, i int) string {
		to := filepath.Join(t.TempDir(), "etc")
		require.NoError(t, os.CopyFS(to, os.DirFS(filepath.Dir(folder.ConfigFile(folder.Plan.Of(role)[i])))))
		return filepath.Join(to, "config.toml")
	}

	node := load(t, moved(auth.Node, 2), config.DefaultNode())
	require.Equal(t, []string{"node3", "c", "west", "c:7411", "/var/lib/quorate/node3"}, []string{node.Name, node.Machine, node.Zone, node.Advertise, node.Data})
	require.Equal(t, []string{"a:7413", "c:7413", "d:7413"}, node.Controls, "a control in each zone")
	control := load(t, moved(auth.Control, 0), config.DefaultControl())
	require.Equal(t, 4, control.InitialNodes)
	require.Len(t, control.Peers, 3)

	cluster, err := provision.ReadCluster(folder.Dir)
	require.NoError(t, err)
	require.Equal(t, []string{"https://a:7400", "https://c:7400", "https://d:7400"}, cluster.URLs)
	https, err := auth.HTTPS(load(t, moved(auth.Gateway, 1), config.DefaultGateway()).HTTPS)
	require.NoError(t, err)
	roots, err := auth.ReadPool(filepath.Join(folder.Dir, cluster.CA))
	require.NoError(t, err)
	_, err = authtest.Handshake(t, &tls.Config{RootCAs: roots}, "c", https)
	require.NoError(t, err)
}

func TestSecretsArePrivateAndNodesGetOnlyTheirOwn(t *testing.T) {
	folder, _ := initMachines(t, t.TempDir(), "a", "b", "c")
	require.NoError(t, filepath.Walk(folder.Dir, func(path string, info fs.FileInfo, err error) error {
		if path != folder.Dir {
			require.Zero(t, info.Mode().Perm()&0o077, path)
		}
		return err
	}))
	files, err := fs.Glob(os.DirFS(filepath.Dir(folder.ConfigFile(folder.Plan.Of(auth.Node)[0]))), "*")
	require.NoError(t, err)
	require.Equal(t, []string{"ca.crt", "config.toml", "tls.crt", "tls.key"}, files)
}

func TestInitAgainAddsOnlyWhatIsNew(t *testing.T) {
	dir := t.TempDir()
	folder, first := initMachines(t, dir, "a", "b", "c")
	edited := folder.ConfigFile(first[0])
	require.NoError(t, os.WriteFile(edited, []byte("edited"), 0o600))
	before, err := provision.ReadCluster(dir)
	require.NoError(t, err)

	_, added := initMachines(t, dir, "a", "d")
	require.Equal(t, []provision.Process{{Name: "node4", Role: auth.Node, Machine: provision.Machine{Host: "d"}, Port: 7411, MetricsPort: 7410}}, added)
	text, err := os.ReadFile(edited)
	require.NoError(t, err)
	require.Equal(t, "edited", string(text))
	after, err := provision.ReadCluster(dir)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestBadRequestsChangeNothing(t *testing.T) {
	three, existing := []string{"a", "b", "c"}, t.TempDir()
	initMachines(t, existing, three...)
	for want, r := range map[string]provision.Request{
		"at least 3 machines":          {Nodes: three[:2], NodesPerMachine: 5},
		"is not a machine's host name": {Nodes: []string{"a", "b", "../c"}},
		"choose another --port":        {Nodes: three, Fixed: provision.Fixed{Port: 65530}},
		"--planned-nodes must be":      {Nodes: three, PlannedNodes: 1 << 30},
		"absolute":                     {Nodes: three, Root: "data"},
	} {
		dir := t.TempDir()
		_, _, err := tryInit(t, dir, r)
		require.ErrorContains(t, err, want)
		require.NoDirExists(t, filepath.Join(dir, "keys"))
	}
	for want, r := range map[string]provision.Request{
		"--groups 16384":         {Fixed: provision.Fixed{Groups: 8}},
		"at most 2340 nodes":     {PlannedNodes: 10_000},
		"without --behind-proxy": {Gateways: []string{"edge"}, BehindProxy: true},
		"already planned in":     {Nodes: []string{"a@east"}},
	} {
		_, _, err := tryInit(t, existing, r)
		require.ErrorContains(t, err, want)
	}
}

func TestThePlannedSizeChoosesTheGroups(t *testing.T) {
	for planned, groups := range map[int]uint32{0: 16384, 2340: 16384, 2341: 32768, 10_000: 131072} {
		dir := t.TempDir()
		_, _, err := tryInit(t, dir, provision.Request{Nodes: []string{"a", "b", "c"}, PlannedNodes: planned})
		require.NoError(t, err)
		grown, _ := initMachines(t, dir, "d")
		require.Equal(t, groups, load(t, grown.ConfigFile(grown.Plan.Of(auth.Control)[0]), config.DefaultControl()).Groups)
	}
}

func TestPortsNeverCollideAsAClusterGrows(t *testing.T) {
	plan, here := provision.Plan{Port: 7400}, provision.Machine{Host: "here"}
	for count := 3; count < 600; count *= 3 {
		for _, role := range []auth.Role{auth.Node, auth.Control, auth.Gateway} {
			require.NoError(t, plan.Grow(role, here, count))
		}
	}
	owners := map[int]string{}
	for _, p := range plan.Processes {
		for _, port := range p.Ports() {
			require.Empty(t, owners[port], "port %d of %s", port, p.Name)
			owners[port] = p.Name
		}
	}
	require.Equal(t, []string{"gateway1", "gateway2", "node1"}, []string{owners[7400], owners[7401], owners[7410]})
}

func TestAuthorityIsReplacedWhileProcessesRun(t *testing.T) {
	folder, added := initMachines(t, t.TempDir(), "a", "b", "c")
	// Each machine has its own copy, so that one can be a step behind the other.
	machines := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	deliver := func(i int) {
		require.NoError(t, os.RemoveAll(machines[i]))
		require.NoError(t, os.CopyFS(machines[i], os.DirFS(filepath.Dir(folder.ConfigFile(added[i])))))
	}
	var running []*tls.Config
	for i, dir := range machines {
		deliver(i)
		conf, err := auth.TLS(load(t, filepath.Join(dir, "config.toml"), config.DefaultNode()).Common())
		require.NoError(t, err)
		running = append(running, conf)
	}
	dial := func(from, to int) error {
		_, err := authtest.Handshake(t, running[from], fmt.Sprint("node", to+1), running[to])
		return err
	}

	require.Error(t, folder.SwitchAuthority())
	for _, step := range []func() error{folder.AddAuthority, folder.SwitchAuthority, folder.DropAuthorities} {
		require.NoError(t, step())
		require.NoError(t, folder.Renew())
		for i := range 2 {
			deliver(i)
			require.NoError(t, dial(0, 1))
			require.NoError(t, dial(1, 0))
		}
	}
	require.Error(t, dial(2, 0), "the third still has the old authority's certificate")
}
