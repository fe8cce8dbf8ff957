package backup

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/git"
)

// A backup has a folder NAME.git for each repository. No part of a name ends
// in .git, so these never nest. Renaming the manifest into place is the commit:
// a bundle is durable before a manifest names it, and removed only after.
const (
	repoSuffix     = ".git"
	manifestName   = "manifest.json"
	partialPrefix  = "partial-"
	manifestLayout = 1
)

// manifest is one repository in a backup.
type manifest struct {
	Layout int `json:"layout"`
	types.Description
	// Bundles each build on those before. The last lists every reference; with none, there is no reference.
	Bundles []bundle `json:"bundles"`
	// Replaced is set in the manifest of a chain that a new one has replaced, and that is kept for its earlier states.
	Replaced time.Time `json:"replaced,omitzero"`
}

// series names one unbroken history of a repository: its generation and, once its group has been reopened, its lineage.
func (m manifest) series() string {
	if lineage := protocol.Position(m.Position).Lineage(); lineage > 0 {
		return fmt.Sprint(m.Generation, ".", lineage)
	}
	return fmt.Sprint(m.Generation)
}

// follows reports whether m's history includes all of last's. If not, last's bundles may be the only copy of some pushes.
func (m manifest) follows(last manifest) bool {
	return m.series() == last.series() && (m.Position > last.Position || m.Version == last.Version)
}

