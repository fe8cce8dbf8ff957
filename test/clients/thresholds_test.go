package clients

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// The read path answers in a message what it can, then in process on a stream, and then with stock Git.
// These are the sizes at which it changes over.
const (
	heldBytes        = 32 << 10
	messageCommits   = 2000
	messageObjects   = 6000
	messageBytes     = 512 << 10
	messageIDs       = 8192
	messageObjectCap = 4 << 20
	processCommits   = 5000
	processBlobBytes = 16 << 20
	askedPrefixes    = 256
	// searchedRefs is how many references a replica looks through for a message, if it must prove that one reaches a want.
	searchedRefs = 9600
)

// threshold is a history, and fetches of it that fall on both sides of a limit.
type threshold struct {
	// history is a script for git fast-import.
	history func(*strings.Builder)
	// readers has the arguments of each reader's fetches, in order.
	readers [][]string
	// hides has the replicas prove that a visible reference reaches whatever is asked for.
	hides bool
	// everyWay has each reader try every transport. Otherwise they take turns, to save time.
	everyWay bool
}

func (t threshold) transports(reader int) []way {
	if t.everyWay {
		return transports
	}
	return transports[(reader+reader/len(transports))%len(transports):][:1]
}

// around returns a reader for a number on each side of a limit, and for the limit. A reader's fetches are separated by semicolons.
func around(limit int, fetches ...string) (readers [][]string) {
	for _, text := range fetches {
		for n := limit - 1; n <= limit+2; n++ {
			numbered := strings.NewReplacer("{n}", fmt.Sprint(n), "{day}", fmt.Sprint(day(-n))).Replace(text)
			readers = append(readers, strings.Split(numbered, ";"))
		}
	}
	return readers
}

func addCommit(script *strings.Builder, branch string, time int, message string) {
	fmt.Fprintf(script, "commit refs/heads/%s\ncommitter A <a@b> %d +0000\ndata %d\n%s\n", branch, time, len(message), message)
}

func addFile(script *strings.Builder, path, content string) {
	fmt.Fprintf(script, "M 100644 inline %s\ndata %d\n%s\n", path, len(content), content)
}

// line is a history of main, whose commit of day(-N) is N behind the tip. The branch behindN marks those near a limit.
func line(limit int) func(*strings.Builder) {
	return func(script *strings.Builder) {
		for behind := limit + 10; behind >= 0; behind-- {
			addCommit(script, "main", day(-behind), "")
			if behind >= limit-1 {
				fmt.Fprintf(script, "reset refs/heads/behind%d\nfrom refs/heads/main\n", behind)
			}
		}
	}
}

// sized has a base, and on it a branch for each size. The readers take each whole, shallow, and on top of the base.
func sized(add func(script *strings.Builder, branch string, size int), sizes ...int) threshold {
	t := threshold{everyWay: sizes[0] > messageObjects && sizes[0] < messageBytes, history: func(script *strings.Builder) {
		addCommit(script, "base", day(0), "")
		for _, size := range sizes {
			fmt.Fprintf(script, "reset refs/heads/%d\nfrom refs/heads/base\n", size)
			add(script, fmt.Sprint(size), size)
		}
	}}
	for _, size := range sizes {
		t.readers = append(t.readers, []string{fmt.Sprintf("--depth=2 %d", size)}, []string{"base", fmt.Sprint(size)})
	}
	return t
}

func withBlob(script *strings.Builder, branch string, size int) {
	addCommit(script, branch, day(1), "")
	addFile(script, "noise", noise(0, size))
}

func withMessage(script *strings.Builder, branch string, size int) {
	addCommit(script, branch, day(1), strings.Repeat("m", size))
}

func withFiles(script *strings.Builder, branch string, count int) {
	addCommit(script, branch, day(1), "")
	for i := range count {
		addFile(script, fmt.Sprint(i), fmt.Sprint(i))
	}
}

