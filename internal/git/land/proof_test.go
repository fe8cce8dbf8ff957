package land_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// naming returns a copy of a commit with the header by which a replay of origin names it.
func (b *branch) naming(origin, commit git.ID) git.ID {
	data := bytes.Replace(b.read(commit, git.Commit), []byte("\n\n"), fmt.Appendf(nil, "\nlanded-from %s\n\n", origin), 1)
	return b.add(git.Object{Kind: git.Commit, Data: data})
}

// blocks returns a file in which a change of one value has the same patch as that of another.
func blocks(values ...string) string {
	var text strings.Builder
	for i, value := range values {
		fmt.Fprintf(&text, "[%d]\na\nb\nc\n%s\nd\ne\nf\n", i, value)
	}
	return text.String()
}

func TestAnAmendedCopyDoesNotStandForItsOrigin(t *testing.T) {
	for _, shape := range []string{"alone", "below another", "merged"} {
		b, base := diverged(t)
		mine := b.commit(base, files{"fix": "1\n", "feature": "1\n"})
		b.push(b.naming(mine, b.commit(b.tip, files{"fix": "1\n"})))
		b.land(map[string]git.ID{"alone": mine, "below another": b.commit(mine, files{"next": "1\n"}), "merged": b.merge(b.tip, mine)}[shape])
		require.Contains(t, b.files(b.tip), "feature", shape)
	}
}

func TestAReplayOfTheHeadDoesNotStandForTheCommitsBelowIt(t *testing.T) {
	b, base := diverged(t)
	upper := b.commit(b.commit(base, files{"lower": "1\n"}), files{"upper": "1\n"})
	b.push(b.naming(upper, b.commit(b.tip, files{"upper": "1\n"})))
	for range 2 {
		require.Contains(t, b.land(upper).Reason, "skipped "+upper.String())
		require.Contains(t, b.files(b.tip), "lower")
	}
}

func TestAPatchThatLooksAlikeStandsOnlyForPlainText(t *testing.T) {
	for attribute, reason := range map[string]string{
		"-diff": "looks like", "diff=lock": "looks like", "binary": "its merge attribute", "-merge": "its merge attribute",
		"strict": `since your base: "dir/f"`, "text": "",
	} {
		for _, place := range []string{".gitattributes", "dir/.gitattributes"} {
			b := newBranch(t, git.SHA1, files{place: "f " + attribute, "dir/f": blocks("off", "off")})
			b.settings.LandingStrict = attribute == "strict"
			mine, same := b.commit(b.tip, files{"dir/f": blocks("off", "on")}), b.commit(b.tip, files{"dir/f": blocks("on", "off")})
			b.push(b.commit(b.tip, files{"dir/f": blocks("on", "off")}))
			if reason == "" {
				require.Contains(t, b.land(mine).Reason, "has made the same change")
			} else {
				b.refuses(mine, reason)
			}
			require.Contains(t, b.land(same).Reason, "skipped "+same.String(), attribute)
		}
	}
}

func TestACommitThatEarlierRulesLeftOutWronglyIsNotSaidToHaveLanded(t *testing.T) {
	b := newBranch(t, git.SHA1, files{".gitattributes": "f -diff", "f": blocks("off", "off")})
	mine := b.commit(b.tip, files{"f": blocks("off", "on")})
	b.push(b.commit(b.tip, files{"f": blocks("on", "off")}))
	b.rows = []*pb.Consumed{{Commit: mine.Bytes(), Old: b.tip.Bytes(), New: b.tip.Bytes(), LeftOut: true}} // As level 8 did, for a like patch.
	b.refuses(mine, "may lack its change")
	b.refuses(b.commit(mine, files{"next": "1\n"}), "may lack its change")
}

func TestOnceLandingIsStrictARowForALikePatchAcknowledgesNothing(t *testing.T) {
	b := newBranch(t, git.SHA1, files{"f": blocks("off", "off")})
	alike, same := b.commit(b.tip, files{"f": blocks("off", "on")}), b.commit(b.tip, files{"f": blocks("on", "off")})
	b.push(b.commit(b.tip, files{"f": blocks("on", "off")}))
	b.land(alike)
	first := b.land(same)
	b.push(b.revert(b.tip))
	b.settings.LandingStrict = true
	b.refuses(alike, "may lack its change")
	require.Equal(t, first.Landed.New, b.land(same).LandedBefore.New)
}
