package backup

// A fork's stage starts as a fork of a relative in the cluster, with references to only what the saved fork reaches too.
// The nodes link that relative's packs, so the restore sends and stores only the rest, and the fork shows nothing else of them.
//
// The cluster is asked what each relative has. The backup cannot tell: the parent may have been rewritten since it lent its bundles,
// it may be left out of the restore, or the cluster may have its own.

import (
	"context"
	"encoding/json"
	"io"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

const (
	// lightBytes is the size up to which a fork's own packs are sent as they are, whatever its siblings have of them.
	// A node spends more than that on an empty fork.
	lightBytes = 256 << 10
	// maxStartBytes keeps the references that a stage starts with within the API's limit for a body. Any others are pushed.
	maxStartBytes = 3 << 20
)

// stageStart is a relative, and those of a fork's objects that it has with all that they reach. The zero value is no start.
type stageStart struct {
	relative string
	ids      []string
}

// request names each object by the references in goal that have it, or else as a slice. Thus no branch of the stage
// ever has a value that the fork must not, which would count as forced off it.
func (s stageStart) request(goal refs) (relative string, updates []types.Update) {
	unnamed := map[string]bool{}
	for _, id := range s.ids {
		unnamed[id] = true
	}
	var named []types.Update
	for _, name := range goal.names() {
		if _, shared := unnamed[goal[name]]; shared {
			unnamed[goal[name]], named = false, append(named, types.Update{Ref: types.EscapeRef(name), New: new(goal[name])})
		}
	}
	for _, id := range s.ids {
		if unnamed[id] {
			unnamed[id], updates = false, append(updates, types.Update{Ref: types.SliceRefs + id, New: &id})
		}
	}
	updates, size := append(updates, named...), 0
	for i, u := range updates {
		text, _ := json.Marshal(u) // It has only strings.
		if size += len(text) + 1; size > maxStartBytes {
			return s.relative, updates[:i]
		}
	}
	if len(updates) == 0 {
		return "", nil
	}
	return s.relative, updates
}

// stageFork is fillStage for a fork. Until release is called, the forks that need what this one has sent wait for it.
func (r restorer) stageFork(ctx context.Context, goal refs) (stage remote, release func(), err error) {
	release = func() {}
	fill := func(start stageStart, with filler) (remote, error) {
		if start.relative != r.to.name { // A stage starts from its own repository unless it is told otherwise.
			r.to.start = start
		}
		return r.to.fillStage(ctx, r.source(), goal, with)
	}
	relatives, err := r.relatives(ctx)
	if err != nil {
		return stage, release, err
	}
	first, light, err := r.ownHeaders()
	if err != nil {
		return stage, release, err
	}
	if light {
		for _, relative := range slices.Concat(relatives, r.senders.latest(r.to.name)) {
			shared, err := r.sharedWith(ctx, relative, first, goal)
			if err != nil {
				return stage, release, err
			} else if len(first.needs) > 0 && len(missing(first.needs, shared)) == 0 {
				stage, err = fill(stageStart{relative, shared}, r.ownBundles(ctx))
				return stage, release, err
			}
		}
	}
	err = r.from.withUnbundled(ctx, r.saved, r.to.format, func(scratch local) (err error) {
		var start stageStart
		if start, release, err = r.bestStart(ctx, scratch, relatives, first, goal); err == nil {
			stage, err = fill(start, scratch.filler(ctx))
		}
		return err
	})
	return stage, release, err
}

// relatives returns the repositories in the cluster that are likely to have the fork's history, the best first.
// That is the fork itself if it exists, its parent and the head of its family. Without those, it is the first of its siblings.
func (r restorer) relatives(ctx context.Context) (found []string, _ error) {
	family := protocol.FamilyOf(r.to.name)
	if len(r.present) > 0 {
		found = []string{r.to.name}
	}
	for _, name := range slices.Compact([]string{r.saved.ForkOf, family}) {
		there, err := r.to.Client.Describe(ctx, name, types.DescribeRepoParams{})
		if err != nil && !absent(err) {
			return nil, err
		} else if err == nil && there.ObjectFormat == r.saved.ObjectFormat {
			found = append(found, name)
		}
	}
	if slices.Contains(found, family) {
		return found, nil
	}
	sibling, err := r.to.firstFork(ctx, family)
	if err == nil && sibling.ForkOf != "" && sibling.ObjectFormat == r.saved.ObjectFormat && !slices.Contains(found, sibling.Name) {
		found = append(found, sibling.Name)
	} else if absent(err) {
		err = nil
	}
	return found, err
}

// ownHeaders returns the header of the first bundle that the fork has not borrowed, and whether all of those are light.
func (r restorer) ownHeaders() (first bundleHeader, light bool, _ error) {
	packBytes := int64(0)
	for i, b := range r.saved.own() {
		h, err := r.from.readHeader(r.saved.Name, b)
		if i == 0 {
			first = h
		}
		if packBytes += b.Bytes - h.bytes; err != nil || packBytes > min(lightBytes, r.to.SliceBytes) {
			return first, false, err
		}
	}
	return first, true, nil
}

// sharedWith returns what a relative has of the objects that a fork's first bundle relies on, and of the values of its references.
func (r restorer) sharedWith(ctx context.Context, relative string, first bundleHeader, goal refs) ([]string, error) {
	at, ids := r.to.relative(relative), union(first.needs, goal.ids(""))
	shared, err := at.common(ctx, ids)
	// Only commits can be asked about, so tags are looked up among its own.
	if others := missing(missing(ids, shared), union(first.needs, goal.ids(branches))); err == nil && len(others) > 0 {
		var theirs refs
		theirs, err = at.refs(ctx, "refs/tags/")
		shared = append(shared, missing(others, missing(others, theirs.ids("")))...)
	}
	if absent(err) { // It has just been deleted, or its restore has failed.
		return nil, nil
	}
	return shared, err
}

// bestStart returns the start that leaves the fewest commits to send. It first waits for any sibling that is sending some of those.
func (r restorer) bestStart(ctx context.Context, scratch local, relatives []string, first bundleHeader, goal refs) (best stageStart, release func(), err error) {
	release = func() {}
	var left []string
	tried := []string{r.to.name}
	try := func(relative string) error {
		tried = append(tried, relative)
		start, commits, err := r.startFrom(ctx, scratch, relative, first, goal)
		if err == nil && len(start.ids) > 0 && (best.relative == "" || len(commits) < len(left)) {
			best, left = start, commits
		}
		return err
	}
	for i := 0; i < len(relatives) && err == nil && (best.relative == "" || len(left) > 0); i++ {
		err = try(relatives[i])
	}
	if err == nil && best.relative == "" {
		left, err = scratch.commits(ctx, goal.ids(""), nil)
	}
	for err == nil {
		other, mine := r.senders.findOrBecome(r.to.name, left, tried)
		if other == nil {
			return best, mine, nil
		}
		if err = other.wait(ctx); err == nil {
			err = try(other.name)
		}
	}
	return best, release, err
}

// startFrom returns all that a fork can take from one relative, and the commits that are then left, as local.commits lists them.
func (r restorer) startFrom(ctx context.Context, scratch local, relative string, first bundleHeader, goal refs) (stageStart, []string, error) {
	shared, err := r.sharedWith(ctx, relative, first, goal)
	if err != nil {
		return stageStart{}, nil, err
	}
	left, err := scratch.commits(ctx, goal.ids(""), shared)
	if err != nil {
		return stageStart{}, nil, err
	}
	points, err := r.to.relative(relative).newestCommon(ctx, left, nil)
	if absent(err) {
		return stageStart{}, nil, nil
	} else if err == nil && len(points) > 0 {
		shared = append(shared, points...)
		left, err = scratch.commits(ctx, goal.ids(""), shared)
	}
	return stageStart{relative, shared}, left, err
}

// ownBundles returns a filler that sends the packs of the fork's own bundles as they are, so that no Git runs.
// If the stage does not take them, as when they rely on a tag that the relative has lost, Git makes others.
func (r restorer) ownBundles(ctx context.Context) filler {
	return func(stage remote, present refs, updates []update) ([]update, error) {
		cleanup, err := r.pushOwnBundles(ctx, stage, present, updates)
		if err == nil || transient(err) {
			return cleanup, err
		}
		more, err := r.unbundler(ctx)(stage, present, updates)
		return append(cleanup, more...), err
	}
}

// pushOwnBundles holds each earlier state by slices, as the next bundle relies on it.
func (r restorer) pushOwnBundles(ctx context.Context, stage remote, present refs, updates []update) (cleanup []update, _ error) {
	own, held := r.saved.own(), present.ids("")
	for i, b := range own {
		h, err := r.from.readHeader(r.saved.Name, b)
		if err != nil {
			return cleanup, err
		}
		next, last := updates, i == len(own)-1
		if !last {
			next = nil
			for _, id := range missing(h.refs.ids(""), held) {
				next = append(next, update{types.SliceRefs + id, "", id})
			}
		}
		if len(next) == 0 {
			continue
		}
		if err := r.from.readPack(r.saved.Name, b, func(pack *io.SectionReader) error { return stage.push(ctx, next, pack) }); err != nil {
			return cleanup, err
		}
		for j := 0; j < len(next) && !last; j++ {
			held, cleanup = append(held, next[j].new), append(cleanup, update{next[j].ref, next[j].new, ""})
		}
	}
	return cleanup, nil
}

// parentsFirst splits sorted names into turns, so that a fork comes after its parent and the head of its family.
func (f folder) parentsFirst(names []string) (turns [][]string) {
	parents, _ := readAll(names, func(name string) (string, error) {
		if !isFork(name) {
			return "", nil
		}
		m, _ := f.manifest(name) // Its own job meets the failure.
		return m.ForkOf, nil
	})
	// Names are used again, so parents can form a ring. Past this depth, forks find each other's history as siblings do.
	const deepest = 8
	turns = make([][]string, deepest+1)
	for _, name := range names {
		depth := 0
		for at := name; isFork(at) && depth < deepest; depth++ {
			i, selected := slices.BinarySearch(names, at)
			if !selected {
				break
			}
			at = parents[i]
		}
		turns[depth] = append(turns[depth], name)
	}
	return turns
}
