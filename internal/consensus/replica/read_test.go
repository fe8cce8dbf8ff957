package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

func TestOneRepositorysSlowReadsLeaveRoomForAnothers(t *testing.T) {
	a := &alone{}
	r := &Replica{Options: Options{Env: a}, groups: map[uint32]*group{}}
	refused := func(name string, reads int) (count int) {
		p := &repo{replica: r, name: name, row: &pb.Row{State: &pb.State{Position: 1}}}
		for range reads {
			a.sent = nil
			read := &pb.Read{What: &pb.Read_Refs{Refs: &pb.ReadRefs{}}}
			p.read(request{Message: &pb.Message{Id: 1, Body: &pb.Message_Read{Read: read}}}, read)
			if a.sent != nil {
				require.Equal(t, pb.Why_BUSY, a.sent.GetRefusal().GetWhy())
				count++
			}
		}
		return count
	}
	require.Positive(t, refused("storm", 2*maxReads))
	require.Zero(t, refused("quiet", 10))
}

// history is a store whose every repository has the same entries. It counts the large ones that it decodes.
type history struct {
	Store
	entries []*pb.Entry
	decoded int
}

type historyView struct {
	View
	*history
}

func (h *history) View(string) (View, error) { return historyView{history: h}, nil }

func (historyView) Close()                   {}
func (historyView) Retention() time.Duration { return time.Hour }
func (v historyView) Row() *pb.Row {
	return &pb.Row{State: &pb.State{Position: uint64(len(v.entries))}}
}

func (v historyView) SmallEntries(after uint64, maxBytes int, each func(*pb.Entry) bool) error {
	for _, e := range v.entries[after:] {
		if e.SizeVT() > maxBytes {
			return git.ErrLarge
		} else if e.SizeVT() > maxReadPageBytes {
			v.decoded++
		}
		if !each(e) {
			break
		}
	}
	return nil
}

// readAtOnce has each repository read as asked, and returns the answers.
func readAtOnce(h *history, read *pb.Read, repos ...string) (answers []*pb.Message) {
	a := &alone{}
	r := &Replica{Options: Options{Env: a, Store: h}, groups: map[uint32]*group{}}
	for _, name := range repos {
		p := &repo{replica: r, name: name, row: historyView{history: h}.Row()}
		p.read(request{Message: &pb.Message{Id: 1, Body: &pb.Message_Read{Read: read}}}, read)
	}
	for ; len(a.work) > 0; a.work = a.work[1:] {
		if a.work[0](); a.sent != nil {
			answers, a.sent = append(answers, a.sent), nil
		}
	}
	return answers
}

func TestFewLargeEntriesAreReadAtATimeAndOneForEachTenant(t *testing.T) {
	h := &history{entries: []*pb.Entry{{Position: 1}, {Position: 2, Digest: make([]byte, 2*maxReadPageBytes)}}}
	from := func(after uint64) *pb.Read {
		return &pb.Read{What: &pb.Read_Entries{Entries: &pb.ReadEntries{After: after, Limit: 100}}}
	}
	require.Len(t, readAtOnce(h, from(0), "a/x")[0].GetReading().GetEntries(), 1, "a page ends before a large entry")
	for served, repos := range map[int][]string{1: {"a/x", "a/x", "a/y"}, maxLargeReads: {"a/x", "a/y", "b/x", "c/x", "d/x"}} {
		h.decoded = 0
		busy := 0
		for _, answer := range readAtOnce(h, from(1), repos...) {
			if answer.GetRefusal().GetWhy() == pb.Why_BUSY {
				busy++
			} else {
				require.Len(t, answer.GetReading().GetEntries(), 1)
			}
		}
		require.Equal(t, served, h.decoded)
		require.Equal(t, len(repos)-served, busy)
	}
}

func TestAPanicInAReadFailsOnlyThatRead(t *testing.T) {
	size := &pb.Read{What: &pb.Read_Size{Size: &pb.Done{}}} // The view has no such method.
	answers := readAtOnce(&history{entries: []*pb.Entry{{Position: 1}}}, size, "app")
	require.Equal(t, pb.Why_ABSTAIN, answers[0].GetRefusal().GetWhy())
}
