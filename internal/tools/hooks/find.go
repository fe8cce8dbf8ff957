package hooks

// This file finds a repository's scripts in the operator's folder. It looks each time, so edits apply at once.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"quorate/internal/git/stock"
)

// The hooks that Git runs for a push, in its order.
const (
	preReceive  = "pre-receive"
	update      = "update"
	postReceive = "post-receive"
	postUpdate  = "post-update"
)

// Names returns the hooks that the server runs.
func Names() []string { return []string{preReceive, update, postReceive, postUpdate} }

// checkFolder refuses a folder in which a script would silently not run, as one that has lost its mode in a copy.
func checkFolder(folder string) error {
	if entries, err := os.ReadDir(folder); err != nil {
		return err
	} else if len(entries) == 0 {
		return fmt.Errorf("%s is empty, so every push would pass", folder)
	}
	for _, hook := range Names() {
		if info, err := os.Stat(filepath.Join(folder, hook)); err == nil && info.Mode().IsRegular() && !isExecutable(info) {
			return fmt.Errorf("%s is not executable: run chmod +x on it, or remove it", filepath.Join(folder, hook))
		}
	}
	return nil
}

func isExecutable(info fs.FileInfo) bool { return info.Mode().IsRegular() && info.Mode()&0o111 != 0 }

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Home is a folder that stands for a repository's on its old host, with its hooks, config and description.
type Home struct {
	// name is the repository's name that leads to it.
	name, dir string
	config    []setting
	// hooks is where Git would look, and hooksSet says that core.hooksPath has chosen that.
	hooks    string
	hooksSet bool
}

// setting is a line of Git's configuration. One with no value is true.
type setting struct {
	key   string
	value *string
}

// ReadHome reads a repository's folder. Of a repository with a working tree, that is its .git.
func ReadHome(ctx context.Context, dir string) (Home, error) {
	h, file := Home{dir: dir, hooks: filepath.Join(dir, "hooks")}, filepath.Join(dir, "config")
	if info, err := os.Stat(file); isAbsent(err) || err == nil && info.IsDir() {
		return h, nil
	}
	reader := stock.Git{Dir: dir, Env: []string{"HOME=" + os.Getenv("HOME")}, Limits: stock.Size{}.Limits()}
	listed, err := reader.Output(ctx, nil, "config", "--file", file, "--includes", "--list", "--null")
	for item := range strings.SplitSeq(string(listed), "\x00") {
		key, value, hasValue := strings.Cut(item, "\n")
		if (key == "core.hookspath" || key == "core.worktree") && hasValue { // Scripts run in another folder.
			if rest, atHome := strings.CutPrefix(value, "~/"); atHome {
				value = filepath.Join(os.Getenv("HOME"), rest)
			} else if !filepath.IsAbs(value) {
				value = h.resolve(value)
			}
		}
		if key == "core.hookspath" {
			h.hooks, h.hooksSet = value, true
		}
		if hasValue {
			h.config = append(h.config, setting{key, &value})
		} else if key != "" {
			h.config = append(h.config, setting{key: key})
		}
	}
	return h, err
}

// resolve makes a setting's relative path absolute. A home is often a link, and .. leads out of what that points to.
func (h Home) resolve(relative string) string {
	dir := h.dir
	if target, err := filepath.EvalSymlinks(dir); err == nil {
		dir = target
	}
	return filepath.Join(dir, relative)
}

// Scripts returns the paths of those that the home has for a hook: Git's own, and then Gitaly's.
func (h Home) Scripts(hook string) (executable, others []string, _ error) {
	return scriptsIn(hook, h.hooks, filepath.Join(h.dir, "custom_hooks"))
}

