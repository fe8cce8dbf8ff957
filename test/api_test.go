package test

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

var zeroID = strings.Repeat("0", 40)

// apiScenario has a cluster that it shares with others, and a repository of its own with commits a and b, main at b.
type apiScenario struct {
	*testing.T
	*harness.Cluster
	work  *gittest.Repo
	admin harness.REST
	// path is the repository's, under /api/v1/.
	repo, path string
	a, b       string
}

func (s *apiScenario) as(repo string, scope auth.Scope, subject string) harness.REST {
	answer := s.admin.Call("POST tokens", fmt.Sprintf(`{"repo": %q, "scope": %q, "subject": %q}`, repo, scope, subject))
	return s.REST(harness.Decode[auth.Issued](answer.Is(http.StatusCreated)).Secret, 1)
}

// updates takes triples of reference, old and new.
func updates(triples ...string) string {
	var items []string
	for u := range slices.Chunk(triples, 3) {
		items = append(items, fmt.Sprintf(`{"ref": %q, "old": %q, "new": %q}`, u[0], u[1], u[2]))
	}
	return `{"updates": [` + strings.Join(items, ",") + `]}`
}

func TestAPI(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	for name, scenario := range map[string]func(*apiScenario){
		"key-keeps-a-refusal":                  keyKeepsARefusal,
		"key-outlives-a-wider-token":           keyOutlivesAWiderToken,
		"deleting-nothing-is-no-event":         deletingNothingIsNoEvent,
		"create-is-idempotent":                 createIsIdempotent,
		"delete-ends-a-generation":             deleteEndsAGeneration,
		"purge-is-final":                       purgeIsFinal,
		"refs-swap-all-or-none":                refsSwapAllOrNone,
		"a-repeated-key-gets-the-first-answer": repeatedKeyGetsTheFirstAnswer,
		"refs-come-in-pages":                   refsComeInPages,
		"repos-come-in-pages":                  reposComeInPages,
		"events-miss-nothing":                  eventsMissNothing,
		"settings-take-effect":                 settingsTakeEffect,
		"concurrent-rules-all-stay":            concurrentRulesAllStay,
		"webhook-secrets-stay-secret":          webhookSecretsStaySecret,
		"verify-tolerates-pushes":              verifyToleratesPushes,
		"every-endpoint-needs-its-scope":       everyEndpointNeedsItsScope,
		"access-is-managed":                    accessIsManaged,
		"mistakes-are-explained":               mistakesAreExplained,
	} {
		t.Run(name, func(t *testing.T) {
			s := &apiScenario{T: t, Cluster: c.For(t), repo: "team/" + name, path: "repos/team/" + name}
			s.work, s.admin = s.NewRepo(s.repo), s.REST(c.Token, 1)
			s.a, s.b = s.work.Commit("a", "file", "a").String(), s.work.Commit("b", "file", "b").String()
			s.work.Git("push", "origin", "main")
			scenario(s)
		})
	}
}

func createIsIdempotent(s *apiScenario) {
	fork := s.path + "~1"
	s.admin.Call("GET "+fork, "").Is(http.StatusNotFound)
	s.admin.Call("PUT "+fork, `{"default_branch": "trunk", "object_format": "sha256", "landing": true}`).Is(http.StatusCreated, "refs/heads/trunk")
	s.admin.Call("PUT "+fork, "").Is(http.StatusOK, "refs/heads/trunk", "sha256")
	s.admin.Call("GET "+fork+"/-/settings", "").Is(http.StatusOK, `"landing":true`)
	repo := harness.Decode[types.Repo](s.admin.Call("GET "+fork, "").Is(http.StatusOK))
	require.Len(s, repo.Replicas, 3)
	require.NotEmpty(s, repo.Coordinator)

	work := gittest.New(s, git.SHA256)
	work.Commit("first")
	work.Git("push", s.Remote(0, s.repo+"~1"), "main")
	s.admin.Call("GET "+fork+"/-/events", "").Is(http.StatusOK, `"old":"`+strings.Repeat("0", 64)+`"`)
}

