package git

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// maxBriefBytes is the most that follows the parents of a commit which is kept whole, and the longest line that a brief one keeps.
const maxBriefBytes = 4 << 10

// briefFields are the fields that walks of history and landings look at.
var briefFields = []string{"committer ", "landed-from ", "gpgsig ", "gpgsig-sha256 "}

// ReadBrief is ReadCommit for a caller that holds many commits. Of a large one it keeps only
// the tree, the parents and briefFields. It keeps the date, and whether two committers are equal.
func ReadBrief(source Source, id ID) (CommitHeader, error) {
	whole, err := ReadCommit(source, id)
	if err != nil || len(whole.Rest) <= maxBriefBytes {
		return whole, err
	}
	brief := CommitHeader{Tree: whole.Tree, parents: slices.Clone(whole.parents), format: whole.format, brief: true}
	for _, field := range briefFields {
		line, _ := whole.Field(field)
		switch value := bytes.TrimSpace(bytes.TrimPrefix(line, []byte(field))); {
		case line == nil:
		case len(line) <= maxBriefBytes:
			brief.Rest = append(append(brief.Rest, bytes.TrimSuffix(line, []byte("\n"))...), '\n')
		case field == "committer ":
			brief.Rest = fmt.Appendf(brief.Rest, "%s<%x> %d\n", field, sha256.Sum256(line), whole.Time())
		case len(value) <= maxBriefBytes:
			brief.Rest = fmt.Appendf(brief.Rest, "%s%s\n", field, value)
		default:
			brief.Rest = fmt.Appendf(brief.Rest, "%s\n", field)
		}
	}
	return brief, nil
}

// Whole returns all of a commit that may have come from ReadBrief.
func (c CommitHeader) Whole(source Source, id ID) (CommitHeader, error) {
	if !c.brief {
		return c, nil
	}
	return ReadCommit(source, id)
}
