package clients

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/git/wire"
)

func TestAShallowCloneEndsWhereItWasToldThoughTheExcludedBranchMoves(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{})
	tip := s.publish(6)
	s.work.Git("push", "origin", "main~4:refs/heads/release")
	keys, err := auth.HostKeys(f.keyFile)
	require.NoError(t, err)
	client, err := dialSSH(f.SSH[0][strings.LastIndexAny(f.SSH[0], "@/")+1:], keys[0])
	require.NoError(t, err)
	defer client.Close()
	session, err := client.NewSession()
	require.NoError(t, err)
	in, err := session.StdinPipe()
	require.NoError(t, err)
	out, err := session.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, session.Start("git-upload-pack '/"+s.name+".git'"))

	_, err = in.Write(append(wire.Append(wire.Append(nil, "want ", tip.String(), "\n"), "deepen-not release\n"), wire.FlushPacket...))
	require.NoError(t, err)
	var told bytes.Buffer
	for end := "shallow " + s.work.ID("main~3").String() + wire.FlushPacket; !strings.HasSuffix(told.String(), end); {
		_, err := io.CopyN(&told, out, 1)
		require.NoError(t, err)
	}
	s.work.Git("push", "origin", "main~2:refs/heads/release")
	_, err = in.Write(wire.Append(nil, "done\n"))
	require.NoError(t, err)
	answer, err := io.ReadAll(out)
	require.NoError(t, err)
	reader := s.reader()
	reader.Receive(bytes.TrimPrefix(answer, wire.Append(nil, "NAK\n")), false)
	reader.Git("cat-file", "-e", tip.String()+"~3")
}

func TestAQuotaCountsTheBasesThatAreStoredWithSmallEditsOfALargeFile(t *testing.T) {
	t.Parallel()
	const storedBytes, quota = 1 << 20, 5 << 19
	f := newForge(t)
	s := f.stage(t, way{})
	f.Quorate("repo", "settings", s.name, "--quota", fmt.Sprint(quota))
	content := noise(0, storedBytes) + strings.Repeat("\x00", 32<<20)
	s.work.Commit("base", "model", content)
	s.work.Git("push", "origin", "main")
	var edits []string
	for i := range 3 {
		s.work.Git("reset", "--soft", "origin/main")
		edits = append(edits, fmt.Sprint(s.work.Commit("edit", "model", fmt.Sprint(content, i)), ":refs/heads/edit", i))
	}
	var pushes sync.WaitGroup
	refusals := make(chan error, len(edits))
	for _, edit := range edits {
		pushes.Go(func() {
			if _, err := s.work.Try(nil, "push", s.url, edit); err != nil {
				refusals <- err
			}
		})
	}
	pushes.Wait()
	require.Len(t, refusals, len(edits)-1)
	for range len(refusals) {
		require.ErrorContains(t, <-refusals, "over quota")
	}
}
