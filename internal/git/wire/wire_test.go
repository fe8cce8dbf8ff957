package wire

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

var (
	zero, one, two = strings.Repeat("0", 40), strings.Repeat("1", 40), strings.Repeat("2", 40)
	idOne, idTwo   = bytes.Repeat([]byte{0x11}, 20), bytes.Repeat([]byte{0x22}, 20)
)

// packets frames each line, except flushes and delimiters.
func packets(lines ...string) []byte {
	var out []byte
	for _, line := range lines {
		if line == FlushPacket || line == DelimPacket {
			out = append(out, line...)
		} else {
			out = Append(out, line)
		}
	}
	return out
}

func reader(lines ...string) *Reader { return NewReader(bytes.NewReader(packets(lines...))) }

func admitAll(*Push, *pb.Update) error { return nil }

func TestAPushIsReadUpToItsPack(t *testing.T) {
	in := NewReader(bytes.NewReader(append(packets(
		"shallow "+one+"\n", zero+" "+one+" refs/heads/a\x00 report-status-v2 side-band-64k push-options agent=x",
		two+" "+zero+" refs/heads/b\n", FlushPacket, "ci.skip", FlushPacket), "PACK"...)))
	p, err := ReadPush(in, admitAll)
	require.NoError(t, err)
	require.Equal(t, []*pb.Update{{Ref: "refs/heads/a", New: idOne}, {Ref: "refs/heads/b", Old: idTwo}}, p.Updates)
	require.Equal(t, []string{"ci.skip"}, p.Options)
	require.True(t, p.Report && p.ReportV2 && p.SideBand && p.HasPack())
	rest, err := io.ReadAll(in)
	require.NoError(t, err)
	require.Equal(t, "PACK", string(rest))
}

func TestMalformedPushes(t *testing.T) {
	for name, body := range map[string][]byte{
		"bad length":      []byte("zzzz"),
		"reserved length": []byte("0003"),
		"too long":        []byte("ffff"),
		"short id":        packets("12 34 refs/heads/a", FlushPacket),
		"no name":         packets(zero+" "+one, FlushPacket),
		"mixed formats":   packets(zero+" "+one+" refs/heads/a", strings.Repeat("0", 64)+" "+strings.Repeat("1", 64)+" refs/heads/b"),
	} {
		_, err := ReadPush(NewReader(bytes.NewReader(body)), admitAll)
		require.ErrorAs(t, err, new(Error), name)
	}
	_, err := ReadPush(reader(zero+" "+one+" refs/heads/a"), admitAll)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = ReadPush(reader(FlushPacket), admitAll)
	require.ErrorIs(t, err, ErrNoRequest)
}

func TestAReasonCannotForgeALineOrMoveTheCursor(t *testing.T) {
	p := &Push{Updates: []*pb.Update{{Ref: "refs/heads/a"}}, Report: true}
	report := p.AppendReport(nil, Report{Reason: func(string) string { return "no\nok refs/heads/a\x1b[2J\x00" }})
	require.Equal(t, string(packets("unpack ok\n", "ng refs/heads/a no ok refs/heads/a[2J\n", FlushPacket)), string(report))
}

// Stock Git answers the same requests; the packs are its own, so the bytes must be equal.
func TestARoundIsAnsweredAsStockGitAnswersIt(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	base, tip := repo.Commit("base", "file", "1"), repo.Commit("tip", "file", "2")
	want, have, unknown := "want "+tip.String(), "have "+base.String()+"\n", "have "+one+"\n"
	v0 := []string{want + " multi_ack_detailed no-done side-band-64k no-progress\n", FlushPacket}
	v2 := []string{"command=fetch\n", DelimPacket, "no-progress\n", want + "\n"}
	for _, round := range [][]string{{"done\n"}, {have, "done\n"}, {unknown, "done\n"}, {have}, {unknown}} {
		for version, opening := range map[string][]string{"0": v0, "2": v2} {
			request := packets(append(append(opening[:len(opening):len(opening)], round...), FlushPacket)...)
			repo.Env = []string{"GIT_PROTOCOL=version=" + version}
			stock := repo.Pipe(request, "upload-pack", "--stateless-rpc", ".")

			q, err := readFetch(version == "2", request)
			require.NoError(t, err)
			fetched := &pb.Fetched{}
			if round[0] == have {
				fetched.Common = [][]byte{base.Bytes()}
			}
			var lines []byte
			lines, fetched.Pack = splitAnswer(t, stock)
			ours, pack := splitAnswer(t, answerOf(q, fetched))
			require.Equal(t, string(lines), string(ours), "protocol %s, %q", version, round)
			require.Equal(t, fetched.Pack, pack)
		}
	}
}

func TestOlderDialectsAreAnsweredAsStockGitAnswersThem(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	base, tip := repo.Commit("base", "file", "1"), repo.Commit("tip", "file", "2")
	for _, acks := range []string{"", " multi_ack", " multi_ack_detailed"} {
		for _, end := range []string{FlushPacket, "done\n"} {
			request := packets("want "+tip.String()+acks+" side-band no-progress\n", FlushPacket, "have "+base.String()+"\n", end)
			lines, pack := splitAnswer(t, repo.Pipe(request, "upload-pack", "--stateless-rpc", "."))
			q, err := readFetch(false, request)
			require.NoError(t, err)
			ours, ourPack := splitAnswer(t, answerOf(q, &pb.Fetched{Common: [][]byte{base.Bytes()}, Pack: []byte(cmp.Or(string(pack), "ready"))}))
			require.Equal(t, string(lines), string(ours), "%q, %q", acks, end)
			require.Equal(t, pack, ourPack)
		}
	}
}

