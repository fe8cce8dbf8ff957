package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"sort"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/client"
)

// deletedBranches stands for a cluster whose one repository has some Rewinds.
type deletedBranches struct {
	all []*pb.Rewinds
}

func (d *deletedBranches) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var answer any = types.Status{Level: protocol.NewestLevel}
	if path.Base(r.URL.Path) == "rewinds" {
		rest := d.all[sort.Search(len(d.all), func(i int) bool { return d.all[i].Ref > r.URL.Query().Get("after") }):]
		answer = types.EncodeRewinds(rest[:min(len(rest), types.MaxPage)])
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // The client reports a failure.
}

// It is not parallel, as it measures the heap.
func TestABackupHoldsFewRecordsOfDeletedBranches(t *testing.T) {
	const branches, nameBytes = 100_000, 400
	cluster := &deletedBranches{}
	for i := range branches {
		cluster.all = append(cluster.all, &pb.Rewinds{Ref: fmt.Sprintf("refs/heads/%0*d", nameBytes, i), WholeFrom: 1})
	}
	heap := func() int64 {
		runtime.GC()
		runtime.GC() // A pool keeps its buffers through one.
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	var most atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("after") == cluster.all[branches-1].Ref { // Whatever gathers the records has them all by now.
			most.Store(max(most.Load(), heap()))
		}
		cluster.ServeHTTP(w, r)
	}))
	defer server.Close()
	top, err := new(Transfer).openFolder(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer top.Close()
	s := &saver{Transfer: &Transfer{Client: client.New([]string{server.URL}, "", nil)}}
	var m manifest
	m.Name = "demo"
	before := heap()
	for _, step := range []string{"writing the file", "comparing with it"} {
		require.NoError(t, top.claim(m.Name+repoSuffix, func(f folder) error {
			return s.saveRewinds(t.Context(), f, remote{Transfer: s.Transfer, name: m.Name}, &m)
		}))
		held := most.Swap(0)
		require.Positive(t, held, step)
		t.Logf("%s: %d bytes", step, held-before)
		require.Less(t, held-before, int64(branches/10*nameBytes), step)
	}
}

func TestRecordsOfDeletedBranchesGoToAFileBesideTheManifest(t *testing.T) {
	t.Parallel()
	cluster, dir := &deletedBranches{}, t.TempDir()
	for i := range 30_000 {
		cluster.all = append(cluster.all, &pb.Rewinds{Ref: fmt.Sprintf("refs/heads/%0200d", i), WholeFrom: 1})
	}
	f, err := new(Transfer).openFolder(t.Context(), dir)
	require.NoError(t, err)
	defer f.Close()
	var m manifest
	save := func() (manifestBytes int) {
		server := httptest.NewServer(cluster)
		defer server.Close()
		s := &saver{Transfer: &Transfer{Client: client.New([]string{server.URL}, "", nil)}}
		m = manifest{RewindsFile: m.RewindsFile}
		m.Name = "demo"
		require.NoError(t, f.claim("demo"+repoSuffix, func(f folder) error {
			return s.saveRewinds(t.Context(), f, remote{Transfer: s.Transfer, name: m.Name}, &m)
		}))
		text, err := json.Marshal(m)
		require.NoError(t, err)
		var read manifest
		require.NoError(t, json.Unmarshal(text, &read))
		var saved []*pb.Rewinds
		require.NoError(t, f.eachSavedRewinds(read, func(page []*pb.Rewinds) error {
			saved = append(saved, page...)
			return nil
		}))
		sort.Slice(saved, func(i, j int) bool { return saved[i].Ref < saved[j].Ref })
		require.True(t, slices.EqualFunc(saved, cluster.all, (*pb.Rewinds).EqualVT))
		return len(text)
	}
	require.Less(t, save(), 4096)
	first := m.RewindsFile.File
	cluster.all[999].WholeFrom++
	cluster.all = slices.Insert(cluster.all, 0, &pb.Rewinds{Ref: protocol.Branches, WholeFrom: 1})
	require.Less(t, save(), 4096)
	require.Equal(t, first, m.RewindsFile.File)
	require.Nil(t, m.Rewinds, "the last release would take them for all")

	require.NoError(t, os.Truncate(filepath.Join(dir, fileOf(m.Name, first)), 100))
	require.ErrorIs(t, f.check(m, Quick), errDamaged)
	require.Less(t, save(), 4096)
	for _, rewinds := range cluster.all {
		rewinds.WholeFrom++
	}
	require.Less(t, save(), 4096)

	require.NoError(t, f.claim("demo"+repoSuffix, func(f folder) error {
		return f.removeStrayLandings(m.Name, map[string]manifest{manifestName: m})
	}))
	left, err := filepath.Glob(filepath.Join(dir, "*", "*"+rewindsSuffix))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(dir, fileOf(m.Name, m.RewindsFile.File))}, left)
}
