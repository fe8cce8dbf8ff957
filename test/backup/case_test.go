package backup_test

import (
	"context"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bucket"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

// caseless is a disk that keeps the first spelling of a name and takes any other for it, as exFAT does.
type caseless struct {
	bucket.Bucket
	// spelled has the first spelling of each path, by its lower case.
	spelled *sync.Map
}

func (c caseless) key(key string) string {
	if key == "." {
		return key
	}
	first, _ := c.spelled.LoadOrStore(strings.ToLower(key), path.Join(c.key(path.Dir(key)), path.Base(key)))
	return first.(string)
}

func (caseless) IgnoresCase() bool { return true }

func (c caseless) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	return c.Bucket.Open(ctx, c.key(key))
}

func (c caseless) Stat(ctx context.Context, key string) (bucket.Info, error) {
	return c.Bucket.Stat(ctx, c.key(key))
}

func (c caseless) List(ctx context.Context, dir string) ([]bucket.Info, error) {
	return c.Bucket.List(ctx, c.key(dir))
}

func (c caseless) Put(ctx context.Context, dir string, write bucket.Writer) error {
	return c.Bucket.Put(ctx, c.key(dir), write)
}

func (c caseless) Remove(ctx context.Context, key string) error {
	return c.Bucket.Remove(ctx, c.key(key))
}

func (c caseless) Claim(ctx context.Context, dir string, do func(bucket.Bucket) error) error {
	return c.Bucket.Claim(ctx, c.key(dir), func(view bucket.Bucket) error { return do(caseless{view, c.spelled}) })
}

func TestABackupOnADiskThatIgnoresCase(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	f, spelled := family{T: t, c: c, dir: t.TempDir()}, &sync.Map{}
	onDisk := func() *backup.Transfer {
		transfer := f.transfer(nil)
		transfer.WrapBucket = func(b bucket.Bucket) bucket.Bucket { return caseless{b, spelled} }
		return transfer
	}
	save := func() { require.NoError(t, outcome(onDisk().Backup(t.Context(), f.dir, backup.Options{}))) }
	tips := map[string]string{}
	add := func(names ...string) {
		for _, name := range names {
			f.name, f.work = name, c.NewRepo(name)
			tips[name], tips[name+fork] = f.push(parent, name), f.fork(fork)
		}
	}

	// An earlier release left no mark, and took a folder's spelling for one more name.
	add("Acme/one")
	save()
	add("acme/two")
	save()
	require.NoError(t, os.Remove(filepath.Join(f.dir, "@ignores-case.json")))
	f.edit(filepath.Join(f.dir, "@repositories.json"), func(file map[string]any) { file["repositories"].(map[string]any)["Acme/two"] = struct{}{} })
	save()

	add("App", "app", "Acme/two")
	save()
	for _, name := range []string{"App", "app"} { // Each gets a pool.
		c.Quorate("repo", "purge", name, "--yes")
		delete(tips, name)
	}
	save()
	save()
	require.Len(t, f.glob(filepath.Join(f.dir, "*~@pool*", "*.bundle")), 2)

	// The files are on a disk that heeds case, so without the wrapper they are a copy there.
	to := harness.Start(t, "--gateways=1", "--controls=1")
	t.Cleanup(func() { to.Kill("gateway1") }) // It would wait for the connections that the restore opened and never used.
	to.Quorate("restore", f.dir, "acme/two", "app"+fork)
	transfer := onDisk()
	transfer.Client = to.API
	require.NoError(t, outcome(transfer.Restore(t.Context(), f.dir, backup.Selection{})))
	for name, tip := range tips {
		require.Equal(t, tip+"\trefs/heads/main", gittest.New(t, git.SHA1).Git("ls-remote", to.Remote(0, name), "main"), name)
	}
}
