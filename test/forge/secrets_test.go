package forge_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/test/harness"
)

// These tests send each request to two clusters. One hides the secret that the request guesses at, and the other
// hides a decoy in its place. The answers must be the same, byte for byte.

// secret is a hidden commit with its tree, its files and a tag.
type secret struct {
	name                             string
	commit, tree, blob, modules, tag git.ID
}

func newSecret(work *gittest.Repo, name string) secret {
	work.Git("checkout", "--detach", "main")
	s := secret{name: name, commit: work.Commit(name, "password", "the password is "+name, "modules", "[submodule \"../"+name+"\"]\n\tpath = a\n")}
	work.Git("tag", "-a", "-m", name, name)
	s.tree, s.blob, s.modules, s.tag = work.ID("HEAD^{tree}"), work.ID("HEAD:password"), work.ID("HEAD:modules"), work.ID(name)
	return s
}

// hide starts a cluster in which app hides s, app~fork was forked from it since, and app~again had s before it was purged.
func hide(t *testing.T, work *gittest.Repo, s secret) *harness.Cluster {
	c := harness.Start(t)
	c.NewRepo("app")
	c.NewRepo("hidden-" + s.name)
	c.NewRepo("source")
	branch, tag := "refs/heads/private/"+s.name, "refs/tags/private/"+s.name
	work.Git("push", c.Remote(0, "app"), "main", s.commit.String()+":"+branch, s.tag.String()+":"+tag, s.commit.String()+":refs/heads/moved")
	work.Git("push", c.Remote(0, "app"), ":moved")
	work.Git("push", c.Remote(0, "source"), "main")
	c.Quorate("repo", "fork", "app", "app~again")
	work.Git("push", c.Remote(0, "app~again"), ":"+branch, ":"+tag)
	c.Quorate("repo", "purge", "app~again", "--yes")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch=refs/heads/private/,refs/tags/private/")
	for _, name := range []string{"app~again", "app~fork"} {
		c.Quorate("repo", "fork", "app", name)
	}
	for _, name := range []string{"app", "app~again", "app~fork"} {
		c.Quorate("repo", "settings", name, "--landing")
		c.Converge(name)
	}
	return c
}

// probe is a request. Its path has REPO in place of the repository's name.
type probe struct{ name, method, path, body, protocol string }

// varying matches what differs between two clusters whatever they hold. A change of coordinator can add a position,
// and a cursor hashes the random id of every push before it.
var varying = regexp.MustCompile(`"(generation|position)":\d+|"cursor":"\d+-[0-9a-f]{16}"`)

func (p probe) send(t *testing.T, c *harness.Cluster, token, repo string) string {
	path := strings.ReplaceAll(p.path, "REPO", repo)
	request, err := http.NewRequestWithContext(t.Context(), p.method, c.URLs[0]+path, strings.NewReader(p.body))
	require.NoError(t, err)
	if token != "" {
		request.SetBasicAuth("anyone", token)
	}
	request.Header.Set("Content-Type", "application/json")
	if _, service, isGit := strings.Cut(path, ".git/git-"); isGit {
		request.Header.Set("Content-Type", "application/x-git-"+service+"-request")
	}
	request.Header.Set("Git-Protocol", p.protocol)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Less(t, response.StatusCode, http.StatusInternalServerError, "%s: %s", p.name, body)
	return response.Status + " " + varying.ReplaceAllString(string(body), "")
}

// packets frames lines. An empty one is a flush, and "--" a delimiter.
func packets(lines ...string) string {
	var text strings.Builder
	for _, line := range lines {
		if special, found := map[string]string{"": "0000", "--": "0001"}[line]; found {
			text.WriteString(special)
		} else {
			fmt.Fprintf(&text, "%04x%s", len(line)+4, line)
		}
	}
	return text.String()
}

// guesses makes requests that guess at a secret.
type guesses struct {
	secret
	work   *gittest.Repo
	probes []probe
}

var absent = gittest.Hash(git.SHA1, gittest.Blob("nobody has this"))

func (g *guesses) ids() map[string]git.ID {
	return map[string]git.ID{"commit": g.commit, "tree": g.tree, "blob": g.blob, "tag": g.tag}
}

func (g *guesses) object(id git.ID) git.Object {
	name := g.work.Git("cat-file", "-t", id.String())
	kinds := map[string]git.Kind{"commit": git.Commit, "tree": git.Tree, "blob": git.Blob, "tag": git.Tag}
	return git.Object{Kind: kinds[name], Data: g.work.Pipe(nil, "cat-file", name, id.String())}
}

// entry writes one entry of a pack.
type entry func(*pack.Writer)

