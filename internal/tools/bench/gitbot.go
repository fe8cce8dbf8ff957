package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"time"

	"quorate/internal/git/stock"
	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// gitBot does with the git command what a committer does in process, as a check on that.
// Its clone is bare, so it spends no time on a working tree.
type gitBot struct {
	run      *run
	identity identity
	repo     *repository
	shape    content.Shape
	git      stock.Git
	url      string
}

const fetchedRef, builtRef = "refs/remotes/origin/main", "refs/heads/built"

// gitClient returns a bot that has no clone yet.
func (m *Monorepo) gitClient(r *run, number int, self identity, dir string) *gitBot {
	b := &gitBot{
		run: r, identity: self, repo: m.repo, shape: m.Shape,
		url: r.target.URLs[number%len(r.target.URLs)] + "/" + m.repo.name + ".git",
		git: stock.Git{Dir: dir, Config: []string{"http.extraHeader=" + smart.Authorization(cmp.Or(self.token, r.target.Token))}},
	}
	if m.Narrow {
		b.git.Config = append(b.git.Config, "http.extraHeader="+smart.NarrowHeader+": "+mainRef)
	}
	if authority := cmp.Or(os.Getenv("GIT_SSL_CAINFO"), os.Getenv("QUORATE_CA")); authority != "" {
		b.git.Config = append(b.git.Config, "http.sslCAInfo="+authority)
	}
	return b
}

// newGitBot clones the repository's main into dir.
func (m *Monorepo) newGitBot(ctx context.Context, r *run, number int, dir string) (*gitBot, error) {
	b := m.gitClient(r, number, m.bots[number], dir)
	if _, err := b.command(ctx, "", "init", "--quiet", "--bare", "--object-format=sha1"); err != nil {
		return nil, err
	}
	return b, b.fetch(ctx)
}

func (b *gitBot) command(ctx context.Context, input string, args ...string) ([]byte, error) {
	cmd := b.git.Command(ctx, args...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("git %s: %w: %.300s", args[0], err, bytes.TrimSpace(output))
	}
	return output, err
}

func (b *gitBot) fetch(ctx context.Context) error {
	_, err := b.command(ctx, "", "fetch", "--quiet", "--no-tags", "--end-of-options", b.url, "+"+mainRef+":"+fetchedRef)
	return err
}

// commit rewrites one file on top of what was fetched.
func (b *gitBot) commit(ctx context.Context, rng *rand.Rand) (update smart.Update, err error) {
	label := b.run.label()
	script := fmt.Sprintf("commit %s\nmark :1\ncommitter Quorate Bench <bench@example.com> %d +0000\ndata %d\n%s\nfrom %s\nM 100644 inline %s\ndata %[3]d\n%[4]s\n\n",
		builtRef, time.Now().Unix(), len(label), label, fetchedRef, b.shape.Path(rng.IntN(b.shape.Files())))
	if _, err := b.command(ctx, script, "fast-import", "--quiet", "--force"); err != nil {
		return update, err
	}
	ids, err := b.command(ctx, "", "rev-parse", fetchedRef, builtRef)
	old, built, _ := bytes.Cut(ids, []byte("\n"))
	update.Ref = mainRef
	update.Old, _ = content.ParseID(old)
	update.New, _ = content.ParseID(built)
	return update, err
}

// lostToGit matches what 'git push' prints when it, or the server, finds that the branch has moved.
var lostToGit = regexp.MustCompile(`\((fetch first|non-fast-forward|cannot lock ref)`)

func (b *gitBot) attempt(ctx context.Context, rng *rand.Rand) smart.Outcome {
	ctx, cancel := context.WithTimeout(ctx, 2*b.run.Timeout)
	defer cancel()
	read := b.identity.operation(b.run, b.run.now(), b.repo, nil)
	read.sample.Read = true
	err := b.fetch(ctx)
	fetched := b.run.now()
	var update smart.Update
	if err == nil {
		update, err = b.commit(ctx, rng)
	}
	if err != nil {
		read.finish(fetched, smart.Refused, err.Error())
		return smart.Refused
	}
	read.finish(fetched, smart.Acknowledged, "")

	o := b.identity.operation(b.run, b.run.now(), b.repo, nil)
	push, reason := history.Push{Span: history.Span{Call: o.now()}, Updates: []smart.Update{update}}, ""
	output, err := b.command(ctx, "", "push", "--porcelain", "--end-of-options", b.url, builtRef+":"+mainRef)
	switch {
	case err == nil:
		push.Outcome = smart.Acknowledged
	case lostToGit.Match(output), b.run.baseline && lostToStockGit.Match(output):
		push.Outcome, push.Updates[0].Stale = smart.Lost, true
	default:
		push.Outcome, reason = smart.Unknown, err.Error()
	}
	push.Return = o.now()
	o.finish(push.Return, push.Outcome, reason)
	b.repo.history.Pushed(push)
	return push.Outcome
}
