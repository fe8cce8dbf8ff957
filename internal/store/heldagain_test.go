package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPushStaysHeldWhenAnOlderHoldOfItEnds(t *testing.T) {
	n, client := started(t, Options{})
	tip := client.Commit("held", "new", "held")
	data := n.packFor(demo, client)
	push := n.pushOf(demo, main, tip, data)
	older, newer := n.Hold(demo, push, data), n.Hold(demo, push, data)
	v := n.view(demo)
	older()
	require.NoError(t, v.addPush(v.browsable(true), string(push.Id), false))
	newer()
	require.ErrorIs(t, v.addPush(v.browsable(true), string(push.Id), false), errNotHeld)
}