func whole(object git.Object) entry {
	return func(w *pack.Writer) { w.Object(git.ID{}, object.Kind, object.Data) }
}

// copyOf is a delta that copies the first bytes of a base of that size.
func copyOf(base git.ID, size, copied int) entry {
	var delta pack.DeltaBuilder
	delta.Copy(0, copied)
	return func(w *pack.Writer) { w.Delta(git.ID{}, base, delta.Delta(size)) }
}

// push adds a push of those entries in a small pack, and another in a pack that is staged. An empty ref stands for new tags.
func (g *guesses) push(name, ref string, tips []git.ID, entries ...entry) {
	for size, padding := range map[string]string{"small": "", "staged": bulk} {
		var lines []string
		for i, tip := range tips {
			to := ref
			if ref == "" {
				to = fmt.Sprintf("refs/tags/t%d-%d", len(g.probes), i)
			}
			lines = append(lines, fmt.Sprint(zeros, " ", tip, " ", to))
		}
		lines[0] += "\x00report-status"
		data := gittest.WritePack(git.SHA1, len(entries)+1, func(w *pack.Writer) {
			for _, write := range append(slices.Clip(entries), whole(gittest.Blob(padding))) {
				write(w)
			}
		})
		g.probes = append(g.probes, probe{name + ", " + size, "POST", "/REPO.git/git-receive-pack", packets(append(lines, "")...) + string(data), ""})
	}
}

var bulk, zeros = noise(600 << 10), strings.Repeat("0", 40)

// pushLast pushes objects, of which the last is the new value.
func (g *guesses) pushLast(name, ref string, objects ...git.Object) {
	var entries []entry
	for _, object := range objects {
		entries = append(entries, whole(object))
	}
	g.push(name, ref, []git.ID{gittest.Hash(git.SHA1, objects[len(objects)-1])}, entries...)
}

func (g *guesses) addPushes() {
	main, mainTree := g.work.ID("main"), g.work.ID("main^{tree}")
	for kind, id := range g.ids() {
		object := g.object(id)
		size := len(object.Data)
		g.push("a branch at the "+kind, "refs/heads/guess", []git.ID{id})
		g.push("a landing of the "+kind, "refs/land/main", []git.ID{id})
		g.push("tags of the "+kind+" and of nothing", "", []git.ID{id, absent})
		g.push("tags of nothing and of the "+kind, "", []git.ID{absent, id})
		g.push("a delta on the "+kind, "", []git.ID{main}, copyOf(id, size, size-1))
		g.push("a delta of the wrong size on the "+kind, "", []git.ID{main}, copyOf(id, size+1, 1))
		g.push("deltas on nothing and on the "+kind, "", []git.ID{main}, copyOf(absent, 1, 1), copyOf(id, size, size))
		g.push("a delta that makes its base, the "+kind, "", []git.ID{main}, copyOf(id, size, size))
		g.push("a delta on the "+kind+" and a bad one", "", []git.ID{main}, copyOf(id, size, size-1), copyOf(main, 1, 1))
		g.push("the "+kind+" and a bad delta on it", "", []git.ID{main}, whole(object), copyOf(id, size+1, 1))
		g.pushLast("the "+kind+" as a file", "", gittest.Tree(gittest.Entry("100644 a", id)))
		g.pushLast("the "+kind+" as a folder", "", gittest.Tree(gittest.Entry("40000 a", id)))
		g.pushLast("the "+kind+" before nothing", "", gittest.Tree(gittest.Entry("100644 a", id), gittest.Entry("100644 b", absent)))
		g.pushLast("the "+kind+" as a parent", "", gittest.Commit(mainTree, 1, "child", id))
		g.pushLast("a tag of the "+kind, "", git.Object{
			Kind: git.Tag, Data: fmt.Appendf(nil, "object %s\ntype commit\ntag t\ntagger A <a@example.com> 1 +0000\n\nt\n", id),
		})
	}
	g.pushLast("the commit alone", "", g.object(g.commit))
	g.pushLast("the tree alone", "", g.object(g.tree))
	g.pushLast("two files", "", gittest.Tree(gittest.Entry("100644 a", g.modules), gittest.Entry("100644 b", g.blob)))
	g.pushLast("two files the other way round", "", gittest.Tree(gittest.Entry("100644 a", g.blob), gittest.Entry("100644 b", g.modules)))
	g.pushLast("a file as .gitmodules", "", gittest.Tree(gittest.Entry("100644 .gitmodules", g.modules)))
	g.pushLast("a landing on the commit", "refs/land/main", gittest.Commit(mainTree, 1, "child", g.commit))
	g.push("the hidden branch", "refs/heads/private/"+g.name, []git.ID{main})
	g.push("a branch named as the folder of the hidden one", "refs/heads/private", []git.ID{main})
	// A wide tree is compared with its parent's, which spares looking up what they share.
	wide := [][]byte{gittest.Entry("100644 a", g.blob)}
	for i := range 20 {
		wide = append(wide, gittest.Entry(fmt.Sprintf("100644 b%02d", i), gittest.Hash(git.SHA1, gittest.Blob(fmt.Sprint(i)))))
	}
	tree := gittest.Tree(wide...)
	g.pushLast("a wide tree on the commit", "", tree, gittest.Commit(gittest.Hash(git.SHA1, tree), 1, "wide", g.commit))
}

