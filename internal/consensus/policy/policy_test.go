package policy_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// repository has commits whose ids are letters, each a child of the one before in the alphabet. "blob" is no commit.
type repository map[string]string

func (r repository) Ref(name string) ([]byte, error) {
	if r[name] == "" {
		return nil, nil
	}
	return []byte(r[name]), nil
}

func (r repository) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if name >= from && strings.HasPrefix(name, prefix) && !each(&pb.Ref{Name: name, Id: []byte(r[name])}) {
			break
		}
	}
	return nil
}

func (repository) Target(id []byte) (bool, []byte, error) { return string(id) != "blob", nil, nil }
func (repository) Reaches(tip, ancestor []byte) (bool, error) {
	return string(ancestor) <= string(tip), nil
}

// pushOf takes updates as "REF OLD NEW", with - for no value.
func pushOf(op pb.Op, version uint32, updates ...string) *pb.Push {
	push := &pb.Push{Op: op, Pusher: "ada", Rules: &pb.Rules{Version: version}}
	for _, update := range updates {
		f := strings.Fields(update)
		push.Updates = append(push.Updates, &pb.Update{Ref: f[0], Old: []byte(strings.Trim(f[1], "-")), New: []byte(strings.Trim(f[2], "-"))})
	}
	return push
}

// decide takes every step, as a gateway and then a replica do.
func decide(t *testing.T, state *pb.State, r repository, push *pb.Push) *pb.Outcome {
	if o := policy.CheckNames(push); o != nil {
		return o
	}
	if landing := policy.AsLanding(push); landing != nil {
		push.Op, push.Updates = pb.Op_OP_LAND, []*pb.Update{landing}
	}
	if o := policy.Permit(state, push); o != nil {
		return o
	}
	o, err := policy.Compare(r.Ref, push)
	if o == nil && err == nil {
		o, err = policy.CheckClashes(r, push)
	}
	if o == nil && err == nil {
		o, err = policy.CheckTargets(state.Meta.Settings, push, r)
	}
	require.NoError(t, err)
	return o
}

func TestVerdicts(t *testing.T) {
	const main, topic, tag = "refs/heads/main", "refs/heads/a/topic", "refs/tags/v1"
	r := repository{main: "b", topic: "b", tag: "b"}
	protect := func(p *pb.Protection) *pb.Settings {
		return &pb.Settings{Landing: true, Protections: []*pb.Protection{p}}
	}
	hidden := &pb.Settings{Hidden: []string{"refs/pull/"}}
	for name, test := range map[string]struct {
		settings *pb.Settings
		op       pb.Op
		updates  string
		verdict  pb.Verdict
		ref      string
	}{
		"a fast-forward":                  {updates: main + " b c", verdict: pb.Verdict_ACCEPTED},
		"a forced push":                   {updates: main + " b a", verdict: pb.Verdict_ACCEPTED},
		"a lost race":                     {updates: topic + " b c," + main + " a c", verdict: pb.Verdict_STALE, ref: main},
		"a bad name":                      {updates: "refs/heads/a..b - a", verdict: pb.Verdict_INVALID, ref: "refs/heads/a..b"},
		"a short name from Git":           {updates: "refs/x - a", verdict: pb.Verdict_INVALID, ref: "refs/x"},
		"a short name from an admin":      {op: pb.Op_OP_UPDATE, updates: "refs/x - a", verdict: pb.Verdict_ACCEPTED},
		"a name twice":                    {updates: main + " b c," + main + " b d", verdict: pb.Verdict_INVALID, ref: main},
		"a branch at a blob":              {updates: main + " b blob", verdict: pb.Verdict_INVALID, ref: main},
		"a name below another":            {updates: main + "/x - a", verdict: pb.Verdict_NAME_CLASH, ref: main + "/x"},
		"a name above another":            {updates: "refs/heads/a - a", verdict: pb.Verdict_NAME_CLASH, ref: "refs/heads/a"},
		"a name in place of a folder":     {updates: "refs/heads/a - a," + topic + " b -", verdict: pb.Verdict_ACCEPTED},
		"the default branch deleted":      {updates: main + " b -", verdict: pb.Verdict_DENIED, ref: main},
		"blocked":                         {settings: &pb.Settings{Blocked: true}, updates: main + " b c", verdict: pb.Verdict_DENIED},
		"read-only":                       {settings: &pb.Settings{ReadOnly: true}, updates: main + " b c", verdict: pb.Verdict_DENIED},
		"hidden from Git":                 {settings: hidden, updates: "refs/pull/1 - a", verdict: pb.Verdict_DENIED, ref: "refs/pull/1"},
		"not hidden from an admin":        {settings: hidden, op: pb.Op_OP_UPDATE, updates: "refs/pull/1 - a", verdict: pb.Verdict_ACCEPTED},
		"no delete":                       {settings: protect(&pb.Protection{Pattern: "refs/*", NoDelete: true}), updates: topic + " b -", verdict: pb.Verdict_DENIED, ref: topic},
		"no force":                        {settings: protect(&pb.Protection{Pattern: main, NoForce: true}), updates: main + " b a", verdict: pb.Verdict_DENIED, ref: main},
		"no force, forward":               {settings: protect(&pb.Protection{Pattern: main, NoForce: true}), updates: main + " b c", verdict: pb.Verdict_ACCEPTED},
		"no force, a tag moved":           {settings: protect(&pb.Protection{Pattern: tag, NoForce: true}), updates: tag + " b c", verdict: pb.Verdict_DENIED, ref: tag},
		"a rule comes before a lost race": {settings: protect(&pb.Protection{Pattern: main, Pushers: []string{"cy"}}), updates: main + " a c", verdict: pb.Verdict_DENIED, ref: main},
		"a landing":                       {settings: &pb.Settings{Landing: true}, updates: "refs/land/main - c", verdict: pb.Verdict_ACCEPTED},
		"a landing where it is off":       {updates: "refs/land/main - c", verdict: pb.Verdict_DENIED, ref: main},
		"a landing by the wrong pusher":   {settings: protect(&pb.Protection{Pattern: main, Pushers: []string{"cy"}}), updates: "refs/land/main - c", verdict: pb.Verdict_DENIED, ref: main},
		"a landing with another update":   {updates: "refs/land/main - c," + topic + " b c", verdict: pb.Verdict_INVALID, ref: "refs/land/main"},
	} {
		for _, version := range []uint32{1, 2} {
			state := &pb.State{Meta: &pb.Meta{Generation: 1, Head: main, Settings: test.settings}}
			o := decide(t, state, r, pushOf(test.op, version, strings.Split(test.updates, ",")...))
			require.Equal(t, test.verdict.String()+" "+test.ref, o.Verdict.String()+" "+o.Ref, "%s, version %d", name, version)
		}
	}
}

