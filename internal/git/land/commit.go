package land

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"quorate/internal/git"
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

func (l *Landing) addCommit(tree git.ID, rest []byte, parents ...git.ID) (git.ID, error) {
	data := append(tree.AppendHex(append(make([]byte, 0, 256+len(rest)), "tree "...)), '\n')
	for _, parent := range parents {
		data = append(parent.AppendHex(append(data, "parent "...)), '\n')
	}
	return l.Objects.Add(Made{Object: git.Object{Kind: git.Commit, Data: append(data, rest...)}, Child: tree})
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

// signature says who lands head, and when. As with a rebase on the pusher's own
// machine, that is the name, address and time zone under which head was committed.
func (l *Landing) signature(head commit) string {
	line, _ := head.Field("committer ")
	if parts := committerLine.FindSubmatch(line); parts != nil {
		return fmt.Sprintf("%s %d %s", parts[1], l.seconds(), parts[2])
	}
	return fmt.Sprintf("%s %d +0000", l.pusherIdentity(), l.seconds())
}

// rewritten returns what follows the parents in c's replay. The origin comes
// last in the header, as some readers expect an encoding right after the committer.
func rewritten(c commit, signature string) []byte {
	rest, header := make([]byte, 0, len(c.Rest)+128), 0
	for line := range bytes.Lines(c.Rest) {
		if line[0] == '\n' {
			break
		}
		header += len(line)
		if bytes.HasPrefix(line, []byte("committer ")) {
			rest = append(rest, "committer "+signature+"\n"...)
		} else if !bytes.HasPrefix(line, []byte(originField)) {
			rest = append(rest, line...)
		}
	}
	return append(append(c.id.AppendHex(append(rest, originField...)), '\n'), c.Rest[header:]...)
}

// addMerge adds the commit under which head lands with its own id.
func (l *Landing) addMerge(tree, tip git.ID, head commit) (git.ID, error) {
	title := "Merge " + head.id.String()
	_, message, _ := bytes.Cut(head.Rest, []byte("\n\n"))
	subject, _, _ := bytes.Cut(message, []byte("\n"))
	if encoding, _ := head.Field("encoding "); encoding == nil && len(subject) > 0 && !bytes.Contains(subject, []byte{0}) {
		title = `Merge "` + string(subject) + `"`
	}
	return l.addCommit(tree, fmt.Appendf(nil, "author %s\ncommitter %[1]s\n%s%s\n\n%s\n", l.signature(head), originField, head.id, title), tip, head.id)
}
