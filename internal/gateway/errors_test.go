package gateway

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/request"
)

func TestAClientIsShownNoFilePath(t *testing.T) {
	failure := &fs.PathError{Op: "write", Path: "/srv/node1/staged/a.pack", Err: syscall.ENOSPC}
	for _, err := range []error{failure, fmt.Errorf("%w: [node1: %w]", router.ErrNoQuorum, failure)} {
		require.Contains(t, Explain(&request.Request{}, err), "write [path]: no space left on device")
	}
}
