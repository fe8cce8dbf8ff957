package gitdir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/store/objects"
)

// Git copies stored bytes to its output without a check, and they may have been damaged since the last one. So a pack
// counts as made only after a check that ends later than Git's reads: of its entries if they are few, or else of the files.

const (
	// Checking entries is given up at this share of the packs' size, where it has cost less than their checksums do.
	entryCheckShare = 16
	baseCacheBytes  = 8 << 20
	// A pack of up to smallPackBytes is hashed in about the time that Git takes to start.
	smallPackBytes = 4 << 20
	// To inflate a byte takes about as long as to hash inflationCost of them.
	inflationCost = 4
)

// SendPack calls write, which has Git write a pack of the folder's objects to out. If it returns nil, the
// pack is sound. If it finds damage it returns git.ErrDamaged, and the pack must not be used.
func (d *Dir) SendPack(ctx context.Context, out io.Writer, write func(io.Writer) error) error {
	copied, copying := io.Pipe()
	checked := make(chan error, 1)
	go func() {
		checked <- d.verifyEntries(copied)
		_ = copied.Close() // It never fails.
	}()
	err := write(io.MultiWriter(tap{copying}, out))
	_ = copying.Close()
	vouched := <-checked == nil
	if err == nil {
		err = d.verifyFiles(ctx, func(context.Context, string) bool { return vouched })
	}
	if err != nil { // A reader that has been passed damaged bytes may be why it ended.
		d.Distrust()
	}
	return err
}

// tap passes bytes to a writer that may stop listening.
type tap struct{ to io.Writer }

func (t tap) Write(p []byte) (int, error) {
	_, _ = t.to.Write(p)
	return len(p), nil
}

func (d *Dir) verifyEntries(copied io.Reader) error {
	source := pack.Source{ObjectFormat: d.Format, Cache: pack.NewCache(baseCacheBytes), Scratch: d.Scratch}
	folder := filepath.Join(d.Path, "objects", "pack")
	names, _ := fs.Glob(os.DirFS(folder), "*"+objects.PackExt) // The pattern is well formed.
	for _, name := range names {
		file, err := pack.Open(filepath.Join(folder, name), d.Format)
		if err != nil {
			return err
		}
		defer file.Close()
		source.Files = append(source.Files, file)
	}
	return source.VerifyCopy(copied, stock.SizeOf(d.Path).PackBytes/entryCheckShare)
}

// VerifyIndexes checks the files from which Git has learned what to pack.
func (d *Dir) VerifyIndexes(ctx context.Context) error {
	return d.verifyFiles(ctx, func(context.Context, string) bool { return true })
}

// VerifyFiles checks the packs too.
func (d *Dir) VerifyFiles(ctx context.Context) error {
	return d.verifyFiles(ctx, func(context.Context, string) bool { return false })
}

// VerifyUnpacked is VerifyFiles, but of a large pack it checks only what Git has unpacked and its copies of the sized objects, if that is little.
func (d *Dir) VerifyUnpacked(ctx context.Context, unpacked *stock.Unpacked, sized git.IDSet) error {
	return d.verifyFiles(ctx, func(ctx context.Context, path string) bool {
		offsets, known := unpacked.In(filepath.Base(path))
		info, err := os.Stat(path)
		if err != nil || !known || info.Size() <= smallPackBytes {
			return false
		}
		return len(offsets)+len(sized) == 0 || d.verifySome(ctx, path, offsets, sized, uint64(info.Size())/inflationCost) == nil
	})
}

// VerifyAmong is VerifyUnpacked for a Git that has looked up no objects but the known ones, which include the sized, and has missed none in silence.
// It hashes those that Git has unpacked or sized, as the same indexes find them. If anything is amiss, or that is much, VerifyUnpacked decides.
func (d *Dir) VerifyAmong(ctx context.Context, unpacked *stock.Unpacked, sized, known git.IDSet) error {
	folder := filepath.Join(d.Path, "objects", "pack")
	names, err := fs.Glob(os.DirFS(folder), "*"+objects.PackExt)
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.verifyKnown(ctx, filepath.Join(folder, names[i]), unpacked, sized, known)
	}
	if err != nil {
		return d.VerifyUnpacked(ctx, unpacked, sized)
	}
	return nil
}

var errUnexplained = errors.New("git has unpacked an entry that is none of the known objects")

func (d *Dir) verifyKnown(ctx context.Context, path string, unpacked *stock.Unpacked, sized, known git.IDSet) error {
	file, err := pack.Open(path, d.Format)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	budget := uint64(max(info.Size(), smallPackBytes)) / inflationCost
	source := pack.Source{ObjectFormat: d.Format, Files: []*pack.File{file}, Cache: pack.NewCache(baseCacheBytes), Scratch: d.Scratch, MaxBytes: baseCacheBytes}
	source.Meter = func(bytes uint64) error {
		if bytes > budget {
			return git.ErrLarge
		}
		budget -= bytes
		return jobs.Yield(ctx)
	}
	offsets, complete := unpacked.In(filepath.Base(path))
	explained := map[int]bool{}
	for id := range known {
		offset, found, err := file.Offset(id)
		_, isUnpacked := slices.BinarySearch(offsets, offset)
		if _, isSized := sized[id]; found && (isUnpacked || isSized) {
			err = source.Verify(id)
		}
		if err != nil {
			return err
		}
		if found && isUnpacked {
			explained[offset] = true
		}
	}
	if !complete || len(explained) < len(offsets) {
		return errUnexplained
	}
	return nil
}

func (d *Dir) verifySome(ctx context.Context, path string, offsets []int, ids git.IDSet, budget uint64) error {
	file, err := pack.Open(path, d.Format)
	if err != nil {
		return err
	}
	defer file.Close()
	for id := range ids {
		if offset, found, err := file.Offset(id); err != nil {
			return err
		} else if found {
			offsets = append(offsets, offset)
		}
	}
	return file.VerifyEntries(offsets, func(bytes uint64) error {
		if bytes > budget {
			return git.ErrLarge
		}
		budget -= bytes
		return jobs.Yield(ctx)
	})
}

// verifyFiles checks the checksums of all indexes, and of each pack that is not vouched for.
// It takes several at once on idle cores, as a blame of a large repository waits for hundreds of megabytes.
func (d *Dir) verifyFiles(ctx context.Context, vouched func(ctx context.Context, path string) bool) error {
	const maxHelpers = 3
	var paths []string
	large := 0
	err := filepath.WalkDir(filepath.Join(d.Path, "objects"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		paths = append(paths, path)
		if info, err := os.Stat(path); err == nil && info.Size() > smallPackBytes {
			large++
		}
		return nil
	})
	if err != nil {
		return err
	}
	var taken atomic.Int64
	return jobs.Share(ctx, min(large-1, maxHelpers), baseCacheBytes, func(ctx context.Context, _ bool) (err error) {
		for i := int(taken.Add(1)); i <= len(paths) && err == nil; i = int(taken.Add(1)) {
			if path := paths[i-1]; filepath.Ext(path) != objects.PackExt || !vouched(ctx, path) {
				err = d.verifyFile(path)
			}
			err = cmp.Or(err, ctx.Err())
		}
		return err
	})
}

func (d *Dir) verifyFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		err = pack.VerifyTrailer(file, size, d.Format)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return nil
}