// scriptsIn lists a hook's file in each folder, and those in NAME.d, which GitLab and Gitea run too.
func scriptsIn(hook string, folders ...string) (executable, others []string, _ error) {
	for _, dir := range folders {
		paths := []string{filepath.Join(dir, hook)}
		more, err := os.ReadDir(paths[0] + ".d")
		if err != nil && !isAbsent(err) {
			return nil, nil, err
		}
		for _, entry := range more {
			if !strings.HasSuffix(entry.Name(), "~") { // An editor's copy.
				paths = append(paths, filepath.Join(paths[0]+".d", entry.Name()))
			}
		}
		for _, path := range paths {
			switch info, err := os.Stat(path); {
			case isAbsent(err):
			case err != nil:
				return nil, nil, err
			case isExecutable(info):
				executable = append(executable, path)
			case !info.IsDir():
				others = append(others, path)
			}
		}
	}
	return executable, others, nil
}

// homesOf returns the homes under each of a repository's names, in their order. So a rename sheds no script. A volume
// that has gone must not let pushes pass, so it fails if the folder, or what a link or core.hooksPath points to, is
// missing.
func (s *Server) homesOf(ctx context.Context, names []string) (homes []Home, _ error) {
	if _, err := os.Stat(s.Folder); err != nil {
		return nil, err
	}
	for _, name := range names {
		for _, ending := range []string{".git", "", "/.git", ".git/.git"} {
			dir := filepath.Join(s.Folder, name+ending)
			if _, err := os.Lstat(dir); isAbsent(err) {
				continue
			} else if info, err := os.Stat(dir); err != nil {
				return nil, err
			} else if !info.IsDir() {
				continue
			}
			if ending == "" && !hasAny(dir, "HEAD", "hooks", "custom_hooks") { // It only holds the folders of other repositories.
				continue
			}
			home, err := ReadHome(ctx, dir)
			if err == nil && home.hooksSet {
				_, err = os.Stat(home.hooks)
			}
			if err != nil {
				return nil, fmt.Errorf("the hook server could not read the settings or scripts of %s: %w", name, err)
			}
			home.name = name
			homes = append(homes, home)
		}
	}
	return homes, nil
}

func hasAny(dir string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return !isAbsent(err)
	})
}

// ofOwner leaves out the homes from before a transfer, whose post-receive scripts may send a push to the old owner's
// servers. Pushed is the name that the push had, and the last of names is the present one.
func (s *Server) ofOwner(homes []Home, pushed string, names []string) []Home {
	return slices.DeleteFunc(slices.Clone(homes), func(h Home) bool {
		if path.Dir(h.name) == path.Dir(pushed) || h.name == names[len(names)-1] {
			return false
		}
		if scripts, _, _ := h.Scripts(postReceive); len(scripts) > 0 {
			s.Log.Warn("passed over a post-receive script from before a transfer: move its folder to keep it", "repo", pushed, "script", scripts[0])
		}
		return true
	})
}

// find returns the scripts for some hooks, in the order in which they run. One that links or settings lead to twice
// runs once.
func (s *Server) find(homes []Home, hooks ...string) (scripts []script, _ error) {
	for _, hook := range hooks {
		paths, off, err := scriptsIn(hook, s.Folder)
		for i := 0; i < len(homes) && err == nil; i++ {
			var more, moreOff []string
			more, moreOff, err = homes[i].Scripts(hook)
			paths, off = append(paths, more...), append(off, moreOff...)
		}
		if err != nil {
			return nil, err
		}
		for _, path := range off { // As in Git, that is how a script is turned off.
			s.Log.Warn("passed over a script that is not executable", "script", path)
		}
		for i, path := range paths {
			if !slices.ContainsFunc(paths[:i], func(earlier string) bool { return isSame(earlier, path) }) {
				scripts = append(scripts, script{hook: hook, path: path})
			}
		}
	}
	return scripts, nil
}

// isSame compares the folders, and not the files: one program under two names, or in two folders, may act by where it is.
func isSame(a, b string) bool {
	dirA, errA := os.Stat(filepath.Dir(a))
	dirB, errB := os.Stat(filepath.Dir(b))
	return filepath.Base(a) == filepath.Base(b) && errA == nil && errB == nil && os.SameFile(dirA, dirB)
}
