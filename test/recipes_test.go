package test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// savings are the ordinary ways to save a file of lines.
var savings = map[string]func(text string) string{
	"no last newline": func(text string) string { return strings.TrimSuffix(text, "\n") },
	"Windows":         func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
	"blank lines":     func(text string) string { return "\n" + strings.Replace(text, "\n", "\n \n", 1) + "\n" },
}

// recipe returns the shell block, on a page of the manual, that has some text.
func recipe(t *testing.T, page, text string) string {
	manual, err := os.ReadFile(filepath.Join("../docs", page))
	require.NoError(t, err)
	for _, block := range strings.Split(string(manual), "```")[1:] {
		if kind, body, _ := strings.Cut(block, "\n"); (kind == "sh" || kind == "console") && strings.Contains(body, text) {
			return body
		}
	}
	require.FailNow(t, "no such recipe", "%s: %s", page, text)
	return ""
}

// recipeLine returns the one line of a recipe that has the text.
func recipeLine(t *testing.T, page, text string) string {
	lines := strings.Split(recipe(t, page, text), "\n")
	return strings.TrimPrefix(lines[slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, text) })], "$ ")
}

// cook runs a recipe in a folder that has some files, the binary and the scripts.
func cook(t *testing.T, script string, files map[string]string, env ...string) (dir string) {
	dir = t.TempDir()
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	scripts, err := filepath.Abs("../scripts")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(scripts, filepath.Join(dir, "scripts")))
	require.NoError(t, os.Symlink(harness.Binary, filepath.Join(dir, "quorate")))
	cmd := exec.CommandContext(t.Context(), "bash", "-e", "-o", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = dir, append([]string{"HOME=" + dir, "PATH=" + dir + ":" + os.Getenv("PATH"), "LANG=C.UTF-8"}, env...)
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, out)
	return dir
}

func TestRecipesReadFilesAsPeopleSaveThem(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	cluster := []string{"QUORATE_URL=" + c.URLs[0], "QUORATE_TOKEN=" + c.Token}
	work, storage := gittest.New(t, git.SHA1), t.TempDir()
	tip := work.Commit("first").String()
	for _, id := range []string{"7", "42"} {
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte(id)))
		work.Git("clone", "--quiet", "--bare", ".", filepath.Join(storage, "@hashed", hash[:2], hash[2:4], hash+".git"))
	}
	dir := cook(t, "{ "+recipe(t, "moving.md", "@hashed")+"\n} 2>refusal || touch failed", map[string]string{"projects": "7 twice/a\n42 twice/a\n"},
		append(cluster, "STORAGE="+storage)...)
	require.FileExists(t, filepath.Join(dir, "failed"), "two projects have one name")
	c.Try("repo", "show", "twice/a").Fails(t, "no such repository")
	for way, saved := range savings {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c, team := c.For(t), strings.ReplaceAll(way, " ", "-")
			cook(t, recipe(t, "moving.md", "@hashed"), map[string]string{"projects": saved("7 " + team + "/a\n42 " + team + "/b\n")},
				append(cluster, "STORAGE="+storage)...)
			for _, name := range []string{"/a", "/b"} {
				require.Contains(t, c.Quorate("repo", "refs", team+name), tip)
			}

			dir := cook(t, recipeLine(t, "configuration.md", "cat machines"), map[string]string{"machines": saved("db1@east\ndb2@west\ndb3@north\n")})
			require.Equal(t, threeMachines, slices.Compact(planned(t, filepath.Join(dir, "fleet"))))

			hosts := saved("db1 nodes east\nc1 control\ng1 gateway\ndb2 nodes west\ndb3 nodes north\n")
			dir = cook(t, recipeLine(t, "fleet.md", "fleet-plan"), map[string]string{"hosts": hosts})
			require.Equal(t, threeMachines, slices.Compact(planned(t, filepath.Join(dir, "fleet"))))

			const signers = ".config/git/allowed_signers"
			dir = cook(t, recipeLine(t, "signing.md", "quorate signing-key"), map[string]string{signers: saved("ada ssh-ed25519 AAAA\n")}, cluster...)
			text, err := os.ReadFile(filepath.Join(dir, signers))
			require.NoError(t, err)
			require.Contains(t, strings.Split(string(text), "\n"), c.Quorate("signing-key"))

			keys, err := os.ReadFile(filepath.Join(c.Dir, "keys", "ssh_host_key"))
			require.NoError(t, err)
			add := strings.Replace(recipe(t, "gateways.md", "ssh_host_key"), "-t rsa", "-t ed25519", 1) // It is made faster.
			dir = cook(t, add, map[string]string{"ssh_host_key": saved(string(keys))})
			signing, err := auth.HostKeys(filepath.Join(dir, "ssh_host_key"))
			require.NoError(t, err)
			require.Len(t, signing, strings.Count(string(keys), "BEGIN")+1)
		})
	}
	t.Run("stock Git reads a backup", func(t *testing.T) {
		t.Parallel()
		c, work, backups := c.For(t), gittest.New(t, git.SHA256), t.TempDir()
		for _, message := range []string{"first", "second"} {
			work.Commit(message)
			c.Quorate("import", "team/app", work.Dir)
			c.Quorate("backup", backups, "--prefix=team/")
		}
		dir := cook(t, "ln -s "+backups+" backups\n"+recipe(t, "backup.md", "manifest.json"), nil)
		require.Equal(t, work.ID("main").String(), work.Git("-C", filepath.Join(dir, "app.git"), "rev-parse", "main"))
	})
}
