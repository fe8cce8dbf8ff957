package land_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// misleading is a team whose commits look alike, name each other as their origins, and have wrong dates.
type misleading struct {
	*referee
	random *rand.Rand
	// leaks are commits with a secret that have been forced off.
	leaks []git.ID
}

// change sets one value in one file. Some values differ only in white space.
func (m *misleading) change(parent git.ID) files {
	path := []string{"f", "a/f", "a/g"}[m.random.IntN(3)]
	lines := strings.Split(m.files(parent)[path], "\n")
	at := 8*m.random.IntN(2) + 4
	for was := lines[at]; lines[at] == was; {
		lines[at] = []string{"off", "on", "  on"}[m.random.IntN(3)]
	}
	return files{path: strings.Join(lines, "\n")}
}

func (m *misleading) date(now int) int {
	return []int{now, now, m.random.IntN(now), future + m.random.IntN(now)}[m.random.IntN(4)]
}

func (m *misleading) child(parent git.ID, changes files) git.ID {
	return m.dated(m.commit(parent, changes), m.date(int(m.now())))
}

// judge lands commits that have not landed before. Git may skip by patch ids only where lines may be merged.
func (m *misleading) judge(pushed []git.ID) {
	head, tip := pushed[len(pushed)-1], m.tip
	outcome, refusal := m.try(head)
	if refusal != "" {
		require.Regexp(m.t, "since your base|looks like|too old to tell", refusal)
		m.counts["refused"]++
		return
	}
	m.send()
	m.repo.Git("checkout", "--quiet", "--force", "--detach", head.String())
	args := []string{"rebase", "--quiet", tip.String()}
	if m.settings.LandingStrict || strings.HasSuffix(m.repo.Git("check-attr", "merge", "f"), "unset") {
		args = append(args, "--reapply-cherry-picks")
	}
	_, err := m.repo.Try(nil, args...)
	require.NoError(m.t, err, "%s landed on %s, where Git stops: %s", head, tip, outcome.Reason)
	require.Equal(m.t, m.repo.ID("HEAD^{tree}"), m.header(m.tip).Tree, "%s on %s: %s", head, tip, outcome.Reason)
	var replays string
	for id := m.tip; id != tip; id = m.header(id).FirstParent() {
		replays += id.String() + string(m.read(id, git.Commit))
	}
	for _, id := range pushed {
		if strings.Contains(replays, id.String()) {
			m.counts["replayed"]++
		} else {
			require.Contains(m.t, outcome.Reason, "skipped "+id.String())
			m.counts["skipped"]++
		}
	}
}

// race lands one or two commits after others have pushed theirs, or an amended copy.
func (m *misleading) race() {
	m.settings.LandingStrict = m.random.IntN(5) == 0
	base := m.push(m.commit(m.tip, files{
		".gitattributes":   []string{"", "", "", "* -merge", "* binary", "f -diff"}[m.random.IntN(6)],
		"a/.gitattributes": []string{"", "* -diff", "f diff"}[m.random.IntN(3)],
	}))
	first := m.change(base)
	whole := maps.Clone(first)
	if m.random.IntN(3) == 0 {
		whole[base.String()] = "more\n"
	}
	mine := []git.ID{m.child(base, whole)}
	if m.random.IntN(3) == 0 {
		mine = append(mine, m.child(mine[0], m.change(mine[0])))
	}
	theirs := m.child(base, m.change(base))
	if m.random.IntN(3) == 0 {
		theirs = m.naming(mine[m.random.IntN(len(mine))], m.child(base, first))
	}
	m.push(theirs)
	m.judge(mine)
}

// leak has a secret pushed, buried, and taken off again. No leak so far may land after that.
func (m *misleading) leak() {
	clean := m.tip
	secret := m.child(clean, files{"secret": clean.String()})
	m.push(m.bury(secret, m.random.IntN(50), m.date))
	tags := make([]*pb.Update, 3000*m.random.IntN(2))
	for i := range tags {
		tags[i] = &pb.Update{Ref: fmt.Sprint("refs/tags/", i), Old: secret.Bytes()}
	}
	m.pushAt(m.now(), "refs/heads/main", []git.ID{clean, clean, {}}[m.random.IntN(3)], tags...)
	m.tip, m.leaks = clean, append(m.leaks, secret)
	for _, leak := range m.leaks {
		m.refuses(m.child(leak, m.change(leak)), "forced off the branch")
	}
	m.land(m.commit(clean, m.change(clean)))
}

func TestMisleadingLandingsGiveTheTreeOfGitRebaseOrAreRefused(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			format, text := git.Format(seed%2), blocks("off", "off")
			r := &referee{branch: newBranch(t, format, files{"f": text, "a/f": text, "a/g": text}), repo: gittest.New(t, format), counts: map[string]int{}}
			m := misleading{referee: r, random: rand.New(rand.NewPCG(uint64(seed), 1))}
			for turn := range 80 {
				if m.race(); turn >= 60 && turn%4 == 0 {
					m.leak()
				}
			}
			t.Log(m.counts)
			require.Len(t, m.counts, 3, "every kind of ending occurs")
			require.Greater(t, m.counts["replayed"], m.counts["refused"])
		})
	}
}