func deleteEndsAGeneration(s *apiScenario) {
	first := s.admin.Call("GET "+s.path, "").Is(http.StatusOK)
	tag, old := first.Header.Get("ETag"), harness.Decode[types.Repo](first)
	s.admin.Call("DELETE "+s.path, "", "If-Match", "99").Is(http.StatusPreconditionFailed)
	s.admin.Call("DELETE "+s.path, "", "If-Match", "0").Is(http.StatusPreconditionFailed)
	s.admin.Call("POST "+s.path+"/-/undelete", "").Is(http.StatusConflict)
	s.admin.Call("DELETE "+s.path, "", "If-Match", tag).Is(http.StatusNoContent)
	for _, line := range []string{"GET %s", "DELETE %s", "GET %s/-/refs", "GET %s/-/events", "GET %s/-/settings", "PATCH %s/-/settings"} {
		s.admin.Call(fmt.Sprintf(line, s.path), "").Is(http.StatusNotFound)
	}

	s.admin.Call("PUT "+s.path, "").Is(http.StatusConflict, "purge")
	s.admin.Call("POST "+s.path+"/-/purge", "").Is(http.StatusNoContent)
	s.admin.Call("PUT "+s.path, "").Is(http.StatusCreated)
	s.admin.Call("GET "+s.path+"/-/refs", "").Is(http.StatusOK, `"refs":[]`)
	s.admin.Call("GET "+s.path+"/-/events?after=0", "").Is(http.StatusOK, `"events":[]`)
	s.admin.Call(fmt.Sprintf("GET %s/-/events?after=%d", s.path, old.Position), "").Is(http.StatusGone)
	s.admin.Call(fmt.Sprintf("GET %s/-/events?generation=%d", s.path, old.Generation), "").Is(http.StatusGone)
	s.admin.Call("DELETE "+s.path, "", "If-Match", tag).Is(http.StatusPreconditionFailed)
	s.admin.Call("PATCH "+s.path+"/-/settings", `{"blocked": true}`, "If-Match", tag).Is(http.StatusPreconditionFailed)
	s.admin.Call("POST "+s.path+"/-/refs", updates("refs/heads/main", zeroID, s.b)).Is(http.StatusUnprocessableEntity)
}

func purgeIsFinal(s *apiScenario) {
	s.admin.Call("POST "+s.path+"/-/prune", "").Is(http.StatusNoContent)
	s.admin.Call("DELETE "+s.path, "").Is(http.StatusNoContent)
	s.admin.Call("POST "+s.path+"/-/undelete", "").Is(http.StatusNoContent)
	s.admin.Call("GET "+s.path+"/-/refs", "").Is(http.StatusOK, s.b)
	s.admin.Call("POST "+s.path+"/-/purge", "").Is(http.StatusNoContent)
	s.admin.Call("POST "+s.path+"/-/undelete", "").Is(http.StatusNotFound)
}

func refsSwapAllOrNone(s *apiScenario) {
	post := "POST " + s.path + "/-/refs"
	lost := s.admin.Call(post, updates("refs/heads/new", zeroID, s.a, "refs/heads/main", s.a, s.a, "refs/heads/gone", s.a, zeroID)).Is(http.StatusConflict)
	require.ElementsMatch(s, []types.Ref{{Ref: "refs/heads/main", ID: s.b}, {Ref: "refs/heads/gone", ID: zeroID}}, harness.Decode[types.Error](lost).Refs)
	s.admin.Call(post, updates("refs/heads/main/sub", zeroID, s.a)).Is(http.StatusConflict)
	s.admin.Call(post, updates("refs/heads/new", zeroID, strings.Repeat("1", 40))).Is(http.StatusUnprocessableEntity)
	require.Equal(s, s.b+"\trefs/heads/main", s.work.Git("ls-remote", "--heads", "origin"))

	s.admin.Call(post, updates("refs/heads/new", "", s.b, "refs/heads/main", s.b, s.a)).Is(http.StatusOK)
	s.as(s.repo, auth.Write, "ada").Call(post, updates("refs/heads/new", s.b, zeroID)).Is(http.StatusOK)
	require.Equal(s, s.a+"\trefs/heads/main", s.work.Git("ls-remote", "--heads", "origin"))
}

