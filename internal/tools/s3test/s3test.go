// Package s3test runs a real S3 server, SeaweedFS, on loopback for a test, and can give it the quirks of other servers.
package s3test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/tools/local"
)

// The server has two buckets, of which one keeps old versions.
const (
	Plain     = "plain"
	Versioned = "versioned"
)

const key, secret = "test", "test-secret"

// Use points this process's environment at a server. So the test cannot be parallel, though its subtests can.
func Use(t *testing.T, url string) {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": secret, "AWS_REGION": "us-east-1",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_ENDPOINT_URL_S3": "", "AWS_SESSION_TOKEN": "", "AWS_CA_BUNDLE": "", "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

// Start runs a server until the test ends, and calls Use.
func Start(t *testing.T) minio.Core {
	port, release, err := local.FreePorts()
	require.NoError(t, err)
	t.Cleanup(release)
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", port)
	Use(t, "http://"+address)
	server := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1000", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		server.Args = append(server.Args, fmt.Sprintf("-%s.port=%d", service, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	defer log.Close()
	server.Dir, server.Stderr, server.SysProcAttr = dir, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, server.Start(), "SeaweedFS must be installed")
	t.Cleanup(func() {
		_ = server.Wait() // It was killed.
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("SeaweedFS's log ends:\n%s", text[max(0, len(text)-4000):])
		}
	})

	client, err := minio.NewCore(address, &minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), Region: "us-east-1"})
	require.NoError(t, err)
	for _, name := range []string{Plain, Versioned} {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			_ = client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{}) // An earlier attempt may have made it.
			_, err := client.Client.PutObject(t.Context(), name, "ready", strings.NewReader("."), 1, minio.PutObjectOptions{})
			require.NoError(c, err)
		}, 3*time.Minute, 100*time.Millisecond)
	}
	require.NoError(t, client.EnableVersioning(t.Context(), Versioned))
	return *client
}