func withWideTree(script *strings.Builder, branch string, size int) {
	addCommit(script, branch, day(1), "")
	for i := range size / 4000 {
		addFile(script, fmt.Sprintf("%04000d", i), "")
	}
}

// branches has that many commits, each on a branch of its own, and one more on the branch extra.
func branches(count int) func(*strings.Builder) {
	return func(script *strings.Builder) {
		addCommit(script, "base", day(0), "")
		for i := range count + 1 {
			name := fmt.Sprint("many/", i)
			if i == count {
				name = "other/extra"
			}
			addCommit(script, name, day(1), name)
			script.WriteString("from refs/heads/base\n")
		}
	}
}

func named(count int) string {
	var names []string
	for i := range count {
		names = append(names, fmt.Sprint("many/", i))
	}
	return strings.Join(names, " ")
}

var thresholds = map[string]threshold{
	"a depth for a message": {history: line(messageCommits), everyWay: true, readers: around(messageCommits, "--depth={n} main")},
	"commits for a message": {history: line(messageCommits), readers: around(messageCommits,
		"--shallow-since={day} main", "--shallow-exclude=behind{n} main",
		"--depth=1 main;--deepen={n} main;--unshallow main", "behind{n};main",
	)},
	"commits in process": {history: line(2 * processCommits), readers: [][]string{
		{fmt.Sprintf("--depth=%d main", processCommits-1)}, {fmt.Sprintf("--depth=%d main", 2*processCommits)},
		{fmt.Sprint("behind", 2*processCommits), "main"}, {"--depth=1 main", "--unshallow main"}, {"--filter=blob:none main"},
	}},
	"commits beside hidden references": {history: line(messageCommits), hides: true, readers: around(messageCommits,
		"--depth=1 main;--depth={n} main",
	)},
	"objects for a message":   sized(withFiles, messageObjects-5, messageObjects),
	"bytes that are held":     sized(withBlob, heldBytes-1000, heldBytes),
	"bytes for a message":     sized(withBlob, messageBytes-1000, messageBytes),
	"a commit for a message":  sized(withMessage, messageObjectCap-1000, messageObjectCap),
	"a tree for a message":    sized(withWideTree, messageObjectCap-64<<10, messageObjectCap),
	"a blob in process":       sized(withBlob, processBlobBytes-64<<10, processBlobBytes),
	"a commit on the heap":    sized(withMessage, processBlobBytes-1000, processBlobBytes),
	"prefixes that are asked": {history: branches(askedPrefixes), readers: [][]string{{named(askedPrefixes / 8)}, {named(askedPrefixes)}}},
	"ids for a message": {history: branches(messageIDs), readers: [][]string{
		{"many/*"}, {"many/* other/extra"}, {"--depth=1 many/*", "other/extra"}, {"--depth=1 many/* other/extra"},
	}},
	"references beside hidden ones": {history: branches(searchedRefs), hides: true, readers: [][]string{{"base"}, {"other/extra"}}},
}

// fetchInto runs git fetch with flags and the names of branches, and returns all that the reader then has.
func (s *stage) fetchInto(reader *gittest.Repo, arguments string) holdings {
	args := []string{"-c", "fetch.unpackLimit=1", "fetch", "--quiet", "--no-tags", "--no-auto-gc", "origin"}
	for word := range strings.FieldsSeq(arguments) {
		switch {
		case strings.HasPrefix(word, "-"):
		case strings.HasSuffix(word, "*"): // To write thousands of references would take longer than all the rest.
			args = append(args, strings.Fields(regexp.MustCompile(`\trefs/.*`).ReplaceAllString(reader.Git("ls-remote", "origin", word), ""))...)
			continue
		default:
			word = fmt.Sprintf("refs/heads/%s:refs/remotes/origin/%[1]s", word)
		}
		args = append(args, word)
	}
	reader.Fetching(args...)
	return s.holdings(reader)
}

// holdings is what a reader has. Each list is sorted.
type holdings struct{ refs, shallow, objects []string }

