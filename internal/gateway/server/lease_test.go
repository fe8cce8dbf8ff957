package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

// command sends a request of protocol 2, and returns its answer and how many quorum reads it made.
func (r *rig) command(name string, arguments ...string) (text string, quorumReads int) {
	body := append(wire.Append(nil, "command=", name, "\n"), "0001"...)
	for _, argument := range arguments {
		body = wire.Append(body, argument, "\n")
	}
	r.header.Set("Git-Protocol", "version=2")
	before := r.locates
	_, text = r.do(http.MethodPost, "/r.git/git-upload-pack", append(body, wire.FlushPacket...))
	return text, r.locates - before
}

// fetchAfterListing has the replicas give those answers. It tries again if the machine was too slow to fetch under the lease.
func (r *rig) fetchAfterListing(answers []*pb.Fetched, more ...string) (text string, quorumReads int) {
	for {
		began := time.Now()
		_, quorumReads = r.command("ls-refs")
		require.Equal(r.t, 1, quorumReads, "references are never read under the lease")
		r.fetched = answers
		text, quorumReads = r.command("fetch", append(more, fmt.Sprintf("want %x", id(1)), "done")...)
		if time.Since(began) < gateway.ReadLease {
			return text, quorumReads
		}
	}
}

func TestOnlyAFetchThatOneReplicaGrantsGoesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	pack := &pb.Fetched{Pack: []byte("the pack")}
	for name, c := range map[string]struct {
		answers     []*pb.Fetched
		more        []string
		quorumReads int
	}{
		"granted":           {answers: []*pb.Fetched{pack}},
		"a want is missing": {answers: []*pb.Fetched{{Unknown: id(1)}, pack}, quorumReads: 1},
		"refused":           {answers: []*pb.Fetched{{Refusal: "no"}, pack}, quorumReads: 1},
		"names a reference": {answers: []*pb.Fetched{pack}, more: []string{"deepen-not main"}, quorumReads: 1},
	} {
		text, quorumReads := newRig(t).fetchAfterListing(c.answers, c.more...)
		require.Contains(t, text, "the pack", name)
		require.Equal(t, c.quorumReads, quorumReads, name)
	}
}

func TestEqualFetchesOfTipsShareAPack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tip     []byte
		between func(*rig)
		more    []string
		want    string
	}{
		"equal":             {tip: id(1), want: "first pack"},
		"another request":   {tip: id(1), more: []string{"thin-pack"}, want: "second pack"},
		"after a push":      {tip: id(1), between: func(r *rig) { r.set("refs/tags/new", id(1)) }, want: "second pack"},
		"of what is no tip": {tip: id(2), want: "second pack"},
	} {
		var text string
		for began := (time.Time{}); time.Since(began) >= gateway.ReadLease; { // Again if the machine was too slow.
			r := newRig(t)
			r.set(trunk, c.tip)
			began = time.Now()
			r.fetchAfterListing([]*pb.Fetched{{Pack: []byte("first pack")}})
			if c.between != nil {
				c.between(r)
			}
			text, _ = r.fetchAfterListing([]*pb.Fetched{{Pack: []byte("second pack")}}, c.more...)
		}
		require.Contains(t, text, c.want, name)
	}
}

func TestAWriteThatTakesFromReadersOutlastsTheLease(t *testing.T) {
	t.Parallel()
	configure := func(settings *pb.Settings) *pb.Push {
		return &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: &pb.Meta{Settings: settings}}
	}
	for name, push := range map[string]*pb.Push{
		"delete": {Op: pb.Op_OP_DELETE}, "purge": {Op: pb.Op_OP_PURGE}, "prune": {Op: pb.Op_OP_PRUNE},
		"block": configure(&pb.Settings{Blocked: true}), "hide": configure(&pb.Settings{HiddenFromFetch: []string{"refs/secret/"}}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.command("ls-refs")
			r.answer, r.fetched = new(decided(&pb.Outcome{Verdict: pb.Verdict_ACCEPTED}, 2)), []*pb.Fetched{{Pack: []byte("the pack")}}
			r.gateway.Write(t.Context(), "r", push, nil)
			_, quorumReads := r.command("fetch", fmt.Sprintf("want %x", id(1)), "done")
			require.Equal(t, 1, quorumReads)
		})
	}
}

func TestCapabilitiesTakeAQuorumOutsideTheLease(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.header.Set("Git-Protocol", "version=2")
	for earlier, want := range []int{http.StatusOK, http.StatusForbidden} {
		status, text := r.do(http.MethodGet, "/r.git/info/refs?service=git-upload-pack", nil)
		require.Equal(t, want, status, text)
		require.Equal(t, earlier+1, r.locates)
		r.configure(&pb.Settings{Blocked: true})
	}
}

func TestARepositoryThatHidesReferencesServesNoFetchWithoutAQuorum(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.configure(&pb.Settings{HiddenFromFetch: []string{"refs/keep/"}})
	text, quorumReads := r.fetchAfterListing([]*pb.Fetched{{Pack: []byte("the pack")}})
	require.Contains(t, text, "the pack")
	require.Equal(t, 1, quorumReads)
}
