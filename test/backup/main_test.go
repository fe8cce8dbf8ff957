// Package backup_test runs backups of a real cluster in this process, with faults in their files and in their requests for them.
// Stock Git is the judge of what a backup holds.
package backup_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// family is a repository and its forks, in a cluster that it shares with others, and their backup. A member is given by what follows the parent's name.
type family struct {
	*testing.T
	c         *harness.Cluster
	work      *gittest.Repo
	name, dir string
	// fetched has the values of main that stock Git has got from each list of bundles. Their names are unique.
	fetched *sync.Map
}

const parent, fork = "", "~fork"

func runAll(t *testing.T, scenarios map[string]func(family)) {
	c := harness.Start(t, "--gateways=1", "--controls=1")
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, repo := c.For(t), name+"/app"
			scenario(family{t, c, c.NewRepo(repo), repo, t.TempDir(), &sync.Map{}})
		})
	}
}

// push forces a new commit onto a member's main.
func (f family) push(member, file string) string {
	id := f.work.Commit(file, file, strings.Repeat(file+"\n", 50)).String()
	f.work.Git("push", "--force", f.c.Remote(0, f.name+member), "HEAD:refs/heads/main")
	return id
}

// fork makes one with a commit of its own, which it returns.
func (f family) fork(member string) string {
	f.c.Quorate("repo", "fork", f.name, f.name+member)
	defer f.work.Git("reset", "--hard", "HEAD~")
	return f.push(member, "of"+member)
}

func (f family) destroy(verb, member string) { f.c.Quorate("repo", verb, f.name+member, "--yes") }

func (f family) file(member, name string) string {
	return filepath.Join(f.dir, f.name+member+".git", name)
}

func (f family) glob(pattern string) []string {
	files, err := filepath.Glob(pattern)
	require.NoError(f, err)
	return files
}

func (f family) read(file string) []byte {
	data, err := os.ReadFile(file)
	require.NoError(f, err)
	return data
}

func (f family) write(file string, data []byte) { require.NoError(f, os.WriteFile(file, data, 0o600)) }

func (f family) lose(file string) (putBack func()) {
	data := f.read(file)
	require.NoError(f, os.Remove(file))
	return func() { f.write(file, data) }
}

func (f family) damage(file string) (putBack func()) {
	data := f.read(file)
	damaged := bytes.Clone(data)
	damaged[len(data)/2] ^= 1
	f.write(file, damaged)
	return func() { f.write(file, data) }
}

// edit changes a JSON file, and gives it a right checksum.
func (f family) edit(file string, change func(fields map[string]any)) {
	var fields map[string]any
	decoder := json.NewDecoder(bytes.NewReader(f.read(file)))
	decoder.UseNumber()
	require.NoError(f, decoder.Decode(&fields))
	delete(fields, "checksum")
	change(fields)
	text, err := json.MarshalIndent(fields, "", "  ")
	require.NoError(f, err)
	f.write(file, fmt.Appendf(nil, "{\n  \"checksum\": \"%x\",\n%s", sha256.Sum256(text[2:]), text[2:]))
}

// copy returns the family with a copy of its backup. A backup changes no file in place, so links will do, and they keep the files' times.
func (f family) copy() family {
	from := f.dir
	f.dir = f.TempDir()
	require.NoError(f, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch to := filepath.Join(f.dir, name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case strings.HasSuffix(name, ".json"): // Tests do change these.
			return os.WriteFile(to, f.read(filepath.Join(from, name)), 0o600)
		default:
			return os.Link(filepath.Join(from, name), to)
		}
	}))
	return f
}

func (f family) transfer(fault fault) *backup.Transfer {
	return &backup.Transfer{Client: f.c.API, Parallel: 2, SliceBytes: 1 << 30, Progress: io.Discard, WrapBucket: fault.wrap}
}

// outcome is nil if the command would exit 0.
func outcome(report backup.Report, err error) error {
	for _, failure := range report.Failed {
		err = errors.Join(err, fmt.Errorf("%s: %s", failure.Name, failure.Error))
	}
	return err
}

func (f family) run(options backup.Options, fault fault) error {
	options.Prefix = f.name
	return outcome(f.transfer(fault).Backup(f.Context(), f.dir, options))
}

func (f family) trySave() error { return f.run(backup.Options{}, nil) }

func (f family) save() {
	f.Helper()
	require.NoError(f, f.trySave())
}

func (f family) dryRun() error {
	t := f.transfer(nil)
	t.DryRun, t.Force = true, true
	return outcome(t.Restore(f.Context(), f.dir, backup.Selection{}))
}

type manifest struct {
	Name    string
	Layout  int
	Expired bool
	Bundles []struct {
		File string
		Base bool
	}
}

func (f family) manifest(file string) (m manifest) {
	require.NoError(f, json.Unmarshal(f.read(file), &m))
	return m
}

// states requires that every state which the backup lists can be restored. It returns each as its member and the value of its main,
// and the last of each member also with "latest" before that.
func (f family) states() (all []string) {
	f.Helper()
	for _, file := range f.glob(f.file("*", "manifest*.json")) {
		m := f.manifest(file)
		if m.Expired {
			continue
		}
		member := strings.TrimPrefix(m.Name, f.name)
		for i, main := range f.fetch(file, m) {
			if !m.Bundles[i].Base {
				all = append(all, member+main)
			}
			if i == len(m.Bundles)-1 && filepath.Base(file) == "manifest.json" {
				all = append(all, "latest"+member+main)
			}
		}
	}
	return all
}

func (f family) fetch(file string, m manifest) (mains []string) {
	f.Helper()
	for _, b := range m.Bundles {
		require.FileExists(f, filepath.Join(filepath.Dir(file), b.File), file)
	}
	if known, found := f.fetched.Load(fmt.Sprint(m.Bundles)); found {
		return known.([]string)
	}
	stock := gittest.New(f, git.SHA1)
	for _, b := range m.Bundles {
		stock.Git("fetch", "--no-auto-maintenance", filepath.Join(filepath.Dir(file), b.File), "+refs/*:refs/saved/*")
		if mains = append(mains, ""); !b.Base {
			mains[len(mains)-1] = stock.ID("refs/saved/heads/main").String()
		}
	}
	f.fetched.Store(fmt.Sprint(m.Bundles), mains)
	return mains
}
