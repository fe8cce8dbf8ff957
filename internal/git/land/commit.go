package land

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/charset"
	"quorate/internal/git/signing"
)

// originField starts the header by which a commit that a landing made names the one that was pushed.
// Being part of the branch, it is the same on every replica and outlives any prune, trim or backup.
const originField = "landed-from "

// originOf returns the commit that c was made from by a landing, or the zero ID.
func originOf(format git.Format, c git.CommitHeader) git.ID {
	line, _ := c.Field(originField)
	id, _ := format.ParseID(bytes.TrimSpace(bytes.TrimPrefix(line, []byte(originField))))
	return id
}

// addCommit adds a commit, of which rest is all that follows the parents. Signer may be nil.
func (l *Landing) addCommit(tree git.ID, rest []byte, signer *signing.Signer, parents ...git.ID) (git.ID, error) {
	data := append(tree.AppendHex(append(make([]byte, 0, 256+len(rest)), "tree "...)), '\n')
	for _, parent := range parents {
		data = append(parent.AppendHex(append(data, "parent "...)), '\n')
	}
	data = append(data, rest...)
	if signer != nil {
		data = signer.Sign(l.Objects.Format(), data)
	}
	return l.Objects.Add(Made{Object: git.Object{Kind: git.Commit, Data: data}, Child: tree})
}

func (l *Landing) seconds() int64 { return max(l.TimeMs, 0) / 1000 }

var identityCleaner = strings.NewReplacer("<", "", ">", "", "\n", " ", "\x00", "")

// pusherIdentity is the token's subject, as both a name and an address.
func (l *Landing) pusherIdentity() string {
	pusher := strings.TrimSpace(identityCleaner.Replace(l.Pusher))
	if pusher == "" {
		pusher = "unknown"
	}
	return pusher + " <" + pusher + ">"
}

var committerLine = regexp.MustCompile(`^committer ([^<>\n]+ <[^<>\n]*>) \d+ ([+-]\d{4})\n$`)

// committer says who lands a push, and when.
type committer struct {
	text string
	// encoding is the name of the text's encoding, or nothing for UTF-8.
	encoding string
	// signer is set if it is the server.
	signer *signing.Signer
}

// pusher returns the committer of a landing that is not signed. As with a rebase on the
// pusher's own machine, that is the name, address and time zone under which head was committed.
func (l *Landing) pusher(head commit) committer {
	line, _ := head.Field("committer ")
	if parts := committerLine.FindSubmatch(line); parts != nil {
		return committer{text: fmt.Sprintf("%s %d %s", parts[1], l.seconds(), parts[2]), encoding: charset.Of(head.CommitHeader)}
	}
	return committer{text: fmt.Sprintf("%s %d +0000", l.pusherIdentity(), l.seconds())}
}

// server returns the committer of a landing that is signed.
func (l *Landing) server() (committer, error) {
	signer, err := l.Signer()
	if err != nil {
		return committer{}, err
	}
	return committer{text: fmt.Sprintf("%s %d +0000", signer.Identity(), l.seconds()), signer: signer}, nil
}

// signedByOthers returns the first of steps whose signature a replay could not replace, or the zero ID.
func (l *Landing) signedByOthers(steps []step) (git.ID, error) {
	for _, s := range steps {
		if !s.signed() {
			continue
		}
		if l.Signer == nil {
			return s.id, nil
		}
		signer, err := l.Signer()
		if err != nil {
			return git.ID{}, err
		}
		data, err := git.ReadAs(l.Objects, s.id, git.Commit)
		if err != nil {
			return git.ID{}, err
		}
		if !signer.Signed(l.Objects.Format(), data) {
			return s.id, nil
		}
	}
	return git.ID{}, nil
}

// replayer returns who commits the replays of steps, which only the server may have signed. What it has signed, it signs again.
func (l *Landing) replayer(head commit, steps []step) (committer, error) {
	if l.Signer != nil && (l.Settings.GetSignCommits() || slices.ContainsFunc(steps, step.signed)) {
		return l.server()
	}
	head, err := l.whole(head)
	return l.pusher(head), err
}

// fits reports whether the committer can stand as it is in a commit of that encoding.
func (s committer) fits(encoding string) bool {
	return charset.IsPlain([]byte(s.text)) || charset.Same(s.encoding, encoding)
}

// addReplay adds a step's commit on top of parent. One commit has one encoding, so if the committer has another, both become UTF-8.
func (l *Landing) addReplay(s step, by committer, decode charset.Decoder, parent git.ID) (_ git.ID, err error) {
	s.commit, err = l.whole(s.commit)
	if err != nil {
		return git.ID{}, err
	}
	if by.signer != nil {
		s.Rest, _ = signing.Unsigned(l.Objects.Format(), s.Rest)
	}
	if encoding := charset.Of(s.CommitHeader); !by.fits(encoding) {
		text, committerOK := decode(by.encoding, []byte(by.text))
		header, commitOK := decode.InUTF8(s.CommitHeader)
		if !committerOK || !commitOK {
			return git.ID{}, conflict("the encodings of %s and of the push's last commit differ, and cannot be converted: "+
				"git pull --rebase, and land again", s.id)
		}
		by.text, s.CommitHeader = string(text), header
	}
	return l.addCommit(s.tree, rewritten(s.commit, by.text), by.signer, parent)
}

// rewritten returns what follows the parents in c's replay. The origin comes
// last in the header, as some readers expect an encoding right after the committer.
func rewritten(c commit, committer string) []byte {
	rest, header := make([]byte, 0, len(c.Rest)+128), 0
	for line := range bytes.Lines(c.Rest) {
		if line[0] == '\n' {
			break
		}
		header += len(line)
		if bytes.HasPrefix(line, []byte("committer ")) {
			rest = append(rest, "committer "+committer+"\n"...)
		} else if !bytes.HasPrefix(line, []byte(originField)) {
			rest = append(rest, line...)
		}
	}
	return append(append(c.id.AppendHex(append(rest, originField...)), '\n'), c.Rest[header:]...)
}

// addMerge adds the commit under which head lands with its own id. No webhook sees it, so the server signs it.
func (l *Landing) addMerge(tree, tip git.ID, head commit, authorOf func(commit) committer) (git.ID, error) {
	head, err := l.whole(head)
	if err != nil {
		return git.ID{}, err
	}
	title := "Merge " + head.id.String()
	_, message, _ := bytes.Cut(head.Rest, []byte("\n\n"))
	subject, _, _ := bytes.Cut(message, []byte("\n"))
	if encoding, _ := head.Field("encoding "); encoding == nil && len(subject) > 0 && !bytes.Contains(subject, []byte{0}) {
		title = `Merge "` + string(subject) + `"`
	}
	author := authorOf(head)
	by := author
	if l.Signer != nil {
		if by, err = l.server(); err != nil {
			return git.ID{}, err
		}
	}
	header := fmt.Appendf(nil, "author %s\ncommitter %s\n", author.text, by.text)
	if !author.fits("") {
		header = fmt.Appendf(header, "encoding %s\n", author.encoding)
	}
	return l.addCommit(tree, fmt.Appendf(header, "%s%s\n\n%s\n", originField, head.id, title), by.signer, tip, head.id)
}
