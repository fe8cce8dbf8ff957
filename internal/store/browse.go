package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// Browse implements replica.View.
func (v *View) Browse(question *pb.Browse) (*pb.Browsed, error) {
	loop.Compute()
	repo := v.browsable(question.SeeHidden)
	if question.Push != "" {
		if err := v.addPush(repo, question.Push, true); err != nil {
			return nil, err
		}
	}
	return repo.Small(question)
}

// BrowseLarge is Browse for any question. It may run stock Git.
func (v *View) BrowseLarge(ctx context.Context, question *pb.Browse) (*browse.Answer, error) {
	repo := v.browsable(question.SeeHidden)
	if question.Push != "" {
		err := v.addPush(repo, question.Push, false)
		if errors.As(err, new(*git.Rejection)) || errors.As(err, new(*git.Missing)) {
			return &browse.Answer{Browsed: &pb.Browsed{Failure: pb.Browsed_CONFLICT, Reason: "the push cannot be accepted: " + err.Error()}}, nil
		} else if err != nil {
			return nil, err
		}
	}
	// Git writes the objects that it merges, and may write those of an archive.
	if question.GetMerge() == nil && (question.GetArchive() == nil || !repo.StoresUnreadable) {
		return repo.Answer(ctx, question)
	}
	var answer *browse.Answer
	err := v.s.space.Watch(ctx, space.Maintenance, func(ctx context.Context) (err error) {
		answer, err = repo.Answer(ctx, question)
		return err
	})
	return answer, err
}

// Unreached returns those of ids that no reference reaches, or none that is shown to readers.
func (v *View) Unreached(ctx context.Context, ids []git.ID, seeHidden bool) ([]git.ID, error) {
	return v.browsable(seeHidden).Unreached(ctx, ids)
}

func (v *View) browsable(seeHidden bool) *browse.Repo {
	graphFile := v.state.published().GraphFile()
	repo := &browse.Repo{
		Source: v.source(), Refs: v, Head: v.state.headBranch, StoresUnreadable: protocol.StoresUnreadable(v.state.meta()),
		Cache: v.s.browsing, Name: fmt.Sprint(v.r.name, " ", v.state.storageID(), " ", graphFile),
		CommitGraph:  func() []byte { return v.readCommitGraph(graphFile) },
		AwaitsGraph:  graphFile == "" && v.state.wantsGraph(),
		Origin:       v.lendOrigin,
		FormerValues: v.formerValues,
		Walk:         v.walkOf,
		WalkBytes:    v.CopyBytes(false),
		SharedGitDir: v.sharedGitDir,
		VerifyPacks:  v.VerifyPacks,
		Resume:       func(search func(context.Context, *browse.Repo) error) { v.resume(search, seeHidden) },
		GitDir: func() (string, browse.Dir, error) {
			dir, err := v.GitDirOfObjects()
			if err != nil {
				return "", nil, err
			}
			return dir.Path, dir, nil
		},
	}
	if settings := v.state.meta().GetSettings(); !seeHidden {
		repo.Hidden = func(ref string) bool { return protocol.HidesFromReaders(settings, ref) }
		repo.HiddenBy = strings.Join(settings.GetHiddenFromFetch(), " ")
	}
	if !v.state.row.Diverged {
		repo.Log = refLog{v}
	}
	return repo
}

// formerValues is browse.Repo's FormerValues. It fails on a gap in this replica's history, as another replica may have that value.
func (v *View) formerValues(each func(git.ID) error) (failure error) {
	err := v.eachFormerValue(func(entry *pb.Entry, id git.ID, held bool) {
		switch {
		case failure != nil:
		case held:
			failure = each(id)
		case !v.s.leftHistory(entry):
			failure = fmt.Errorf("this replica has yet to get %s, which its history names", id)
		}
	})
	return errors.Join(failure, err)
}

// searchJobBytes is about the most that a search takes without a permit.
const searchJobBytes = 32 << 20

// resume is browse.Repo's Resume. The gateway repeats a read that was too large on a stream, mostly to another replica. That one then
// has the tables, and never sends a read back here, so after a restart this one would fail at a third of all reads for good.
// Only every second search is resumed, and one at a time: a repository that is read once should not pay twice.
func (v *View) resume(search func(context.Context, *browse.Repo) error, seeHidden bool) {
	s, r := v.s, v.r
	if r.unfinishedSearches.Add(1) != 2 {
		return
	}
	s.workers.Go(func() {
		defer r.unfinishedSearches.Store(0)
		// Nobody waits for it, and the next read meets any error again.
		_ = s.inJob(jobs.Spec{Class: jobs.Request, Repo: r.name, MemoryBytes: searchJobBytes}, func(ctx context.Context) error {
			now, err := s.Read(r.name)
			if err != nil {
				return err
			}
			defer now.Close()
			return search(ctx, now.browsable(seeHidden))
		})
	})
}

// lendOrigin is browse.Repo's Origin.
func (v *View) lendOrigin(use func(*browse.Repo)) {
	v.withOrigin(func(origin *View) { use(origin.browsable(true)) })
}

// withOrigin may call use with the repository that made a fork's largest linked pack, if it still has it or the fork
// has no commit-graph: one that was made just after an import has linked the pack before its indexes were written.
func (v *View) withOrigin(use func(*View)) {
	linked := v.state.published().Where(objects.Pack.Linked).Packs
	if len(linked) == 0 {
		return
	}
	largest := slices.MaxFunc(linked, bySize)
	origin, err := v.s.Read(largest.Origin)
	if err != nil { // The fork's own commits give the same answers.
		return
	}
	defer origin.Close()
	theirs := origin.state.published()
	stillHas := slices.ContainsFunc(theirs.Packs, func(p objects.Pack) bool { return p.Name == largest.OriginName })
	// An origin with links of its own might lead back here.
	if !theirs.HasLinks() && origin.state.format() == v.state.format() && (stillHas || v.state.published().GraphFile() == "" && len(theirs.Packs) > 0) {
		use(origin)
	}
}

// only is intake.Repo's Only.
func (v *View) only(source *pack.Source, tip, other git.ID) ([]git.ID, error) {
	repo := v.browsable(true)
	repo.Source = source
	return repo.Only(v.s.ctx, tip, other)
}

// readCommitGraph returns nothing if it fails: the commits are then read one by one.
func (v *View) readCommitGraph(path string) []byte {
	if v.state.wantsGraph() {
		_ = v.s.request(repackTask, v.r.name)
	}
	if path == "" {
		return nil
	}
	data, err := v.state.objects.ReadIndex(path, v.state.format())
	if errors.Is(err, git.ErrDamaged) {
		v.s.options.Log.Error("found damage", "repo", v.r.name, "error", err)
		v.s.options.Unsound(v.r.name)
	}
	return data
}
