package storetest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/store"
)

func TestAnAlteredReferenceIsReadAndFailsVerify(t *testing.T) {
	client, options := gittest.New(t, git.SHA1), store.Options{Dir: t.TempDir(), Groups: 1, ReserveBytes: 1}
	first, second := client.Commit("first").Bytes(), client.Commit("second").Bytes()
	s, err := store.Open(options)
	require.NoError(t, err)
	require.NoError(t, s.Import(t.Context(), "demo", 1, protocol.ObjectFormat_SHA1, bytes.NewReader(client.Pack("HEAD"))))
	_, state := (*protocol.State)(nil).Next([]*protocol.Voted{{
		Push:    &protocol.Push{Updates: []*protocol.Update{{Ref: "refs/heads/main", New: second}}},
		Outcome: &protocol.Outcome{Verdict: protocol.Verdict_ACCEPTED, Meta: &protocol.Meta{Generation: 1, Shelf: 1}},
	}}, 0)
	require.NoError(t, s.Install("demo", &protocol.Snapshot{State: state, Refs: []*protocol.Ref{{Name: "refs/heads/main", Id: second}}}))
	require.NoError(t, s.Close())

	require.NoError(t, SetRef(options.Dir, "demo", "refs/heads/main", first))
	s, err = store.Open(options)
	require.NoError(t, err)
	defer s.Close()
	v, err := s.Read("demo")
	require.NoError(t, err)
	id, err := v.Ref("refs/heads/main")
	require.NoError(t, err)
	require.Equal(t, first, id)
	require.ErrorIs(t, v.Verify(t.Context()), git.ErrDamaged)
}
