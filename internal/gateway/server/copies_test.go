package server

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

const jgit = "JGit/4.11.9.201909030838-r"

// declineCopy has the webhook decline a copy, and then agree to the first send. It returns the copy's report.
func (r *rig) declineCopy() string {
	t := r.t
	var calls atomic.Int32
	waiting, agree := make(chan struct{}), make(chan struct{})
	r.setHook(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) > 1 {
			http.Error(w, "one at a time\nask the release team", http.StatusConflict)
			return
		}
		close(waiting)
		select {
		case <-agree:
		case <-t.Context().Done():
		}
	})
	first, request := make(chan string, 1), r.request(http.MethodPost, pushPath, bytes.NewReader(pushBody(smallPack, create(trunk))))
	go func() {
		var report []byte
		if response, err := r.client.Do(request); err == nil {
			report, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
		first <- string(report)
	}()
	<-waiting
	report := r.copyOf(create(trunk))
	close(agree)
	require.Contains(t, <-first, "ok "+trunk)
	return report
}

func TestAWebhookThatDeclinesALibrarysCopySpeaksNotForTheFirstSend(t *testing.T) {
	r := newRig(t)
	r.header.Set("User-Agent", jgit)
	report := r.declineCopy()
	require.NotContains(t, report, "ng "+trunk)
	require.Regexp(t, "(?s)ask the release team.*outcome unknown: .*declined: one at a time", report)
}

func TestAWebhookThatDeclinesACopySpeaksNotForTheFirstSend(t *testing.T) {
	r := newRig(t)
	r.asGit()
	report := r.declineCopy()
	require.NotContains(t, report, "ng "+trunk)
	require.Regexp(t, "(?s)ask the release team.*outcome unknown: .*declined: one at a time", report)

	r.client.CloseIdleConnections()
	r.advertisement()
	require.Contains(t, r.push(smallPack, create("refs/heads/next")), "ng refs/heads/next pre-receive hook declined", "on its own connection a push is no copy")
}

func TestALibrarysCopyOfAPushThatAppliedIsNotPlainlyRefused(t *testing.T) {
	r := newRig(t)
	r.header.Set("User-Agent", jgit)
	require.Contains(t, r.push(smallPack, create(trunk)), "ok "+trunk)
	r.change(func(*pb.Meta, map[string][]byte) {
		r.onLocate = func() error { return router.ErrNoQuorum }
		r.answer = &router.Answer{Status: router.Refused, Err: router.ErrNoQuorum}
	})
	// A library may take a connection from its pool, or a new one.
	for _, report := range []string{r.push(smallPack, create(trunk)), r.copyOf(create(trunk))} {
		require.Regexp(t, "outcome unknown: .*no quorum", report)
		require.NotContains(t, report, "ng "+trunk)
	}
}

func TestAPossibleCopyIsRefusedAlikeWhetherAHiddenReferenceExists(t *testing.T) {
	r := newRig(t)
	r.header.Set("User-Agent", jgit)
	r.configure(&pb.Settings{HiddenFromFetch: []string{"refs/secret/"}})
	r.change(func(_ *pb.Meta, refs map[string][]byte) { refs["refs/secret/there"] = id(7) })
	for _, ref := range []string{"refs/secret/there", "refs/secret/not"} {
		r.answer = new(decided(&pb.Outcome{Verdict: pb.Verdict_DENIED, Ref: ref, Reason: "deny updating a hidden ref"}, 2))
		require.Contains(t, r.push(smallPack, create(ref)), "ng "+ref+" deny updating a hidden ref")
	}
}

func TestAPossibleCopyOutsideItsPrefixesIsPlainlyRefused(t *testing.T) {
	r := newRig(t)
	r.header.Set("User-Agent", jgit)
	r.header.Set("Quorate-Prefixes", "refs/heads/bot/")
	r.change(func(_ *pb.Meta, refs map[string][]byte) { refs["refs/tags/there"] = id(7) })
	for _, ref := range []string{"refs/tags/there", "refs/tags/not"} {
		require.Contains(t, r.push(smallPack, create(ref)), "ng "+ref+" outside the prefixes")
	}
}

func TestGitsCopyIsKnownUnderAnyUserAgent(t *testing.T) {
	r := newRig(t)
	r.header.Set("User-Agent", "ci-runner 17.0")
	r.answer = &router.Answer{Status: router.Refused, Err: router.ErrNoQuorum}
	pushAs := func(agent string) string {
		command := wire.Append(nil, fmt.Sprintf("%x %x %s\x00report-status side-band-64k agent=%s", id(0), id(1), trunk, agent))
		_, report := r.do(http.MethodPost, pushPath, slices.Concat(command, []byte(wire.FlushPacket), smallPack))
		return report
	}
	require.Regexp(t, "outcome unknown: .*no quorum", pushAs("git/2.39.5"))
	r.client.CloseIdleConnections()
	r.advertisement()
	require.Contains(t, pushAs("git/2.39.5"), "ng "+trunk+" no quorum", "on its own connection a push is no copy")
	require.Regexp(t, "outcome unknown: .*no quorum", pushAs(jgit))
}
