package handlers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// These tests hold replicas in states that a real cluster leaves at once. The rest are in test/.

// history is a repository's states and entries, by position.
type history struct {
	states  []*pb.State
	entries []*pb.Entry
}

func (h *history) add(push *pb.Push, meta *pb.Meta) {
	entry, state := protocol.NextEntry(h.states[len(h.states)-1], []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: meta}}}, 0)
	h.states, h.entries = append(h.states, state), append(h.entries, entry)
}

// newHistory is a create and then pushes.
func newHistory(pushes int) *history {
	h := &history{states: []*pb.State{nil}}
	h.add(&pb.Push{Op: pb.Op_OP_CREATE}, &pb.Meta{Generation: 1, StorageId: 1})
	h.push(pushes)
	return h
}

func (h *history) push(times int) {
	for i := range times {
		h.add(&pb.Push{Updates: []*pb.Update{{Ref: fmt.Sprint("refs/heads/", i), New: make([]byte, 20)}}}, nil)
	}
}

// world is a cluster that stands still.
type world struct {
	Repos
	Nodes
	*testing.T
	groups *protocol.Map
	repos  map[string]*history
	// held is what each node has. A node that is absent is down.
	held map[string]map[string]*pb.State
	// hidden is how many of the newest entries Locate does not yet see.
	hidden, trimmed uint64
	fault           map[string]string
	// page, unless nil, alters a node's listing.
	page func(node string, page *inspect.Page)
	// slow nodes miss the deadline of a message.
	slow   bool
	answer router.Answer
}

func newWorld(t *testing.T, nodes int) *world {
	w := &world{T: t, groups: protocol.NewMap(64), repos: map[string]*history{}, held: map[string]map[string]*pb.State{}}
	for group := range 64 {
		config := &pb.Config{Group: uint32(group), Version: 1}
		for i := range 3 {
			node := fmt.Sprint("node", (group+i)%nodes+1)
			config.Members, w.held[node] = append(config.Members, &pb.Member{Node: node}), map[string]*pb.State{}
		}
		w.groups.Learn(config)
	}
	return w
}

func (w *world) nodes(repo string) []string {
	return protocol.NodesOf(w.groups.Config(w.groups.Group(repo)))
}

func (w *world) put(repo string, h *history) {
	w.repos[repo] = h
	for _, node := range w.nodes(repo) {
		w.held[node][repo] = h.states[len(h.entries)]
	}
}

func (w *world) Push(string, *pb.Push, []byte) router.Answer                   { return w.answer }
func (w *world) Write(context.Context, string, *pb.Push, []byte) router.Answer { return w.answer }

func (w *world) Head(ctx context.Context, repo string) (*pb.State, *pb.Ref, error) {
	state, _, err := router.Current(ctx, w, repo)
	return state, &pb.Ref{Name: state.GetMeta().GetHead()}, err
}

func (w *world) Locate(_ context.Context, repo string, _ *pb.Read) (router.Place, error) {
	return router.Place{Repo: repo, Position: uint64(len(w.repos[repo].entries)) - w.hidden, Nodes: w.nodes(repo)}, nil
}

func (w *world) Read(_ context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	h := w.repos[place.Repo]
	reading := &pb.Reading{State: h.states[place.Position]}
	if ask := read.GetEntries(); ask != nil && ask.After < w.trimmed {
		return nil, router.ErrTrimmed
	} else if ask != nil {
		reading.HistoryMs = time.Hour.Milliseconds()
		reading.Entries = h.entries[ask.After:min(ask.After+uint64(ask.Limit), place.Position)]
	}
	return reading, nil
}

func (*world) ReadSpans(context.Context, string, *pb.ReadRefs) (router.Confirmed, error) {
	return router.Confirmed{}, router.ErrUnconfirmed
}

func (w *world) Inspect(_ context.Context, repo string) (inspection router.Inspection, _ error) {
	for _, node := range w.nodes(repo) {
		inspection.Replicas = append(inspection.Replicas, router.Replica{Node: node, Down: w.held[node] == nil || w.slow, State: w.held[node][repo]})
	}
	return inspection, nil
}

func (w *world) ListRepos(_ context.Context, node string, l inspect.Listing) (page inspect.Page, _ error) {
	if w.held[node] == nil {
		return page, errors.New("down")
	}
	for _, name := range slices.Sorted(maps.Keys(w.held[node])) {
		if state := w.held[node][name]; name > l.After && protocol.Exists(state) != l.Deleted && len(page.Repos) < l.Limit {
			page.Repos = append(page.Repos, inspect.Listed{Repo: name, State: state})
		}
	}
	for group := range w.groups.Groups() {
		if slices.Contains(protocol.NodesOf(w.groups.Config(group)), node) {
			page.Groups = append(page.Groups, group)
		}
	}
	if w.page != nil {
		w.page(node, &page)
	}
	return page, nil
}

