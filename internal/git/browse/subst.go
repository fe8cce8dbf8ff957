package browse

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// mentionsSubstitution reports whether one of some .gitattributes files may turn export-subst on.
func (r *reader) mentionsSubstitution(files map[git.ID]bool) (found bool, err error) {
	for id := range files {
		err := r.visitAs(id, git.Blob, func(b pack.Buffer) error {
			found = bytes.Contains(b.Data, []byte("export-subst"))
			return nil
		})
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// showRefs gives Git a folder with the references that export-subst can use for a commit: the tags for %(describe),
// its own references for %D, and HEAD for .mailmap. It leaves out those that the caller may not see.
func (r *reader) showRefs(commit git.ID) error {
	head, err := r.repo.Head()
	if err != nil {
		return err
	}
	if err := r.openDir(r.repo.GitDir); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(r.dir, "packed-refs"))
	if err != nil {
		return err
	}
	sum := sha256.New()
	out := bufio.NewWriter(io.MultiWriter(file, sum))
	err = r.eachRef("", "", func(ref *pb.Ref) (more bool, err error) {
		if ref.Name == head || strings.HasPrefix(ref.Name, "refs/tags/") || target(ref) == commit {
			_, err = fmt.Fprintf(out, "%x %s\n", ref.Id, ref.Name)
		}
		return true, err
	})
	pointer := []byte("ref: " + head + "\n")
	err = cmp.Or(err, out.Flush(), file.Close(), writeFile(filepath.Join(r.dir, "HEAD"), pointer))
	sum.Write(pointer)
	r.DependsOn = sum.Sum(nil)
	return err
}
