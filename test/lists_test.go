package test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/tools/provision"
	"quorate/test/harness"
)

var separators = []string{",", ", ", ";", " ", "\n", "\r\n"}

func TestAListMeansTheSameWithEverySeparator(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	c.Quorate("repo", "create", "app")
	api := c.REST(c.Token, 0)
	for _, separator := range separators {
		typed := func(items ...string) string { return strings.Join(items, separator) + separator }
		refs := []string{"refs/heads/a", "refs/tags/"}
		grant := parseJSON[auth.Issued](t, c.Quorate("token", "create", "--json", "--scope=write", "--repo", typed("a", "b/*"), "--ref", typed(refs...)))
		require.Equal(t, []auth.Permission{{Repo: "a", Scope: auth.Write, Refs: refs}, {Repo: "b/*", Scope: auth.Write, Refs: refs}}, grant.Permissions())
		require.Equal(t, refs, *parseJSON[types.Settings](t, c.Quorate("repo", "settings", "app", "--json", "--hidden", typed(refs...))).Hidden)
		if separator != " " {
			rules := parseJSON[types.Settings](t, c.Quorate("repo", "protect", "app", "refs/heads/*", "--json", "--pusher", typed("Ada Lovelace", "ci")))
			require.Equal(t, []string{"Ada Lovelace", "ci"}, (*rules.Protections)[0].Pushers)
		}
		harness.Run(t, []string{"QUORATE_URL=" + typed(c.URLs[0], c.URLs[0]), "QUORATE_TOKEN=\ufeff" + c.Token + "\r"}, "repo", "show", "app").OK(t)

		c.Try("verify", separator).Fails(t, "empty")
		c.Try("token", "create", "--scope=write", "--repo=a", "--ref", separator).Fails(t, "empty")
		c.Try("repo", "list", typed("a/", "b/")).Fails(t, "looks like a list")
	}
	c.Try("backup", t.TempDir(), "--prefix=a/,b/").Fails(t, "looks like a list")
	c.Try("repo", "protect", "app", "refs/heads/a,refs/heads/b", "--no-force").Fails(t, "looks like a list")
	c.Try("repo", "refs", "app", "refs/heads/,refs/tags/").Fails(t, "looks like a list")
	api.Call("PATCH repos/app/-/settings", `{"hidden": ["refs/a/;refs/b/"]}`).Is(http.StatusBadRequest, "looks like a list")
	api.Call("POST tokens", `{"repo": "a", "scope": "write", "refs": ["refs/a,refs/b"]}`).Is(http.StatusBadRequest, "looks like a list")
	c.Quorate("repo", "protect", "app", "refs/heads/a,b", "--no-force")
}

// planned returns the machines of the nodes in a folder that init has made.
func planned(t *testing.T, dir string) (machines []provision.Machine) {
	folder, err := provision.Open(dir)
	require.NoError(t, err)
	defer folder.Close()
	for _, p := range folder.Plan.Of(auth.Node) {
		machines = append(machines, p.Machine)
	}
	return machines
}

var threeMachines = []provision.Machine{{Host: "db1", Zone: "east"}, {Host: "db2", Zone: "west"}, {Host: "db3", Zone: "north"}}

func TestInitNeverGuessesAtItsMachines(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.Run(t, nil, "init", "--dir", dir, "db1@east,db2@west; db3@north,").OK(t)
	require.Equal(t, threeMachines, planned(t, dir))
	harness.Run(t, nil, "init", "--dir", dir, "--gateways", "edge1", "edge2").Fails(t, `"edge2" may be one more`)
	harness.Run(t, nil, "init", "--dir", dir, "--controls", "c1,c2,", "c3").Fails(t, `"c3" may be one more`)
	harness.Run(t, nil, "init", "--dir", dir, "db4@us east").Fails(t, "one machine or several")
	harness.Run(t, nil, "init", "--dir", dir, "--gateways", "edge1,edge2", `db4@us\ east`).OK(t)
	require.Equal(t, []provision.Machine{{Host: "db4", Zone: "us east"}}, planned(t, dir)[3:])

	dir = t.TempDir()
	harness.Run(t, nil, "init", "--dir", dir, "--gateways", "gw1@east", "gw2@west").Fails(t, `"gw2@west" may be one more`)
	harness.Run(t, nil, "init", "--dir", dir, "--gateways", "gw1", "gw2", "db1@east").Fails(t, `"gw2" may be one more`)
	harness.Run(t, nil, "init", "--dir", dir, "--gateways", "gw", "db1@east", "db2@west", "db3@north").OK(t)
	require.Equal(t, threeMachines, planned(t, dir))
}