func TestPreconditions(t *testing.T) {
	live := &pb.State{Meta: &pb.Meta{Generation: 2, Settings: &pb.Settings{Landing: true}}}
	require.Equal(t, pb.Verdict_NO_REPOSITORY, policy.Permit(&pb.State{}, &pb.Push{}).Verdict)
	require.Nil(t, policy.Permit(&pb.State{}, &pb.Push{Op: pb.Op_OP_CREATE}))
	require.Equal(t, pb.Verdict_WRONG_GENERATION, policy.Permit(live, &pb.Push{Generation: 1}).Verdict)
	require.Equal(t, pb.Verdict_STALE, policy.Permit(live, &pb.Push{OldSettings: &pb.Settings{}}).Verdict)
	declined := pushOf(pb.Op_OP_PUSH, 2, "refs/heads/x - a")
	declined.Rejected = &pb.Outcome{Verdict: pb.Verdict_DENIED, Reason: "frozen"}
	require.True(t, declined.Rejected.EqualVT(policy.Permit(live, declined)))
}

const (
	hourMs = int64(time.Hour / time.Millisecond)
	weekMs = 7 * 24 * hourMs
	nowMs  = 100 * weekMs
)

func TestOneWrongClockEndsNoKey(t *testing.T) {
	// Each pair is the gateway's time and the coordinator's.
	for name, test := range map[string]struct {
		first, retry [2]int64
		repeated     bool
	}{
		"within a day":                 {[2]int64{}, [2]int64{23 * hourMs, 23 * hourMs}, true},
		"after a day":                  {[2]int64{}, [2]int64{25 * hourMs, 25 * hourMs}, false},
		"the second gateway is ahead":  {[2]int64{}, [2]int64{weekMs, 0}, true},
		"the coordinator is now ahead": {[2]int64{}, [2]int64{0, weekMs}, true},
		"the first gateway was behind": {[2]int64{-weekMs, 0}, [2]int64{}, true},
		"the coordinator was behind":   {[2]int64{0, -weekMs}, [2]int64{}, true},
	} {
		at := func(times [2]int64) *pb.Push {
			push := pushOf(pb.Op_OP_PUSH, 12, "refs/heads/main a b")
			push.Key, push.TimeMs = "k", nowMs+times[0]
			if policy.NeedsSecondClock(push) {
				push.ReceivedMs = nowMs + times[1]
			}
			return push
		}
		first := &pb.Voted{Push: at(test.first), Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}
		o, err := policy.Repeat(&pb.State{}, nil, at(test.retry), first, 1)
		require.NoError(t, err)
		require.Equal(t, test.repeated, o.GetVerdict() == pb.Verdict_REPEATED, name)
		require.Equal(t, nowMs, policy.KeptFromMs(&pb.Entry{TimeMs: nowMs + test.first[1], Pushes: []*pb.Voted{first}}), name)
	}
}

