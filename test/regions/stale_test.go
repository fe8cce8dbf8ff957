package regions_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestAStaleReadPassesThroughAFollowerBothWays(t *testing.T) {
	t.Parallel()
	a := start(t, "--gateways=1")
	cache := follow(t, a, new(relay.Link), append([]string{"--follow-prefix=ci/"}, small...)...)
	tip := advance(a.NewRepo("app"), a)
	a.Quorate("repo", "settings", "app", "--stale-reads")
	a.Quorate("verify", "app") // The replica that stays has it all.
	position := positionOfApp(a)
	a.Kill("node1", "node2")
	list := func(from any) (string, http.Header) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cache.URLs[0]+"/app.git/info/refs?service=git-upload-pack", nil)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + a.Token}, "Quorate-Stale-Reads": {fmt.Sprint(from)}}
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		return string(body), answer.Header
	}
	harness.Eventually(t, func() error { // The read lease must end first.
		if body, header := list("any"); header.Get("Quorate-Stale-Position") != fmt.Sprint(position) {
			return fmt.Errorf("the answer is %v %s", header, body)
		}
		return nil
	})
	body, _ := list(position)
	require.Contains(t, body, tip)
	body, _ = list(position + 1)
	require.Contains(t, body, "not yet at")
}