func (g *guesses) addFetches() {
	fetch := func(name, protocol string, lines ...string) {
		g.probes = append(g.probes, probe{name, "POST", "/REPO.git/git-upload-pack", packets(lines...), protocol})
	}
	want := "want " + g.work.ID("main").String()
	for kind, id := range g.ids() {
		for name, lines := range map[string][]string{
			"want": {"want " + id.String(), "done"}, "two wants": {"want " + id.String(), "want " + absent.String(), "done"},
			"have": {want, "have " + id.String()}, "last have": {want, "thin-pack", "have " + id.String(), "done"},
			"shallow": {want, "shallow " + id.String(), "deepen 5", "done"}, "deepen-not": {want, "deepen-not " + id.String(), "done"},
		} {
			fetch(name+" of the "+kind, "version=2", slices.Concat([]string{"command=fetch", "--"}, lines, []string{""})...)
		}
		fetch("old want of the "+kind, "", "want "+id.String(), "", "done")
		fetch("old have of the "+kind, "", want+" multi_ack_detailed", "", "have "+id.String(), "")
	}
	hidden := "refs/heads/private/" + g.name
	fetch("deepen-not of the branch", "version=2", "command=fetch", "--", want, "deepen-not "+hidden, "done", "")
	fetch("ls-refs", "version=2", "command=ls-refs", "--", "peel", "symrefs", "ref-prefix refs/heads/", "")
	for _, service := range []string{"git-upload-pack", "git-receive-pack"} {
		g.probes = append(g.probes, probe{service, "GET", "/REPO.git/info/refs?service=" + service, "", ""})
	}
}

func (g *guesses) call(line, body string) {
	method, path, _ := strings.Cut(line, " ")
	g.probes = append(g.probes, probe{line + " " + body, method, "/api/v1/repos/REPO" + path, body, ""})
}

func (g *guesses) addCalls() {
	revs := []string{"private/" + g.name}
	for _, id := range g.ids() {
		revs = append(revs, id.String())
		update := fmt.Sprintf(`"updates": [{"ref": "refs/heads/guess", "new": "%s"}]`, id)
		g.call("POST /-/refs", "{"+update+"}")
		g.call("POST /-/refs", `{"from": "source", `+update+"}")
		g.call("POST /-/refs", `{"from": "app", `+update+"}")
	}
	for _, rev := range revs {
		for _, query := range []string{"raw?path=password&rev=", "tree?rev=", "commits?rev=", "archive?rev=", "blame?path=password&rev=", "compare?base=main&head="} {
			g.call("GET /-/"+query+rev, "")
		}
		g.call("POST /-/objects", `{"objects": [{"rev": "`+rev+`"}]}`)
		g.call("POST /-/merge", `{"branch": "main", "source": "`+rev+`", "dry_run": true}`)
		g.call("POST /-/commits", `{"branch": "new", "old": "`+zeros+`", "start": "`+rev+`", "message": "m",
			"changes": [{"path": "password", "delete": true}]}`)
	}
	g.call("GET /-/refs?prefix=refs/heads/", "")
}