func (s *stage) holdings(reader *gittest.Repo) holdings {
	shallow, err := os.ReadFile(filepath.Join(reader.Dir, ".git", "shallow"))
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(s, err)
	}
	sorted := func(lines []byte) []string { return slices.Sorted(strings.Lines(string(lines))) }
	return holdings{
		refs: sorted(reader.Pipe(nil, "for-each-ref", "--format=%(refname) %(objectname)")), shallow: sorted(shallow),
		objects: sorted(reader.Pipe(nil, "cat-file", "--batch-all-objects", "--batch-check=%(objectname) %(objecttype)")),
	}
}

// String gives each list as a count and a digest, to keep a failure's message short.
func (h holdings) String() string {
	digest := func(lines []string) string {
		return fmt.Sprintf("%d (%.6x)", len(lines), sha256.Sum256([]byte(strings.Join(lines, ""))))
	}
	return fmt.Sprintf("references %s, shallow commits %s, objects %s", digest(h.refs), digest(h.shallow), digest(h.objects))
}

// reader returns an empty repository whose origin is the stage's.
func (s *stage) reader() *gittest.Repo { return newStage(s.T, s.way, s.url, s.env...).work }

// by returns the same repository as met in another way, in a subtest.
func (f *forge) by(t *testing.T, s *stage, w way) *stage {
	url := f.Remote(0, s.name)
	if w.ssh {
		url = f.SSH[0] + "/" + s.name + ".git"
	}
	other := newStage(t, w, url, s.env...)
	other.name = s.name
	return other
}

var transports = []way{{version: 2}, {version: 0}, {ssh: true, version: 2}, {ssh: true, version: 0}}

func TestFetchesOnBothSidesOfEachThreshold(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	for name, limit := range thresholds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stock, ours := stockStage(t, way{version: 2}), f.stage(t, way{ssh: true, version: 2})
			var script strings.Builder
			limit.history(&script)
			server := stock.server()
			server.Pipe([]byte(script.String()), "fast-import", "--quiet")
			server.Env = ours.env
			server.Git("push", "--quiet", "--all", ours.url)
			if limit.hides {
				f.Quorate("repo", "settings", ours.name, "--hidden-from-fetch", "refs/keep-around/")
			}
			for i, fetches := range limit.readers {
				expected := stock.play(fetches)
				for _, w := range limit.transports(i) {
					require.Equal(t, expected, f.by(t, ours, w).play(fetches), "%s: %.200q", w, fetches)
				}
			}
		})
	}
}

// server returns the repository of a stockStage.
func (s *stage) server() *gittest.Repo {
	server := *s.work
	server.Dir = strings.TrimPrefix(s.url, "file://")
	return &server
}

func (s *stage) play(fetches []string, env ...string) (digests []string) {
	reader := s.reader()
	reader.Env = append(reader.Env, env...)
	for _, arguments := range fetches {
		held := s.fetchInto(reader, arguments)
		require.NotEmpty(s, held.objects)
		digests = append(digests, held.String())
	}
	require.NoError(s, os.RemoveAll(reader.Dir))
	return digests
}

func TestARefusedFetchIsNotLoggedAsOK(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	absent := strings.Repeat("1", 40)
	for _, w := range transports {
		for reason, args := range map[string][]string{
			"not our ref":         {absent},
			"not our ref 1":       {"--depth=1", absent},
			"is not a reference":  {"--shallow-exclude=absent", "main"},
			"no commits selected": {fmt.Sprint("--shallow-since=", day(50)), "main"},
		} {
			s := f.stage(t, w)
			s.publish(1)
			require.Contains(t, s.fails(s.reader(), append([]string{"fetch", "origin"}, args...)...), reason)
			harness.Eventually(t, func() error {
				log, err := os.ReadFile(f.Process("gateway1").Log)
				if err == nil && !regexp.MustCompile(`msg=fetch .* repo=`+s.name+` .*outcome=rejected .*`+reason).Match(log) {
					err = fmt.Errorf("the log has no rejection of %s %s", w, args)
				}
				return err
			})
		}
	}
}
