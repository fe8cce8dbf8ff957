package clients

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	gogit "github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/config"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

// extremeFilters has the least and the greatest value of each kind.
var extremeFilters = []string{
	"blob:none", "blob:limit=0", "blob:limit=1", "blob:limit=4500", "blob:limit=18446744073709551615",
	"tree:0", "tree:1", "tree:3", "tree:1k", "tree:18446744073709551615", "object:type=commit",
	"combine:tree:3+blob:limit=4500", "combine:tree:2+combine:blob:none%2Btree:1",
}

func (x *twins) depth() int {
	return oneOf(x.Rand, 1, 1, 2, 1+x.IntN(30), 1+x.IntN(30), x.near(messageCommits, 2), x.near(processCommits, 2), math.MaxInt32-1, math.MaxInt32)
}

// boundary returns flags that say where a history is to end, or none.
func (x *twins) boundary() []string {
	date := x.author.Git("log", "-1", "--format=%ct", x.anyCommit(x.author))
	since := fmt.Sprintf("--shallow-since=@%s +0000", oneOf(x.Rand, date, date, date, date, "0", "1", "4102444799"))
	names := append(strings.Fields(x.author.Git("for-each-ref", "--format=%(refname:short)")), "HEAD")
	exclude := func() string { return "--shallow-exclude=" + oneOf(x.Rand, names...) }
	depth := fmt.Sprint("--depth=", x.depth())
	return oneOf(x.Rand, nil, nil, nil, nil, []string{depth}, []string{depth}, []string{since}, []string{exclude()},
		[]string{exclude(), oneOf(x.Rand, since, exclude())})
}

func gitClone(x *twins) operation {
	args := append([]string{"clone", "--template=", "--no-checkout", oneOf(x.Rand, "--single-branch", "--no-single-branch", "--no-tags")}, x.boundary()...)
	if x.partial = x.IntN(3) == 0; x.partial {
		filter := oneOf(x.Rand, extremeFilters...)
		if filter == "object:type=commit" && strings.Contains(x.author.Git("for-each-ref", "--format=%(objecttype) %(type)"), "tree") {
			filter = "blob:none" // Stock Git leaves out a tree that a tag names, and its clone is then broken.
		}
		args = append(args, "--filter="+filter)
	}
	return operation{fmt.Sprint(args), func(s *stage, repo *gittest.Repo) error {
		_, err := repo.Try(nil, append(slices.Clip(args), s.url, ".")...)
		return err
	}}
}

func gitCommand(args ...string) operation {
	return operation{fmt.Sprint(args), func(_ *stage, repo *gittest.Repo) error {
		_, err := repo.Try(nil, args...)
		return err
	}}
}

func gitFetch(x *twins) operation {
	args := []string{
		"-c", "fetch.negotiationAlgorithm=" + oneOf(x.Rand, "consecutive", "consecutive", "skipping", "noop"), "-c", "fetch.unpackLimit=1",
		"fetch", "--no-auto-gc", "origin",
	}
	switch x.IntN(8) {
	case 0:
		return gitDeepen(x, args)
	case 1:
		return gitCommand(append(args, oneOf(x.Rand, "--refetch", "--depth=1", "--no-tags"), "+"+x.anyCommit(x.author)+":refs/pinned")...)
	}
	return gitCommand(slices.Concat(args, x.boundary(), []string{oneOf(x.Rand, "--prune", "--tags", "--no-tags", "--update-shallow")})...)
}

func gitDeepen(x *twins, args []string) operation {
	more := x.depth()
	deepen := fmt.Sprint("--deepen=", more)
	return operation{fmt.Sprint(args, deepen), func(s *stage, repo *gittest.Repo) error {
		flag, depth := deepen, 0
		if s == x.servers[0] && more != math.MaxInt32 && s.deepensFromEachShallowCommit() { // To every Git the greatest means --unshallow.
			flag = s.absolute(deepen, x.author, repo, "main")
		}
		if _, err := fmt.Sscanf(flag, "--depth=%d", &depth); err == nil {
			flag = fmt.Sprint("--depth=", min(depth, math.MaxInt32-1))
		}
		return gitCommand(append(slices.Clip(args), flag, "--no-tags", "main")...).run(s, repo)
	}}
}

func goGitCall(name string, call func(*gogit.Repository) error) operation {
	return operation{name, func(_ *stage, repo *gittest.Repo) error {
		opened, err := gogit.PlainOpen(repo.Dir)
		if err == nil {
			err = call(opened)
		}
		if errors.Is(err, gogit.NoErrAlreadyUpToDate) {
			return nil
		}
		return err
	}}
}

func (x *twins) goGitOptions() (depth int, tags gogit.TagMode) {
	if x.shallow = x.shallow || x.IntN(5) == 0; x.shallow {
		depth = x.depth()
	}
	return depth, oneOf(x.Rand, gogit.TagFollowing, gogit.AllTags, gogit.NoTags)
}

var randomGoGit = randomClient{
	seeds: 1, ways: []way{{}},
	clone: func(x *twins) operation {
		depth, tags := x.goGitOptions()
		return operation{fmt.Sprint("clone ", depth, tags), func(s *stage, repo *gittest.Repo) error {
			_, err := gogit.PlainClone(repo.Dir, false, &gogit.CloneOptions{URL: s.url, NoCheckout: true, Depth: depth, Tags: tags})
			return err
		}}
	},
	fetch: func(x *twins) operation {
		depth, tags := x.goGitOptions()
		return goGitCall(fmt.Sprint("fetch ", depth, tags), func(r *gogit.Repository) error { return r.Fetch(&gogit.FetchOptions{Depth: depth, Tags: tags}) })
	},
	push: func(*twins) operation {
		return goGitCall("push", func(r *gogit.Repository) error {
			return r.Push(&gogit.PushOptions{RefSpecs: []config.RefSpec{pushMine}})
		})
	},
}

const pushMine = "+refs/heads/mine:refs/heads/mine"

func TestRandomOperationsEndAsAgainstStockGit(t *testing.T) {
	t.Parallel()
	playRandomly(t, map[string]randomClient{
		"go-git": randomGoGit,
		"Git": {
			seeds: 4, ways: append(slices.Clip(transports), way{version: 2, format: git.SHA256}, way{format: git.SHA256}, way{version: 1}),
			clone: gitClone, fetch: gitFetch,
			push: func(x *twins) operation {
				return gitCommand("push", oneOf(x.Rand, "--thin", "--no-thin", "--atomic"), "origin", pushMine)
			},
		},
	})
}
