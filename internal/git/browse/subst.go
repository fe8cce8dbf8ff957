package browse

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// mentionsSubstitution reports whether one of some .gitattributes files may turn export-subst on.
func (r *reader) mentionsSubstitution(files map[git.ID]bool) (bool, error) {
	return r.anyFile(files, asksForSubstitution)
}

func asksForSubstitution(attributes []byte) bool {
	return bytes.Contains(attributes, []byte("export-subst"))
}

func (r *reader) anyFile(files map[git.ID]bool, matches func(content []byte) bool) (found bool, err error) {
	for id := range files {
		err := r.visitAs(id, git.Blob, func(b pack.Buffer) error {
			found = matches(b.Data)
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
func (r *reader) showRefs(commit git.ID, question *pb.Browse) error {
	head, err := r.repo.Head()
	if err != nil {
		return err
	}
	defer func(held int) { r.drop(r.held - held) }(r.held) // The download may last an hour, and needs none of it.
	var packed []byte
	var values []git.ID
	err = r.eachRef("", "", func(ref *pb.Ref) (more bool, err error) {
		if ref.Name == head || strings.HasPrefix(ref.Name, "refs/tags/") || target(ref) == commit {
			packed, values = fmt.Appendf(packed, "%x %s\n", ref.Id, ref.Name), append(values, git.IDOf(ref.Id))
			err = r.hold(3*idBytes + len(ref.Name))
		}
		return true, err
	})
	if err != nil {
		return err
	}
	pointer := []byte("ref: " + head + "\n")
	sum := sha256.Sum256(slices.Concat(packed, pointer))
	if r.DependsOn = sum[:]; r.isCached(question) {
		return nil
	}
	// Git passes in silence over a tag or a commit that it cannot read for %(describe).
	if err := r.repo.VerifyPacks(); err != nil {
		return err
	}
	if r.repo.StoresUnreadable {
		err = r.openIsolated(commit, values)
	} else {
		err = r.openDir(r.repo.GitDir)
	}
	if err != nil {
		return err
	}
	return cmp.Or(writeFile(filepath.Join(r.dir, "packed-refs"), packed), writeFile(filepath.Join(r.dir, "HEAD"), pointer))
}

// openIsolated gives Git a folder with only the objects that it needs for a commit's archive.
// Git lengthens an abbreviated id until no other object has it, so the ids in an archive would tell of any other.
func (r *reader) openIsolated(commit git.ID, values []git.ID) error {
	ids, err := r.neededForArchive(commit, values)
	if err != nil {
		return err
	}
	own, err := r.newGitDir()
	if err != nil {
		return err
	}
	r.needs = append(r.needs, values...)
	err = r.readGit(ids, func(out *bufio.Reader) error {
		_, err := io.Copy(io.Discard, out)
		return err
	}, "pack-objects", "--quiet", "--window=0", "--delta-base-offset", filepath.Join(own, "objects", "pack", "pack"))
	r.dir = own
	return err
}

// neededForArchive lists a commit's history and files, the values of references with what they point to, and the way to .mailmap.
func (r *reader) neededForArchive(commit git.ID, values []git.ID) (io.Reader, error) {
	var list bytes.Buffer
	add := func(id git.ID) error {
		list.WriteString(id.String() + "\n")
		return r.hold(2 * idBytes)
	}
	c, err := r.number(commit)
	if err != nil {
		return nil, err
	}
	h := r.history()
	history := h.NewSet()
	h.Spread(&history, c, 0)
	for other := range graph.Commit(h.Len()) {
		if history.Has(other) {
			err = cmp.Or(err, add(h.ID(other)))
		}
	}
	for _, id := range values {
		err = cmp.Or(err, r.addPeeled(id, add))
	}
	listing := r.listObjects([]git.ID{h.Tree(c)}, func(id git.ID) bool {
		err = cmp.Or(err, add(id))
		return err == nil
	})
	return &list, cmp.Or(err, listing, r.addMailmap(add))
}

// addPeeled calls add for an object and, if it is a tag, for all on the way to what it finally points to.
func (r *reader) addPeeled(id git.ID, add func(git.ID) error) error {
	o, err := r.confirmed(id, true)
	if err == nil {
		id, _, err = git.Peel(r, id, o.kind, add)
	}
	if err != nil {
		return err
	}
	return add(id)
}

// addMailmap calls add for HEAD's tree and its .mailmap, if it has one.
func (r *reader) addMailmap(add func(git.ID) error) error {
	tip, found, err := r.commitOfRef("HEAD")
	if !found {
		return err
	}
	tree := r.history().Tree(tip)
	file, err := r.child(folder(tree), []byte(mailmapName))
	if err != nil || file.kind != git.Blob {
		return cmp.Or(err, add(tree))
	}
	return cmp.Or(add(tree), add(file.id))
}
