package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/stock"
)

// local is a repository on this machine.
type local struct {
	stock.Git
	// partial says that it may lack folders and files which the cluster has.
	partial bool
}

// openLocal reads dir as it is stored: no graft hides a parent, and nothing is fetched on demand.
func openLocal(dir string) local {
	return local{Git: stock.Git{
		Dir: dir, Config: []string{"protocol.allow=never"}, Env: []string{"GIT_GRAFT_FILE=" + filepath.Join(os.DevNull, "none")},
		Limits: stock.Unknown.Limits(), // Its objects may be loose, borrowed or still to come.
	}}
}

// gitDir returns the repository that is at path or is its .git, or nothing.
func gitDir(path string) string {
	switch {
	case exists(path, "HEAD") && exists(path, "objects") && exists(path, "refs"):
		return path
	case exists(path, ".git"):
		return filepath.Join(path, ".git")
	}
	return ""
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

// withScratch calls use with an empty bare repository, which it then removes.
func withScratch(format git.Format, head string, use func(local) error) error {
	scratch, err := newScratch(format, head)
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch.Dir)
	return use(scratch)
}

// tempDir hides the cause of its failure from isLoss, as a $TMPDIR that is missing says nothing of the backup.
func tempDir(prefix string) (string, error) {
	dir, err := os.MkdirTemp("", prefix)
	if err != nil {
		return "", errors.New("cannot make a folder in $TMPDIR: " + err.Error())
	}
	return dir, nil
}

func newScratch(format git.Format, head string) (local, error) {
	dir, err := tempDir("quorate-scratch-")
	if err != nil {
		return local{}, err
	}
	if err := stock.Init(dir, format, head); err != nil {
		return local{}, errors.Join(err, os.RemoveAll(dir))
	}
	return openLocal(dir), nil
}

// contents is what a repository is to be made like.
type contents struct {
	format git.Format
	// head is empty if HEAD names no branch.
	head string
	refs refs
}

func (l local) contents(ctx context.Context) (c contents, err error) {
	// Unlike for-each-ref, this fails on a broken reference.
	listing, err := l.Output(ctx, nil, "show-ref")
	if err != nil && !answeredNo(err) {
		return c, err
	}
	if err := l.checkRefFolders(ctx); err != nil {
		return c, fmt.Errorf("some of its references cannot be read: %w", err)
	}
	c.refs = parseRefs(listing)

	// Processes are most of a small repository's cost, and a plain one's files say the rest.
	text, _ := os.ReadFile(filepath.Join(l.Dir, "HEAD"))
	c.head = strings.TrimSpace(strings.TrimPrefix(string(text), "ref: "))
	plain := strings.HasPrefix(c.head, branches) && !l.mayBeAlias(c.head) && !exists(l.Dir, "shallow") && !exists(l.Dir, "commondir")
	if id := c.refs[c.head]; id != "" && plain {
		if len(id) == 2*git.SHA256.Size() {
			c.format = git.SHA256
		}
		return c, nil
	}
	c.format, c.head, err = l.describe(ctx)
	return c, err
}

// mayBeAlias reports whether a reference may name another, which Git would follow. Such a one is never packed.
func (l local) mayBeAlias(ref string) bool {
	file := filepath.Join(l.Dir, ref)
	info, err := os.Lstat(file)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	text, err := os.ReadFile(file)
	return err != nil || !info.Mode().IsRegular() || bytes.HasPrefix(text, []byte("ref:"))
}

// commonDir returns the folder that has the references and hooks. A linked work tree's is not its own.
func (l local) commonDir(ctx context.Context) (string, error) {
	if exists(l.Dir, "refs") && !exists(l.Dir, "commondir") {
		return l.Dir, nil
	}
	common, err := l.Output(ctx, nil, "rev-parse", "--path-format=absolute", "--git-common-dir")
	return strings.TrimSuffix(string(common), "\n"), err
}

// ownSettings returns the settings, with values, in the repository's own configuration whose keys match a pattern. Each must have word in it.
func (l local) ownSettings(ctx context.Context, word, pattern string) (settings []setting, _ error) {
	// Processes are most of a small repository's cost, and few have such a setting.
	text, err := os.ReadFile(filepath.Join(l.Dir, "config"))
	mentions := func(word string) bool { return bytes.Contains(bytes.ToLower(text), []byte(word)) }
	if err == nil && !mentions(word) && !mentions("include") && !mentions("worktreeconfig") {
		return nil, nil
	}
	listing, err := l.Output(ctx, nil, "config", "--null", "--show-scope", "--get-regexp", pattern)
	if err != nil && !answeredNo(err) {
		return nil, err
	}
	for fields := range slices.Chunk(strings.Split(string(listing), "\x00"), 2) {
		if key, value, found := strings.Cut(fields[len(fields)-1], "\n"); found && fields[0] != "command" {
			settings = append(settings, setting{key, &value})
		}
	}
	return settings, nil
}

// checkRefFolders fails if a folder of references cannot be listed. Git takes such a folder to be empty.
func (l local) checkRefFolders(ctx context.Context) error {
	dir, err := l.commonDir(ctx)
	if err != nil {
		return err
	}
	return filepath.WalkDir(dir+"/refs/", func(_ string, _ fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) { // The source may be in use.
			return nil
		}
		return err
	})
}

