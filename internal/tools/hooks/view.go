package hooks

// This file makes the repository that scripts run in. After a push, that is the mirror's own folder, which stays as a
// server's would. Before a push it is a folder of its own, with a link to the mirror's references, its objects as
// alternates, and the push's in a quarantine.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
)

const (
	defaultHead = "refs/heads/main"
	// remoteName is not origin, which a script may use for a mirror of its own.
	remoteName = "quorate"
)

// view is a repository that is ready for scripts.
type view struct {
	dir string
	// quarantine, unless empty, has the objects of a push that has not applied.
	quarantine string
	// replaces says that the operator has asked for replace references.
	replaces bool
	// pack, unless empty, is the path in dir of the quarantine's pack, without its ending.
	pack string
}

// isWhole reports whether the files that a quarantined view adds to its mirror are still there.
func (v view) isWhole() bool {
	paths := []string{"HEAD", "config", "refs", "packed-refs", "objects/info/alternates"}
	if v.pack != "" {
		paths = append(paths, v.pack+".pack", v.pack+".idx")
	}
	return !slices.ContainsFunc(paths, func(path string) bool { return !hasAny(v.dir, path) })
}

// targetOf returns the name of a repository, or of the one that a stage is for.
func targetOf(name string) string {
	target, _ := protocol.CutStage(name)
	return target
}

func folderOf(source types.ExcerptSource) string { return targetOf(source.Name) + ".git" }

// indexOf returns where a repository's index is kept. That is outside its mirror: a script's `git checkout -f` goes by it
// to delete the files that a push has removed, and the cluster could not make it again.
func indexOf(cache string, source types.ExcerptSource) string {
	sum := sha256.Sum256(fmt.Append(nil, source.Names[:min(len(source.Names), 1)], source.FirstGeneration))
	return filepath.Join(cache, "indexes", hex.EncodeToString(sum[:16]))
}

// served readies the mirror's own folder. The caller holds m.serving.
func (s *Server) served(m *cached, source types.ExcerptSource, homes []Home) (view, error) {
	v := view{dir: m.served}
	for _, name := range v.looseRefs() { // They would hide the cluster's values.
		if err := os.Remove(filepath.Join(v.dir, name)); err != nil {
			return v, err
		}
	}
	err := errors.Join(
		os.MkdirAll(filepath.Dir(m.index), 0o700),
		os.RemoveAll(m.index+".lock"), // A script that was killed has left it.
		v.replace("index", func(path string) error { return os.Symlink(m.index, path) }))
	return v, cmp.Or(err, s.furnish(&v, m.mirror, source, homes))
}

// quarantined makes a repository in top, which the caller must delete, with the objects of a held push.
// It returns the commits that the mirror must have for those. The view has no references until it is furnished.
func quarantined(ctx context.Context, top string, m *mirror, from reader, source types.ExcerptSource) (_ view, needs []string, _ error) {
	v := view{dir: filepath.Join(top, folderOf(source))}
	v.quarantine = filepath.Join(v.dir, "objects", "incoming")
	err := errors.Join(stock.Init(v.dir, m.format, defaultHead), os.MkdirAll(filepath.Join(v.quarantine, "pack"), 0o700),
		v.write("objects/info/alternates", quoted(v.quarantine)+"\n"+quoted(m.objects())+"\n"))
	if err != nil {
		return v, nil, err
	}
	index := m.git()
	index.Env = []string{"GIT_OBJECT_DIRECTORY=" + v.quarantine}
	err = from.try(ctx, func(ctx context.Context) (err error) {
		needs, err = from.readPush(ctx, targetOf(source.Name), func(pack io.Reader) error {
			printed, err := indexPack(ctx, index, pack)
			v.pack = filepath.Join("objects", "incoming", packName(printed))
			return err
		})
		return err
	})
	return v, needs, err
}

