package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/store/objects"
)

// Verify recomputes the digest from the references, and checks every object's
// hash and connectivity. What it finds wraps git.ErrDamaged.
func (v *View) Verify(ctx context.Context) error {
	if err := v.verifyRefs(); err != nil {
		return err
	}
	if err := v.verifyRewinds(); err != nil {
		return err
	}
	return v.verifyReachable(ctx)
}

// verifyReachable is verifyObjects for what the references reach.
func (v *View) verifyReachable(ctx context.Context) error {
	tips, err := v.h.tips()
	if err != nil {
		return err
	}
	return v.verifyObjects(ctx, tips)
}

func (v *View) verifyRefs() error {
	state := v.h.row.State
	if !protocol.IsSealed(state) {
		return fmt.Errorf("%w: its state does not match its entry id", git.ErrDamaged)
	}
	var digest protocol.Digest
	err := v.Refs("", func(ref *pb.Ref) bool {
		digest.Change(ref.Name, nil, ref.Id)
		return true
	})
	if err == nil && digest != protocol.ParseDigest(state.GetDigest()) {
		return fmt.Errorf("%w: its references do not match its digest", git.ErrDamaged)
	}
	return err
}

// verifyObjects checks the hashes of the published objects, and that all that tips reach is here.
func (v *View) verifyObjects(ctx context.Context, tips [][]byte) error {
	published := v.h.published()
	small := !published.Size().Exceeds(objects.Size{Objects: uint64(inProcess.Objects), Bytes: uint64(inProcess.Bytes)})
	if small && !slices.ContainsFunc(published.Packs, func(p objects.Pack) bool { return !p.Thin() }) {
		if err := v.verifySingles(tips); !errors.Is(err, git.ErrLarge) {
			return err
		}
	}
	dir, err := v.uncheckedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	err = filepath.WalkDir(filepath.Join(dir.Path, "objects"), func(path string, file os.DirEntry, err error) error {
		switch ext := filepath.Ext(path); {
		case err != nil || file.IsDir() || ext == objects.IndexExt:
			return err
		case ext == objects.PackExt:
			return dir.judge(ctx, stock.RunNice(dir.git().Command(ctx, "index-pack", "--verify", "--threads=2", path)))
		default:
			return verifyTrailer(path, v.h.format())
		}
	})
	if err != nil {
		return err
	}
	cmd := dir.git().Command(ctx, "rev-list", "--objects", "--quiet", "--stdin")
	cmd.Stdin = stock.Revisions(tips, nil)
	return dir.judge(ctx, stock.RunNice(cmd))
}

// verifySingles is verifyObjects for a repository without packs of Git's, with no process.
func (v *View) verifySingles(tips [][]byte) error {
	source := v.h.source()
	source.Cache = pack.NewCache(privateCacheBytes) // The store's cache could hide damage.
	ids, err := v.h.published().IDs()
	if err != nil {
		return err
	}
	for _, id := range ids {
		object, err := source.Read(id)
		if err != nil {
			return err
		}
		if sum, err := source.Format().Hash(object.Kind, object.Data); err != nil || sum != id {
			return fmt.Errorf("%w: object %s has other content", git.ErrDamaged, id)
		}
	}
	if len(tips) == 0 {
		return nil
	}
	tips = slices.CompactFunc(slices.SortedFunc(slices.Values(tips), bytes.Compare), bytes.Equal)
	fetched, err := fetch.Answer(source, &pb.Fetch{Wants: tips, Done: true}, nil, inProcess)
	if len(fetched.GetUnknown()) > 0 {
		return fmt.Errorf("%w: object %x is missing", git.ErrDamaged, fetched.Unknown)
	}
	return err
}

// starved matches how Git says that the machine ran short. That may befall every replica at once.
var starved = regexp.MustCompile(`(?i)out of memory|cannot allocate memory|no space left|too many open files|temporarily unavailable`)

// judge takes Git's own refusal for damage, but not its being stopped, starved or broken.
func (d *GitDir) judge(ctx context.Context, err error) error {
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || !exit.Exited() || starved.MatchString(err.Error()) {
		return err
	}
	// Git exits alike for every fault, so see whether it can do what needs no object.
	if stock.Run(d.git().Command(ctx, "rev-parse", "--git-dir")) != nil {
		return err
	}
	return fmt.Errorf("%w: %w", git.ErrDamaged, err)
}

// verifyTrailer checks a file that ends in its own checksum, as Git's indexes do.
func verifyTrailer(path string, format git.Format) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	sum := format.Checksum()
	if _, err := io.Copy(sum, io.LimitReader(file, info.Size()-int64(format.Size()))); err != nil {
		return err
	}
	trailer, err := io.ReadAll(file)
	if err == nil && !bytes.Equal(trailer, sum.Sum(nil)) {
		return fmt.Errorf("%w: %s has a wrong checksum", git.ErrDamaged, filepath.Base(path))
	}
	return err
}