func (l local) describe(ctx context.Context) (format git.Format, head string, _ error) {
	about, err := l.Output(ctx, nil, "rev-parse", "--show-object-format", "--is-shallow-repository")
	if err != nil {
		return 0, "", err
	}
	name, shallow, _ := strings.Cut(strings.TrimSpace(string(about)), "\n")
	if shallow != "false" {
		return 0, "", errors.New("the source is a shallow clone, which lacks part of its history")
	}
	target, err := l.Output(ctx, nil, "symbolic-ref", "--quiet", "HEAD")
	if err != nil && !answeredNo(err) {
		return 0, "", err
	}
	if bytes.HasPrefix(target, []byte(branches)) {
		head = strings.TrimSuffix(string(target), "\n")
	}
	format, err = parseFormat(name)
	return format, head, err
}

func answeredNo(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.ExitCode() == 1
}

// holds returns those of ids that are here.
func (l local) holds(ctx context.Context, ids []string) (held []string, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	out, err := l.Output(ctx, revisions(ids, nil), "cat-file", "--batch-check=%(objectname)", "--buffer")
	for line := range strings.Lines(string(out)) {
		if !strings.Contains(line, " ") {
			held = append(held, strings.TrimSuffix(line, "\n"))
		}
	}
	return held, err
}

// forward reports whether u is known to be a fast-forward of a branch.
func (l local) forward(ctx context.Context, u update) bool {
	return strings.HasPrefix(u.ref, branches) && u.new != "" &&
		l.Command(ctx, "merge-base", "--is-ancestor", "--end-of-options", u.old, u.new).Run() == nil
}

// commits lists what wants reach and haves do not, parents first. Each is its id and then its parents'.
func (l local) commits(ctx context.Context, wants, haves []string) ([]string, error) {
	out, err := l.Output(ctx, revisions(wants, haves), "rev-list", "--stdin", "--topo-order", "--reverse", "--parents")
	return strings.FieldsFunc(string(out), func(c rune) bool { return c == '\n' }), err
}

// pack spools a thin pack of what wants reach and haves do not, with no chain of deltas longer than depth.
func (l local) pack(ctx context.Context, wants, haves []string, depth int, to *spool) error {
	if err := l.packTo(ctx, wants, haves, depth, to); to.size <= to.limit {
		return err
	}
	return errOverLimit
}

func (l local) packTo(ctx context.Context, wants, haves []string, depth int, to io.Writer) error {
	cmd := l.Command(ctx, "pack-objects", "--quiet", "--revs", "--thin", "--delta-base-offset", "--stdout", fmt.Sprint("--depth=", depth))
	if l.partial {
		cmd.Args = append(cmd.Args, "--missing=allow-any") // The cluster checks that nothing is missing there.
	}
	cmd.Stdin, cmd.Stdout = bytes.NewReader(revisions(wants, haves)), to
	return stock.Run(cmd)
}

// packedBytes measures the repository's own packs, which is about what its whole history takes.
func (l local) packedBytes() (total int64) {
	files, _ := os.ReadDir(l.packDir()) // It is only an estimate.
	for _, file := range files {
		if info, err := file.Info(); err == nil && filepath.Ext(file.Name()) == ".pack" {
			total += info.Size()
		}
	}
	return total
}

// packAll writes a pack of every object, each once, whether or not what it names is here.
func (l local) packAll(ctx context.Context, to io.Writer) error {
	ids, err := l.Output(ctx, nil, "cat-file", "--batch-all-objects", "--batch-check=%(objectname)", "--unordered")
	if err != nil {
		return err
	}
	cmd := l.Command(ctx, "pack-objects", "--quiet", "--delta-base-offset", "--stdout")
	cmd.Stdin, cmd.Stdout = bytes.NewReader(ids), to
	return stock.Run(cmd)
}

// takeIn stores a thin pack.
func (l local) takeIn(ctx context.Context, pack io.ReadSeeker) error {
	_, err := l.takeInAnyOrder(ctx, pack)
	return err
}

// takeInAnyOrder also reports whether Git's fetch would refuse the pack. Two releases wrote deltas before their bases. If such a base
// is here already, index-pack adds it to the pack, and then finds it twice. Unpack-objects does not mind.
func (l local) takeInAnyOrder(ctx context.Context, pack io.ReadSeeker) (refused bool, _ error) {
	cmd := l.Command(ctx, "index-pack", "--stdin", "--fix-thin")
	cmd.Stdin = pack
	if err := stock.Run(cmd); err == nil || !strings.Contains(err.Error(), "duplicate base") {
		return false, err
	}
	if _, err := pack.Seek(0, io.SeekStart); err != nil {
		return true, err
	}
	cmd = l.Command(ctx, "unpack-objects", "-q")
	cmd.Stdin = pack
	if err := stock.Run(cmd); err != nil {
		return true, err
	}
	// Those who share or take back what a scratch repository has go by its packs.
	_, err := l.Output(ctx, nil, "pack-objects", "--quiet", "--pack-loose-unreachable", "--delta-base-offset", filepath.Join(l.packDir(), "pack"))
	if err == nil {
		_, err = l.Output(ctx, nil, "prune-packed", "--quiet")
	}
	return true, err
}

func (l local) packDir() string { return filepath.Join(l.Dir, "objects", "pack") }

// setRefs gives a scratch repository its references.
func (l local) setRefs(all refs) error {
	var text []byte
	for _, name := range all.names() {
		text = fmt.Appendf(text, "%s %s\n", all[name], name)
	}
	return os.WriteFile(filepath.Join(l.Dir, "packed-refs"), text, 0o600)
}

func revisions(wants, haves []string) (text []byte) {
	for _, id := range wants {
		text = fmt.Appendf(text, "%s\n", id)
	}
	for _, id := range haves {
		text = fmt.Appendf(text, "^%s\n", id)
	}
	return text
}