// furnish gives a view the mirror's references, and what scripts expect of a server's repository.
func (s *Server) furnish(v *view, m *mirror, source types.ExcerptSource, homes []Home) error {
	url, err := s.Cluster.URL(s.ctx)
	if err != nil {
		return err
	}
	description, hooks := targetOf(source.Name)+"\n", s.Folder
	config := []setting{set("core.bare", "true"), set("core.usereplacerefs", "false"), set("remote.lfsdefault", remoteName)}
	for _, home := range slices.Backward(homes) { // The oldest has the last word, so a rename lifts none of its settings.
		if text, err := os.ReadFile(filepath.Join(home.dir, "description")); err == nil {
			description = string(text)
		}
		if hasAny(home.dir, "hooks") {
			hooks = filepath.Join(home.dir, "hooks")
		}
		config = append(config, slices.DeleteFunc(slices.Clone(home.config), isOfStorage)...)
	}
	for _, line := range config {
		if line.key == "core.usereplacerefs" {
			v.replaces = line.value == nil || slices.Contains([]string{"true", "yes", "on", "1"}, strings.ToLower(*line.value))
		}
	}
	// With precious objects, a script's `git gc` deletes none. The remote is for Git LFS.
	remote := url + "/" + source.Name + ".git"
	config = append(config, set("core.repositoryformatversion", "1"), set("extensions.objectformat", m.format.String()),
		set("extensions.preciousobjects", "true"), set("gc.auto", "0"), set("maintenance.auto", "false"),
		set("remote."+remoteName+".url", remote), set("remote."+remoteName+".skipdefaultupdate", "true"))
	if source.Token != "" {
		config = append(config, set("http."+remote+".extraheader", "Authorization: Bearer "+source.Token))
	}
	if s.CA != "" {
		config = append(config, set("http."+url+".sslcainfo", s.CA))
	}
	head := types.UnescapeRef(source.Head)
	if !git.ValidRefName(head) { // It is hidden.
		head = defaultHead
	}
	return errors.Join(v.write("config", formatConfig(config)), v.write("description", description), v.write("HEAD", "ref: "+head+"\n"),
		os.MkdirAll(filepath.Join(v.dir, "refs"), 0o700),
		v.replace("hooks", func(path string) error { return os.Symlink(hooks, path) }),
		v.replace("packed-refs", func(path string) error { return os.Link(m.packedRefs(), path) }))
}

func set(key, value string) setting { return setting{key, &value} }

// isOfStorage reports whether a setting says how the old host's repository was stored, or includes a file that has been
// read already.
func isOfStorage(s setting) bool {
	section, _, _ := strings.Cut(s.key, ".")
	return section == "extensions" || section == "include" || section == "includeif" || s.key == "core.repositoryformatversion" ||
		section == "remote" && (strings.HasSuffix(s.key, ".promisor") || strings.HasSuffix(s.key, ".partialclonefilter"))
}

var escapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// quoted is how Git reads any text in its configuration, and in a list of alternates.
func quoted(text string) string { return `"` + escapes.Replace(text) + `"` }

// formatConfig writes settings out, and includes no file: Git follows an include neither for `git config --local` nor
// to find the working tree.
func formatConfig(settings []setting) string {
	var text strings.Builder
	for _, s := range settings {
		first, last := strings.Index(s.key, "."), strings.LastIndex(s.key, ".")
		if first < 0 {
			continue
		} else if text.WriteString("[" + s.key[:first]); first < last {
			text.WriteString(" " + quoted(s.key[first+1:last]))
		}
		if text.WriteString("]\n\t" + s.key[last+1:]); s.value != nil {
			text.WriteString(" = " + quoted(*s.value))
		}
		text.WriteString("\n")
	}
	return text.String()
}

func (v view) write(name, text string) error {
	return v.replace(name, func(path string) error { return os.WriteFile(path, []byte(text), 0o600) })
}

// replace changes a file in one step, as an earlier script's background job may be reading it.
func (v view) replace(name string, create func(path string) error) error {
	path := filepath.Join(v.dir, name)
	if err := create(path + ".next"); err != nil {
		return errors.Join(err, os.RemoveAll(path+".next"))
	}
	return errors.Join(os.Rename(path+".next", path), os.RemoveAll(path+".next")) // A rename leaves both links to one file.
}

// looseRefs returns those that scripts have written.
func (v view) looseRefs() (names []string) {
	_ = fs.WalkDir(os.DirFS(v.dir), "refs", func(name string, entry fs.DirEntry, err error) error { // A folder that cannot be read has none.
		if err == nil && !entry.IsDir() && !strings.HasSuffix(name, ".lock") {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// writtenRef returns a reference that a script has changed, if any. A push from the view changes those of its remote.
func (v view) writtenRef() string {
	for _, name := range v.looseRefs() {
		if !strings.HasPrefix(name, "refs/remotes/") {
			return name
		}
	}
	return ""
}

// baseOf returns the old value that scripts are given for a landing. With its merge base, they see a fast-forward of
// exactly the pushed commits.
func (v view) baseOf(ctx context.Context, u types.Update) (string, error) {
	local := stock.Git{Dir: v.dir, Limits: stock.Unknown.Limits()}
	branch, err := local.Output(ctx, nil, "rev-parse", "--quiet", "--verify", "--end-of-options", types.UnescapeRef(u.Ref))
	if err == nil {
		branch, err = local.Output(ctx, nil, "merge-base", "--end-of-options", string(bytes.TrimSpace(branch)), *u.New)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 { // There is no such branch, or no common commit.
		return u.Old, nil
	}
	return string(bytes.TrimSpace(branch)), err
}