func keyKeepsARefusal(s *apiScenario) {
	post, back := "POST "+s.path+"/-/refs", updates("refs/heads/main", s.b, s.a)
	s.admin.Call("PATCH "+s.path+"/-/settings", `{"read_only": true}`).Is(http.StatusOK)
	denied := s.admin.Call(post, back, "Idempotency-Key", "k").Is(http.StatusForbidden)
	s.admin.Call("PATCH "+s.path+"/-/settings", `{"read_only": false}`).Is(http.StatusOK)
	s.admin.Call(post, back, "Idempotency-Key", "k").Is(http.StatusForbidden, denied.Body)
	s.admin.Call(post, back, "Idempotency-Key", "another").Is(http.StatusOK)
}

func keyOutlivesAWiderToken(s *apiScenario) {
	post := "POST " + s.path + "/-/refs"
	for _, ref := range []string{"refs/heads/new", "refs/only-an-admin-makes-this"} {
		first := s.as("*", auth.Admin, "ada").Call(post, updates(ref, zeroID, s.a), "Idempotency-Key", ref).Is(http.StatusOK)
		s.as(s.repo, auth.Write, "ada").Call(post, updates(ref, zeroID, s.a), "Idempotency-Key", ref).Is(http.StatusOK, first.Body)
	}
}

func deletingNothingIsNoEvent(s *apiScenario) {
	s.admin.Call("POST "+s.path+"/-/refs", updates("refs/heads/never", zeroID, zeroID)).Is(http.StatusOK)
	s.admin.Call("POST "+s.path+"/-/refs", updates("refs/heads/never", zeroID, zeroID, "refs/heads/new", zeroID, s.a)).Is(http.StatusOK)
	events := s.admin.Call("GET "+s.path+"/-/events", "").Is(http.StatusOK, "refs/heads/new")
	require.NotContains(s, events.Body, "refs/heads/never")
}

func repeatedKeyGetsTheFirstAnswer(s *apiScenario) {
	post, back, forth := "POST "+s.path+"/-/refs", updates("refs/heads/main", s.b, s.a), updates("refs/heads/main", s.a, s.b)
	lost := s.admin.Call(post, forth, "Idempotency-Key", "loser").Is(http.StatusConflict)
	won := s.admin.Call(post, back, "Idempotency-Key", "winner").Is(http.StatusOK)

	other := s.REST(s.Token, 0)
	other.Call(post, back, "Idempotency-Key", "winner").Is(http.StatusOK, won.Body)
	other.Call(post, forth, "Idempotency-Key", "loser").Is(http.StatusConflict, lost.Body)
	s.as(s.repo, auth.Write, "ada").Call(post, forth, "Idempotency-Key", "loser").Is(http.StatusOK)
	other.Call(post, back, "Idempotency-Key", "winner").Is(http.StatusOK, won.Body)
	s.admin.Call("GET "+s.path+"/-/refs", "").Is(http.StatusOK, s.b)
}

func refsComeInPages(s *apiScenario) {
	s.work.Git("tag", "--annotate", "--message=v1", "v1")
	s.work.Git("push", "origin", "v1", "main:refs/heads/a", "main:refs/heads/b", "main:refs/heads/c")
	var names []string
	for after, more := "", true; more; more = after != "" {
		page := harness.Decode[types.RefPage](s.admin.Call("GET "+s.path+"/-/refs?prefix=refs/heads/&limit=2&after="+after, "").Is(http.StatusOK))
		require.Len(s, page.Refs, 2)
		names, after = append(names, page.Refs[0].Ref, page.Refs[1].Ref), page.Next
	}
	require.Equal(s, []string{"refs/heads/a", "refs/heads/b", "refs/heads/c", "refs/heads/main"}, names)
	s.admin.Call("GET "+s.path+"/-/refs?prefix=refs/tags/", "").Is(http.StatusOK, `"peeled":"`+s.b)

	// Git's names need not be UTF-8.
	s.work.Git("push", "origin", "main:refs/latin/\xe8", "main:refs/latin/\xe9")
	next := harness.Decode[types.RefPage](s.admin.Call("GET "+s.path+"/-/refs?prefix=refs/latin/&limit=1", "")).Next
	require.Len(s, harness.Decode[types.RefPage](s.admin.Call("GET "+s.path+"/-/refs?prefix=refs/latin/&after="+next, "")).Refs, 1)
}

