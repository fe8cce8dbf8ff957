package list_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/list"
)

func TestEveryUsualSeparatorGivesTheSameItems(t *testing.T) {
	want := []string{"refs/a", "refs/b"}
	for _, text := range []string{
		"refs/a,refs/b", "refs/a;refs/b", "refs/a, refs/b", " refs/a ; refs/b ;", "refs/a\trefs/b", "refs/a,,refs/b,",
		"refs/a\nrefs/b\n", "\ufeffrefs/a\r\n\r\nrefs/b\r", "\ufeff\r\nrefs/a\r\nrefs/b",
	} {
		require.Equal(t, want, list.Split(text), text)
		require.Equal(t, want, list.SplitRefs(text), text)
		require.Equal(t, want, list.SplitPhrases(text), text)
	}
	require.Equal(t, want, list.Split("refs/a refs/b"))
	require.Equal(t, want, list.SplitRefs("refs/a refs/b"))
	require.Empty(t, list.Split(" ,\n"))
}

func TestAnItemMayHoldASeparator(t *testing.T) {
	require.Equal(t, []string{"a,b", "c d", `CORP\ada`, "\xff\\"}, list.Split(`a\,b,c\ d CORP\ada`+" \xff\\"))
	require.Equal(t, []string{"Ada Lovelace", "Hopper, Grace"}, list.SplitPhrases(`Ada Lovelace , Hopper\, Grace `))
	require.Equal(t, []string{"refs/heads/a,b;c", "refs/heads/bot/", "dev/"}, list.SplitRefs("refs/heads/a,b;c,refs/heads/bot/,dev/"))
}