func TestNoAnswerConfirmsAGuessAtWhatIsHidden(t *testing.T) {
	t.Parallel()
	work := gittest.New(t, git.SHA1)
	work.Commit("public", "file", "public")
	g := &guesses{secret: newSecret(work, "right"), work: work}
	holder, other := hide(t, work, g.secret), hide(t, work, newSecret(work, "wrong"))
	g.addFetches()
	g.addCalls()
	g.addPushes()
	// What a guess brings is the repository's from then on, so this comes last.
	g.pushLast("all of the secret", "refs/heads/known", g.object(g.blob), g.object(g.modules), g.object(g.tree), g.object(g.commit))

	for repo, scope := range map[string]string{"app": "write", "app~fork": "admin", "app~again": "write"} {
		tokens := [2]string{}
		for i, c := range []*harness.Cluster{holder, other} {
			tokens[i] = tokenFor(c, scope, repo, "source")
		}
		t.Run(repo, func(t *testing.T) {
			t.Parallel()
			for _, p := range g.probes {
				answer := p.send(t, holder, tokens[0], repo)
				assert.Equal(t, p.send(t, other, tokens[1], repo), answer, p.name)
			}
			require.Contains(t, listing(work, holder.Remote(0, repo)), g.commit.String()+"\trefs/heads/known", "whoever has a commit may push it")
		})
	}
	t.Run("a repository that the caller may not read", func(t *testing.T) {
		t.Parallel()
		g := &guesses{secret: g.secret, work: work}
		g.addFetches()
		g.addCalls()
		g.push("a push", "", []git.ID{absent})
		for _, line := range []string{"GET ", "PUT ", "DELETE ", "POST /-/undelete", "GET /-/settings", "GET /-/events", "GET /-/remains"} {
			g.call(line, "{}")
		}
		g.probes = append(g.probes,
			probe{"a fork", "PUT", "/api/v1/repos/hidden-right~mine", `{"fork_of": "hidden-right"}`, ""},
			probe{"from", "POST", "/api/v1/repos/source/-/refs", fmt.Sprintf(`{"from": "hidden-right", "updates": [{"ref": "refs/x/y", "new": "%s"}]}`, absent), ""},
			probe{"a listing", "GET", "/api/v1/repos?prefix=hidden&limit=1", "", ""},
		)
		for _, tokens := range [][2]string{{}, {tokenFor(holder, "admin", "source", "hidden-right~*"), tokenFor(other, "admin", "source", "hidden-right~*")}} {
			for _, p := range g.probes {
				assert.Equal(t, p.send(t, other, tokens[1], "hidden-right"), p.send(t, holder, tokens[0], "hidden-right"), p.name)
			}
		}
	})
}

func TestOnlyAnAdminSeesSumsOverWhatIsHidden(t *testing.T) {
	t.Parallel()
	work := gittest.New(t, git.SHA1)
	work.Commit("public", "file", "public")
	s := newSecret(work, "right")
	c := hide(t, work, s)
	writer, admin := c.REST(tokenFor(c, "write", "app", "app~*", "source"), 0), c.REST(c.Token, 0)
	for name, shown := range map[string]struct{ size, digest bool }{"source": {true, true}, "app~fork": {false, true}, "app": {}} {
		repo := harness.Decode[types.Repo](writer.Call("GET repos/"+name, "").Is(http.StatusOK))
		require.Equal(t, shown.size, repo.SizeBytes != nil, name)
		require.Equal(t, shown.digest, repo.Replicas[0].Digest != "", name)
		repo = harness.Decode[types.Repo](admin.Call("GET repos/"+name, "").Is(http.StatusOK))
		require.NotNil(t, repo.SizeBytes)
		require.NotEmpty(t, repo.Replicas[0].Digest)
	}

	c.Quorate("repo", "settings", "app~fork", "--quota=1KiB")
	report := rawPush(t, c, "app~fork", s.commit.String(), gittest.Pack(git.SHA1, gittest.Blob(noise(2000))))
	require.Contains(t, report, "over quota: the repository may hold 1.0 KiB, and this push would add")

	// An admin may name a hidden commit, and a writer may bring it from a repository that shows it.
	update := fmt.Sprintf(`"updates": [{"ref": "refs/heads/private/copy", "new": "%s"}]}`, s.commit)
	admin.Call("POST repos/app/-/refs", "{"+update).Is(http.StatusOK)
	work.Git("push", c.Remote(0, "source"), s.commit.String()+":refs/heads/known")
	writer.Call("POST repos/app/-/refs", `{"from": "source", `+strings.Replace(update, "private/", "", 1)).Is(http.StatusOK)
}

func TestAForksWebhookReadsAllThatAPushSendsWhateverItsParentHas(t *testing.T) {
	t.Parallel()
	work := gittest.New(t, git.SHA1)
	work.Commit("public", "file", "public")
	g := &guesses{secret: newSecret(work, "right"), work: work}
	c := hide(t, work, g.secret)
	configure(t, c, "[webhooks]", allowLoopback, "gateway1", "gateway2")
	sent := []git.Object{g.object(g.blob), gittest.Blob("the password is wrong")}
	push := func() error {
		rawPush(t, c, "app~fork", work.ID("main").String(), gittest.Pack(git.SHA1, sent...))
		return nil
	}
	require.NoError(t, newScanner(t, c, "app~fork").during(t, push, http.StatusForbidden, func(api harness.REST) {
		for _, blob := range sent {
			api.Call("GET repos/app~fork/-/raw?rev="+gittest.Hash(git.SHA1, blob).String(), "").Is(http.StatusOK, string(blob.Data))
		}
	}))
}