func reposComeInPages(s *apiScenario) {
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		s.admin.Call("PUT repos/paged/"+name, "").Is(http.StatusCreated)
	}
	s.admin.Call("DELETE repos/paged/b", "").Is(http.StatusNoContent)
	reader := s.as("paged/*", auth.Read, "ada")
	var names []string
	for after, more := "", true; more; more = after != "" {
		page := harness.Decode[types.RepoPage](reader.Call("GET repos?limit=2&after="+after, "").Is(http.StatusOK))
		require.LessOrEqual(s, len(page.Repos), 2)
		for _, repo := range page.Repos {
			names = append(names, repo.Name)
		}
		after = page.Next
	}
	require.Equal(s, []string{"paged/a", "paged/c", "paged/d", "paged/e"}, names)
	reader.Call("GET repos?deleted=true", "").Is(http.StatusOK, "paged/b")
	reader.Call("GET repos?prefix=team/", "").Is(http.StatusForbidden)
}

func eventsMissNothing(s *apiScenario) {
	want := []string{"refs/heads/main"}
	var writers sync.WaitGroup
	for i := range 40 {
		ref := fmt.Sprint("refs/heads/b", i)
		want = append(want, ref)
		writers.Go(func() {
			_, err := s.API.UpdateRefs(s.Context(), s.repo, "", types.Update{Ref: ref, New: &s.a})
			assert.NoError(s, err)
		})
	}
	writers.Wait()
	s.admin.Call("PATCH "+s.path+"/-/settings", `{"landing": true}`).Is(http.StatusOK)

	// This reader resumes from the last event that it saw.
	var got []string
	for after, more := uint64(0), true; more; {
		page := harness.Decode[types.EventPage](s.admin.Call(fmt.Sprintf("GET %s/-/events?limit=1&after=%d", s.path, after), "").Is(http.StatusOK))
		for _, event := range page.Events {
			require.Equal(s, "admin", event.Pusher)
			got, after = append(got, event.Updates[0].Ref), event.Position
		}
		more = len(page.Events) > 0
	}
	require.ElementsMatch(s, want, got)
	s.admin.Call("GET "+s.path+"/-/events?all=true", "").Is(http.StatusOK, `"op":"create"`, `"op":"configure"`)
	s.admin.Call("GET "+s.path+"/-/events?after=9999", "").Is(http.StatusGone)
}

func settingsTakeEffect(s *apiScenario) {
	patch, post, ada := "PATCH "+s.path+"/-/settings", "POST "+s.path+"/-/refs", s.as(s.repo, auth.Write, "ada")
	s.admin.Call(patch, `{"hidden": ["refs/pull/"], "default_branch": "trunk"}`).Is(http.StatusOK, "trunk")
	require.Equal(s, "refs/heads/main", s.Show(s.repo).Head)
	ada.Call(post, updates("refs/heads/trunk", zeroID, s.a)).Is(http.StatusOK)
	require.Equal(s, "refs/heads/trunk", s.Show(s.repo).Head)
	ada.Call(post, updates("refs/pull/1/head", zeroID, s.a)).Is(http.StatusForbidden)
	s.admin.Call(post, updates("refs/pull/1/head", zeroID, s.a)).Is(http.StatusOK)

	s.admin.Call("PUT "+s.path+"/-/protections", `{"pattern": "refs/heads/m*", "no_force": true}`).Is(http.StatusOK, "refs/pull/", "trunk")
	ada.Call(post, updates("refs/heads/main", s.b, s.a)).Is(http.StatusForbidden)
	s.admin.Call("DELETE "+s.path+"/-/protections?pattern=refs/heads/m*", "").Is(http.StatusOK)
	s.admin.Call("DELETE "+s.path+"/-/protections?pattern=refs/heads/m*", "").Is(http.StatusNotFound)
	ada.Call(post, updates("refs/heads/main", s.b, s.a)).Is(http.StatusOK)

	s.admin.Call(patch, `{"blocked": true}`).Is(http.StatusOK)
	ada.Call("GET "+s.path+"/-/refs", "").Is(http.StatusForbidden)
	ada.Call("GET "+s.path+"/-/events", "").Is(http.StatusForbidden)
	s.admin.Call(patch, `{"blocked": false, "read_only": true}`).Is(http.StatusOK)
	ada.Call("GET "+s.path+"/-/refs", "").Is(http.StatusOK)
	ada.Call(post, updates("refs/heads/main", s.a, s.b)).Is(http.StatusForbidden)
}

