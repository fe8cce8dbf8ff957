package server

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/githttp"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
)

const trunk = "refs/heads/main"

func TestAPushAfterItsAdvertisementAsksTheClusterOnlyToVote(t *testing.T) {
	r := newRig(t)
	r.advertisement()
	require.Contains(t, r.push(smallPack, create(trunk)), "ok refs/heads/main\n")
	require.Equal(t, 1, r.locates)
	require.True(t, protocol.DescribesPack(r.pushes[0].Pack, smallPack))
	r.requireNothingHeld()
}

func TestALoserIsToldTheWinnerAndItsPackGoesNowhere(t *testing.T) {
	r := newRig(t)
	r.set(trunk, id(0xab))
	r.set("refs/heads/taken", id(0xab))
	report := r.push(packOf(1, 1<<20), create("refs/heads/other"), &pb.Update{Ref: trunk, Old: id(2), New: id(3)},
		create("refs/heads/taken"), &pb.Update{Ref: "refs/heads/gone", Old: id(2), New: id(3)})
	for ref, how := range map[string]string{
		trunk:              "is at " + strings.Repeat("ab", 20) + " but expected " + strings.Repeat("02", 20),
		"refs/heads/taken": "reference already exists",
		"refs/heads/gone":  "reference is missing but expected " + strings.Repeat("02", 20),
	} {
		require.Contains(t, report, "ng "+ref+" cannot lock ref '"+ref+"': "+how+" (stale info)\n")
	}
	require.Contains(t, report, "ng refs/heads/other atomic push failed\n")
	require.Empty(t, r.pushes)
	require.Empty(t, r.staged)
	require.Zero(t, r.uploads)
	require.Contains(t, r.push(packOf(1, 1<<20), create("refs/heads/other")), "ok ")
	require.Equal(t, 1, r.uploads)
	r.requireNothingHeld()
}

func TestEachFurtherLoserAsksTheClusterOnlyHowFarItIs(t *testing.T) {
	r := newRig(t)
	r.set(trunk, id(1))
	require.Contains(t, r.push(smallPack, &pb.Update{Ref: trunk, Old: id(1), New: id(2)}), "ok ")
	lose := func(to byte) {
		require.Contains(t, r.push(smallPack, &pb.Update{Ref: trunk, Old: id(1), New: id(to)}), "(stale info)")
	}
	lose(3)
	locates, reads := r.locates, r.reads
	lose(4)
	require.Equal(t, []int{locates + 1, reads}, []int{r.locates, r.reads})
}

func TestALoserIsToldHowToLandWhereItMay(t *testing.T) {
	r := newRig(t)
	lose := func(ref string) string {
		r.set(ref, id(0xab))
		return r.push(smallPack, &pb.Update{Ref: ref, Old: id(2), New: id(3)})
	}
	require.NotContains(t, lose(trunk), "hint")
	r.configure(&pb.Settings{Landing: true})
	require.Contains(t, lose(trunk), "git push origin HEAD:refs/land/main\n")
	require.Contains(t, lose("refs/heads/$(x)"), "git push origin 'HEAD:refs/land/$(x)'\n")
	require.NotContains(t, lose("refs/tags/v1"), "hint")
}

func TestAnOldViewNeverRejectsAPush(t *testing.T) {
	r := newRig(t)
	r.configure(&pb.Settings{ReadOnly: true})
	r.advertisement()
	r.configure(&pb.Settings{})
	require.Contains(t, r.push(smallPack, create(trunk)), "ok ")
	r.set(trunk, id(2))
	require.Contains(t, r.push(smallPack, &pb.Update{Ref: trunk, Old: id(2), New: id(3)}), "ok ")
	r.advertisement()
	r.change(func(meta *pb.Meta, _ map[string][]byte) { meta.Generation++ })
	require.Contains(t, r.push(smallPack, create("refs/heads/other")), "ok ")
}

func (r *rig) setHook(handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	r.t.Cleanup(server.Close)
	r.configure(&pb.Settings{PreReceive: &pb.Webhook{Url: server.URL}})
}

