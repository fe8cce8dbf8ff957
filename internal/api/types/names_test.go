package types

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAnyPathSurvivesItsEscape(t *testing.T) {
	pieces := rapid.SampledFrom([]string{`\`, "x", "5c", "5C", "e9", "41", "\xe9", "\xc3", "\xa9", "é", "/"})
	rapid.Check(t, func(t *rapid.T) {
		var path []byte
		for _, piece := range rapid.SliceOfN(pieces, 1, 12).Draw(t, "pieces") {
			path = append(path, piece...)
		}
		escaped := EscapePath(path)
		require.True(t, utf8.ValidString(escaped))
		require.Equal(t, path, UnescapePath(escaped))
	})
	require.Equal(t, `dir\name \x41 caf\xe9 \x5cxe9`, EscapePath([]byte("dir\\name \\x41 caf\xe9 \\xe9")))
}
