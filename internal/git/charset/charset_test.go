package charset

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

// Builds of Git have different iconv libraries, so the texts keep to characters on which those agree.
func TestCommitsAreConvertedAsGitConvertsThem(t *testing.T) {
	t.Parallel()
	repo := gittest.New(t, git.SHA1)
	const single, double = "\xc8\xe2\xe0\xed", "\xb0\xa1\xb1\xb2"
	for name, text := range map[string]string{
		"cp1251": single, "CP1251": single, "windows-1251": single, "cp1250": single, "cp1252": "\x80\x93",
		"koi8-r": single, "KOI8-U": "\xa4\xae",
		"cp866": single, "IBM437": single, "latin1": "\xe9\x93", "latin-1": single, "ISO_8859-1:1987": single,
		"iso8859-2": single, "ISO-8859-15": "\xa4",
		"TIS-620": single, "macintosh": "\x8e", "utf8": "é", "ISO-2022-JP": "\x1b$B$\"!A\x1b(B",
		"SJIS": "\x83\x5c\x81\x60\\~\xb1", "Shift_JIS": "\x93\xfa\x96\x7b", "CP932": "\x93\xfa\x87\x40\\",
		"eucJP": "\xa1\xc1" + double, "EUC-JP": double,
		"GBK": double, "gb2312": "\xa1\xa4" + double, "GB18030": "\x81\x30\x81\x30", "cp936": double,
		"Big5": double, "EUC-KR": double, "cp949": "\x81\x41",
		"unheard-of": single, "shift-jis": "\x83", "ASCII": single,
	} {
		data := fmt.Appendf(nil, "tree %s\nauthor A <a> 1 +0000\ncommitter C <c> 1 +0000\nencoding %s\n\n%s\n",
			gittest.Hash(git.SHA1, gittest.Tree()), name, text)
		id := repo.Pipe(data, "hash-object", "-w", "-t", "commit", "--stdin")
		header, _ := git.SHA1.ParseCommit(data)
		got, _ := Decode(Of(header), []byte(text))
		assert.Equal(t, repo.Git("log", "--format=%s", string(id[:len(id)-1])), string(got), name)
	}
}

// Replicas of different builds must convert alike. If a new version of the tables changes this sum, it needs a new version of the rules.
func TestTheTablesStayAsTheyAre(t *testing.T) {
	t.Parallel()
	var pairs []byte
	for pair := 0x8000; pair <= 0xffff; pair++ {
		pairs = append(pairs, byte(pair>>8), byte(pair), '\n', '\n', '\n')
	}
	sum := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(charsets)) {
		decoded, err := charsets[name].NewDecoder().Bytes(pairs)
		require.NoError(t, err)
		sum.Write(decoded)
	}
	require.Equal(t, "41c17b32829db51a", fmt.Sprintf("%.8x", sum.Sum(nil)))
}
