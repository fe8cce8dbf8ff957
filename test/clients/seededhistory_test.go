package clients

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"quorate/internal/git/gittest"
)

// writer makes random commits, as a script for git fast-import.
type writer struct {
	*rand.Rand
	script strings.Builder
	// made counts what must differ from all before it. Now is the right date of the next commit.
	made, now int
	// clock gives a commit's date, and moves now on.
	clock func(*writer) int
	// text is that of the last file that was edited.
	text string
}

var clocks = []func(*writer) int{
	func(w *writer) int { w.now += 60; return w.now },
	func(w *writer) int { return w.now },
	func(w *writer) int { w.now += 60; return w.now - w.IntN(200) },
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// near returns a size on either side of a limit. What the limit counts is up to slack more than the size.
func (w *writer) near(limit, slack int) int { return limit + oneOf(w.Rand, -slack, -1, 0, 1, slack) }

func (w *writer) commit(branch, message string) {
	w.made++
	addCommit(&w.script, branch, w.clock(w), fmt.Sprint(w.made, message))
}

// edit changes a file so that deltas pay, and often to a version that it has had.
func (w *writer) edit(branch string) {
	w.commit(branch, "")
	path := "a/b/c/"[:2*w.IntN(4)] + fmt.Sprint(w.IntN(2))
	switch w.IntN(12) {
	case 0:
		fmt.Fprintf(&w.script, "D %s\n", path)
	case 1:
		fmt.Fprintf(&w.script, "M %s inline %s\ndata 1\nx\n", oneOf(w.Rand, "120000", "100755"), path)
	default:
		w.text = fmt.Sprintf("%x\n", noise(byte(len(path)), 2000+50*w.IntN(12)))
		addFile(&w.script, path, w.text)
	}
}

func (w *writer) edits(branch string, count int) {
	for range count {
		w.edit(branch)
	}
}

// line adds commits, of which a few dozen change a file.
func (w *writer) line(branch string, count int) {
	for range count {
		if w.IntN(count) < 40 {
			w.edit(branch)
		} else {
			w.commit(branch, "")
		}
	}
}

func (w *writer) file(branch string, size int) {
	w.edits(branch, 12)
	addFile(&w.script, "noise", noise(byte(w.IntN(2)), size))
}

func (w *writer) files(branch string, count int) {
	w.edit(branch)
	for i := range count {
		addFile(&w.script, fmt.Sprint("many/", i%7, "/", i), fmt.Sprint(w.made, " ", i))
	}
}

// bulks add to a branch about as much as some threshold.
var bulks = []func(w *writer, branch string){
	func(w *writer, branch string) { w.file(branch, w.near(processBlobBytes, 64<<10)) },
	func(w *writer, branch string) { w.line(branch, w.near(processCommits, 20)) },
	func(w *writer, branch string) { w.files(branch, w.near(messageObjects, 20)) },
	func(w *writer, branch string) { w.line(branch, w.near(messageCommits, 20)) },
	func(w *writer, branch string) { w.commit(branch, strings.Repeat("m", w.near(messageObjectCap, 1000))) },
	func(w *writer, branch string) { w.file(branch, w.near(messageBytes, 32<<10)) },   // A push is staged from that size too.
	func(w *writer, branch string) { w.file(branch, w.near(messageBytes/2, 32<<10)) }, // A gateway holds that much of an answer.
	func(w *writer, branch string) { w.file(branch, w.near(heldBytes, 24<<10)) },
	func(w *writer, branch string) { w.files(branch, 1+w.IntN(300)) },
	func(w *writer, branch string) { w.edits(branch, 1+w.IntN(300)) },
}

// start has the commits that follow build on a revision.
func (w *writer) start(branch, revision string) {
	w.clock = oneOf(w.Rand, clocks...)
	fmt.Fprintf(&w.script, "reset refs/heads/%s\n", branch)
	if revision != "" {
		fmt.Fprintf(&w.script, "from %s\n", revision)
	}
}

func (w *writer) flush(repos ...*gittest.Repo) {
	for _, repo := range repos {
		repo.Pipe([]byte(w.script.String()), "fast-import", "--quiet", "--force")
	}
	w.script.Reset()
}

// anyCommit is more often a recent one.
func (w *writer) anyCommit(repo *gittest.Repo) string {
	return oneOf(w.Rand, strings.Fields(repo.Git("rev-list", "--branches", oneOf(w.Rand, "-n5", "-n50", "-n100000")))...)
}

// change has a branch grow, merge, start elsewhere or go, or makes a tag.
func (w *writer) change(repo *gittest.Repo) {
	branch, topic := oneOf(w.Rand, strings.Fields(repo.Git("branch", "--format=%(refname:short)"))...), fmt.Sprint("topic/", w.IntN(3))
	switch w.IntN(9) {
	case 0:
		repo.Git("update-ref", "-d", "refs/heads/"+topic)
	case 1, 2:
		w.made++
		repo.Git("tag", oneOf(w.Rand, "--no-sign", "--message=tag"), fmt.Sprint("v", w.made), w.anyCommit(repo)+oneOf(w.Rand, "", "", "", "^{tree}"))
	case 3, 4:
		branch = oneOf(w.Rand, branch, topic, topic)
		w.start(branch, oneOf(w.Rand, w.anyCommit(repo), w.anyCommit(repo), w.anyCommit(repo), ""))
		w.edits(branch, 1+w.IntN(4))
	case 5, 6:
		w.start(branch, "refs/heads/"+branch+"^0")
		w.edits(branch, 2)
		w.commit(branch, "")
		fmt.Fprintf(&w.script, "merge %s\n", w.anyCommit(repo))
	default:
		w.start(branch, "refs/heads/"+branch+"^0")
		w.edits(branch, 1+w.IntN(20))
	}
	w.flush(repo)
}
