package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/loop"
	"quorate/internal/store/disk"
)

// SetAside implements replica.Store. It makes a bare repository in the quarantine, with the published objects and
// those of the recorded entry. What the entry's nth push would have put in refs/NAME is in refs/discarded/n/NAME.
func (s *Store) SetAside(repo string) error {
	loop.Detach()
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	entry := v.Row().Recorded.GetEntry()
	refs := discardedRefs(entry)
	if len(refs) == 0 || v.state.storageID() == 0 { // A fork that was being created has only its parent's objects.
		return nil
	}
	suffix := fmt.Sprintf("-discarded-%x", entry.Id[:8])
	kept, err := os.ReadDir(s.path(quarantineDir))
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(kept, func(child os.DirEntry) bool { return strings.HasSuffix(child.Name(), suffix) }) {
		// The folder gets its name last, so a crash leaves all of it or none.
		scratch, dir := s.path(tempDir, disk.UniqueName()), quarantinePath(s.path(), disk.NameOf(repo))+suffix
		err := v.layOutDiscarded(scratch, entry, refs)
		if err == nil {
			err = os.Rename(scratch, dir)
		}
		if err != nil {
			return errors.Join(err, os.RemoveAll(scratch))
		}
		s.options.Log.Warn("kept the objects of pushes that a reopening discards", "repo", repo, "path", dir)
	}
	return syncPath(s.path(quarantineDir))
}

// discardedRefs names the values that an entry's accepted pushes sent. For a landing that is the pusher's own commit.
func discardedRefs(entry *pb.Entry) (refs []*pb.Ref) {
	for i, v := range entry.GetPushes() {
		for _, u := range v.Push.Updates {
			if v.Outcome.Verdict == pb.Verdict_ACCEPTED && len(u.New) > 0 {
				refs = append(refs, &pb.Ref{Name: fmt.Sprintf("refs/discarded/%d/%s", i+1, strings.TrimPrefix(u.Ref, "refs/")), Id: u.New})
			}
		}
	}
	return refs
}

// layOutDiscarded goes on past damage, which would otherwise keep the repository closed for good.
func (v *View) layOutDiscarded(dir string, entry *pb.Entry, refs []*pb.Ref) error {
	err := v.layOut(dir, func(file io.Writer) error {
		w := bufio.NewWriter(file)
		for _, ref := range refs {
			fmt.Fprintf(w, "%x %s\n", ref.Id, ref.Name)
		}
		return w.Flush()
	}, v.s.disk.FS.Link)
	if err != nil && !errors.Is(err, git.ErrDamaged) {
		return err
	}
	for i, voted := range entry.Pushes {
		if voted.Outcome.Verdict != pb.Verdict_ACCEPTED || voted.Push.Pack == nil {
			continue
		}
		err := v.keepPack(dir, fmt.Sprintf("push-%d.pack", i+1), entry.Position, voted.Push)
		if errors.Is(err, replica.ErrNoPack) || errors.Is(err, git.ErrDamaged) {
			v.s.options.Log.Error("the pack of a discarded push is lost", "repo", v.r.name, "push", protocol.PushID(voted.Push.Id), "error", err)
		} else if err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, descriptionFile), []byte(v.r.name+"\n"), 0o600), v.s.disk.SyncTree(dir))
}

// keepPack adds a recorded push's objects to the repository in dir. If Git cannot take them in, the pack stays there as it was sent.
func (v *View) keepPack(dir, name string, position uint64, push *pb.Push) error {
	sent, err := v.openPack(position, push)
	if err != nil {
		return err
	}
	defer sent.Close()
	path := filepath.Join(dir, name)
	if err := v.s.disk.Create(path, func(file io.Writer) error {
		_, err := io.Copy(file, sent)
		return err
	}); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	cmd := stock.Git{Dir: dir}.Command(v.s.ctx, "index-pack", "--stdin", "--fix-thin")
	cmd.Stdin = file
	if err := stock.Run(cmd); err != nil {
		v.s.options.Log.Warn("could not index the pack of a discarded push", "repo", v.r.name, "file", name, "error", err)
		return v.s.ctx.Err()
	}
	return os.Remove(path)
}

func (v *View) openPack(position uint64, push *pb.Push) (io.ReadCloser, error) {
	if push.Pack.Staged {
		return v.s.Staged(v.s.ctx, v.r.name, push.Pack)
	}
	data, err := v.Pack(position, push)
	return io.NopCloser(bytes.NewReader(data)), err
}
