//go:build otherclients

// This needs Debian's git-lfs.

package clients

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/git"
	"quorate/internal/tools/s3test"
	"quorate/test/harness"
)

// lfsServer keeps files in memory, for anybody.
func lfsServer(t *testing.T) (url string, files *sync.Map) {
	files = &sync.Map{}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /team/{repo}/objects/batch", func(w http.ResponseWriter, r *http.Request) {
		type object struct {
			OID     string                       `json:"oid"`
			Size    int                          `json:"size"`
			Actions map[string]map[string]string `json:"actions"`
		}
		var batch struct {
			Operation string   `json:"operation"`
			Objects   []object `json:"objects"`
		}
		_ = json.NewDecoder(r.Body).Decode(&batch)
		for i, o := range batch.Objects {
			batch.Objects[i].Actions = map[string]map[string]string{batch.Operation: {"href": url + "/files/" + o.OID}}
		}
		w.Header().Set("Content-Type", "application/vnd.git-lfs+json")
		_ = json.NewEncoder(w).Encode(batch)
	})
	mux.HandleFunc("PUT /files/{oid}", func(_ http.ResponseWriter, r *http.Request) {
		data, _ := io.ReadAll(r.Body)
		files.Store(r.PathValue("oid"), data)
	})
	mux.HandleFunc("GET /files/{oid}", func(w http.ResponseWriter, r *http.Request) {
		data, _ := files.Load(r.PathValue("oid"))
		_, _ = w.Write(data.([]byte))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL, files
}

// withLFS returns a stage whose work tree has a commit with a file in Git LFS. The file has the repository's name in it.
func (f *forge) withLFS(t *testing.T, w way) *stage {
	s := f.stage(t, w)
	s.env = append(s.env, "GIT_CONFIG_PARAMETERS='core.hooksPath="+t.TempDir()+"'")
	s.work.Env = s.env
	s.work.Git("lfs", "install", "--local")
	s.work.Commit("large", ".gitattributes", "*.bin filter=lfs -text\n", "a.bin", s.name)
	return s
}

func TestOtherClientsLFSFilesAndLocks(t *testing.T) {
	s3test.Start(t)
	for name, flags := range map[string][]string{"folder": nil, "bucket": {"--lfs-store=s3://" + s3test.Plain + "/lfs"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForge(t, flags...)
			for _, w := range []way{{}, {ssh: true, format: git.SHA256}} {
				s, large := f.withLFS(t, w), noise(1, 20<<20)
				files := []string{"large.bin", large, "empty.bin", ""}
				for i := range 120 { // More than one batch.
					files = append(files, fmt.Sprint(i, ".bin"), fmt.Sprint("file ", i))
				}
				s.work.Commit("more", files...)
				s.work.Git("push", "origin", "main")

				clone := s.clone()
				clone.Git("lfs", "install", "--local")
				clone.Git("lfs", "pull")
				for i := 0; i < len(files); i += 2 {
					pulled, err := os.ReadFile(filepath.Join(clone.Dir, files[i]))
					require.NoError(t, err)
					require.Equal(t, harness.LFSID(files[i+1]), harness.LFSID(string(pulled)), files[i])
				}
				raw := f.LFS(f.Quorate("token", "create", "--subject=bob", "--scope=write", "--repo", s.name), 1, s.name)
				path := "objects/" + harness.LFSID(large)
				require.Equal(t, large[len(large)-9:], raw.Call("GET "+path, "", "Range", "bytes=-9").Is(http.StatusPartialContent).Body)
				for _, wrong := range []string{"small", large[:len(large)-1] + "x"} {
					raw.Call("PUT "+path, wrong).Is(http.StatusUnprocessableEntity)
				}
				require.True(t, raw.Has(large))

				s.work.Git("lfs", "lock", "a.bin")
				raw.Lock("0.bin")
				require.Regexp(t, `0\.bin\s+bob`, clone.Git("lfs", "locks"))
				s.work.Commit("change", "0.bin", "changed")
				require.Contains(t, s.fails(s.work, "-c", "lfs.locksverify=true", "push", "origin", "main"), "failed to push")
				s.fails(s.work, "lfs", "unlock", "0.bin")
				s.work.Git("lfs", "unlock", "--force", "0.bin")
				s.work.Git("lfs", "unlock", "a.bin")
				s.work.Git("-c", "lfs.locksverify=true", "push", "origin", "main")
				if w.ssh { // It exits with 0 only if the store has none of the files any more.
					f.Quorate("repo", "purge", s.name, "--yes")
					f.Quorate("repo", "erase", s.name, s.work.Git("rev-parse", "HEAD"), "--yes")
				}
			}
		})
	}
}

func TestOtherClientsLFSIsSentToANamedServer(t *testing.T) {
	f := newForge(t)
	requireStored := func(s *stage, files *sync.Map) {
		s.work.Git("push", "origin", "main")
		_, stored := files.Load(fmt.Sprintf("%x", sha256.Sum256([]byte(s.name))))
		require.True(s, stored)
		require.NoError(s, os.RemoveAll(filepath.Join(s.work.Dir, ".git", "lfs", "objects")))
		s.work.Git("lfs", "fetch", "origin")
		s.work.Git("lfs", "fsck", "--objects")
	}
	own, ownFiles := lfsServer(t)
	f.restartGateway(t, func(cfg *config.Gateway) { cfg.LFSStore = "" })
	for _, w := range []way{{}, {ssh: true}} {
		s := f.withLFS(t, w)
		_, err := s.work.Try(nil, "-c", "lfs.locksverify=false", "push", "origin", "main")
		require.ErrorContains(t, err, "this server does not store Git LFS files")
		f.Quorate("repo", "settings", s.name, "--lfs-url", own+"/{repo}")
		requireStored(s, ownFiles)
	}
	usual, usualFiles := lfsServer(t)
	f.restartGateway(t, func(cfg *config.Gateway) { cfg.LFSURL = usual + "/{repo}" })
	s := f.withLFS(t, way{})
	requireStored(s, usualFiles)

	imported := harness.Run(t, []string{"QUORATE_URL=" + f.URLs[0], "QUORATE_TOKEN=" + f.Token}, "import", "team/imported", s.work.Dir)
	require.Contains(t, imported.OK(t)+imported.Stderr, "its files of Git LFS were not imported")
}

func TestUploadsWaitForMemoryInPlaceOfUsingUpTheirRetries(t *testing.T) {
	s3test.Start(t)
	c := harness.Start(t, "--gateways=1", "--lfs-store=s3://"+s3test.Plain+"/lfs")
	file := filepath.Join(c.Dir, "config", "gateway1", "config.toml")
	settings, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, append([]byte("memory_bytes = '256MiB'\n"), settings...), 0o600))
	c.Kill("gateway1")
	c.Up()
	c.NewRepo("app")
	lfs := c.LFS(c.Token, 0, "app")
	lfs.Upload("first")
	var uploads sync.WaitGroup
	for i := range byte(8) {
		contents := noise(i, 9<<20)
		uploads.Go(func() { lfs.Upload(contents) })
	}
	uploads.Wait()
}
