package reach_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
)

// packs is a repository's objects in packs that may have reachability indexes.
type packs struct {
	pack.Source
	t       *testing.T
	repo    *gittest.Repo
	indexes map[*pack.File][]byte
}

func newPacks(t *testing.T, repo *gittest.Repo) *packs {
	return &packs{pack.Source{ObjectFormat: repo.Format}, t, repo, map[*pack.File][]byte{}}
}

func (p *packs) indexOf(file *pack.File) ([]byte, error) { return p.indexes[file], nil }

func (p *packs) open(path string) *pack.File {
	file, err := pack.Open(path, p.ObjectFormat)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = file.Close() })
	p.Files = append(p.Files, file)
	return file
}

// push adds a pack as a large push does, with the bases of its deltas at its end.
func (p *packs) push(revisions ...string) *pack.File {
	path := filepath.Join(p.t.TempDir(), "pushed.pack")
	p.repo.Pipe(p.repo.Pack(revisions...), "index-pack", "--stdin", "--fix-thin", path)
	return p.open(path)
}

func (p *packs) index(file *pack.File, madeOf []*pack.File, source *pack.Source) {
	var index bytes.Buffer
	require.NoError(p.t, reach.WriteIndex(&index, file, madeOf, source, p.indexOf, reach.Alone(source)))
	p.indexes[file] = index.Bytes()
}

// merge replaces some packs by one, which Git checks.
func (p *packs) merge(inputs []*pack.File) *pack.File {
	all, err := pack.NewMultiIndex(&pack.Source{ObjectFormat: p.ObjectFormat, Files: inputs}, nil)
	require.NoError(p.t, err)
	var data, index bytes.Buffer
	require.NoError(p.t, all.Store(all.Within(inputs), &data, &index))
	path := filepath.Join(p.t.TempDir(), "merged.pack")
	require.NoError(p.t, os.WriteFile(path, data.Bytes(), 0o600))
	require.NoError(p.t, os.WriteFile(pack.Sibling(path, ".idx"), index.Bytes(), 0o600))
	p.repo.Git("index-pack", "--verify", "--strict", path)
	p.Files = slices.DeleteFunc(slices.Clone(p.Files), func(f *pack.File) bool { return slices.Contains(inputs, f) })
	return p.open(path)
}

// requireExact has Git read the pack of what a commit reaches, and compares that with what Git lists.
func (p *packs) requireExact(commit git.ID) {
	walk, err := reach.NewWalk(&p.Source, p.indexOf)
	require.NoError(p.t, err)
	require.NoError(p.t, walk.Add(commit))
	var sent bytes.Buffer
	require.NoError(p.t, walk.Objects.Send(&sent, pack.Contents{Objects: walk.Marks, Offsets: commit.Prefix()%2 == 0}))
	client := gittest.New(p.t, p.ObjectFormat)
	client.Receive(sent.Bytes(), commit.Prefix()%2 == 0, "--strict")
	reached := strings.Fields(p.repo.Git("rev-list", "--objects", "--no-object-names", commit.String()))
	slices.Sort(reached)
	require.Equal(p.t, reached, strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")))
}

// history returns commits with merges, moves, and files and folders that return to earlier versions.
func history(repo *gittest.Repo, random *rand.Rand) (ids []git.ID) {
	var script, text strings.Builder
	for range 200 {
		fmt.Fprintln(&text, random.Uint64())
	}
	for i := 1; i <= 120; i++ {
		fmt.Fprintf(&script, "commit refs/heads/main\nmark :%d\ncommitter A <a@b> %[1]d +0000\ndata 0\n", i)
		if first := i - 1 - random.IntN(3); first > 0 && first < i-1 {
			fmt.Fprintf(&script, "from :%d\nmerge :%d\n", first, i-1)
		}
		folder := random.IntN(3)
		fmt.Fprintf(&script, "M 100644 inline d%d/e%d/f\ndata <<E\n%s%d\nE\n", folder, random.IntN(2), &text, random.IntN(1+i/8))
		if i%10 == 0 {
			fmt.Fprintf(&script, "R d%d moved%d\n", folder, i%3)
		}
	}
	repo.Pipe([]byte(script.String()), "fast-import", "--quiet")
	for name := range strings.FieldsSeq(repo.Git("rev-list", "--topo-order", "--reverse", "main")) {
		id, _ := repo.Format.ParseID([]byte(name))
		ids = append(ids, id)
	}
	return ids
}

func TestAWalkIsExactHoweverThePacksAreIndexedAndMerged(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		random, p := rand.New(rand.NewPCG(1, uint64(format))), newPacks(t, gittest.New(t, format))
		commits := history(p.repo, random)
		p.push(commits[14].String())
		for last := 29; last < len(commits); last += 15 { // The packs overlap.
			if file := p.push(commits[last].String(), "^"+commits[last-15-random.IntN(4)].String()); random.IntN(3) > 0 {
				p.index(file, nil, &p.Source)
			}
		}
		for len(p.Files) > 1 {
			p.requireExact(commits[random.IntN(len(commits))])
			random.Shuffle(len(p.Files), func(i, j int) { p.Files[i], p.Files[j] = p.Files[j], p.Files[i] })
			inputs := p.Files[:2:2]
			p.index(p.merge(inputs), inputs, &p.Source)
		}
		p.requireExact(commits[len(commits)-1])
	})
}