func concurrentRulesAllStay(s *apiScenario) {
	var admins sync.WaitGroup
	for i := range 10 {
		admins.Go(func() {
			_, err := s.API.Protect(s.Context(), s.repo, types.Protection{Pattern: fmt.Sprint("refs/heads/", i), NoDelete: true})
			assert.NoError(s, err)
		})
	}
	admins.Wait()
	require.Len(s, *harness.Decode[types.Settings](s.admin.Call("GET "+s.path+"/-/settings", "")).Protections, 10)
}

func webhookSecretsStaySecret(s *apiScenario) {
	receiver := httptest.NewServer(http.NotFoundHandler())
	defer receiver.Close()
	patch := "PATCH " + s.path + "/-/settings"
	for _, answer := range []harness.Answer{
		s.admin.Call(patch, `{"pre_receive": {"url": "`+receiver.URL+`", "secret": "hunter2"}}`),
		s.admin.Call(patch, s.admin.Call("GET "+s.path+"/-/settings", "").Body),
		s.admin.Call("GET "+s.path+"/-/events?all=true", ""),
		s.admin.Call("GET "+s.path, ""),
	} {
		require.NotContains(s, answer.Is(http.StatusOK).Body, "hunter2")
	}
	s.admin.Call(patch, `{"pre_receive": {"url": "`+receiver.URL+`/other"}}`).Is(http.StatusBadRequest, "needs a secret")
	require.NotContains(s, s.admin.Call(patch, `{"pre_receive": {"url": ""}}`).Is(http.StatusOK).Body, receiver.URL)
}

func verifyToleratesPushes(s *apiScenario) {
	var pusher sync.WaitGroup
	var stop atomic.Bool
	defer pusher.Wait()
	defer stop.Store(true)
	pusher.Go(func() {
		for i := 0; !stop.Load(); i++ {
			_, err := s.API.UpdateRefs(s.Context(), s.repo, "", types.Update{Ref: fmt.Sprint("refs/heads/b", i), New: &s.a})
			assert.NoError(s, err)
		}
	})
	for range 5 {
		s.admin.Call("POST "+s.path+"/-/verify", "").Is(http.StatusOK, `"ok":true`)
	}
}

func everyEndpointNeedsItsScope(s *apiScenario) {
	spec, err := harness.Specification()
	require.NoError(s, err)
	outsider := s.as("other/*", auth.Admin, "eve")
	lesser := map[any]harness.REST{"read": outsider, "write": s.as("*", auth.Read, "eve"), "create": s.as("*", auth.Write, "eve")}
	lesser["admin"] = s.as("*", auth.Create, "eve")
	lesser["status"] = lesser["admin"]
	for _, other := range []harness.REST{outsider, lesser["create"], lesser["admin"]} { // Its rule is not a scope alone.
		other.Call("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, lesser["write"].Token)).Is(http.StatusForbidden)
	}
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			line := method + " " + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path[1:], s.repo)
			if !strings.HasPrefix(path, "/repos/") {
				line = strings.ReplaceAll(line, s.repo, "absent")
			}
			s.REST("", 0).Call(line, "").Is(http.StatusUnauthorized)
			if scope, ok := operation.Extensions["x-scope"]; ok {
				outsider.Call(line, "").Is(http.StatusForbidden)
				lesser[scope].Call(line, "").Is(http.StatusForbidden)
			}
		}
	}
}

