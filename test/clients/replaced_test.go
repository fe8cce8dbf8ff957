package clients

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAReadTokenLearnsNoIDOfWhatWasDeletedOrForcedAway(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{version: 2})
	token := func(scope string) string { return f.Quorate("token", "create", "--repo", s.name, "--scope", scope) }
	reader, writer := token("read"), token("write")
	events := func(token string) harness.Answer {
		return f.REST(token, 1).Call("GET repos/"+s.name+"/-/events?all=true", "").Is(http.StatusOK)
	}
	base := s.publish(1).String()
	var gone []string
	for _, target := range []string{"refs/heads/oops", "refs/heads/main", "refs/tags/oops"} {
		s.work.Git("reset", "--hard", base)
		s.commit(s.work, 1)
		s.work.Git("tag", "--force", "--message=oops", "annotated")
		value := map[bool]string{false: "HEAD", true: "annotated"}[target == "refs/tags/oops"]
		s.work.Git("push", "origin", value+":"+target)
		gone = append(gone, s.work.ID(value).String())
	}
	s.work.Git("push", "origin", s.work.ID("HEAD^{tree}").String()+":refs/tags/file")
	gone = append(gone, s.work.ID("HEAD^{tree}").String())
	for _, id := range gone {
		require.Contains(t, events(reader).Body, id)
	}
	s.work.Git("reset", "--hard", base)
	tip := s.commit(s.work, 1).String()
	s.work.Git("push", "origin", ":refs/heads/oops", ":refs/tags/oops", ":refs/tags/file", "+main")

	for _, id := range gone {
		require.NotContains(t, events(reader).Body, id)
		require.Contains(t, events(writer).Body, id)
		f.REST(reader, 0).Call("GET repos/"+s.name+"/-/raw?rev="+id, "").Is(http.StatusNotFound, "no such revision")
	}
	values := map[string]string{}
	for _, event := range harness.Decode[types.EventPage](events(reader)).Events {
		for _, u := range event.Updates {
			values[u.Ref] = *u.New
		}
	}
	zeros := strings.Repeat("0", len(tip))
	require.Equal(t, map[string]string{"refs/heads/main": tip, "refs/heads/oops": zeros, "refs/tags/oops": zeros, "refs/tags/file": zeros}, values)
	require.Contains(t, events(reader).Body, base)

	// A fetch that listed the references just before the push still ends, at either gateway.
	for i, id := range gone {
		racer := newStage(t, way{version: 2 * (i % 2)}, f.RemoteAs(reader, i/2, s.name))
		racer.work.Git("fetch", "origin", id)
	}
}

func TestAReadTokenFetchesAllThatAReferenceReaches(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{version: 2})
	emptyCommits(s.work, "long", messageCommits)
	s.work.Git("push", "origin", "long")
	s.publish(6)
	url := f.RemoteAs(f.Quorate("token", "create", "--repo", s.name, "--scope", "read"), 1, s.name)
	for _, version := range []int{0, 2} {
		reader := newStage(t, way{version: version}, url)
		for i, rev := range []string{"main~3", "long~1500", "long"} {
			reader.work.Git("fetch", "--depth=1", "origin", fmt.Sprintf("%s:refs/heads/pinned%d", s.work.ID(rev), i))
		}
		reader.work.Git("fetch", "--unshallow", "origin")
		require.Equal(t, "false", reader.work.Git("rev-parse", "--is-shallow-repository"))
		reader.clone("--filter=tree:0").Git("checkout", "--quiet", "main~5")
	}
}

func TestNoNegotiationSaysThatADeletedCommitIsStored(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{version: 2})
	base, gone := s.publish(1).String(), s.publish(1).String()
	s.work.Git("push", "origin", "+"+base+":refs/heads/main")
	common := func(scope string) string {
		url := f.RemoteAs(f.Quorate("token", "create", "--repo", s.name, "--scope", scope), 0, s.name)
		s.work.Git("ls-remote", url)
		return s.work.Git("fetch", "--negotiate-only", "--negotiation-tip="+gone, url)
	}
	require.Equal(t, base, common("read"))
	require.Equal(t, base, common("write"), "a pusher would leave out what the other replicas may have dropped")
	gittest.New(t, git.SHA1).Git("fetch", f.Remote(0, s.name), gone) // It is stored.
}