func TestOneSlowClockDoesNotAgeAnEntry(t *testing.T) {
	for _, times := range [][2]int64{{1, 1000}, {1000, 1}} {
		entry := &pb.Entry{TimeMs: times[0], Pushes: []*pb.Voted{{Push: &pb.Push{TimeMs: times[1]}}}}
		require.EqualValues(t, 1000, policy.KeptFromMs(entry))
	}
}

func TestAKeyIsForOneRequestWhateverTheToken(t *testing.T) {
	first := &pb.Voted{Push: pushOf(pb.Op_OP_UPDATE, 1, "refs/heads/main a b")}
	verdict := func(push *pb.Push) pb.Verdict {
		o, err := policy.Repeat(&pb.State{}, nil, push, first, 1)
		require.NoError(t, err)
		return o.Verdict
	}
	require.Equal(t, pb.Verdict_REPEATED, verdict(pushOf(pb.Op_OP_PUSH, 2, "refs/heads/main a b")))
	require.Equal(t, pb.Verdict_INVALID, verdict(pushOf(pb.Op_OP_UPDATE, 2, "refs/heads/main a c")))
	require.Equal(t, pb.Verdict_INVALID, verdict(pushOf(pb.Op_OP_LAND, 2, "refs/heads/main a b")))
}

func TestOneWrongClockExpiresNoRepository(t *testing.T) {
	state := &pb.State{Meta: &pb.Meta{Generation: 1, StorageId: 1}}
	apply := func(push *pb.Push) (kept bool) {
		push.Rules = &pb.Rules{Version: protocol.RulesVersion}
		if o := policy.Administer(state, push); o.Verdict == pb.Verdict_ACCEPTED {
			state = &pb.State{Meta: o.Meta}
		}
		return state.Meta.StorageId != 0
	}
	expire := func(node string, beforeMs int64) (kept bool) {
		return apply(&pb.Push{Op: pb.Op_OP_EXPIRE, Pusher: node, Meta: &pb.Meta{DeletedMs: beforeMs}, ExpiryQuorum: 2})
	}
	apply(&pb.Push{Op: pb.Op_OP_DELETE, TimeMs: 1, ReceivedMs: nowMs})
	require.True(t, expire("node1", nowMs-weekMs) && expire("node2", nowMs-weekMs), "the gateway's clock was behind")
	for range 2 {
		require.True(t, expire("node1", 2*nowMs), "one node is ahead")
	}

	apply(&pb.Push{Op: pb.Op_OP_UNDELETE})
	apply(&pb.Push{Op: pb.Op_OP_DELETE, TimeMs: nowMs, ReceivedMs: nowMs})
	require.True(t, expire("node2", nowMs), "what node1 said was about another deletion")
	require.False(t, expire("node3", nowMs))
}

func TestACreateSparesADeletedRepository(t *testing.T) {
	deleted, purged := &pb.Meta{Generation: 1, StorageId: 1, DeletedMs: 1}, &pb.Meta{Generation: 1, DeletedMs: 1}
	create := func(meta *pb.Meta) pb.Verdict {
		return policy.Administer(&pb.State{Position: 2, Meta: meta}, pushOf(pb.Op_OP_CREATE, protocol.RulesVersion)).Verdict
	}
	require.Equal(t, pb.Verdict_EXISTS, create(deleted))
	require.Equal(t, pb.Verdict_ACCEPTED, create(purged))
}

// A fork that fails leaves its links on the storage id that it would have had.
func TestAForkAndAPlainRepositoryNeverShareAStorageID(t *testing.T) {
	for _, last := range []uint64{0, 1, 1 << 50, 1<<50 + 1} {
		for _, timeMs := range []int64{1000, 1001} {
			create := func(forkOf string) uint64 {
				push := pushOf(pb.Op_OP_CREATE, 2)
				push.TimeMs, push.Meta = timeMs, &pb.Meta{ForkOf: forkOf}
				meta := policy.Administer(&pb.State{Position: 2, Meta: &pb.Meta{Generation: last, DeletedMs: 1}}, push).Meta
				require.Greater(t, meta.Generation, last)
				return meta.StorageId
			}
			require.NotEqual(t, create(""), create("app"))
		}
	}
}
