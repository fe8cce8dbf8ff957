package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// published returns a repository that has just published position 7. Its replica has no store, so a load would panic.
func published() (*repo, *ticking) {
	env := &ticking{now: time.Unix(1e9, 0)}
	r := New(Options{Env: env, Map: protocol.NewMap(1)})
	p := &repo{replica: r, env: env, name: "app", group: r.group(0), usedAt: env.now}
	p.row, p.progress.publishedAt = &pb.Row{State: &pb.State{Position: 7, Id: []byte("id"), Meta: &pb.Meta{Head: "main"}}}, env.now
	p.place, r.repos[p.name] = r.recent.Add(p), p
	return p, env
}

func TestARestingRepositoryAnswersWithoutTheStore(t *testing.T) {
	p, env := published()
	r := p.replica
	require.True(t, p.Rest())
	require.Empty(t, r.repos)
	require.EqualValues(t, 7, r.Position("app"))
	require.Equal(t, []*pb.Summary{{Repo: "app", Position: 7, Id: []byte("id")}}, r.Recent(0))
	env.now = env.now.Add(2 * time.Minute)
	require.Empty(t, r.Recent(0))
	require.Empty(t, r.repos, "none of that wakes it")
	require.True(t, p.row.EqualVT(r.repo("app").row))
	require.Zero(t, p.group.resting.Len())
}

func TestARepositoryStaysAwakeWhileItKnowsMoreThanItsState(t *testing.T) {
	for why, prepare := range map[string]func(*repo){
		"a recorded entry": func(p *repo) { p.row.Recorded = &pb.Recorded{} },
		"a later commit":   func(p *repo) { p.known = &pb.Publish{Position: 8} },
		"damage":           func(p *repo) { p.row.Diverged = true },
		"a comparison":     func(p *repo) { p.doubt.comparedAt = p.usedAt },
		"a write":          func(p *repo) { p.busy = true },
		"a read":           func(p *repo) { p.reads++ },
		"another task":     func(p *repo) { p.looks++ },
		"a pull":           func(p *repo) { p.repair.pulling = true },
	} {
		p, _ := published()
		prepare(p)
		require.False(t, p.Rest(), why)
	}
}
