package browse

import (
	"crypto/sha256"
	"quorate/internal/git"
	"quorate/internal/git/charset"
	"quorate/internal/git/mailmap"
	"quorate/internal/protocol/pb"
)

const mailmapName = ".mailmap"

// noMailmap stands for the file's id where there is none. An answer depends on that too, since one may be added.
var noMailmap = sha256.Sum256(nil)

// MaxMailmapBytes is the size of the largest .mailmap that is heeded.
const MaxMailmapBytes = 1 << 20

// listsCommits reports whether the answer to a question has commits, whose people .mailmap may rename.
func listsCommits(q *pb.Browse) bool {
	return q.GetLog() != nil || q.GetBlame() != nil || q.GetRefs() != nil || q.GetTree().GetLastCommits()
}

// loadMailmap reads the .mailmap of HEAD, as Git does in a bare repository, and notes that the answer depends on it.
func (r *reader) loadMailmap() error {
	r.DependsOn = noMailmap[:]
	id, err := r.ref("HEAD")
	if err != nil {
		return err
	}
	head, err := r.confirmed(id, true)
	if err != nil {
		return err
	}
	file, err := r.at(head, path{[]byte(mailmapName)})
	if err != nil || file.kind != git.Blob {
		return err
	}
	r.DependsOn = file.id.Append(nil)
	var found bool
	if r.mailmap, found = r.repo.Cache.mailmaps.Get(file.id); found {
		return nil
	}
	content, err := r.describe(file.object, MaxMailmapBytes)
	if err == nil {
		r.mailmap = mailmap.Parse(content.Data)
		r.repo.Cache.mailmaps.Add(file.id, r.mailmap)
	}
	return err
}

// readListed returns a commit for a listing.
func (r *reader) readListed(id git.ID, maxBytes int) (*pb.Browsed_Object, error) {
	commit, err := r.readDescribed(id, git.Commit, maxBytes)
	if err != nil || r.mailmap.Len() == 0 {
		return commit, err
	}
	header := ListedHeader(r.Format(), commit)
	commit.Author, commit.Committer = r.mapped(header, "author "), r.mapped(header, "committer ")
	return commit, nil
}

func (r *reader) mapped(header git.CommitHeader, field string) *pb.Browsed_Person {
	name, email, _ := header.Person(field)
	if name, email, found := r.mailmap.Lookup(name, email); found {
		return &pb.Browsed_Person{Name: name, Email: email}
	}
	return nil
}

// ListedHeader parses a commit of a listing and, if it can, converts it to UTF-8.
// Imported history holds malformed commits, which come out empty.
func ListedHeader(format git.Format, commit *pb.Browsed_Object) git.CommitHeader {
	header, _ := format.ParseCommit(commit.Data)
	if charset.Of(header) == "" {
		return header
	}
	const longestCharacter = 4
	for whole, cut := header, 0; cut < min(longestCharacter, len(whole.Rest)); cut++ {
		whole.Rest = header.Rest[:len(header.Rest)-cut]
		if converted, ok := charset.InUTF8(whole); ok {
			return converted
		}
		if uint64(len(commit.Data)) == commit.Size { // Otherwise it may have been cut short inside a character.
			break
		}
	}
	return header
}
