package forge_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/dev/knownissue"
	"quorate/test/harness"
)

func TestARestoreNarrowsAKeyThatWasAddedAgainWithFewerRights(t *testing.T) {
	t.Parallel()
	first, standby, dir, key := standbyWithKey(t)
	wide := harness.Decode[types.Access](first.REST(first.Token, 0).Call("GET access", "").Is(http.StatusOK)).Rights.SSHKeys
	require.Len(t, wide, 1)

	first.Quorate("ssh-key", "remove", key)
	first.Quorate("backup", dir)
	first.Quorate("ssh-key", "add", writeFile(t, []byte(wide[0].PublicKey)), "--subject=ada", "--repo=public", "--scope=read")
	first.Quorate("backup", dir)
	require.NotContains(t, strings.Fields(first.Quorate("ssh-key", "list")), "*")
	standby.Quorate("restore", dir, "--force")

	var broken error
	left := standby.Quorate("ssh-key", "list")
	require.Contains(t, left, key)
	if slices.Contains(strings.Fields(left), "*") {
		broken = errors.New("the key keeps its old rights:\n" + left)
	}
	knownissue.Expect(t, "standby-keeps-narrowed-key", "keeps its old rights", broken)
}

func TestABackupOfTheOtherClusterKeepsTheRemovalOfAKey(t *testing.T) {
	t.Parallel()
	first, standby, dir, key := standbyWithKey(t)

	standby.Quorate("ssh-key", "remove", key)
	standby.Quorate("backup", dir)
	first.Quorate("restore", dir, "--prefix=team/", "--force")
	first.Quorate("backup", dir)
	first.Quorate("restore", dir, "--force")

	var broken error
	if strings.Contains(first.Quorate("ssh-key", "list"), key) {
		broken = errors.New("the removed key is valid after a restore of everything")
	}
	knownissue.Expect(t, "backup-forgets-key-removal", "the removed key is valid", broken)
}

// standbyWithKey backs up a cluster with one SSH key into dir, and restores a second cluster from there.
func standbyWithKey(t *testing.T) (first, standby *harness.Cluster, dir, fingerprint string) {
	t.Helper()
	small := []string{"--nodes=1", "--replicas=1", "--gateways=1"}
	first, standby, dir = harness.Start(t, small...), harness.Start(t, small...), t.TempDir()
	first.Quorate("repo", "create", "team/app")
	fingerprint = addKey(t, first)
	first.Quorate("backup", dir)
	standby.Quorate("restore", dir)
	require.Contains(t, standby.Quorate("ssh-key", "list"), fingerprint)
	return first, standby, dir, fingerprint
}
