package intake_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/fanout"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// server is a repository that takes in pushes.
type server struct {
	intake.Repo
	*gittest.Store
	t testing.TB
}

func newServer(t testing.TB, store *gittest.Store) *server {
	return &server{Repo: intake.Repo{Name: "test", Source: &store.Source, Graph: graph.NewCache()}, Store: store, t: t}
}

func emptyServer(t testing.TB) *server { return newServer(t, gittest.NewStore(t, git.SHA1)) }

// accept checks and publishes an inline pack.
func (s *server) accept(data []byte) *intake.Checked {
	s.t.Helper()
	checked, err := s.Check(&pb.Push{}, data, nil)
	require.NoError(s.t, err)
	s.Publish(checked.Objects())
	return checked
}

func (s *server) save(data []byte) string {
	path := filepath.Join(s.t.TempDir(), "staged.pack")
	require.NoError(s.t, os.WriteFile(path, data, 0o600))
	return path
}

func (s *server) checkStaged(push *pb.Push, data []byte) (*intake.Checked, *pack.File, error) {
	path := s.save(data)
	if err := s.Stage(s.t.Context(), push.Rules, path); err != nil {
		return nil, nil, err
	}
	file := gittest.NewStore(s.t, s.ObjectFormat).Open(path)
	checked, err := s.CheckStaged(push, file, nil)
	return checked, file, err
}

// stageScanned stages a pack as one that has been scanned on its way, and reports whether the scan has passed it.
func (s *server) stageScanned(rules *pb.Rules, data []byte) (path string, passed bool, _ error) {
	scan := intake.NewScan(s.ObjectFormat, s.Repo.Source.Scratch, rules)
	defer scan.Free()
	require.NoError(s.t, fanout.Copy(s.t.Context(), bytes.NewReader(data), scan.Readers(s.t.Context())...))
	path, passed = s.save(data), scan.Passed(len(data))
	return path, passed, s.StageScanned(s.t.Context(), rules, path, scan)
}

func (s *server) read(path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(s.t, err)
	return data
}

// judge returns what the server says to a pack, which must be the same inline and staged.
func (s *server) judge(rules *pb.Rules, data []byte) error {
	s.t.Helper()
	_, err := s.judgeKeeping(rules, data)
	return err
}

// judgeKeeping also returns the staged pack, if Stage has accepted it.
func (s *server) judgeKeeping(rules *pb.Rules, data []byte) (*pack.File, error) {
	s.t.Helper()
	push := &pb.Push{Rules: rules}
	_, inline := s.Check(push, data, nil)
	_, file, staged := s.checkStaged(push, data)
	require.Equal(s.t, verdict(inline), verdict(staged), "inline: %v, staged: %v", inline, staged)
	require.NotEqual(s.t, "fault", verdict(inline), inline)
	return file, inline
}

// judgeScanned is judge, and requires the same of a pack that is scanned as it arrives.
func (s *server) judgeScanned(rules *pb.Rules, data []byte) error {
	s.t.Helper()
	file, judged := s.judgeKeeping(rules, data)
	path, passed, err := s.stageScanned(rules, data)
	if file == nil {
		require.Equal(s.t, verdict(judged), verdict(err), "judged: %v, scanned: %v", judged, err)
		return judged
	}
	require.NoError(s.t, err)
	require.True(s.t, passed, "the scan gave up on a sound pack")
	require.Equal(s.t, s.read(pack.Sibling(file.Path(), ".idx")), s.read(pack.Sibling(path, ".idx")))
	return judged
}

func verdict(err error) string {
	if rejection, ok := errors.AsType[*git.Rejection](err); ok {
		return rejection.Verdict.String()
	}
	if errors.As(err, new(*git.Missing)) {
		return "missing"
	}
	if err != nil {
		return "fault"
	}
	return "accepted"
}

func id(object git.Object) git.ID { return gittest.Hash(git.SHA1, object) }

func objectIDs(checked *intake.Checked) (ids []git.ID) {
	for id := range checked.Objects() {
		ids = append(ids, id)
	}
	return ids
}

func writeDelta(w *pack.Writer, object, base git.Object) {
	w.Delta(id(object), id(base), pack.Diff(base.Data, object.Data, len(object.Data)))
}

// reseal gives a pack whose bytes were changed the checksum of what it now holds.
func reseal(format git.Format, data []byte) []byte {
	body := slices.Clone(data[:max(0, len(data)-format.Size())])
	sum := format.Checksum()
	sum.Write(body)
	return sum.Sum(body)
}

// wideTree returns the entries of a tree whose files the server has.
func (s *server) wideTree(width int) [][]byte {
	entries := make([][]byte, width)
	for i := range entries {
		entries[i] = gittest.Entry(fmt.Sprintf("100644 file%05d", i), s.Add(gittest.Blob(fmt.Sprint(i))))
	}
	return entries
}
