package backup

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"quorate/internal/base/bucket"
	"quorate/internal/git"
)

const bundleSuffix = ".bundle"

// unique is part of each new file's name. So a run that was paused while it removed a file cannot remove a later one.
func unique() string { return rand.Text()[:8] }

// putBundle writes a bundle whose name starts with label. It calls named, unless that is nil, just before the file appears.
func (f folder) putBundle(label, head string, format git.Format, h bundleHeader, pack func(io.Writer) error, named func(bundle) error) (b bundle, _ error) {
	all, needs := h.refs, h.needs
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
	if id := all[head]; id != "" {
		header = fmt.Appendf(header, "%s HEAD\n", id)
	}
	header = append(header, '\n')
	err := f.put(func(file io.Writer) (string, error) {
		sum, size := sha256.New(), newCounter()
		w := io.MultiWriter(file, sum, size)
		_, err := w.Write(header)
		if err == nil {
			err = pack(w)
		}
		b.Bytes, b.SHA256, b.HeaderSHA256 = size.Load(), hex.EncodeToString(sum.Sum(nil)), fmt.Sprintf("%x", sha256.Sum256(header))
		b.File = fmt.Sprintf("%s-%s-%.8s%s", label, unique(), b.SHA256, bundleSuffix)
		if err == nil && named != nil {
			err = named(b)
		}
		return b.File, err
	})
	return b, err
}

// bundleHeader is all of a bundle before its pack.
type bundleHeader struct {
	refs refs
	// needs are the commits that the pack may rely on.
	needs  []string
	bytes  int64
	sha256 string
}

// format goes by a reference, of which every bundle has one.
func (h bundleHeader) format() git.Format {
	for _, id := range h.refs {
		if len(id) == 2*git.SHA256.Size() {
			return git.SHA256
		}
	}
	return git.SHA1
}

// parseBundle reads no further than the header if that is all that is wanted, and it has a checksum of its own.
// If the whole is wanted, it tells only the header's size.
func parseBundle(file string, from io.Reader, b bundle, whole bool) (bundleHeader, error) {
	in, h, sum := bufio.NewReaderSize(from, 64<<10), bundleHeader{refs: refs{}}, sha256.New()
	for line := ""; line != "\n"; h.bytes += int64(len(line)) {
		var err error
		if line, err = in.ReadString('\n'); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return h, err
		}
		sum.Write([]byte(line))
		if whole {
			continue
		} else if id, needed := strings.CutPrefix(line, "-"); needed {
			h.needs = append(h.needs, strings.TrimSpace(id))
		}
		h.refs.add(line)
	}
	h.sha256 = hex.EncodeToString(sum.Sum(nil))
	expected := b.HeaderSHA256
	if whole || expected == "" {
		if _, err := io.Copy(sum, in); err != nil {
			return h, err
		}
		expected = b.SHA256
	}
	if hex.EncodeToString(sum.Sum(nil)) != expected {
		return h, mismatch(file)
	}
	return h, nil
}

func mismatch(file string) error {
	return fmt.Errorf("%s is %w: it does not match its checksum", file, errDamaged)
}

// readPack checks a bundle against its manifest, and calls use with its pack.
func (f folder) readPack(repo string, b bundle, use func(*io.SectionReader) error) error {
	file, err := bucket.Download(f.ctx, f, fileOf(repo, b.File))
	if err != nil {
		return err
	}
	defer file.Close()
	h, err := parseBundle(fileOf(repo, b.File), file, b, true)
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(file, h.bytes, b.Bytes-h.bytes))
}

func (f folder) readHeader(repo string, b bundle) (bundleHeader, error) {
	file, err := f.Open(f.ctx, fileOf(repo, b.File))
	if err != nil {
		return bundleHeader{}, err
	}
	defer file.Close()
	return parseBundle(fileOf(repo, b.File), file, b, false)
}

// check returns why one of a manifest's states could not be restored, or nil.
func (f folder) check(m manifest, mode Mode) error {
	return cmp.Or(f.checker(m.Name, mode)(m), m.flaw())
}

// checker returns what checks the files of one repository's manifests.
func (f folder) checker(repo string, mode Mode) func(manifest) error {
	if mode == trusting {
		return func(manifest) error { return nil }
	}
	sizes := map[string]int64{}
	if mode == Quick {
		listing, _ := f.list(repo + repoSuffix) // What is not listed is read.
		for _, entry := range listing {
			sizes[entry.Name] = entry.Size
		}
	}
	return func(m manifest) error {
		return doAll(slices.DeleteFunc(m.files(), func(s stored) bool { return s.Bytes > 0 && sizes[s.File] == s.Bytes }), func(s stored) error {
			if slices.ContainsFunc(m.Bundles, func(b bundle) bool { return b.Base && b.stored == s }) {
				return f.checkBase(repo, s, mode)
			}
			return f.checkFile(repo, s)
		})
	}
}

// checkBase reads a file once, however many chains have it.
func (f folder) checkBase(repo string, s stored, mode Mode) error {
	key := fmt.Sprint(fileOf(repo, s.File), s.SHA256, mode)
	once, _ := f.checked.LoadOrStore(key, sync.OnceValue(func() error {
		if mode == Quick {
			if info, err := f.Stat(f.ctx, fileOf(repo, s.File)); err != nil || info.Size == s.Bytes {
				return err
			}
		}
		return f.checkFile(repo, s)
	}))
	err := once.(func() error)()
	if err != nil {
		f.checked.Delete(key)
	}
	return err
}

func (f folder) checkFile(repo string, s stored) error {
	file, err := f.Open(f.ctx, fileOf(repo, s.File))
	if err != nil {
		return err
	}
	defer file.Close()
	return s.check(repo, file)
}

func (s stored) check(repo string, contents io.Reader) error {
	sum := sha256.New()
	if _, err := io.Copy(sum, contents); err != nil || hex.EncodeToString(sum.Sum(nil)) == s.SHA256 {
		return err
	}
	return mismatch(fileOf(repo, s.File))
}
