package hooks

// A mirror is a whole copy of a repository, which only gains objects.
//
// Invariants:
//   - It has all that any of its objects reaches. So an object that is present needs no fetch, and may be named as a "have".
//   - Its references are written only after their objects.
//   - The server's own Git reads nothing that a script writes to, but the objects.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/stock"
)

const (
	// maxHaves bounds the references that a fetch names as present, besides those that have moved.
	maxHaves = 2000
	// maxNotServed bounds the fetches for one event's values, as each finds only one that is gone.
	maxNotServed = 100
	// maxPacks is how many a mirror may have before its small ones are joined.
	maxPacks = 16

	packedRefsHeader = "# pack-refs with: sorted \n"
)

var errDamaged = errors.New("the hook server's copy of the repository was damaged, and will be made anew")

type mirror struct {
	// top holds everything. Own has the references, and served the objects. Served is where post-receive scripts run,
	// and ends in the repository's name, which many scripts take from their working folder.
	top, own, served string
	format           git.Format
	// updating is held to change the objects or references, and serving by whoever runs scripts in served.
	updating, serving *semaphore.Weighted
	// listed is when the last listing that has been stored was asked for, and tips are some of its values. They need
	// updating.
	listed time.Time
	tips   []string

	mu sync.Mutex
	// files has the size of each file that the mirror consists of.
	files map[string]int64
}

// newMirror makes an empty one in top.
func newMirror(top string, source types.ExcerptSource) (*mirror, error) {
	m := &mirror{
		top: top, own: filepath.Join(top, "own"), served: filepath.Join(top, "served", folderOf(source)),
		updating: semaphore.NewWeighted(1), serving: semaphore.NewWeighted(1), files: map[string]int64{}, format: git.SHA1,
	}
	if source.ObjectFormat == git.SHA256.String() {
		m.format = git.SHA256
	}
	err := errors.Join(stock.Init(m.own, m.format, defaultHead), stock.Init(m.served, m.format, defaultHead))
	return m, cmp.Or(err, m.storeRefs(nil))
}

func (m *mirror) objects() string    { return filepath.Join(m.served, "objects") }
func (m *mirror) packedRefs() string { return filepath.Join(m.own, "packed-refs") }

// git syncs nothing to disk, since no mirror outlasts its process.
func (m *mirror) git() stock.Git {
	return stock.Git{
		Dir: m.own, Env: []string{"GIT_OBJECT_DIRECTORY=" + m.objects()}, Limits: stock.Unknown.Limits(),
		Config: []string{"core.fsync=none", "pack.writeReverseIndex=false"},
	}
}

// check fails if a file has gone or changed its size, as when a cleaner of /tmp has passed. Git would show a script
// less, and may not say so.
func (m *mirror) check() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for path, size := range m.files {
		if info, err := os.Stat(path); err != nil || info.Size() != size {
			return errDamaged
		}
	}
	if _, err := os.Stat(filepath.Join(m.own, "HEAD")); err != nil {
		return errDamaged
	}
	return nil
}

func (m *mirror) bytes() (total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, size := range m.files {
		total += size
	}
	return total
}

