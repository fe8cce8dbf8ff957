package placement_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/client"
	"quorate/internal/api/types"
	"quorate/internal/dev/knownissue"
	"quorate/test/harness"
)

// tokenToRevoke starts a cluster, and returns a token that its second gateway has honoured.
func tokenToRevoke(t *testing.T) (f *forge, token string) {
	f = &forge{Cluster: harness.Start(t), t: t}
	token = f.Quorate("token", "create", "--repo=*", "--scope=read")
	f.REST(token, 1).Call("GET tokens/self", "").Is(http.StatusOK)
	return f, token
}

// revokeWithOneNode pauses two nodes, and restarts control so that the change is not waiting in their sockets.
func (f *forge) revokeWithOneNode(token string) {
	f.Pause("node2", "node3")
	f.Stop("control1")
	f.Start("control1")
	harness.Eventually(f.t, func() error {
		return client.New(f.URLs[:1], f.Token, nil).RevokeToken(f.t.Context(), types.RevokeRequest{Token: token})
	})
}

// honoured waits for the second gateway's first verdict on a revoked token, and returns nil if that is a refusal.
func (f *forge) honoured(revoked string) error {
	var verdict error
	harness.Eventually(f.t, func() error {
		_, verdict = client.New(f.URLs[1:2], revoked, nil).OwnToken(f.t.Context())
		if client.Status(verdict) == http.StatusUnauthorized {
			return nil
		}
		return verdict
	})
	if verdict == nil {
		return errors.New("the revoked token is accepted")
	}
	return nil
}

func TestARevocationWaitsForAGatewayThatARebuiltControlHasNotMet(t *testing.T) {
	t.Parallel()
	f, token := tokenToRevoke(t)
	f.Pause("gateway2")
	f.Stop("control1")
	f.empty("control1")
	f.Start("control1")
	f.Quorate("status", "--wait=2m")
	f.revokeWithOneNode(token) // It should be refused with 504.
	f.Kill("gateway1", "node1", "control1")
	f.Resume("node2", "node3", "gateway2")
	knownissue.Expect(t, "roll-call-misses-gateway", "is accepted", f.honoured(token))
}

func TestARevocationThatMostNodesMissedOutlivesControlAndTheGateways(t *testing.T) {
	t.Parallel()
	f, token := tokenToRevoke(t)
	f.revokeWithOneNode(token)
	f.Kill("gateway1", "gateway2", "node1", "control1")
	f.empty("control1")
	for _, name := range []string{"control1", "gateway1", "gateway2"} { // Control has a saved map too.
		require.NoError(t, os.RemoveAll(filepath.Join(f.Dir, "state", name)))
	}
	f.Resume("node2", "node3")
	f.Start("control1", "gateway2")
	knownissue.Expect(t, "revocation-on-too-few-nodes", "is accepted", f.honoured(token))
}

func TestAControlFromAnOldFolderRevivesNoRevokedToken(t *testing.T) {
	t.Parallel()
	f, token := tokenToRevoke(t)
	data, old := f.Process("control1").Data, filepath.Join(t.TempDir(), "old")
	f.Stop("control1")
	require.NoError(t, os.CopyFS(old, os.DirFS(data)))
	f.Start("control1")
	f.Quorate("status", "--wait=2m")
	f.Quorate("token", "revoke", token)
	f.loseControl()
	require.NoError(t, os.CopyFS(data, os.DirFS(old)))
	f.Start("control1", "gateway2")
	knownissue.Expect(t, "old-control-folder-revives-token", "is accepted", f.honoured(token))
}