func TestAWebhookSetSinceTheAdvertisementIsAskedOnce(t *testing.T) {
	r := newRig(t)
	r.advertisement()
	type proposal struct{ Ref, Old, New string }
	type question struct{ Updates []proposal }
	var asked []question
	r.setHook(func(w http.ResponseWriter, request *http.Request) {
		asked = append(asked, question{})
		_ = json.NewDecoder(request.Body).Decode(&asked[len(asked)-1])
		r.change(func(meta *pb.Meta, _ map[string][]byte) { meta.Settings.Landing = true })
		fmt.Fprint(w, "welcome")
	})
	report := r.push(smallPack, create(trunk))
	require.Contains(t, report, "\x02welcome\n")
	require.Contains(t, report, "ok ")
	require.Len(t, asked, 1)
	require.Equal(t, []proposal{{trunk, strings.Repeat("00", 20), strings.Repeat("01", 20)}}, asked[0].Updates)
}

func TestAWebhookThatDoesNotAgreeStopsThePush(t *testing.T) {
	for status, reason := range map[int]string{403: "pre-receive hook declined: [2Jfrozen", 500: "pre-receive webhook did not answer"} {
		r := newRig(t)
		r.setHook(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "\x1b[2Jfrozen\nask the release team", status)
		})
		report := r.push(smallPack, create(trunk))
		require.Contains(t, report, "ng refs/heads/main "+reason)
		require.NotContains(t, report, "\x1b")
		require.Empty(t, r.pushes)
	}
}

func impatient(cfg *config.Gateway) { cfg.Limits.IdleTime.Duration = time.Second }

func TestAWaitingPusherHearsFromTheGatewayAndIsNotIdle(t *testing.T) {
	eachHTTP(t, impatient, waitForKeepAlive)
}

func waitForKeepAlive(t *testing.T, r *rig) {
	heard := make(chan struct{})
	r.setHook(func(http.ResponseWriter, *http.Request) { <-heard })
	response, err := r.client.Do(r.request(http.MethodPost, pushPath, bytes.NewReader(pushBody(smallPack, create(trunk)))))
	close(heard)
	require.NoError(t, err)
	defer response.Body.Close()
	report, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, "(?s)Checking and replicating.*ok refs/heads/main", string(report))
}

func TestHiddenAndUnaskedReferencesAreNeitherShownNorWritten(t *testing.T) {
	r := newRig(t)
	for _, ref := range []string{trunk, "refs/heads/bot/1", "refs/heads/other", "refs/pull/1/head"} {
		r.set(ref, id(1))
	}
	r.configure(&pb.Settings{Hidden: []string{"refs/pull/"}})
	require.NotContains(t, r.advertisement(), "refs/pull")
	require.Contains(t, r.push(smallPack, create("refs/pull/2/head")), "deny updating a hidden ref")
	byAPI := &pb.Push{Op: pb.Op_OP_UPDATE, Updates: []*pb.Update{create("refs/pull/2/head")}}
	require.Equal(t, pb.Verdict_ACCEPTED, r.gateway.Write(t.Context(), "r", byAPI, nil).Outcome.Verdict)

	r.header.Set(githttp.PrefixesHeader, "refs/heads/bot/, refs/pull/")
	require.Equal(t, []string{"refs/heads/bot/1", trunk}, regexp.MustCompile(`refs/[a-z0-9/]+`).FindAllString(r.advertisement(), -1))
	require.Contains(t, r.push(nil, &pb.Update{Ref: "refs/heads/other"}), "ng refs/heads/other outside the prefixes")
	require.Contains(t, r.push(smallPack, create("refs/heads/bot/2")), "ok ")
}

