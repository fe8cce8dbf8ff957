package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/dev/knownissue"
)

func TestAWebhookThatDeclinesACopySpeaksNotForTheFirstSend(t *testing.T) {
	r := newRig(t)
	r.asGit()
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
	require.NotContains(t, report, "ng "+trunk)
	require.Regexp(t, "(?s)ask the release team.*outcome unknown: .*declined: one at a time", report)

	r.client.CloseIdleConnections()
	r.advertisement()
	require.Contains(t, r.push(smallPack, create("refs/heads/next")), "ng refs/heads/next pre-receive hook declined", "on its own connection a push is no copy")
}

func TestALibrarysCopyOfAPushThatAppliedIsNotPlainlyRefused(t *testing.T) {
	r := newRig(t)
	r.header.Set("User-Agent", "JGit/4.11.9.201909030838-r")
	require.Contains(t, r.push(smallPack, create(trunk)), "ok "+trunk)
	r.change(func(*pb.Meta, map[string][]byte) {
		r.onLocate = func() error { return router.ErrNoQuorum }
		r.answer = &router.Answer{Status: router.Refused, Err: router.ErrNoQuorum}
	})
	// A library may take a connection from its pool, or a new one.
	for _, report := range []string{r.push(smallPack, create(trunk)), r.copyOf(create(trunk))} {
		knownissue.Expect(t, "refused-copy-from-library", "ng "+trunk+" no quorum", unless(report, "outcome unknown"))
	}
}

func TestAPrunedLandingFarBackInHistoryIsNotRefusedForTheQuota(t *testing.T) {
	r := newRig(t)
	r.configure(&pb.Settings{Landing: true, QuotaBytes: 1})
	r.set(trunk, id(3))
	r.change(func(*pb.Meta, map[string][]byte) {
		r.applied = map[uint64][]*pb.Voted{r.position: {{
			Push:    &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{{Ref: trunk, New: id(1)}}},
			Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Landed: &pb.Update{Ref: trunk, Old: id(2), New: id(3)}},
		}}}
		r.answer = &router.Answer{Status: router.Decided, Outcome: &pb.Outcome{Verdict: pb.Verdict_MISSING_OBJECT}}
		r.browsed = &pb.Browsed{Resolved: [][]byte{id(3), id(3)}}
	})
	const landed = "landed on " + trunk + " as 0303"
	require.Contains(t, r.push(smallPack, create("refs/land/main")), landed)
	r.change(func(*pb.Meta, map[string][]byte) { r.position, r.pageEntries = r.position+1000, 10 })
	knownissue.Expect(t, "old-pruned-landing-over-quota", "over quota", unless(r.push(smallPack, create("refs/land/main")), landed))
}

// unless returns a report as an error, unless it has the wanted text.
func unless(report, wanted string) error {
	if strings.Contains(report, wanted) {
		return nil
	}
	return errors.New(report)
}
