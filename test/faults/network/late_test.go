package network_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// lateSubject is in every submission of the late client's, and in nothing else that a gateway sends.
const lateSubject = "the-late-client"

// lateTrial has a client whose first send is held up between gateway2 and the nodes, and who settles it through gateway1.
type lateTrial struct {
	*trial.Trial
	network *trial.Network
	token   string
	// api is that client at gateway1.
	api harness.REST
}

func newLateTrial(t *testing.T) *lateTrial {
	c := &lateTrial{Trial: trial.New(t)}
	c.network = c.Interpose()
	c.token = strings.TrimSpace(c.Quorate("token", "create", "--scope=admin", "--repo=*", "--subject="+lateSubject))
	c.api = c.REST(c.token, 0)
	return c
}

// delay sends a request, and holds its submission back while meanwhile runs. It requires that the request does not succeed.
// The client stays connected, as it seems to behind a proxy, so its gateway would submit the write again if it could.
func (c *lateTrial) delay(line, body string, meanwhile func()) {
	c.T.Helper()
	other := c.REST(c.Token, 1)
	harness.Eventually(c.T, func() error { // Its gateway has found the nodes again.
		if a := other.Call("PUT repos/bystander", "{}"); a.Status >= http.StatusBadRequest {
			return fmt.Errorf("%d: %s", a.Status, a.Body)
		}
		return nil
	})
	held, status := c.network.BlockAt("gateway2", lateSubject), make(chan int, 1)
	go func() {
		method, path, _ := strings.Cut(line, " ")
		request, _ := http.NewRequestWithContext(c.T.Context(), method, other.URL+types.Prefix+path, strings.NewReader(body))
		request.SetBasicAuth("", c.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			status <- 0
			return
		}
		response.Body.Close()
		status <- response.StatusCode
	}()
	select {
	case <-held:
	case early := <-status:
		require.Fail(c.T, "the request was never submitted", "%s got %d", line, early)
	}
	givenUp := time.After(time.Second) // A gateway takes it that no client gives up sooner without a sign.
	meanwhile()
	<-givenUp
	c.network.Heal()
	require.GreaterOrEqual(c.T, <-status, http.StatusBadRequest, line)
}

// configure changes the settings of the repository app as another admin. A command might choose the gateway that is cut off.
func (c *lateTrial) configure(patch string) {
	c.REST(c.Token, 0).Call("PATCH repos/app/-/settings", patch).Is(http.StatusOK)
}

func swap(ref, from, to string) string {
	zeros := strings.Repeat("0", 40)
	return fmt.Sprintf(`{"updates":[{"ref":%q,"old":%q,"new":%q}]}`, ref, from, (to + zeros)[:40])
}

func TestAnUpdateThatWasSettledDoesNotApplyLate(t *testing.T) {
	c := newLateTrial(t)
	work := c.NewRepo("app")
	one, two := work.Commit("one").String(), work.Commit("two").String()
	work.Git("push", "origin", "main", one+":refs/heads/old")
	update := func(ref, from, to string) harness.Answer {
		return c.api.Call("POST repos/app/-/refs", swap(ref, from, to))
	}

	c.delay("POST repos/app/-/refs", swap("refs/heads/new", "", two), func() {
		update("refs/heads/new", "", two).Is(http.StatusOK)
		update("refs/heads/new", two, "").Is(http.StatusOK)
	})
	c.delay("POST repos/app/-/refs", swap("refs/heads/old", one, two), func() {
		update("refs/heads/old", one, two).Is(http.StatusOK)
		update("refs/heads/old", two, one).Is(http.StatusOK)
	})
	// The second send is refused, for a reason that then passes.
	c.delay("POST repos/app/-/refs", swap("refs/heads/new", "", two), func() {
		c.configure(`{"read_only":true}`)
		update("refs/heads/new", "", two).Is(http.StatusForbidden)
		c.configure(`{"read_only":false}`)
	})
	update("refs/heads/new/below", "", two).Is(http.StatusOK)
	c.delay("POST repos/app/-/refs", swap("refs/heads/new", "", two), func() {
		update("refs/heads/new", "", two).Is(http.StatusConflict)
		update("refs/heads/new/below", two, "").Is(http.StatusOK)
	})
	require.Equal(t, two+"\trefs/heads/main\n"+one+"\trefs/heads/old", work.Git("ls-remote", "--heads", "origin"))
	update("refs/heads/new", "", two).Is(http.StatusOK) // No fence stops a new send.
}

func TestAChangeToARepositoryThatWasSettledDoesNotApplyLate(t *testing.T) {
	c := newLateTrial(t)
	work := c.NewRepo("app")
	one, two := work.Commit("one").String(), work.Commit("two").String()
	work.Git("push", "origin", one+":refs/heads/main")
	settle := func(line, body string, undo func()) {
		c.delay(line, body, func() {
			require.Less(t, c.api.Call(line, body).Status, http.StatusBadRequest, line)
			undo()
		})
	}

	block := func() { c.configure(`{"blocked":true}`) }
	block()
	settle("PATCH repos/app/-/settings", `{"blocked":false}`, block)
	c.api.Call("GET repos/app/-/settings", "").Is(http.StatusOK, `"blocked":true`)
	c.configure(`{"blocked":false}`)

	settle("DELETE repos/app", "", func() { c.api.Call("POST repos/app/-/undelete", "").Is(http.StatusNoContent) })
	settle("PUT repos/app~fork", `{"fork_of":"app"}`, func() { c.api.Call("POST repos/app~fork/-/purge", "").Is(http.StatusNoContent) })
	c.api.Call("GET repos/app~fork", "").Is(http.StatusNotFound)

	c.delay("PUT repos/app~refused", `{"fork_of":"app"}`, func() {
		block()
		c.api.Call("PUT repos/app~refused", `{"fork_of":"app"}`).Is(http.StatusForbidden)
		c.configure(`{"blocked":false}`)
	})
	c.api.Call("GET repos/app~refused", "").Is(http.StatusNotFound)
	c.api.Call("PUT repos/app~refused", `{"fork_of":"app"}`).Is(http.StatusCreated)

	settle("POST repos/app/-/prune", "", func() {
		work.Git("push", "origin", "main")
		work.Git("push", "origin", "+"+one+":refs/heads/main")
	})
	c.api.Call("POST repos/app/-/refs", swap("refs/heads/main", one, two)).Is(http.StatusOK)

	settle("POST repos/app/-/purge", "", func() { c.api.Call("PUT repos/app", "{}").Is(http.StatusCreated) })
	c.api.Call("GET repos/app", "").Is(http.StatusOK)
}

func TestNoWriteAppliesByATokenWhoseRevocationHasReturned(t *testing.T) {
	c := newLateTrial(t)
	work := c.NewRepo("app")
	tip := work.Commit("one").String()
	work.Git("push", "origin", "main")
	c.delay("POST repos/app/-/refs", swap("refs/heads/late", "", tip), func() {
		c.REST(c.Token, 0).Call("POST tokens/revoke", fmt.Sprintf(`{"token":%q}`, c.token)).Is(http.StatusNoContent)
	})
	require.Empty(t, work.Git("ls-remote", "origin", "refs/heads/late"))
}
