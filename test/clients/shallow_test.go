package clients

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/git/gittest"

	"github.com/stretchr/testify/require"
)

const tangledCommits = 60

// tangle gives the work tree a history full of merges, with a tag tN on each commit N, a day after the one before.
func (s *stage) tangle(random *rand.Rand) {
	var script strings.Builder
	for i := 1; i <= tangledCommits; i++ {
		fmt.Fprintf(&script, "commit refs/heads/main\nmark :%d\ncommitter A <a@b> %d +0000\ndata 0\n", i, day(i))
		if i > 1 {
			first := max(1, i-1-random.IntN(5))
			fmt.Fprintf(&script, "from :%d\n", first)
			if first != i-1 {
				fmt.Fprintf(&script, "merge :%d\n", i-1)
			}
		}
		content := strings.Repeat("a line that versions share\n", 50) + fmt.Sprint(random.IntN(6))
		if s.large && i%20 == 1 {
			content = noise(byte(i), 600<<10)
		}
		fmt.Fprintf(&script, "M 100644 inline d%d/f%d\ndata %d\n%s\nreset refs/tags/t%d\nfrom :%[5]d\n", random.IntN(3), random.IntN(3), len(content), content, i)
	}
	s.work.Pipe([]byte(script.String()), "fast-import", "--quiet")
}

// deepensFromEachShallowCommit reports whether the installed Git has the meaning of --deepen that 2.55 gave up.
func (s *stage) deepensFromEachShallowCommit() bool {
	var major, minor int
	_, err := fmt.Sscanf(s.work.Git("version"), "git version %d.%d", &major, &minor)
	require.NoError(s, err)
	return major == 2 && minor < 55
}

// absolute returns a flag that means to any Git what how means from 2.55 on.
func (s *stage) absolute(how string, history, reader *gittest.Repo, tip string) string {
	var more int
	if _, err := fmt.Sscanf(how, "--deepen=%d", &more); err != nil {
		return how
	}
	shallow, err := os.ReadFile(filepath.Join(reader.Git("rev-parse", "--absolute-git-dir"), "shallow"))
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(s, err)
	}
	parents := map[string][]string{}
	for line := range strings.Lines(history.Git("rev-list", "--parents", tip)) {
		ids := strings.Fields(line)
		parents[ids[0]] = ids[1:]
	}
	for depth, level := 1, []string{history.ID(tip).String()}; len(level) > 0; depth++ {
		if slices.ContainsFunc(level, func(id string) bool { return strings.Contains(string(shallow), id) }) {
			return fmt.Sprint("--depth=", depth+more)
		}
		var next []string
		for _, id := range level {
			next = append(next, parents[id]...)
			delete(parents, id)
		}
		level = next
	}
	return "--quiet"
}

// The gateway and the nodes find a shallow client's commits themselves, so they are held to Git's upload-pack.
func TestShallowFetchesEndWhereStockGitsDo(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	play := func(s *stage, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		s.tangle(random)
		tip := 30
		s.work.Git("push", "origin", "refs/tags/*", fmt.Sprintf("t%d:refs/heads/main", tip))
		flags := []string{"--bare", "--no-tags", "--depth=1"}
		if seed%3 == 0 {
			flags = append(flags, "--filter=blob:none")
		}
		reader := s.clone(flags...)
		for range 8 {
			tip += random.IntN(4)
			s.work.Git("push", "origin", fmt.Sprintf("t%d:refs/heads/main", tip))
			how := []string{
				"--depth=1", fmt.Sprint("--depth=", 1+random.IntN(8)), fmt.Sprint("--deepen=", 1+random.IntN(3)), "--no-tags", "--depth=2147483647",
				fmt.Sprint("--shallow-since=", day(tip-random.IntN(15))), fmt.Sprint("--shallow-exclude=t", tip-1-random.IntN(15)),
			}[random.IntN(7)]
			asked := how
			if s.name == "" && s.deepensFromEachShallowCommit() {
				asked = s.absolute(how, s.work, reader, fmt.Sprint("t", tip))
			}
			_, err := reader.Try(nil, "fetch", "--no-tags", asked, "origin", "+main:main")
			s.seen = append(s.seen, fmt.Sprint(how, " succeeded: ", err == nil))
			s.see(reader)
		}
	}
	for seed := range uint64(15) {
		w := ways[seed%uint64(len(ways))]
		t.Run(fmt.Sprint(seed, "/", w), func(t *testing.T) {
			t.Parallel()
			stock, ours := stockStage(t, w), f.stage(t, w)
			play(stock, seed)
			play(ours, seed)
			require.Equal(t, stock.seen, ours.seen)
		})
	}
}

func TestAFetchSinceADateAndOutsideATagEndsAsGitsDoesWhereDatesAreWrong(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	play := func(s *stage) {
		tree, ids := s.literal("tree", "").String(), map[string]string{}
		commit := func(name string, date int, parents ...string) {
			text := "tree " + tree + "\n"
			for _, parent := range parents {
				text += "parent " + ids[parent] + "\n"
			}
			ids[name] = s.literal("commit", fmt.Sprintf("%sauthor A <a@b> %d +0000\ncommitter A <a@b> %[2]d +0000\n\n%s\n", text, day(date), name)).String()
			s.work.Git("push", "origin", ids[name]+":refs/tags/"+name)
		}
		commit("root", 10)
		commit("shared", 11, "root")
		commit("misdated", 1, "shared")
		commit("release", 13, "misdated")
		commit("tip", 14, "shared")
		s.work.Git("push", "origin", ids["tip"]+":refs/heads/main")
		reader := s.clone("--bare", "--no-tags", fmt.Sprint("--shallow-since=", day(5)), "--shallow-exclude=release")
		require.Equal(s, "tip", reader.Git("log", "--format=%s", "main"))
	}
	play(stockStage(t, ways[0]))
	play(f.stage(t, ways[0]))
}