func (m *mirror) storeRefs(refs []byte) error {
	next := m.packedRefs() + ".next"
	if err := os.WriteFile(next, append([]byte(packedRefsHeader), refs...), 0o400); err != nil {
		return errors.Join(err, os.Remove(next))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.files[m.packedRefs()] = int64(len(packedRefsHeader) + len(refs))
	return os.Rename(next, m.packedRefs())
}

// indexPack stores a pack, and returns what Git has printed.
func indexPack(ctx context.Context, in stock.Git, pack io.Reader) ([]byte, error) {
	var printed bytes.Buffer
	cmd := in.Command(ctx, "index-pack", "--stdin", "--fix-thin")
	cmd.Stdin, cmd.Stdout = pack, &printed
	err := stock.Run(cmd)
	return printed.Bytes(), err
}

// packName returns the path among the objects, without its ending, of the pack whose hash Git has printed.
func packName(printed []byte) string {
	return filepath.Join("pack", "pack-"+strings.TrimSpace(strings.TrimPrefix(string(printed), "pack\t")))
}

// notePack records the pack whose hash Git has printed.
func (m *mirror) notePack(printed []byte) (base string, _ error) {
	base = filepath.Join(m.objects(), packName(printed))
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, path := range []string{base + ".pack", base + ".idx"} {
		info, err := os.Stat(path)
		if err != nil {
			return "", err
		}
		m.files[path] = info.Size()
	}
	return base, nil
}

// update brings the references to their present values. The caller holds m.updating.
func (m *mirror) update(ctx context.Context, from reader, source types.ExcerptSource) error {
	began := time.Now()
	refs, err := from.listRefs(ctx, source)
	if err != nil {
		return err
	}
	stored, err := os.ReadFile(m.packedRefs())
	if err != nil {
		return err
	}
	if stored = bytes.TrimPrefix(stored, []byte(packedRefsHeader)); !bytes.Equal(stored, refs) {
		gained, lost := differences(stored, refs)
		if err := m.fetch(ctx, from, source, gained, lost); err != nil {
			return err
		} else if err := m.storeRefs(refs); err != nil {
			return err
		}
		m.tips = someValues(refs, types.UnescapeRef(source.Head))
	}
	m.listed = began
	return nil
}

// differences returns the values of the lines that only the new listing has, and of those that only the old one has.
func differences(before, after []byte) (gained, lost []string) {
	for len(before)+len(after) > 0 {
		was, afterWas, _ := bytes.Cut(before, []byte("\n"))
		now, afterNow, _ := bytes.Cut(after, []byte("\n"))
		wasID, wasName, _ := bytes.Cut(was, []byte(" "))
		nowID, nowName, _ := bytes.Cut(now, []byte(" "))
		switch order := bytes.Compare(wasName, nowName); {
		case bytes.Equal(was, now):
			before, after = afterWas, afterNow
		case len(was) > 0 && (len(now) == 0 || order <= 0):
			before, lost = afterWas, append(lost, string(wasID))
		default:
			after, gained = afterNow, append(gained, string(nowID))
		}
	}
	return gained, lost
}

// someValues returns those of the first references, which are mostly branches, and of the default branch.
func someValues(refs []byte, head string) (ids []string) {
	for line := range bytes.Lines(refs) {
		if id, name, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" ")); len(ids) < maxHaves || string(name) == head {
			ids = append(ids, string(id))
		}
	}
	return ids
}

// lacking returns those of some ids that the mirror does not have, once each.
func (m *mirror) lacking(ctx context.Context, ids []string) ([]string, error) {
	if ids = slices.Compact(slices.Sorted(slices.Values(ids))); m.packCount() == 0 {
		return ids, nil
	}
	return missingFrom(ctx, m.git(), ids)
}

func missingFrom(ctx context.Context, repo stock.Git, ids []string) (missing []string, _ error) {
	if len(ids) == 0 {
		return nil, nil
	}
	found, err := repo.Output(ctx, []byte(strings.Join(ids, "\n")+"\n"), "cat-file", "--buffer", "--batch-check=%(objectname)")
	for line := range strings.Lines(string(found)) {
		if id, isMissing := strings.CutSuffix(line, " missing\n"); isMissing {
			missing = append(missing, id)
		}
	}
	return missing, err
}

// fetch brings some objects with all that they reach. Near are values that they probably build on. The caller holds
// m.updating.
func (m *mirror) fetch(ctx context.Context, from reader, source types.ExcerptSource, ids, near []string) error {
	wants, err := m.lacking(ctx, ids)
	if err != nil || len(wants) == 0 {
		return err
	}
	haves := slices.Compact(slices.Sorted(slices.Values(slices.Concat(near, m.tips))))
	for batch := range slices.Chunk(wants, maxWants) {
		err := from.fetch(ctx, source, batch, haves, func(pack io.Reader) error {
			printed, err := indexPack(ctx, m.git(), pack)
			if err == nil {
				_, err = m.notePack(printed)
			}
			return err
		})
		if err != nil {
			m.removeUnfinished()
			return err
		}
		haves = batch
	}
	return nil
}

