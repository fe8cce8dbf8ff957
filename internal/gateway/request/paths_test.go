package request

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

func TestAClientIsNotToldWhereAFileOfGitLFSIsStored(t *testing.T) {
	key := protocol.LFSFolder("former/app") + "/ab/abcd.SUFFIX"
	for _, place := range []string{"s3://bucket/lfs/" + key, "s3://bucket/lfs/@sweeps/cluster/@began", key, "/mnt/lfs/" + key} {
		require.Equal(t, "stat [path]: Access Denied", WithoutPaths("stat "+place+": Access Denied"))
	}
	require.Equal(t, "acme/app has no quorum", WithoutPaths("acme/app has no quorum"))
}
