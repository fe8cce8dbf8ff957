package renames_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// lossyHost has one copy of each group, so the node that it loses takes some names along.
type lossyHost struct {
	*host
	loser string
}

// newLossyHost has a repository acme/app, which will outlast the loss.
func newLossyHost(t *testing.T) *lossyHost {
	h := &lossyHost{host: newHost(t, "--nodes=3", "--replicas=1", "--controls=1", "--groups=9")}
	h.Quorate("status", "--wait", harness.Timeout.String()) // No group is still on its way to another node.
	if h.loser = "node1"; h.holderOf("acme/app") == h.loser {
		h.loser = "node2"
	}
	return h
}

func (h *lossyHost) holderOf(family string) string {
	h.NewRepo(family + "~probe")
	return h.Show(family + "~probe").Replicas[0].Node
}

// name returns one that starts so, and that will be lost or not.
func (h *lossyHost) name(start string, lost bool) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(start, i); (h.holderOf(name) == h.loser) == lost {
			return name
		}
	}
}

func (h *lossyHost) lose() {
	h.Kill(h.loser)
	harness.Eventually(h.t, func() error { // Control must have seen that it is down.
		_, err := h.API.ReopenGroups(h.t.Context(), types.ReopenRequest{Lost: []string{h.loser}, AcceptLoss: true})
		return err
	})
	h.Up()
}

func (h *lossyHost) awaitStatus(text string) {
	harness.Eventually(h.t, func() error {
		if said := h.Try("status").Stdout; !strings.Contains(said, text) {
			return errors.New(said)
		}
		return nil
	})
}

func (h *lossyHost) mend(stored, name string) {
	harness.Eventually(h.t, func() error {
		_, err := h.API.Rename(h.t.Context(), stored, types.RenameRequest{Name: name})
		return err
	})
}

func TestStatusNamesARepositoryWhoseAliasWasLost(t *testing.T) {
	t.Parallel()
	h := newLossyHost(t)
	work, name := h.seed("acme/app"), h.name("newco/app", true)
	h.Quorate("repo", "rename", "acme/app", name)
	h.lose()
	h.awaitStatus("cannot find them: " + name + " (stored as acme/app)")
	h.mend("acme/app", name)
	h.Quorate("status", "--wait", harness.Timeout.String())
	h.serves(h.newco, name, work)
}

func TestStatusNamesTheLostFormerNamesAndThoseOfDeletedRepositories(t *testing.T) {
	t.Parallel()
	h := newLossyHost(t)
	work, former, taken := h.seed("acme/app"), h.name("acme/former", true), h.name("acme/taken", true)
	deleted, itsName := h.name("acme/deleted", false), h.name("acme/its", true)
	ousted, takenToo := h.name("acme/ousted", false), h.name("acme/too", true)
	h.NewRepo(deleted)
	h.NewRepo(ousted)
	for _, rename := range [][]string{{"acme/app", former}, {former, taken}, {taken, "acme/app"}, {deleted, itsName}, {ousted, takenToo}} {
		h.Quorate("repo", "rename", rename[0], rename[1])
	}
	h.Quorate("repo", "delete", itsName)
	h.Quorate("repo", "delete", takenToo)
	h.lose()
	h.awaitStatus(former + " (a former name of acme/app, stored as acme/app)")

	anothers := h.seed(taken)
	h.mend("acme/app", "acme/app")
	h.awaitStatus(itsName + " (deleted, stored as " + deleted + ")")
	h.mend(deleted, itsName)
	h.NewRepo(takenToo)
	h.REST(h.Token, 0).Call("POST repos/"+ousted+"/-/undelete", "", types.StoredNamesHeader, "true").Is(http.StatusNoContent)
	h.mend(ousted, "acme/another")
	h.Quorate("status", "--wait", harness.Timeout.String())
	h.Quorate("repo", "undelete", itsName)
	h.serves(h.acme, former, work)
	h.serves(h.acme, taken, anothers)
	h.REST(h.acme, 0).Call("PUT repos/"+former, "").Is(http.StatusConflict)
}

// Otherwise the create scope could put a fork with no protection where every clone pushes.
func TestOnlyAnAdminFreesANameAndNeverAForksFirst(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("upstream/app")
	h.Quorate("repo", "fork", "upstream/app", "acme/app")
	name := "acme/app"
	rename := func(token, to string) {
		h.rename(token, 0, name, to).Is(http.StatusOK)
		name = to
	}
	rename(h.acme, "acme/r0")
	rename(h.acme, "acme/app")
	for i := 1; i <= 16; i++ {
		rename(h.acme, fmt.Sprint("acme/r", i))
	}
	h.rename(h.acme, 0, name, "acme/more").Is(http.StatusForbidden, "admin scope")
	rename(h.acme, "acme/r1")
	rename(h.Token, "acme/more")
	h.REST(h.acme, 0).Call("PUT repos/acme/r0", "").Is(http.StatusCreated)
	h.REST(h.acme, 0).Call("PUT repos/acme/r2", "").Is(http.StatusConflict)
	h.serves(h.acme, "acme/app", work)

	backup, restored := t.TempDir(), newHost(t, small...)
	h.Quorate("backup", backup)
	restored.Quorate("restore", backup)
	restored.serves(restored.acme, "acme/app", work)
	require.Equal(t, []string{"acme/more", "acme/r0"}, restored.names(restored.acme, ""))
}