func (w *world) Verify(_ context.Context, node string, repos []inspect.Target) (found []inspect.Verified, _ error) {
	for _, source := range repos {
		repo := source.Repo
		found = append(found, inspect.Verified{
			Repo: repo, State: w.held[node][repo], Fault: w.fault[node],
			Unchecked: w.fault[node] == "no memory", Gap: w.fault[node] == "a gap",
		})
	}
	return found, nil
}

func ask[T any](w *world, line, body string, status int) (answer T) {
	w.Helper()
	access, admin := authtest.NewAccess(w)
	method, path, _ := strings.Cut(line, " ")
	request, recorder := httptest.NewRequest(method, types.Prefix+path, strings.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth("", admin.Secret)
	New(Options{Access: access, Cluster: w, Repos: w, Inspect: w, Map: w.groups, Memory: gateway.NewBudget("test", 1<<30)}).ServeHTTP(recorder, request)
	require.Equal(w, status, recorder.Code, recorder.Body.String())
	require.NoError(w, json.Unmarshal(recorder.Body.Bytes(), &answer))
	return answer
}

func (w *world) list(limit int) (names []string) {
	for after, more := "", true; more; more = after != "" {
		page := ask[types.RepoPage](w, fmt.Sprintf("GET repos?limit=%d&after=%s", limit, after), "", http.StatusOK)
		for _, repo := range page.Repos {
			names = append(names, repo.Name)
		}
		after = page.Next
	}
	return names
}

func TestListMissesNothingWhenOneGroupHoldsARunOfNames(t *testing.T) {
	w := newWorld(t, 60)
	for i := range 150 {
		w.put(fmt.Sprint("p", i), newHistory(0))
		w.put(fmt.Sprint("p5~", i), newHistory(0))
	}
	delete(w.held, w.nodes("p5")[0])
	require.Equal(t, slices.Sorted(maps.Keys(w.repos)), w.list(100))
}

func TestListIsNotMisledByAStaleReplica(t *testing.T) {
	w, gone := newWorld(t, 3), newHistory(0)
	gone.add(&pb.Push{Op: pb.Op_OP_DELETE}, &pb.Meta{Generation: 1, StorageId: 1, DeletedMs: 1})
	w.put("gone", gone)
	w.put("new", newHistory(0))
	w.held["node1"] = map[string]*pb.State{"gone": gone.states[1]}
	delete(w.held, "node2")
	require.Equal(t, []string{"new"}, w.list(1))

	delete(w.held, "node3")
	require.Contains(t, ask[types.Error](w, "GET repos", "", http.StatusServiceUnavailable).Message, "could be incomplete")
}

func TestListCountsOnlyDisksThatHoldTheGroup(t *testing.T) {
	for _, replaced := range []func(*inspect.Page){
		func(page *inspect.Page) { page.Disk = 2 },
		func(page *inspect.Page) { page.Groups = nil },
	} {
		// Node2 missed the create, node1 is down, and node3 has lost its copy.
		w := newWorld(t, 3)
		w.put("a", newHistory(0))
		delete(w.held, "node1")
		clear(w.held["node2"])
		clear(w.held["node3"])
		w.page = func(node string, page *inspect.Page) {
			if node == "node3" {
				replaced(page)
			}
		}
		ask[types.Error](w, "GET repos", "", http.StatusServiceUnavailable)
	}
}

func TestListSettlesWhatIsOnlyRecorded(t *testing.T) {
	w, gone := newWorld(t, 3), newHistory(0)
	gone.add(&pb.Push{Op: pb.Op_OP_DELETE}, &pb.Meta{Generation: 1, StorageId: 1, DeletedMs: 1})
	w.repos["gone"], w.repos["new"] = gone, newHistory(0)
	w.page = func(_ string, page *inspect.Page) {
		page.Repos = []inspect.Listed{{Repo: "gone", State: gone.states[1], Changing: true}, {Repo: "new", Changing: true}}
	}
	require.Equal(t, []string{"new"}, w.list(100))
}

func TestVerifyDoesNotCallABusyNodeDown(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(1))
	w.slow = true
	require.True(t, ask[types.Verification](w, "POST repos/a/-/verify", "", http.StatusOK).OK)
}

