package git

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A prune drops the file of a pointer that is not taken for one.
func TestEverySpellingThatGitLFSReadsIsAPointer(t *testing.T) {
	want := LFSPointer{ID: strings.Repeat("a", 64), Size: 12}
	plain, extension := string(want.Blob()), "ext-0-zip sha256:"+strings.Repeat("b", 64)+"\n"
	spellings := append(want.Spellings(), []byte(strings.Replace(plain, "size ", "size +", 1)))
	for _, before := range []string{"version ", "oid ", "size "} {
		spellings = append(spellings, []byte(strings.Replace(plain, before, extension+before, 1)))
	}
	for _, blob := range spellings {
		got, ok := ParseLFSPointer(blob)
		require.True(t, ok, "%q", blob)
		require.Equal(t, want, got)
	}
	_, ok := ParseLFSPointer([]byte(plain + extension))
	require.False(t, ok)
}