func TestPushesThatNoRepositoryWouldTake(t *testing.T) {
	r := newRig(t, func(cfg *config.Gateway) {
		cfg.Limits.MaxUpdates, cfg.Limits.MaxRefNameBytes, cfg.Limits.MaxPackBytes = 2, 40, 1<<20
	})
	for reason, updates := range map[string][]*pb.Update{
		"a..b funny refname":        {create(trunk), create("refs/heads/a..b")},
		"refs/x funny refname":      {create("refs/x")},
		"multiple updates":          {create(trunk), create(trunk)},
		"limits.max_updates":        {create("refs/heads/a"), create("refs/heads/b"), create("refs/heads/c")},
		"limits.max_ref_name_bytes": {create("refs/heads/" + strings.Repeat("x", 30))},
		"never stored":              {create("refs/land/main"), create("refs/heads/a")},
		"mismatched object format":  {{Ref: trunk, Old: make([]byte, 32), New: bytes.Repeat([]byte{1}, 32)}},
	} {
		require.Contains(t, r.push(smallPack, updates...), reason)
	}
	for reason, pack := range map[string][]byte{
		"has no pack": nil, "checksum": packOf(0, 0)[:31], "limits.max_pack_bytes": packOf(1, 3<<20),
	} {
		require.Regexp(t, "ng refs/heads/main .*"+reason, r.push(pack, create(trunk)))
	}
	require.Empty(t, r.pushes)
	r.requireNothingHeld()
}

func TestAPackTravelsByItsSize(t *testing.T) {
	const overhead = 32
	for _, memory := range []config.Size{1 << 30, 1 << 20} { // With little memory, even the inline pack is spooled first.
		r := newRig(t, func(cfg *config.Gateway) { cfg.Limits.RequestMemoryBytes = memory })
		inline, staged := packOf(1, protocol.MaxInlinePackBytes-overhead), packOf(1, protocol.MaxInlinePackBytes-overhead+1)
		for i, pack := range [][]byte{packOf(0, 0), inline, staged} {
			require.Contains(t, r.push(pack, create(fmt.Sprint("refs/heads/", i))), "ok ")
		}
		require.Nil(t, r.pushes[0].Pack)
		require.True(t, protocol.IsInline(r.pushes[1].Pack) && protocol.DescribesPack(r.pushes[1].Pack, inline))
		require.True(t, r.pushes[2].Pack.Staged && protocol.DescribesPack(r.pushes[2].Pack, staged))
		require.Equal(t, [][]byte{staged}, r.staged)
		r.requireNothingHeld()
	}
}

func TestAProbeAndAGzipBodyAreUnderstood(t *testing.T) {
	r := newRig(t)
	require.Empty(t, r.push(nil))
	var body bytes.Buffer
	w := gzip.NewWriter(&body)
	_, _ = w.Write(pushBody(smallPack, create(trunk)))
	require.NoError(t, w.Close())
	r.header.Set("Content-Encoding", "gzip")
	_, report := r.do(http.MethodPost, pushPath, body.Bytes())
	require.Contains(t, report, "ok ")
}

func TestRefusedAndUnknownAreToldApart(t *testing.T) {
	r := newRig(t)
	r.answer = &router.Answer{Status: router.Refused, Err: fmt.Errorf("%w: sorry", router.ErrNoQuorum)}
	require.Contains(t, r.push(smallPack, create(trunk)), "ng refs/heads/main no quorum: sorry (request ")
	r.answer = &router.Answer{Status: router.Unknown, Err: router.ErrNoQuorum}
	require.Regexp(t, "^....\x03outcome unknown.*push again.*\n$", r.push(smallPack, create(trunk)))

	work := gittest.New(t, git.SHA1)
	work.Commit("one")
	_, err := work.Try(nil, "push", r.gitURL(), "main")
	require.ErrorContains(t, err, "remote: outcome unknown")
	require.NotContains(t, err.Error(), "rejected")
}

