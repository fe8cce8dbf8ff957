package renames_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// openStage returns the stage's generation. Headers come in pairs of name and value.
func (h *host) openStage(token, name string, headers ...string) uint64 {
	h.t.Helper()
	return harness.Decode[types.Summary](h.REST(token, 0).Call("PUT repos/"+name+"/-/stage", `{"source": "x"}`, headers...).Is(http.StatusOK)).Generation
}

// A restore of a transferred repository that was purged is built under its stored name, which is the old owner's.
func TestTheOperatorsStageIsNotForTheOwnerOfItsStoredName(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	acme, work := h.token("admin:acme/*"), h.seed("acme/app")
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	h.Quorate("repo", "purge", "newco/app", "--yes")
	restore := func() error {
		_, err := work.Try(nil, "-c", "http.extraHeader="+types.TransferHeader+": "+types.TransferAsRestore,
			"-c", "http.extraHeader="+types.StoredNamesHeader+": true", "push", h.Remote(0, "acme/app~@"), "main")
		return err
	}
	stage := h.openStage(h.Token, "acme/app", types.StoredNamesHeader, "true")
	require.NoError(t, restore())
	for gateway := range h.URLs {
		_, err := work.Try(nil, "ls-remote", h.RemoteAs(acme, gateway, "acme/app~@"))
		require.ErrorContains(t, err, "not found")
	}

	// Nor can it make a repository of that stage, even if it knows the references.
	twin := h.NewRepo("acme/twin")
	work.Git("push", twin.Git("remote", "get-url", "origin"), "main")
	version := harness.Decode[types.Description](h.REST(acme, 0).Call("GET repos/acme/app/-/description?deleted=true", "").Is(http.StatusOK)).Version
	replace := fmt.Sprintf(`{"stage": %d, "digest": %q, "version": %q, "settings": {}}`, stage, h.Show("acme/twin").Replicas[0].Digest, version)
	h.REST(acme, 0).Call("POST repos/acme/app/-/replace", replace).Is(http.StatusPreconditionFailed)

	// Nor have the restore go on into a stage of its own.
	require.NotEqual(t, stage, h.openStage(acme, "acme/app"))
	require.ErrorContains(t, restore(), "not found")
	require.Empty(t, work.Git("ls-remote", h.RemoteAs(acme, 1, "acme/app~@")))
}

func TestARestoreBringsBackNoWebhookOfTheOldOwner(t *testing.T) {
	t.Parallel()
	h, acme, backup := newHostWithWebhooks(t), newOwnersServer(t), filepath.Join(t.TempDir(), "backup")
	work := h.seed("acme/app")
	h.seed("acme/kept")
	for _, name := range []string{"acme/app", "acme/kept"} {
		h.setWebhook(name, "pre_receive", acme)
	}
	h.Quorate("backup", backup)
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	h.Quorate("repo", "settings", "acme/kept", "--pre-receive", "")
	require.NoError(t, push(work, h.Remote(0, "newco/app")))
	h.Quorate("restore", backup, "--force")
	require.NotContains(t, h.settingsOf("newco/app"), acme.url)
	require.Contains(t, h.settingsOf("acme/kept"), acme.url)
}

// A webhook that is asked about a push from the stage gets a token that reads the stage.
func TestAPushTakesNothingFromAStageThatIsAnothers(t *testing.T) {
	t.Parallel()
	h, server := newHostWithWebhooks(t), newOwnersServer(t)
	h.openStage(h.Token, "acme/app", types.StoredNamesHeader, "true")
	h.openStage(h.acme, "acme/early")
	for _, name := range []string{"acme/app", "acme/early"} { // One is of another owner, and one of another storage.
		work := h.seed(name)
		work.Git("push", "origin", "main:topic")
		h.setWebhook(name, "pre_receive", server)
		deleteTopic := func() error {
			_, err := work.Try(nil, "-c", "http.extraHeader="+types.TransferHeader+": "+types.TransferAsImport,
				"-c", "http.extraHeader="+types.StagedHeader+": true", "push", h.RemoteAs(h.acme, 0, name), ":topic")
			return err
		}
		require.Error(t, deleteTopic(), name)
		require.Zero(t, server.calls.Load(), name)
		h.openStage(h.acme, name)
		require.NoError(t, deleteTopic(), name)
		require.EqualValues(t, 1, server.calls.Swap(0), name)
	}
}

func TestACustomersErasureTellsOfTheStagesThatItCannotRead(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	acme, newco := h.token("admin:acme/*"), h.token("admin:newco/*")
	requireOthers := func(token, name string, want bool) {
		t.Helper()
		require.Equal(t, want, harness.Decode[types.Relatives](h.REST(token, 0).Call("GET repos/"+name+"/-/relatives", "").Is(http.StatusOK)).Others)
	}
	h.seed("acme/app")
	h.Quorate("repo", "fork", "acme/app", "acme/app~fork")
	h.openStage(acme, "acme/app~fork")
	requireOthers(acme, "acme/app", false)
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	h.Quorate("repo", "rename", "acme/app~fork", "newco/app~fork")
	requireOthers(newco, "newco/app", true)
	requireOthers(h.Token, "newco/app", false)
	env := []string{"QUORATE_URL=" + h.URLs[0], "QUORATE_TOKEN=" + newco}
	harness.Run(t, env, "repo", "erase", "newco/app", strings.Repeat("1", 40), "--yes").Fails(t, "copies remain")
	h.REST(newco, 0).Call("DELETE repos/newco/app~fork/-/stage", "")
	requireOthers(newco, "newco/app", false)

	h.openStage(newco, "newco/site")
	h.seed("newco/draft")
	h.Quorate("repo", "rename", "newco/draft", "newco/site")
	requireOthers(newco, "newco/site", true)
	requireOthers(h.Token, "newco/site", false)
}