type bundle struct {
	File   string `json:"file"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// Its references include no write after Saved or Position. Earlier releases recorded neither.
	Saved    time.Time `json:"saved,omitzero"`
	Position uint64    `json:"position,omitempty"`
}

// folder is a backup. No name and no link leads out of it.
type folder struct {
	*os.Root
	lock *os.File
}

// openFolder takes a lock of a kind, so that no backup runs beside another, or beside a restore.
func openFolder(dir string, kind int) (f folder, err error) {
	f.Root, err = os.OpenRoot(dir)
	if err != nil {
		return f, err
	}
	f.lock, err = f.Open(".")
	if err == nil {
		err = lockFailure(dir, kind, syscall.Flock(int(f.lock.Fd()), kind|syscall.LOCK_NB))
	}
	if err != nil {
		f.close()
	}
	return f, err
}

// lockFailure lets a reader go on where there are no locks: it changes nothing, and checks what it reads.
// Two writers would remove each other's bundles.
func lockFailure(dir string, kind int, err error) error {
	switch {
	case errors.Is(err, syscall.EWOULDBLOCK):
		return fmt.Errorf("another backup or restore is using %s", dir)
	case err != nil && kind != syscall.LOCK_SH:
		return fmt.Errorf("cannot lock %s, so two backups could damage it: %w", dir, err)
	}
	return nil
}

func (f folder) close() {
	f.lock.Close()
	f.Close()
}

func fileOf(repo, name string) string { return repo + repoSuffix + "/" + name }

// repos lists the repositories that have a manifest, and whose names start with prefix.
func (f folder) repos(prefix string) ([]string, error) {
	names, err := f.folders(prefix)
	return slices.DeleteFunc(names, func(name string) bool {
		_, err := f.Stat(fileOf(name, manifestName))
		return errors.Is(err, fs.ErrNotExist)
	}), err
}

// folders lists the repositories that have a folder, and whose names start with prefix.
func (f folder) folders(prefix string) (names []string, _ error) {
	err := fs.WalkDir(f.FS(), ".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil && dir == "lost+found" {
			return fs.SkipDir
		}
		name, isRepo := strings.CutSuffix(dir, repoSuffix)
		if err != nil || !isRepo || !entry.IsDir() {
			return err
		}
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
		return fs.SkipDir
	})
	return names, err
}

func (f folder) manifest(repo string) (manifest, error) { return f.readManifest(repo, manifestName) }

func (f folder) readManifest(repo, name string) (m manifest, _ error) {
	file := fileOf(repo, name)
	text, err := f.ReadFile(file)
	if err != nil {
		return m, err
	}
	switch err := json.Unmarshal(text, &m); {
	case err != nil:
		return m, fmt.Errorf("%s is damaged: %w", file, err)
	case m.Layout != manifestLayout:
		return m, fmt.Errorf("%s has layout %d, which this version cannot read", file, m.Layout)
	case m.Name != repo:
		return m, fmt.Errorf("%s is that of %q", file, m.Name)
	}
	// A setting that is newer than the manifest was off.
	for _, field := range reflect.ValueOf(&m.Settings).Elem().Fields() {
		if !field.IsNil() {
			continue
		}
		field.Set(reflect.New(field.Type().Elem()))
		if value := field.Elem(); value.Kind() == reflect.Slice { // An empty list, unlike null, clears the setting.
			value.Set(reflect.MakeSlice(value.Type(), 0, 0))
		}
	}
	return m, nil
}

func (f folder) putManifest(m manifest, name string) error {
	return putJSON(f, m.Name+repoSuffix, name, m)
}

func putJSON[T manifest | accessFile | retentionFile](f folder, dir, name string, value T) error {
	return f.put(dir, func(w io.Writer) (string, error) {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return name, encoder.Encode(value)
	})
}

// put durably adds a file to dir, under the name that write returns.
func (f folder) put(dir string, write func(io.Writer) (string, error)) error {
	partial := path.Join(dir, partialPrefix+rand.Text())
	if err := f.makeDurably(dir); err != nil {
		return err
	}
	file, err := f.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 64<<10)
	name, err := write(buffered)
	err = errors.Join(err, buffered.Flush(), file.Sync(), file.Close())
	if err == nil {
		err = f.Rename(partial, path.Join(dir, name))
	}
	if err != nil {
		_ = f.Remove(partial) // Or the next run will.
		return err
	}
	return f.sync(dir)
}

func (f folder) makeDurably(dir string) error {
	if _, err := f.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.makeDurably(path.Dir(dir)); err != nil {
		return err
	}
	if err := f.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return f.sync(path.Dir(dir))
}

func (f folder) sync(dir string) error {
	file, err := f.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// putBundle writes a bundle of all references, whose pack may rely on the commits in needs.
func (f folder) putBundle(m manifest, format git.Format, all refs, needs []string, pack func(io.Writer) error) (b bundle, _ error) {
	header := []byte("# v2 git bundle\n")
	if format != git.SHA1 {
		header = fmt.Appendf(nil, "# v3 git bundle\n@object-format=%s\n", format)
	}
	for _, id := range needs {
		header = fmt.Appendf(header, "-%s\n", id)
	}
	for _, name := range all.names() {
		header = fmt.Appendf(header, "%s %s\n", all[name], name)
	}
	if id := all[types.UnescapeRef(m.Head)]; id != "" {
		header = fmt.Appendf(header, "%s HEAD\n", id)
	}
	err := f.put(m.Name+repoSuffix, func(file io.Writer) (string, error) {
		sum, size := sha256.New(), newCounter()
		w := io.MultiWriter(file, sum, size)
		_, err := w.Write(append(header, '\n'))
		if err == nil {
			err = pack(w)
		}
		b = bundle{Bytes: size.Load(), SHA256: hex.EncodeToString(sum.Sum(nil))}
		b.File = fmt.Sprintf("%s-%03d-%.8s.bundle", m.series(), len(m.Bundles)+1, b.SHA256)
		return b.File, err
	})
	return b, err
}

// readBundle checks a bundle against its manifest, and calls use with its references and its pack.
func (f folder) readBundle(repo string, b bundle, use func(refs, *io.SectionReader) error) error {
	file, err := f.Open(fileOf(repo, b.File))
	if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	in, all, at := bufio.NewReader(io.TeeReader(file, sum)), refs{}, int64(0)
	for line := ""; line != "\n" && err == nil; at += int64(len(line)) {
		line, err = in.ReadString('\n')
		all.add(line)
	}
	if _, err := io.Copy(io.Discard, in); err != nil {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != b.SHA256 {
		return fmt.Errorf("%s is damaged: it does not match its checksum", fileOf(repo, b.File))
	}
	return use(all, io.NewSectionReader(file, at, b.Bytes-at))
}

// refs returns the references of a manifest.
func (f folder) refs(m manifest) (all refs, err error) {
	if len(m.Bundles) > 0 {
		err = f.readBundle(m.Name, m.lastBundle(), func(listed refs, _ *io.SectionReader) error {
			all = listed
			return nil
		})
	}
	return all, err
}

// check returns why one of a manifest's bundles could not be restored, or nil.
func (f folder) check(m manifest, mode Mode) error {
	for _, b := range m.Bundles {
		info, err := f.Stat(fileOf(m.Name, b.File))
		if err == nil && (mode != Quick || info.Size() != b.Bytes) {
			err = f.readBundle(m.Name, b, func(refs, *io.SectionReader) error { return nil })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isManifest(name string) bool {
	return strings.HasPrefix(name, "manifest") && strings.HasSuffix(name, ".json")
}

// manifests returns those of a repository whose files' names start with prefix, by those names.
func (f folder) manifests(repo, prefix string) (map[string]manifest, error) {
	entries, err := fs.ReadDir(f.FS(), repo+repoSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	all := map[string]manifest{}
	for _, entry := range entries {
		if name := entry.Name(); err == nil && isManifest(name) && strings.HasPrefix(name, prefix) {
			all[name], err = f.readManifest(repo, name)
		}
	}
	return all, err
}

// namedBy returns the files of the bundles in manifests.
func namedBy(manifests map[string]manifest) map[string]bool {
	files := map[string]bool{}
	for _, m := range manifests {
		for _, b := range m.Bundles {
			files[b.File] = true
		}
	}
	return files
}

// tidy removes what crashes left, and the bundles of m's series that none of its manifests names.
func (f folder) tidy(m manifest) error {
	kept, err := f.manifests(m.Name, "manifest-"+m.series()+"-")
	if err != nil {
		return err
	}
	kept[manifestName] = m
	needed := namedBy(kept)
	entries, err := fs.ReadDir(f.FS(), m.Name+repoSuffix)
	for _, entry := range entries {
		name := entry.Name()
		if strings.HasPrefix(name, m.series()+"-") && !needed[name] || strings.HasPrefix(name, partialPrefix) {
			err = errors.Join(err, f.Remove(fileOf(m.Name, name)))
		}
	}
	return err
}
