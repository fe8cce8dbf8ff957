package store

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/gitdir"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// maxTemporaryPack is the most in a thin pack that is rewritten for each run of stock Git. A larger one is completed for good.
var maxTemporaryPack = objects.Size{Objects: 2048, Bytes: 8 << 20}

// A folder for stock Git that needs no more copied than this may use the reserve, so that a full node still serves most clones.
const smallLayoutBytes = 1 << 20

func largeThinPack(p objects.Pack) bool {
	return p.IsFull() || p.Thin() && p.Size().Exceeds(maxTemporaryPack)
}

// GitDir lays the view out for stock Git. It outlives the view, which should be closed
// early. It may have objects that were published after the view.
//
// This use is what makes a repository worth the work of packing it well.
func (v *View) GitDir() (*gitdir.Dir, error) {
	if err := v.verifyRefs(); err != nil {
		return nil, err
	}
	return v.gitDirToRead(v.writeRefs)
}

// GitDirOfTags is GitDir with no references but the annotated tags that a request may be sent, each under its id.
// It costs the same however many others there are.
func (v *View) GitDirOfTags(request *pb.Fetch) (*gitdir.Dir, error) {
	return v.gitDirToRead(func(file io.Writer) error { return v.writeTags(request, file) })
}

// GitDirOfObjects is GitDir with no references, and no check of the indexes. Its user makes that, once Git has read them.
// It alone suits a view from OnStorage, whose storage id may have none yet.
func (v *View) GitDirOfObjects() (*gitdir.Dir, error) {
	return v.forStockGit().gitDirAnywhere(func(io.Writer) error { return nil })
}

func (v *View) gitDirToRead(refs func(io.Writer) error) (*gitdir.Dir, error) {
	v = v.forStockGit()
	if err := v.state.published().VerifyIndexes(); err != nil {
		return nil, err
	}
	return v.gitDirAnywhere(refs)
}

// gitDirAnywhere puts the packs that it has to write in memory if the disk has no room for them.
func (v *View) gitDirAnywhere(refs func(io.Writer) error) (*gitdir.Dir, error) {
	dir, full := v.gitDirWith(refs, nil)
	if !errors.Is(full, ErrFull) || v.state.copiedBytes() > uint64(memory.FullDisk.Bytes()) {
		return dir, full
	}
	dir, err := v.gitDirWith(refs, &memory.Loan{})
	if errors.Is(err, memory.ErrLent) {
		return nil, fmt.Errorf("%w, and %w", full, memory.ErrLent)
	}
	return dir, err
}

// copiedBytes is the least that a folder for stock Git has to write.
func (st *repoState) copiedBytes() uint64 {
	return st.published().Where(objects.Pack.Thin).Size().Bytes
}

func (v *View) forStockGit() *View {
	// If either fails, as on a full disk, Git is only slower.
	_ = v.s.run("complete", v.r.name, func() error { return v.s.complete(v.s.ctx, v.r.name, largeThinPack) })
	v.requestPacking()
	now := v.r.state.Load()
	if slices.ContainsFunc(now.objects.Packs, objects.Pack.StopsGit) { // Until then each layout rewrites that pack.
		_ = v.s.request(pruneTask, v.r.name)
	}
	st := *v.state
	if now.era == st.era && now.storageID() == st.storageID() {
		st.objects = now.objects
	}
	return v.of(&st)
}

func (v *View) checkedGitDir() (*gitdir.Dir, error) {
	if err := v.verifyRefs(); err != nil {
		return nil, err
	}
	return v.uncheckedGitDir()
}

func (v *View) uncheckedGitDir() (*gitdir.Dir, error) {
	if err := v.state.published().VerifyIndexes(); err != nil {
		return nil, err
	}
	return v.gitDirWith(v.writeRefs, nil)
}