func TestReaderWhoFellOffTheEndIsToldWhereToResume(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(99))
	for _, w.trimmed = range []uint64{1, 37, 99, 100} {
		before := time.Now()
		gone := ask[types.Error](w, "GET repos/a/-/events?after=0", "", http.StatusGone)
		require.Equal(t, w.trimmed, *gone.Resume)
		require.WithinRange(t, gone.KeptSince.Add(time.Hour), before, time.Now())
		page := ask[types.EventPage](w, fmt.Sprint("GET repos/a/-/events?after=", w.trimmed), "", http.StatusOK)
		require.Len(t, page.Events, int(100-w.trimmed))
		require.EqualValues(t, 100, page.Next)
	}
}

func TestShowCallsAReplicaStaleThatDoesNotKnowItYet(t *testing.T) {
	w, h := newWorld(t, 3), newHistory(2)
	w.put("a", h)
	w.held["node2"]["a"] = h.states[2]
	require.Equal(t, types.Stale, ask[types.Repo](w, "GET repos/a", "", http.StatusOK).Replicas[1].State)
}

func TestVerifyComparesEachReplicaAtItsOwnPosition(t *testing.T) {
	h, fork := newHistory(3), newHistory(1)
	for range 2 {
		fork.add(&pb.Push{Updates: []*pb.Update{{Ref: "refs/heads/other", New: make([]byte, 20)}}}, nil)
	}
	altered := h.states[3].CloneVT()
	altered.Digest = fork.states[3].Digest
	for name, c := range map[string]struct {
		held        *pb.State
		fault, want string
	}{
		"equal":               {h.states[3], "", types.Current},
		"ahead":               {h.states[4], "", types.Current},
		"behind":              {h.states[2], "", types.Stale},
		"empty":               {nil, "", types.Stale},
		"different":           {fork.states[3], "", types.Damaged},
		"ahead and different": {fork.states[4], "", types.Damaged},
		"another digest":      {altered, "", types.Damaged},
		"unsound":             {h.states[3], "a blob is missing", types.Damaged},
		"unchecked":           {h.states[3], "no memory", types.Unchecked},
		"with a gap":          {h.states[3], "a gap", types.Incomplete},
	} {
		w := newWorld(t, 3)
		w.put("a", h)
		w.hidden, w.held["node1"]["a"], w.fault = 1, c.held, map[string]string{"node1": c.fault}
		v := ask[types.Verification](w, "POST repos/a/-/verify", "", http.StatusOK)
		require.Equal(t, c.want, v.Replicas[0].State, name)
		require.Equal(t, c.want == types.Current, v.OK, name)
	}
}

func TestRefusedAndUnknownWritesAreToldApart(t *testing.T) {
	w := newWorld(t, 3)
	for status, code := range map[router.Status]int{router.Refused: http.StatusServiceUnavailable, router.Unknown: http.StatusGatewayTimeout} {
		w.answer = router.Answer{Status: status, Err: errors.New("no quorum: two nodes are down")}
		e := ask[types.Error](w, "POST repos/a/-/refs", `{"updates": [{"ref": "refs/heads/main", "new": "`+strings.Repeat("0", 40)+`"}]}`, code)
		require.Contains(t, e.Message, w.answer.Err.Error())
	}
}

func TestAWriteThatAReopeningOvertakesKeepsItsLineage(t *testing.T) {
	w := newWorld(t, 3)
	before := w.groups.Config(w.groups.Group("a"))
	w.answer = router.Answer{Status: router.Decided, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}, Position: 7, Shown: 7}
	w.groups.Learn(protocol.Reopened(before, 2, before.Members[:1], nil, 1, time.Now()))
	written := ask[types.Written](w, "POST repos/a/-/refs", `{"updates": [{"ref": "refs/heads/main", "new": "`+strings.Repeat("0", 40)+`"}]}`, http.StatusOK)
	require.EqualValues(t, 7, written.Position, "the new lineage gives its seventh entry to another write")
}

func TestErrorsShowNoFilePaths(t *testing.T) {
	const fault = "git --git-dir=/srv/node1/tmp/a rev-list: open /srv/node1/packs/b.pack: input/output error"
	w := newWorld(t, 3)
	w.put("a", newHistory(0))
	w.fault, w.answer = map[string]string{"node1": fault}, router.Answer{Status: router.Refused, Err: errors.New(fault)}
	for _, text := range []string{
		ask[types.Verification](w, "POST repos/a/-/verify", "", http.StatusOK).Replicas[0].Fault,
		ask[types.Error](w, "DELETE repos/a", "", http.StatusServiceUnavailable).Message,
	} {
		require.Equal(t, "git --git-dir=[path] rev-list: open [path]: input/output error", text)
	}
}
