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

func TestOtherClientsLFS(t *testing.T) {
	f := newForge(t)
	withLFS := func(t *testing.T, w way) *stage {
		s := f.stage(t, w)
		s.work.Env = append(s.work.Env, "GIT_CONFIG_PARAMETERS='core.hooksPath="+t.TempDir()+"'")
		s.work.Git("lfs", "install", "--local")
		s.work.Git("config", "lfs.sshtransfer", "never")
		s.work.Commit("large", ".gitattributes", "*.bin filter=lfs -text\n", "a.bin", s.name)
		return s
	}
	requireStored := func(s *stage, files *sync.Map) {
		s.work.Git("push", "origin", "main")
		_, stored := files.Load(fmt.Sprintf("%x", sha256.Sum256([]byte(s.name))))
		require.True(s, stored)
		require.NoError(s, os.RemoveAll(filepath.Join(s.work.Dir, ".git", "lfs", "objects")))
		s.work.Git("lfs", "fetch", "origin")
		s.work.Git("lfs", "fsck", "--objects")
	}
	own, ownFiles := lfsServer(t)
	for _, w := range []way{{}, {ssh: true}} {
		s := withLFS(t, w)
		_, err := s.work.Try(nil, "-c", "lfs.locksverify=false", "push", "origin", "main")
		require.ErrorContains(t, err, "this server does not store Git LFS files")
		f.Quorate("repo", "settings", s.name, "--lfs-url", own+"/{repo}")
		requireStored(s, ownFiles)
	}
	usual, usualFiles := lfsServer(t)
	f.restartGateway(t, func(cfg *config.Gateway) { cfg.LFSURL = usual + "/{repo}" })
	s := withLFS(t, way{})
	requireStored(s, usualFiles)

	imported := f.Try("import", "team/imported", s.work.Dir)
	require.Contains(t, imported.OK(t)+imported.Stderr, "only their pointers were imported")
}