func accessIsManaged(s *apiScenario) {
	lead := s.as("team/*", auth.Admin, "lead")
	lead.Call("GET tokens/self", "").Is(http.StatusOK, `"subject":"lead"`)
	lead.Call("POST tokens", `{"repo": "*", "scope": "read"}`).Is(http.StatusForbidden)
	lead.Call("POST tokens", `{"repo": "team/a", "scope": "read", "ttl": "48h"}`).Is(http.StatusForbidden, "outlive")
	s.admin.Call("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, lead.Token)).Is(http.StatusNoContent)
	lead.Call("GET tokens/self", "").Is(http.StatusUnauthorized, "revoked")

	key := harness.Decode[auth.Issued](s.admin.Call("POST signing-keys", "").Is(http.StatusCreated)).Key
	s.admin.Call("GET signing-keys", "").Is(http.StatusOK, key)
	s.admin.Call("DELETE signing-keys?id="+key, "").Is(http.StatusNoContent)

	for range 3 {
		public, _, err := ed25519.GenerateKey(nil)
		require.NoError(s, err)
		sshKey, err := ssh.NewPublicKey(public)
		require.NoError(s, err)
		s.admin.Call("POST ssh-keys", fmt.Sprintf(`{"public_key": %q, "subject": "ada", "repo": "*", "scope": "read"}`, ssh.MarshalAuthorizedKey(sshKey))).Is(http.StatusCreated)
	}
	page := harness.Decode[types.SSHKeyPage](s.admin.Call("GET ssh-keys?limit=2", "").Is(http.StatusOK))
	rest := harness.Decode[types.SSHKeyPage](s.admin.Call("GET ssh-keys?after="+url.QueryEscape(page.Next), "").Is(http.StatusOK))
	require.Equal(s, []int{2, 1}, []int{len(page.Keys), len(rest.Keys)})
	s.admin.Call("DELETE ssh-keys?fingerprint="+url.QueryEscape(page.Next), "").Is(http.StatusNoContent)
}

func mistakesAreExplained(s *apiScenario) {
	post, patch := "POST "+s.path+"/-/refs", "PATCH "+s.path+"/-/settings"
	for _, c := range []struct{ line, body, want string }{
		{"PUT repos/a/../b", "", "invalid repository name"},
		{"PUT repos/a%2F..%2Fb", "", "invalid repository name"},
		{"PUT repos/a.git", "", "end in .git"},
		{"PUT repos/a", `{"default_brunch": "main"}`, "unknown field"},
		{"PUT repos/a", `{"landing": "yes"}`, "landing cannot be a JSON string"},
		{"PUT repos/a", `{"object_format": "md5"}`, "object_format"},
		{"PUT repos/a", `{"default_branch": "a..b"}`, "default_branch"},
		{"PUT repos/a", `{} {}`, "text after"},
		{post, `{}`, "at least one"},
		{post, `{"updates": [{"ref": "refs/heads/main", "old": "` + s.b + `"}]}`, "new is missing"},
		{post, updates("main", s.b, s.a), "full name"},
		{post, updates("refs/heads/main", s.b, s.a[:8]), "full object ids"},
		{post, updates("refs/heads/main", s.b, strings.Repeat("1", 64)), "format"},
		{post, updates("refs/heads/x", "", s.a, "refs/heads/x", "", s.b), "refs/heads/x"},
		{patch, `{"hidden": ["pull"]}`, "hidden[0]"},
		{patch, `{"protections": [{"pattern": "main", "no_force": true}]}`, "full name"},
		{patch, `{"protections": [{"pattern": "refs/heads/main"}]}`, "restricts nothing"},
		{patch, `{"pre_receive": {"url": "hooks", "secret": "s"}}`, "http://"},
		{"GET " + s.path + "/-/events?after=-1", "", "whole number"},
		{"GET repos?limit=0", "", "limit"},
		{"POST tokens", `{"repo": "*", "scope": "read", "ttl": "1 day"}`, "ttl"},
	} {
		s.admin.Call(c.line, c.body).Is(http.StatusBadRequest, c.want)
	}
	s.admin.Call("POST "+s.path, "").Is(http.StatusMethodNotAllowed, "DELETE, GET, HEAD, PUT")
	s.admin.Call("GET "+s.path+"/-/nothing", "").Is(http.StatusNotFound)
	s.admin.Call("GET openapi.yaml", "").Is(http.StatusOK)
	_, err := s.API.Show(s.Context(), "a")
	require.Equal(s, http.StatusNotFound, client.Status(err))
}