func TestBadArgumentsOfAFetchAreRefused(t *testing.T) {
	read := func(lines ...string) error {
		_, err := readFetch(true, packets(slices.Concat([]string{"command=fetch", DelimPacket, "want " + one}, lines, []string{"done", FlushPacket})...))
		return err
	}
	for _, lines := range [][]string{
		{"filter nonsense"}, {"filter sparse:oid=main:file"}, {"filter sparse:path=x"}, {"filter object:type=x"}, {"filter combine:blob:none+~"},
		{"filter combine:sparse%3Aoid=x"}, {"filter combine:tree:1+combine:blob:none%2Bsparse%253Aoid=x"}, {"filter " + strings.Repeat("combine:", 9) + "tree:0"},
		{"filter blob:none\n--stdin"}, {"filter blob:none", "filter tree:0"},
		{"deepen x"}, {"deepen 0"}, {"deepen 4000000000"}, {"deepen-since x"}, {"deepen 1", "deepen-not main"}, {"shallow x"}, {"have x"}, {"nonsense"},
	} {
		require.ErrorAs(t, read(lines...), new(Error), "%q", lines)
	}
	for _, filter := range []string{"blob:none", "blob:limit=0", "blob:limit=10m", "tree:0", "object:type=commit", "combine:blob%3Anone+tree:2",
		"tree:1k", "combine:tree:1+combine:blob:none%2Btree:2"} {
		require.NoError(t, read("filter "+filter))
	}
}

func answerOf(q *Request, fetched *pb.Fetched) []byte {
	answer, packFollows := q.AppendOpening(nil, fetched)
	if packFollows {
		answer = q.AppendEnd(q.AppendPack(answer, fetched.Pack))
	}
	return answer
}

func readFetch(v2 bool, request []byte) (*Request, error) {
	in := NewReader(bytes.NewReader(request))
	if v2 {
		return ReadCommand(in)
	}
	q, err := ReadWants(in)
	if err == nil {
		err = q.ReadHaves(in)
	}
	return q, err
}

func splitAnswer(t *testing.T, answer []byte) (lines, pack []byte) {
	for in := NewReader(bytes.NewReader(answer)); ; {
		kind, payload, err := in.Next()
		if errors.Is(err, io.EOF) {
			return lines, pack
		}
		require.NoError(t, err)
		if data, ok := bytes.CutPrefix(payload, []byte{byte(BandData)}); ok {
			pack = append(pack, data...)
		} else {
			lines = append(append(lines, '0'+byte(kind)), payload...)
		}
	}
}

func FuzzRequests(f *testing.F) {
	f.Add(packets(zero+" "+one+" refs/heads/a\x00report-status side-band-64k push-options", FlushPacket, "x", FlushPacket))
	f.Add(packets("want "+one+" multi_ack_detailed side-band-64k", "deepen 1", FlushPacket, "have "+two, "done"))
	f.Add(packets("command=ls-refs", "object-format=sha1", DelimPacket, "ref-prefix refs/", "peel", FlushPacket))
	f.Fuzz(func(t *testing.T, request []byte) {
		if p, err := ReadPush(NewReader(bytes.NewReader(request)), admitAll); len(p.Updates) > 0 {
			splitAnswer(t, p.AppendReport(nil, Report{Reason: func(ref string) string { return ref }, Message: fmt.Sprint(err)}))
		}
		for _, v2 := range []bool{false, true} {
			if q, err := readFetch(v2, request); err == nil && q.bandBytes > 0 {
				splitAnswer(t, answerOf(q, &pb.Fetched{Common: q.Fetch.Haves, Pack: request}))
			}
		}
	})
}

// Libgit2 refuses a newline after the id.
func TestShallowLinesAreSpelledAsGitSpellsThem(t *testing.T) {
	id, q := make([]byte, 20), &Request{Fetch: pb.Fetch{Deepen: &pb.Deepen{Depth: 1}}}
	sent := q.AppendShallows(nil, &pb.Fetched{Shallow: [][]byte{id}, Unshallow: [][]byte{id}})
	require.Equal(t, "0034shallow "+zero+"0036unshallow "+zero+"0000", string(sent))
}

func TestAFilterIsPassedOnInItsPlainestSpelling(t *testing.T) {
	for filter, plain := range map[string]string{
		"tree:010": "tree:8", "tree:+0x10": "tree:16", "blob:limit=1000000000G": "blob:limit=1073741824000000000", "blob:limit=17179869184g": "",
		"combine:tree:00": "tree:0", "combine:tree:1k+combine:blob:none%2Btree:1": "combine:tree:1024+blob:none+tree:1", "tree:08": "",
	} {
		require.Equal(t, plain, plainFilter(filter), filter)
	}
}
