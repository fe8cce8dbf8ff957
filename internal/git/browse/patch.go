package browse

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// MaxPatchBytes is the length at which one file's patch is cut short.
const MaxPatchBytes = 512 << 10

// diff has Git find the renames between two trees, and perhaps the patches.
func (r *reader) diff(before, after git.ID, page page, patches bool) error {
	if err := r.useAttributes(after, before); err != nil {
		return err
	}
	if err := r.checkChanges(before, after); err != nil {
		return err
	}
	if before.IsZero() {
		before, _ = r.Format().Hash(git.Tree, nil) // Git knows the empty tree without storing it.
	}
	args := []string{"diff-tree", "-r", "-z", "--raw", "--find-renames", "--full-index"}
	if patches {
		args = append(args, "--patch")
	}
	err := r.readGitOnTrees(nil, func(out *bufio.Reader) error {
		files, err := r.readRaw(out)
		if err != nil {
			return err
		}
		start, end := page.of(len(files))
		for i, size := 0, 0; patches && i < end; i++ {
			if err := readPatch(out, files[i], i >= start); err != nil {
				return err
			}
			size += len(files[i].Patch)
			if size >= MaxPageBytes {
				end = i + 1
			}
		}
		page.limit = end - start
		r.setFiles(files, page)
		return nil
	}, append(args, before.String(), after.String())...)
	if err != nil {
		return err
	}
	for _, f := range r.Comparison.Files {
		if f.Binary { // Perhaps for its size alone.
			r.sized.addFiles(version{object{id: git.IDOf(f.OldId)}, f.OldMode}, version{object{id: git.IDOf(f.Id)}, f.Mode})
		}
	}
	return nil
}

// readRaw reads the records of git diff --raw -z, and the NUL that parts them from any patches.
func (r *reader) readRaw(out *bufio.Reader) (files []*pb.Browsed_File, err error) {
	field := func() []byte {
		var text []byte
		if err == nil {
			text, err = out.ReadBytes(0)
		}
		return bytes.TrimSuffix(text, []byte{0})
	}
	side := func(mode, id []byte) (string, []byte) {
		if string(mode) == "000000" {
			return "", nil
		}
		parsed, _ := r.Format().ParseID(id)
		return string(mode), parsed.Append(nil)
	}
	for {
		record := field()
		if len(record) == 0 {
			return files, nil // If Git failed, its status says so.
		}
		parts := bytes.Fields(record[1:])
		if len(parts) != 5 {
			return nil, fmt.Errorf("git diff-tree printed %.100q", record)
		}
		f := &pb.Browsed_File{Status: string(parts[4][:1]), Path: field()}
		f.OldMode, f.OldId = side(parts[0], parts[2])
		f.Mode, f.Id = side(parts[1], parts[3])
		if f.Status == "R" {
			f.OldPath, f.Path = f.Path, field()
		}
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
}

// readPatch reads the patch of f, and keeps its text if asked to.
func readPatch(out *bufio.Reader, f *pb.Browsed_File, keep bool) error {
	sections := 1
	if f.Status == "T" { // Git shows the old file deleted and the new one added.
		sections = 2
	}
	const header = "diff --git "
	inHunks, lineStart := false, 0
	for {
		start, _ := out.Peek(len(header))
		switch {
		case len(start) == 0 && sections > 0:
			return io.ErrUnexpectedEOF
		case len(start) == 0, string(start) == header && sections == 0:
			return nil
		case string(start) == header:
			sections, inHunks = sections-1, false
		case start[0] == '@':
			inHunks = true
		case !inHunks:
			f.Binary = f.Binary || bytes.HasPrefix(start, []byte("Binary file"))
		case start[0] == '+':
			f.Additions++
		case start[0] == '-':
			f.Deletions++
		}
		for err := bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
			var piece []byte
			piece, err = out.ReadSlice('\n')
			if len(f.Patch)+len(piece) > MaxPatchBytes {
				f.Patch, f.Truncated = f.Patch[:lineStart], true
			}
			if keep && !f.Truncated {
				f.Patch = append(f.Patch, piece...)
			}
		}
		lineStart = len(f.Patch)
	}
}
