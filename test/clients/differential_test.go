package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each scenario must go the same way against a cluster as against stock Git,
// and leave the same on the server and in the clones that it looks at.
var scenarios = map[string]func(*stage){
	"create, update, force and delete": func(s *stage) {
		s.publish(3)
		s.publish(1)
		s.work.Git("push", "origin", "main") // Nothing to push.
		s.work.Git("tag", "--annotate", "--message=one", "v1", "main~1")
		s.work.Git("tag", "--annotate", "--message=nested", "v2", "v1")
		s.work.Git("push", "origin", "v1", "v2", "main~2:refs/heads/old", "main^{tree}:refs/tags/tree")
		s.work.Git("push", "origin", "main:refs/heads/gone") // An empty pack.
		s.work.Git("push", "origin", ":gone")                // No pack.
		s.work.Git("push", "origin", ":refs/heads/never")
		s.fails(s.work, "push", "origin", "main~1:main")
		s.fails(s.work, "push", "--force-with-lease=main:main~2", "origin", "main~1:main")
		s.work.Git("push", "--push-option=ci.skip", "--force-with-lease", "origin", "main~1:main")
		s.see(s.clone())
	},
	"pushes that the server rejects": func(s *stage) {
		s.publish(2)
		s.fails(s.work, "push", "origin", ":main")
		s.fails(s.work, "push", "origin", "main^{tree}:refs/heads/tree")
		s.fails(s.work, "push", "origin", "main:refs/heads/main/below")
		s.fails(s.work, "push", "origin", "main:refs/shallow")
		s.fails(s.work, "push", "--atomic", "origin", "main:refs/heads/a", "main:refs/heads/a/b")
		blob := s.work.Git("rev-parse", "main:dir/1")
		tree := strings.TrimSpace(string(s.work.Pipe([]byte("100644 blob "+blob+"\t.git\n"), "mktree")))
		s.fails(s.work, "push", "origin", s.work.Git("commit-tree", "-m", "dangerous", tree)+":refs/heads/dangerous")
	},
	"a name replaces its folder": func(s *stage) {
		s.publish(1)
		s.work.Git("push", "origin", "main:refs/heads/a/b")
		s.work.Git("push", "origin", ":a/b", "main:refs/heads/a")
	},
	"an empty repository": func(s *stage) {
		s.see(s.clone())
		if s.version == 2 {
			require.Equal(s, "refs/heads/main", s.clone("--config=init.defaultBranch=other").Git("symbolic-ref", "HEAD"))
		}
	},
	"fetches follow tags and forced pushes": func(s *stage) {
		s.publish(2)
		reader := s.clone()
		s.commit(s.work, 2)
		s.work.Git("tag", "--annotate", "--message=new", "new", "main~1")
		s.work.Git("tag", "--annotate", "--message=old", "old", "main~3")
		s.work.Git("push", "--tags", "origin", "main")
		reader.Git("fetch")
		s.see(reader)
		s.work.Git("reset", "--hard", "main~1")
		s.commit(s.work, 1)
		s.work.Git("push", "--force", "origin", "main")
		reader.Git("fetch")
		s.see(reader)
	},
	"a negotiation of several rounds": func(s *stage) {
		s.publish(2)
		reader, shallow := s.clone(), s.clone("--depth=1")
		s.publish(1)
		emptyCommits(reader, "local", 150)
		emptyCommits(shallow, "local", 150)
		reader.Git("fetch")
		s.see(reader)
		shallow.Git("fetch", "--depth=3")
		s.see(shallow)
	},
	"an old branch is not sent again for a newer one in common": func(s *stage) {
		s.publish(1)
		s.work.Git("checkout", "--quiet", "-b", "old")
		s.commit(s.work, 5)
		s.work.Git("push", "origin", "old")
		s.work.Git("checkout", "--quiet", "main")
		s.commits = 500
		s.publish(2)
		reader := s.clone()
		emptyCommits(reader, "local", 20)
		s.work.Git("push", "origin", s.work.Git("commit-tree", "-m", "more", "-p", "old", "old^{tree}")+":refs/heads/old")
		packed := func() (count int) {
			_, after, _ := strings.Cut(reader.Git("count-objects", "--verbose"), "in-pack:")
			_, err := fmt.Sscan(after, &count)
			require.NoError(s, err)
			return count
		}
		before := packed()
		reader.Git("-c", "fetch.unpackLimit=1", "fetch")
		require.Equal(s, before+1, packed())
	},
	"shallow fetches": func(s *stage) {
		s.publish(8)
		s.work.Git("push", "origin", "main~6:refs/heads/base")
		reader := s.clone("--depth=1")
		s.see(reader)
		s.publish(1)
		for _, flag := range []string{"--verbose", "--deepen=2", fmt.Sprint("--shallow-since=", day(4)), "--shallow-exclude=base", "--unshallow"} {
			reader.Git("fetch", flag)
			s.see(reader)
		}
	},
	"a partial clone fetches lazily": func(s *stage) {
		s.publish(4)
		reader := s.clone("--filter=blob:none")
		s.see(reader)
		reader.Git("checkout", "--quiet", "main~3")
		s.see(reader)
	},
	"a shallow client pushes where its history is": func(s *stage) {
		s.publish(3)
		pusher := s.clone("--depth=1")
		s.commit(pusher, 1)
		pusher.Git("push", "origin", "main")
	},
	"a shallow client pushes where its history is not": func(s *stage) {
		s.commit(s.work, 3)
		s.fails(s.cloneOf("file://"+s.work.Dir, "--depth=1"), "push", s.url, "main")
	},
	"filters, alone and with a depth": func(s *stage) {
		s.publish(4)
		for _, filter := range []string{"tree:0", "blob:limit=100", "combine:tree:2+blob:none", "object:type=commit"} {
			s.see(s.clone("--no-checkout", "--filter="+filter))
		}
		reader := s.clone("--filter=tree:0", "--depth=2")
		s.publish(2)
		reader.Git("pull", "--ff-only")
		s.see(reader)
		s.commit(reader, 1)
		reader.Git("push")
		reader.Git("fetch", "--unshallow")
		reader.Git("fetch", "--refetch", "--filter=blob:limit=1g")
		s.see(reader)
	},
	"references of every kind are mirrored and pruned": func(s *stage) {
		s.publish(3)
		s.work.Git("notes", "add", "--message=note")
		s.work.Git("replace", "main~1", "main~2")
		s.work.Git("tag", "--message=blob", "blob", "main:dir/1")
		s.work.Git("tag", "--message=tree", "tree", "main:dir")
		s.work.Git("update-ref", "refs/other/annotated", "blob")
		for _, name := range []string{"naïve", "latin\xe9", "a-b", "a.b", "a/b", "@", "HEAD/x", strings.Repeat("n", 250)} {
			s.work.Git("update-ref", "refs/heads/"+name, "main")
		}
		s.work.Git("push", "--mirror", s.url)
		mirror := s.clone("--mirror")
		s.see(mirror)
		s.work.Git("branch", "--delete", "a/b", "naïve")
		s.work.Git("push", "--prune", "origin", "refs/heads/*:refs/heads/*")
		mirror.Git("fetch", "--prune")
		s.see(mirror)
	},
	"a name that no client could store is refused": func(s *stage) {
		s.publish(1)
		s.fails(s.work, "push", s.url, "main:refs/heads/"+strings.Repeat("n", 251))
		s.fails(s.work, "push", s.url, "main:refs/heads/"+strings.Repeat("n", 256)+"/below")
		s.fails(s.work, "push", s.url, "main:refs/heads/"+strings.Repeat("folder/", 583)+"n")
	},
	"one branch, one tag or one commit": func(s *stage) {
		s.publish(4)
		s.work.Git("tag", "--message=old", "old", "main~2")
		s.work.Git("tag", "--message=new", "new", "main")
		s.work.Git("push", "--follow-tags", "origin", "main", "main~1:refs/heads/side")
		s.see(s.clone("--single-branch", "--branch=side"))
		s.see(s.clone("--single-branch", "--no-tags"))
		reader := s.clone("--depth=1", "--branch=old")
		s.see(reader)
		reader.Git("fetch", "--depth=1", "origin", s.work.Git("rev-parse", "main~3")+":refs/heads/pinned")
		s.see(reader)
		s.fails(reader, "fetch", "origin", strings.Repeat("1", 2*s.format.Size()))
		s.fails(reader, "fetch", "--shallow-exclude=absent", "origin", "main")
		s.fails(reader, "fetch", fmt.Sprint("--shallow-since=", day(50)), "origin", "main")
	},
	"other ways to negotiate and to send": func(s *stage) {
		s.publish(2)
		other := s.clone()
		for _, algorithm := range []string{"skipping", "noop"} {
			s.publish(1)
			other.Git("-c", "fetch.negotiationAlgorithm="+algorithm, "pull", "--ff-only")
		}
		s.publish(1)
		other.Git("-c", "protocol.version=1", "fetch", "--negotiation-tip=main~1")
		s.see(other)
		other.Commit("chunked", "noise", noise(2, 100<<10))
		other.Git("push", "--dry-run", "origin", "main:dry")
		other.Git("-c", "push.negotiate=true", "-c", "http.postBuffer=65536", "push", "--no-thin", "--signed=if-asked", "origin", "main:side")
		if s.version == 2 {
			// A server may or may not name the ancestors of a common commit too.
			common := s.work.Git("fetch", "--server-option=x", "--negotiate-only", "--negotiation-tip=main", "origin")
			s.seen = append(s.seen, s.work.Git(append([]string{"rev-list"}, strings.Fields(common)...)...))
		}
	},
	"a submodule's commit need not be there": func(s *stage) {
		s.publish(1)
		reader := s.clone()
		s.work.Git("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("1", 2*s.format.Size())+",module")
		s.work.Git("commit", "--message=module")
		s.work.Git("push", "origin", "main")
		reader.Git("fetch")
		s.see(reader)
	},
}

func TestAClusterBehavesAsStockGitDoes(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	for name, scenario := range scenarios {
		for _, w := range ways {
			t.Run(name+"/"+w.String(), func(t *testing.T) {
				t.Parallel()
				stock, ours := stockStage(t, w), f.stage(t, w)
				for _, s := range []*stage{stock, ours} {
					scenario(s)
					s.seen = append(s.seen, s.work.Git("ls-remote", "--symref", "origin"))
				}
				require.Equal(t, stock.seen, ours.seen)
			})
		}
	}
}