func TestAMergedPackIsIndexedWithoutReadingAnObject(t *testing.T) {
	p := newPacks(t, gittest.New(t, git.SHA1))
	middle := history(p.repo, rand.New(rand.NewPCG(2, 2)))[60].String()
	inputs := []*pack.File{p.push(middle), p.push("main", "^"+middle)}
	for _, file := range inputs {
		p.index(file, nil, &p.Source)
	}
	merged := p.merge(inputs)
	p.index(merged, nil, &p.Source)
	read := p.indexes[merged]
	delete(p.indexes, merged)
	p.index(merged, inputs, &pack.Source{ObjectFormat: git.SHA1})
	require.Equal(t, read, p.indexes[merged])
}

func TestAnIndexStaysSmallThoughEachCommitMovesALargeFolder(t *testing.T) {
	const files, moves = 5000, 200
	p := newPacks(t, gittest.New(t, git.SHA1))
	script := bytes.NewBufferString("commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\n")
	for i := range files {
		fmt.Fprintf(script, "M 100644 inline at0/%d\ndata 5\n%05d\n", i, i)
	}
	for i := range moves {
		fmt.Fprintf(script, "commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\nR at%d at%d\n", i, i+1)
	}
	p.repo.Pipe(script.Bytes(), "fast-import", "--quiet")
	file := p.push("main")
	p.index(file, nil, &p.Source)
	require.Less(t, len(p.indexes[file]), 30*(files+moves))
	p.requireExact(p.repo.ID("main~7"))
}

func TestAnIndexThatSeveralReadersWriteIsThatOfOne(t *testing.T) {
	p := newPacks(t, gittest.New(t, git.SHA1))
	var script bytes.Buffer
	for i := range 9000 {
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter A <a@b> %d +0000\ndata 0\nM 100644 inline d%d/f\ndata 5\n%05[1]d\n", i+1, i%7)
	}
	p.repo.Pipe(script.Bytes(), "fast-import", "--quiet")
	file := p.push("main")
	p.index(file, nil, &p.Source)
	var shared bytes.Buffer
	require.NoError(t, reach.WriteIndex(&shared, file, nil, &p.Source, reach.NoIndexes, func(most int, work func(*pack.Source) error) error {
		require.Equal(t, 3, most)
		var all errgroup.Group
		for range most {
			all.Go(func() error { return work(new(p.Source)) })
		}
		return all.Wait()
	}))
	require.Equal(t, p.indexes[file], shared.Bytes())
}

func TestACheckBeyondCompletePacksMissesNoObject(t *testing.T) {
	p := newPacks(t, gittest.New(t, git.SHA1))
	commits := history(p.repo, rand.New(rand.NewPCG(3, 3)))
	tip, complete := commits[len(commits)-1], []*pack.File{p.push(commits[90].String())}
	require.NoError(t, reach.CheckCommits(&p.Source, complete, reach.NoIndexes))
	later := p.push("main", "^"+commits[90].String())
	require.NoError(t, reach.CheckCommits(&p.Source, p.Files, reach.NoIndexes))
	alone := &pack.Source{ObjectFormat: git.SHA1, Files: []*pack.File{later}}
	require.ErrorIs(t, reach.CheckCommits(alone, alone.Files, reach.NoIndexes), git.ErrDamaged)

	require.NoError(t, reach.CheckBeyond(&p.Source, complete, []git.ID{tip}))
	ids, err := later.IDs()
	require.NoError(t, err)
	for _, lost := range ids {
		if shared, _ := complete[0].Has(lost); !shared {
			p.Masks = func(id git.ID) bool { return id == lost }
			require.ErrorIs(t, reach.CheckBeyond(&p.Source, complete, []git.ID{tip}), git.ErrDamaged, lost)
		}
	}
}
