package clients

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// A gateway opens protocol 2 without asking the replicas, if it has just asked them.
func TestADeleteAPurgeOrABlockShowsAtOnceAtAGatewayThatIsBusyWithTheRepository(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	for call, status := range map[[3]string]int{
		{"DELETE", "", ""}:                            http.StatusNotFound,
		{"POST", "/-/purge", ""}:                      http.StatusNotFound,
		{"PATCH", "/-/settings", `{"blocked": true}`}: http.StatusForbidden,
	} {
		s := f.stage(t, way{version: 2})
		s.publish(1)
		s.work.Git("ls-remote", "origin")
		f.REST(f.Token, 1).Call(call[0]+" repos/"+s.name+call[1], call[2])

		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+"/info/refs?service=git-upload-pack", nil)
		require.NoError(t, err)
		request.Header.Set("Git-Protocol", "version=2")
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, status, answer.StatusCode)
	}
}