func TestATokenOpensOnlyItsScope(t *testing.T) {
	r := newRig(t)
	admin, err := r.gateway.Access.Verify(r.token)
	require.NoError(t, err)
	reader, err := r.gateway.Access.Issue(admin, auth.Grant{Subject: "ci", Repo: "r", Scope: auth.Read}, 0)
	require.NoError(t, err)
	for _, c := range []struct {
		token, method, path string
		status              int
	}{
		{"", "GET", "/r.git/info/refs?service=git-upload-pack", 401},
		{"", "GET", "/anything", 401},
		{reader.Secret, "GET", "/r.git/info/refs?service=git-upload-pack", 200},
		{reader.Secret, "GET", "/s.git/info/refs?service=git-upload-pack", 403},
		{reader.Secret, "GET", openingPath, 403},
		{reader.Secret, "POST", pushPath, 403},
		{reader.Secret, "GET", "/s/../r.git/info/refs?service=git-upload-pack", 404},
	} {
		r.token = c.token
		status, _ := r.do(c.method, c.path, nil)
		require.Equal(t, c.status, status, c.path)
	}
}

// stall starts a push that sends part of its pack, and returns how to cut it off.
func (r *rig) stall(repo string, size int) (cut func()) {
	body, sender := io.Pipe()
	go func() { _, _ = sender.Write(pushBody(packOf(1, size)[:size], create(trunk))) }()
	request := r.request(http.MethodPost, "/"+repo+"/git-receive-pack", body)
	go func() {
		if response, err := r.client.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	return func() { sender.CloseWithError(io.ErrClosedPipe) }
}

func TestStalledPushersFillOnlyTheirRepositorysShareAndLeaveNothing(t *testing.T) {
	const memory = 4 << 20
	r := newRig(t, func(cfg *config.Gateway) { cfg.Limits.RequestMemoryBytes = memory })
	var cuts []func()
	for range 100 {
		cuts = append(cuts, r.stall("storm", 100<<10))
	}
	// The last pushers may be refused while this question holds their room, so another follows each answer.
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		status, text := r.do(http.MethodGet, "/storm/info/refs?service=git-receive-pack", nil)
		if status == http.StatusServiceUnavailable {
			require.Contains(t, text, "try again")
			break
		}
		require.Less(t, time.Since(began), time.Minute, "the repository was never told to try again")
		cuts = append(cuts, r.stall("storm", 100<<10))
	}
	require.Contains(t, r.push(smallPack, create(trunk)), "ok ")
	for _, cut := range cuts {
		cut()
	}
	r.requireNothingHeld()
	require.Len(t, r.pushes, 1)
}

func TestASilentPusherIsDropped(t *testing.T) {
	eachHTTP(t, impatient, func(t *testing.T, r *rig) {
		defer r.stall("r", 1<<20)()
		require.Eventually(t, func() bool { return r.gateway.spool.Used() > 0 }, time.Minute, time.Millisecond)
		r.requireNothingHeld()
	})
}

func TestAPackThatAMoveLeavesBehindIsStagedAgain(t *testing.T) {
	refused, unknown := &router.Answer{Status: router.Refused, Err: router.ErrNoQuorum}, &router.Answer{Status: router.Unknown, Err: router.ErrNoQuorum}
	for name, scenario := range map[string]struct {
		moves   bool
		staging error
		answer  *router.Answer
		report  string
		stages  int
	}{
		"while it is sent":             {true, streams.ErrUnavailable, nil, "ok ", 2},
		"before the vote":              {true, nil, refused, "ok ", 2},
		"but not if it may apply":      {true, nil, unknown, "outcome unknown", 1},
		"and not if nothing has moved": {false, nil, refused, "no quorum", 1},
	} {
		t.Run(name, func(t *testing.T) {
			r, large := newRig(t), packOf(1, protocol.MaxInlinePackBytes)
			r.onStage = func(group *pb.Config) error {
				if r.answer = nil; group.Version > 1 {
					return nil
				}
				if r.answer = scenario.answer; scenario.moves {
					r.gateway.Map.Learn(&pb.Config{Version: 2})
				}
				return scenario.staging
			}
			require.Contains(t, r.push(large, create(trunk)), scenario.report)
			require.Equal(t, slices.Repeat([][]byte{large}, scenario.stages), r.staged)
			r.requireNothingHeld()
		})
	}
}
