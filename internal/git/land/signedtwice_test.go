package land_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/protocol/pb"
)

// stored puts what a landing makes straight into the store.
type stored struct{ *gittest.Store }

func (stored) Fresh(git.ID) bool { return false }

func (s stored) Add(made land.Made) (git.ID, error) { return s.Store.Add(made.Object), nil }

func TestAMergeCommitBringsBackNoCommitThatHasLanded(t *testing.T) {
	for name, afterwards := range map[string]func(*branch){
		"it is on the branch": func(*branch) {},
		"it was amended, which keeps landed-from": func(b *branch) {
			b.push(b.add(git.Object{Kind: git.Commit, Data: []byte(strings.TrimSpace(string(b.read(b.tip, git.Commit))) + ", without the secret\n")}))
		},
	} {
		b, base := diverged(t)
		first := b.commit(base, files{"first": "1\n"})
		b.land(first)
		afterwards(b)
		signed := b.signed(b.commit(first, files{"second": "1\n"}))
		l := land.Landing{Objects: stored{b.store}, Graph: graph.NewCache(), MaxTreeDepth: 10, Settings: &pb.Settings{LandingMergeCommits: true}}
		_, err := l.Land(signed, b.tip)
		require.ErrorContains(t, err, "a merge cannot leave it out", name)
	}
}
