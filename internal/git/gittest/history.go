package gittest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// History describes a random history on six branches, with merges of every kind, renames,
// changes of mode and type, binary files, tags, and names that are not UTF-8.
type History struct {
	Seed    uint64
	Commits int
	// WrongDates makes some commits older than their parents, and many of one date.
	WrongDates bool
}

var (
	historyBranches = []string{"main", "next", "topic/a", "topic/b", "caf\xe9", "old"}
	historyFolders  = []string{"", "", "src/", "src/lib/", "src/lib/deep/", "src.d/", "docs/", "d\xe9j\xe0/", "naïve/"}
	historyNames    = []string{"a", "a.c", "a-b", "lib", "README", "z z", "\xff\xfe", `back\xe9slash`, "tab\t\"q\"", "é", "*", "-x"}
)

type historyFile struct{ mode, content string }

type historyCommit struct {
	mark  int
	files map[string]historyFile
}

// Generate adds a history to an empty repository. It leaves the work tree alone.
func (r *Repo) Generate(h History) {
	random, tips := rand.New(rand.NewPCG(h.Seed, 0)), map[string]historyCommit{}
	var script bytes.Buffer
	for mark := 1; mark <= h.Commits; mark++ {
		branch, seconds := historyBranches[random.IntN(len(historyBranches))], 1_600_000_000+100*mark
		if mark == 1 || mark == h.Commits {
			branch = "main"
		}
		if h.WrongDates {
			seconds = seconds/400*400 - random.IntN(2)*random.IntN(2)*random.IntN(5000)
		}
		parents := pickParents(random, tips, branch)
		c := historyCommit{mark, mergeFiles(random, parents)}
		for range random.IntN(4) + max(0, 30-15*mark) {
			r.changeFile(random, c.files)
		}
		message := fmt.Sprintf("Commit %d\n\nfilename in a body.\n", mark)
		fmt.Fprintf(&script, "commit refs/heads/%s\nmark :%d\nauthor Ren\xe9 <r@example.com> %d -0330\ncommitter Cy <cy@example.com> %d +0100\ndata %d\n%s",
			branch, mark, seconds-7, seconds, len(message), message)
		c.write(&script, parents)
		tips[branch] = c
		if mark%25 == 0 {
			fmt.Fprintf(&script, "tag v%d\nfrom :%[1]d\ntagger Cy <cy@example.com> %d +0000\ndata 0\nreset refs/tags/light%[1]d\nfrom :%[1]d\n", mark, seconds)
		}
	}
	r.Pipe(script.Bytes(), "fast-import", "--quiet")
}

func pickParents(random *rand.Rand, tips map[string]historyCommit, branch string) (parents []historyCommit) {
	names := []string{branch}
	if tips[branch].mark == 0 && branch != "old" { // That one has a root of its own.
		names[0] = "main"
	}
	for tips[branch].mark != 0 && random.IntN(4) == 0 {
		names = append(names, historyBranches[random.IntN(len(historyBranches))])
	}
	for _, name := range names {
		if tip := tips[name]; tip.mark != 0 && !slices.ContainsFunc(parents, func(p historyCommit) bool { return p.mark == tip.mark }) {
			parents = append(parents, tip)
		}
	}
	return parents
}

// mergeFiles takes each file from one of the parents.
func mergeFiles(random *rand.Rand, parents []historyCommit) map[string]historyFile {
	files := map[string]historyFile{}
	for i, parent := range parents {
		for _, path := range slices.Sorted(maps.Keys(parent.files)) {
			if i == 0 || random.IntN(2) == 0 {
				setFile(files, path, parent.files[path])
			}
		}
	}
	return files
}

// setFile removes whatever file or folder is in the way.
func setFile(files map[string]historyFile, path string, f historyFile) {
	maps.DeleteFunc(files, func(other string, _ historyFile) bool {
		return strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/")
	})
	files[path] = f
}

func (r *Repo) changeFile(random *rand.Rand, files map[string]historyFile) {
	anyPath := func() string {
		return historyFolders[random.IntN(len(historyFolders))] + historyNames[random.IntN(len(historyNames))]
	}
	line := func() string { return fmt.Sprintf("line %d\n", random.IntN(1e6)) }
	path := anyPath()
	f, exists := files[path]
	switch choice := random.IntN(20); {
	case choice == 0:
		f = historyFile{"120000", "target" + strconv.Itoa(random.IntN(9))}
	case choice == 1:
		f = historyFile{"160000", strings.Repeat(strconv.Itoa(1+random.IntN(9)), 2*r.Format.Size())}
	case choice == 2:
		f = historyFile{"100644", "\x00binary" + line()}
	case !exists || !strings.HasPrefix(f.mode, "100"):
		f = historyFile{"100644", "diff --git a/x b/x\n"}
		for range 5 + random.IntN(30) {
			f.content += line()
		}
	case choice == 3:
		f.mode = "100755"
	case choice == 4:
		delete(files, path)
		return
	case choice < 9:
		delete(files, path)
		path, f.content = anyPath(), f.content+line()[:random.IntN(2)*6]
	default:
		lines := strings.SplitAfter(f.content, "\n")
		at := random.IntN(len(lines))
		f.content = strings.Join(slices.Replace(lines, at, at+random.IntN(2), line()), "")
	}
	setFile(files, path, f)
}

func (c historyCommit) write(script *bytes.Buffer, parents []historyCommit) {
	for i, parent := range parents {
		fmt.Fprintf(script, "%s :%d\n", []string{"from", "merge"}[min(i, 1)], parent.mark)
	}
	script.WriteString("deleteall\n")
	quoter := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	for path, f := range c.files {
		if f.mode == "160000" {
			fmt.Fprintf(script, "M 160000 %s \"%s\"\n", f.content, quoter.Replace(path))
		} else {
			fmt.Fprintf(script, "M %s inline \"%s\"\ndata %d\n%s\n", f.mode, quoter.Replace(path), len(f.content), f.content)
		}
	}
}