// maxWants keeps a fetch, with as many haves, within a gateway's default limit on a request.
const maxWants = 400_000

// removeUnfinished deletes what an index-pack that failed has left, which no limit would count.
func (m *mirror) removeUnfinished() {
	dir := filepath.Join(m.objects(), "pack")
	entries, _ := os.ReadDir(dir) // If that fails, so will check.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "tmp_") {
			_ = os.Remove(filepath.Join(dir, entry.Name())) // It goes with the mirror at the latest.
		}
	}
}

// fetchServed is fetch for values that may have been forced away. It returns those that the cluster no longer serves.
func (m *mirror) fetchServed(ctx context.Context, from reader, source types.ExcerptSource, ids []string) (gone []string, _ error) {
	for ids = slices.Clone(ids); len(gone) < maxNotServed; {
		err := m.fetch(ctx, from, source, ids, nil)
		refused, ok := errors.AsType[*notServed](err)
		if !ok {
			return gone, err
		}
		gone, ids = append(gone, refused.id), slices.DeleteFunc(ids, func(id string) bool { return id == refused.id })
	}
	return gone, nil
}

func (m *mirror) packCount() int { return len(m.packsBySize()) }

type sizedPack struct {
	path string
	size int64
}

func (m *mirror) packsBySize() (packs []sizedPack) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for path, size := range m.files {
		if strings.HasSuffix(path, ".pack") {
			packs = append(packs, sizedPack{path, size})
		}
	}
	slices.SortFunc(packs, func(a, b sizedPack) int { return cmp.Compare(a.size, b.size) })
	return packs
}

// joinPacks joins the smallest packs, so that each that is left is twice the size of all the smaller ones.
// It goes by packs and not by references, and so loses no object.
func (m *mirror) joinPacks(ctx context.Context) error {
	packs, count, smaller := m.packsBySize(), 0, int64(0)
	for i, p := range packs {
		if p.size <= 2*smaller {
			count = i + 1
		}
		smaller += p.size
	}
	if len(packs) <= maxPacks || count == 0 {
		return nil
	}
	var names, printed bytes.Buffer
	for _, p := range packs[:count] {
		fmt.Fprintln(&names, filepath.Base(p.path))
	}
	// Its temporary files go elsewhere, or a fetch that fails meanwhile would delete them.
	joining, work := m.git(), filepath.Join(m.own, "objects")
	joining.Env = []string{"GIT_ALTERNATE_OBJECT_DIRECTORIES=" + quoted(m.objects())}
	cmd := joining.Command(ctx, "pack-objects", "--quiet", "--stdin-packs", "--delta-base-offset", filepath.Join(work, "pack", "pack"))
	cmd.Stdin, cmd.Stdout = &names, &printed
	if err := stock.RunNice(cmd); err != nil {
		return err
	}
	if err := m.serving.Acquire(ctx, 1); err != nil { // A script's local clone copies files, and fails if one goes.
		return err
	}
	defer m.serving.Release(1)
	for _, ext := range []string{".pack", ".idx"} {
		name := packName(printed.Bytes()) + ext
		if err := os.Rename(filepath.Join(work, name), filepath.Join(m.objects(), name)); err != nil {
			return err
		}
	}
	joined, err := m.notePack(printed.Bytes())
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range packs[:count] {
		for _, ext := range []string{".idx", ".pack"} {
			if base := strings.TrimSuffix(p.path, ".pack"); base != joined {
				delete(m.files, base+ext)
				err = errors.Join(err, os.Remove(base+ext))
			}
		}
	}
	return err
}

// writeGraph adds the commits that Git's commit-graph lacks, without which a walk from many references reads each from
// a pack.
func (m *mirror) writeGraph(ctx context.Context) error {
	return stock.RunNice(m.git().Command(ctx, "commit-graph", "write", "--split", "--reachable", "--no-progress"))
}
