package lfs

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// setStore gives a gateway another lfs_store, which holds from its next start.
func setStore(t *testing.T, c *harness.Cluster, gateway, store string) {
	file := filepath.Join(c.Dir, "config", gateway, "config.toml")
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	text = regexp.MustCompile(`(?m)^lfs_store *=.*$`).ReplaceAllLiteral(text, fmt.Appendf(nil, "lfs_store = %q", store))
	require.NoError(t, os.WriteFile(file, text, 0o600))
}

func restartWithStore(t *testing.T, c *harness.Cluster, gateway, store string) {
	c.Kill(gateway)
	setStore(t, c, gateway, store)
	c.Up()
}

func awaitProblem(t *testing.T, c *harness.Cluster, text string) {
	t.Helper()
	harness.Eventually(t, func() error {
		if status := c.Try("status"); status.Code == 0 || !strings.Contains(status.Stdout, text) {
			return fmt.Errorf("status does not say %q:\n%s", text, status.Stdout)
		}
		return nil
	})
}

func TestAGatewayConfirmsUploadsOnlyWhileItHasTheClustersStore(t *testing.T) {
	t.Parallel()
	c, mountPoint := harness.Start(t), filepath.Join(t.TempDir(), "share")
	c.NewRepo("app")
	first, second := c.LFS(c.Token, 0, "app"), c.LFS(c.Token, 1, "app")
	first.Upload("early")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	restartWithStore(t, c, "gateway2", mountPoint)

	second.Call("PUT objects/"+harness.LFSID("late"), "late").Is(http.StatusServiceUnavailable, "mount it")
	second.Call("GET objects/"+harness.LFSID("early"), "").Is(http.StatusServiceUnavailable, "mount it")
	awaitProblem(t, c, "gateway2 cannot use its store of Git LFS")
	require.NoError(t, os.Remove(mountPoint), "the gateway has written beneath the mount point")

	require.NoError(t, os.Symlink(filepath.Join(c.Dir, "lfs"), mountPoint))
	second.Upload("late")
	require.True(t, second.Has("early") && first.Has("late"))
	c.Quorate("status", "--wait", "30s")

	restartWithStore(t, c, "gateway2", "")
	awaitProblem(t, c, "gateway2 has no lfs_store")
}

func TestOnlyTheOperatorReplacesAStoreThatIsLost(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.NewRepo("app")
	lfs, store := c.LFS(c.Token, 0, "app"), filepath.Join(c.Dir, "lfs")
	lfs.Upload("file")
	require.NoError(t, os.Rename(store, store+".lost"))
	require.NoError(t, os.Mkdir(store, 0o700))
	refusal := lfs.Call("PUT objects/"+harness.LFSID("file"), "file").Is(http.StatusServiceUnavailable)
	mark := filepath.Join(store, regexp.MustCompile(`@store/mark-\w+`).FindString(refusal.Body))
	require.NoError(t, os.MkdirAll(filepath.Dir(mark), 0o700))
	require.NoError(t, os.WriteFile(mark, nil, 0o600))

	// Git LFS prunes its own copy of a file that a batch says can be downloaded.
	lfs.Batch("download", "file").Is(http.StatusOK, `"code":410`)
	lfs.Upload("file")
	require.True(t, lfs.Has("file"))
}

func TestNoFirstUploadIsTakenWhileGatewaysHaveDifferentStores(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	restartWithStore(t, c, "gateway2", t.TempDir())
	awaitProblem(t, c, "gateways have different stores")
	c.LFS(c.Token, 1, "app").Call("PUT objects/"+harness.LFSID("file"), "file").Is(http.StatusServiceUnavailable, "different stores")
	restartWithStore(t, c, "gateway2", filepath.Join(c.Dir, "lfs"))
	c.LFS(c.Token, 1, "app").Upload("file")
}

func TestAFollowerGetsTheStoreOfItsPrimarysGatewaysAndSaysIfItLacksIt(t *testing.T) {
	t.Parallel()
	primary, follower := harness.Start(t, "--gateways=1"), harness.Prepare(t)
	restartWithStore(t, primary, "gateway1", t.TempDir())
	primary.NewRepo("app")
	primary.LFS(primary.Token, 0, "app").Upload("file")
	follower.Up("--controls=1", "--groups=4", "--gateways=1", "--follow", primary.Dir)
	require.True(t, follower.LFS(primary.Token, 0, "app").Has("file"))

	restartWithStore(t, follower, "gateway1", t.TempDir())
	awaitProblem(t, follower, "cannot use its store of Git LFS")
	harness.Eventually(t, func() error {
		if status := primary.Try("status").Stdout; !strings.Contains(status, "cannot use its store of Git LFS") {
			return fmt.Errorf("the primary does not name its follower's store:\n%s", status)
		}
		return nil
	})
}

func TestAnUploadOfAFileThatIsThereStartsTheTimeToExpiryAgain(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.REST(c.Token, 0).Call("PUT repos/job", `{"expire_after": "1h"}`).Is(http.StatusCreated)
	lfs := c.LFS(c.Token, 0, "job")
	lfs.Upload("artifact")
	for _, again := range []func(){func() { lfs.Upload("artifact") }, func() { lfs.Batch("upload", "artifact").Is(http.StatusOK) }} {
		before := c.Show("job").Position
		again()
		require.Greater(t, c.Show("job").Position, before, "replicas time the last entry")
	}
}
