package clients

import (
	"errors"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/config"
	"quorate/test/harness"
)

func TestAStoppingGatewayHasClientsLeaveTheConnectionsThatTheyKeep(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	f.restartGateway(t, func(cfg *config.Gateway) { cfg.Stop.Notice.Duration = time.Millisecond })
	s := f.stage(t, way{ssh: true})
	shared, err := f.dial(t, func(*ssh.ClientConfig, ssh.Signer) {})
	require.NoError(t, err)
	draining, err := shared.NewSession()
	require.NoError(t, err)
	_, err = draining.StdinPipe()
	require.NoError(t, err)
	advertisement, err := draining.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, draining.Start("git-receive-pack '"+s.name+"'"))
	_, err = advertisement.Read(make([]byte, 1))
	require.NoError(t, err)

	require.NoError(t, syscall.Kill(f.PID("gateway1"), syscall.SIGTERM))
	harness.Eventually(t, func() error {
		session, err := shared.NewSession()
		if err == nil {
			session.Close()
			return errors.New("the shared connection still takes commands")
		} else if !strings.Contains(err.Error(), "stopping") {
			return err
		}
		return nil
	})
	response, err := http.Get(f.URLs[0] + "/api/v1/repos/" + s.name)
	require.NoError(t, err)
	defer response.Body.Close()
	require.True(t, response.Close)
}
