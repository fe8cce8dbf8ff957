package handlers

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/ianaindex"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// lastSecond ends the year 9999 in every time zone. RFC 3339 has no later one.
const lastSecond = 253_402_214_399

func (a answer) format() git.Format { return git.Format(a.state.Meta.Format) }

func (a answer) commits(objects []*pb.Browsed_Object) []types.Commit {
	commits := make([]types.Commit, len(objects))
	for i, o := range objects {
		commits[i] = commitOf(a.format(), o)
	}
	return commits
}

// commitOf makes what it can of any commit, as imported history holds malformed ones.
func commitOf(format git.Format, o *pb.Browsed_Object) types.Commit {
	header, _ := format.ParseCommit(o.Data)
	commit := types.Commit{ID: hex.EncodeToString(o.Id), Tree: header.Tree.String(), Parents: []string{}, Truncated: uint64(len(o.Data)) < o.Size}
	for parent := range header.Parents() {
		commit.Parents = append(commit.Parents, parent.String())
	}
	header.Rest = inUTF8(header)
	_, message, _ := bytes.Cut(header.Rest, []byte("\n\n"))
	commit.Author, commit.Committer, commit.Message = personIn(header, "author "), personIn(header, "committer "), types.EscapeRef(string(message))
	return commit
}

// inUTF8 converts a commit that names another encoding, as git log does.
func inUTF8(header git.CommitHeader) []byte {
	line, _ := header.Field("encoding ")
	if line == nil {
		return header.Rest
	}
	encoding, _ := ianaindex.IANA.Encoding(string(line[len("encoding "):]))
	if encoding == nil {
		return header.Rest
	}
	text, err := encoding.NewDecoder().Bytes(header.Rest)
	if err != nil {
		return header.Rest
	}
	return text
}

func personIn(header git.CommitHeader, field string) types.Person {
	line, _ := header.Field(field)
	name, rest, _ := strings.Cut(strings.TrimPrefix(string(line), field), "<")
	email, _, _ := strings.Cut(rest, ">")
	person := types.Person{Name: types.EscapeRef(strings.TrimRight(name, " \t\n")), Email: types.EscapeRef(email)}
	date, zone, _ := strings.Cut(strings.TrimSpace(rest[strings.LastIndexByte(rest, '>')+1:]), " ")
	seconds, err := strconv.ParseInt(date, 10, 64)
	if err != nil || seconds < 0 || seconds > lastSecond {
		return person
	}
	hhmm, _ := strconv.Atoi(zone)
	offset := hhmm/100*3600 + hhmm%100*60
	if hhmm <= -2360 || hhmm >= 2360 {
		offset = 0
	}
	person.Date = time.Unix(seconds, 0).In(time.FixedZone("", offset)).Format(time.RFC3339)
	return person
}

// authorship returns the lines of a new commit. A person who is not given is the other, or else the token's subject.
func (c *call) authorship(author, committer *types.Person, message string) (*pb.Browse_Authorship, error) {
	if strings.TrimSpace(message) == "" || strings.Contains(message, "\x00") {
		return nil, invalid("message must have some text, and no NUL")
	}
	if committer == nil && author != nil {
		committer = &types.Person{Name: author.Name, Email: author.Email}
	}
	subject := strings.Map(func(r rune) rune {
		if strings.ContainsRune(notInIdentity, r) {
			return '_'
		}
		return r
	}, c.token.Subject)
	committer = cmp.Or(committer, &types.Person{Name: subject, Email: subject})
	now := time.Now().UTC()
	authorLine, authorErr := identity("author", *cmp.Or(author, committer), now)
	committerLine, err := identity("committer", *committer, now)
	return &pb.Browse_Authorship{Author: authorLine, Committer: committerLine, Message: []byte(strings.TrimSuffix(message, "\n") + "\n")}, cmp.Or(authorErr, err)
}

const notInIdentity = "<>\n\x00"

func identity(field string, p types.Person, when time.Time) (line []byte, err error) {
	name := strings.TrimSpace(p.Name)
	if name == "" || strings.ContainsAny(p.Name+p.Email, notInIdentity) {
		return nil, invalid("%s needs a name, and neither that nor the email may hold <, > or a line break", field)
	}
	if p.Date != "" {
		when, err = time.Parse(time.RFC3339, p.Date)
	}
	if err != nil || when.Unix() < 0 {
		return nil, invalid("%s.date must be like 2030-01-31T12:00:00+01:00, and not before 1970", field)
	}
	return fmt.Appendf(nil, "%s <%s> %d %s", name, p.Email, when.Unix(), when.Format("-0700")), nil
}