// gitDirWith takes over the loan, which is nil unless the packs that it writes belong in memory.
func (v *View) gitDirWith(refs func(io.Writer) error, loan *memory.Loan) (*gitdir.Dir, error) {
	var largest uint64
	published := v.state.published()
	for _, p := range published.Packs {
		largest = max(largest, p.Bytes)
	}
	dir := &gitdir.Dir{Path: v.s.path(disk.TempDir, disk.UniqueName()), ScatteredBytes: published.Size().Bytes - largest}
	dir.Space, dir.Floor, dir.Loan = &v.s.space, published.Floor(), loan
	dir.Format, dir.Scratch, dir.Distrust = v.state.format(), published.Scratch(), published.Distrust
	copied := v.state.copiedBytes()
	if loan != nil {
		st := *v.state
		st.objects = st.objects.InMemory(loan)
		v, copied = v.of(&st), 0
	}
	if copied <= smallLayoutBytes {
		v = v.downTo(space.Purge)
	}
	if err := v.s.space.Expect(v.state.objects.Floor(), copied); err != nil {
		return nil, err
	}
	if err := v.layOut(dir.Path, refs, v.link); err != nil {
		return nil, errors.Join(space.AsFull(err), dir.Close())
	}
	return dir, nil
}

// Touch returns once the device has answered, or the filesystem has refused to ask it.
func (s *Store) Touch() { disk.Probe(s.path()) }

// layOut makes dir a bare repository. It goes on past damage, so that what is sound can be set aside.
func (v *View) layOut(dir string, refs func(io.Writer) error, place func(from, to string) error) error {
	if err := v.s.space.Take(v.state.objects.Floor(), newFilesBytes); err != nil {
		return err
	}
	head, headErr := v.state.headBranch()
	if err := stock.Init(dir, v.state.format(), cmp.Or(head, "refs/heads/main")); err != nil {
		return err
	}
	metered := func(file io.Writer) error { return refs(v.state.objects.Scratch().Metered(file)) }
	if err := v.s.disk.Create(filepath.Join(dir, "packed-refs"), metered); err != nil {
		return err
	}
	errs := []error{headErr}
	packs, published, source := filepath.Join(dir, "objects", "pack"), v.state.published(), v.state.source()
	source.Cache = pack.NewCache(privateCacheBytes) // The store's cache could hide damage.
	for _, p := range published.Packs {
		base := filepath.Join(packs, p.Name)
		if p.Thin() {
			errs = append(errs, published.WriteCompleted(base, p, source.Cache, nil))
			continue
		}
		if p.StopsGit() {
			alone := published.Only(p).Source(v.state.format())
			alone.Cache = source.Cache
			errs = append(errs, published.Only(p).WritePack(base, alone))
			continue
		}
		errs = append(errs, pack.AsDamage(objects.LinkForGit(v.r.folder.Base(p), base, place)), p.Probe())
	}
	if graph := published.GraphFile(); graph != "" {
		if err := place(graph, filepath.Join(dir, "objects", "info", "commit-graph")); !errors.Is(err, os.ErrNotExist) { // Git does without.
			errs = append(errs, err)
		}
	}
	if recent := published.Where(func(objects.Pack) bool { return false }); recent.Size().Objects > 0 {
		errs = append(errs, recent.WritePack(filepath.Join(packs, "pack-recent"), source))
	}
	return source.Explain(errors.Join(errs...))
}

func (v *View) writeRefs(file io.Writer) error {
	w := bufio.NewWriterSize(file, 16<<10)
	_, _ = w.WriteString("# pack-refs with: peeled fully-peeled sorted \n") // Flush returns the first error.
	err := v.Refs("", func(ref *pb.Ref) bool {
		line := append(append(append(hex.AppendEncode(w.AvailableBuffer(), ref.Id), ' '), ref.Name...), '\n')
		if len(ref.Peeled) > 0 {
			line = append(hex.AppendEncode(append(line, '^'), ref.Peeled), '\n')
		}
		_, _ = w.Write(line)
		return true
	})
	return errors.Join(err, w.Flush())
}

func (v *View) writeTags(request *pb.Fetch, file io.Writer) error {
	w, seen := bufio.NewWriter(file), map[git.ID]bool{}
	_, _ = w.WriteString("# pack-refs with: peeled fully-peeled \n") // Flush returns the first error.
	err := v.AllTags(request, func(tag, peeled git.ID) {
		if !seen[tag] {
			seen[tag] = true
			fmt.Fprintf(w, "%s refs/tags/%s\n^%s\n", tag, tag, peeled)
		}
	})
	return errors.Join(err, w.Flush())
}
