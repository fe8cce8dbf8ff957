package browse

// An excerpt is the part of a repository that a hook script usually looks at, as a shallow and partial clone would have it.
// It has a push's objects, the earlier versions of the folders and files that those change, references, and some history.
//
// Git takes a shallow commit for one with no parents, and says nothing. So the history is chosen to make these exact:
//   - git rev-list NEW --not --all, which lists the commits that a push adds;
//   - OLD..NEW and NEW..OLD, and the merge bases of the two.
// Each such walk ends at commits that are hidden from it. It is exact if the excerpt has a path to each of those from what hides it.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// excerptItemBytes is about what an object takes in the lists of an excerpt, and of its pack.
const excerptItemBytes = 192

type excerpt struct {
	*reader
	h         *graph.History
	refs      map[string]git.ID
	lacksRefs bool
	// applied names the references that the push has changed already.
	applied map[string]bool
	// before has the commits that those references had before the push, with the default branch's among the first.
	before []graph.Commit
	// branchTips are those of them that are a branch's.
	branchTips graph.Set
	// objects and commits are what the pack has. Whole are the commits whose parents it has too.
	objects        map[git.ID]bool
	commits, whole graph.Set
}

// span is the commits of an update, of which either may be absent.
type span struct {
	ref      string
	old, new []graph.Commit
}

// excerpt answers for a push that is held, or else for updates that have applied.
func (r *reader) excerpt(q *pb.Browse_Excerpt) error {
	if r.small {
		return git.ErrLarge
	} else if q.AddedOnly {
		return r.quarantine()
	}
	e := &excerpt{reader: r, h: r.history().History, objects: map[git.ID]bool{}, refs: map[string]git.ID{}, applied: map[string]bool{}}
	updates := q.Updates
	if r.repo.Push != nil {
		updates = r.repo.Push.Updates
	}
	spans, tips, err := e.readUpdates(updates)
	if err == nil {
		err = e.addRefs(spans, int(q.MaxRefs))
	}
	var added []graph.Commit
	if err == nil {
		added, err = e.addPushed(tips)
	}
	if err == nil {
		err = e.addHistory(spans, added, int(q.Depth))
	}
	if err == nil {
		err = e.addSmallTrees(spans)
	}
	if err == nil {
		err = e.addUsualFolders(spans)
	}
	if err != nil {
		return err
	}
	return e.finish()
}

func (e *excerpt) add(id git.ID) error {
	if e.objects[id] {
		return nil
	}
	e.objects[id] = true
	return e.hold(excerptItemBytes)
}

// addValue adds an object that a reference may name and whatever it is a tag of. It returns the commit that this comes to, if any.
func (e *excerpt) addValue(id git.ID) ([]graph.Commit, error) {
	if c, found := e.h.Find(id); found {
		e.commits.Add(c)
		return []graph.Commit{c}, nil
	}
	o, err := e.confirmed(id, true)
	if err != nil || o.kind == git.None {
		return nil, err
	}
	id, kind, err := git.Peel(e, o.id, o.kind, e.add)
	if err != nil {
		return nil, err
	} else if kind != git.Commit {
		return nil, e.add(id)
	}
	c, err := e.number(id)
	if err == nil {
		e.commits.Add(c)
	}
	return []graph.Commit{c}, err
}

// readUpdates passes over a value that the caller may not read, as one that has since been forced away.
func (e *excerpt) readUpdates(updates []*pb.Update) (spans []span, tips []git.ID, _ error) {
	var ids [][]byte
	for _, u := range updates {
		old := u.Old
		if len(old) == 0 && e.repo.Push != nil { // A landing expects no value, and builds on its branch.
			present, err := e.ref(u.Ref)
			if old = present.Bytes(); err != nil {
				return nil, nil, err
			}
		}
		ids = append(ids, old, u.New)
	}
	values, err := e.valuesOf(ids)
	for i := 0; i < len(updates) && err == nil; i++ {
		s, old, value := span{ref: updates[i].Ref}, values[2*i], values[2*i+1]
		if s.old, err = e.addValue(old.id); err == nil && value.kind != git.None {
			s.new, err = e.addValue(value.id)
			tips = append(tips, value.id)
		}
		spans = append(spans, s)
	}
	return spans, tips, err
}

// valuesOf looks up some ids. It asks nothing about the absent value of a create or a delete, as that would be searched for in every reference.
func (e *excerpt) valuesOf(ids [][]byte) ([]object, error) {
	var revs [][]byte
	var places []int
	for i, id := range ids {
		if len(id) == e.Format().Size() && slices.Max(id) > 0 {
			revs, places = append(revs, hex.AppendEncode(nil, id)), append(places, i)
		}
	}
	found, err := e.lookUp(revs, AllCommits)
	values := make([]object, len(ids))
	for i, o := range found {
		values[places[i]] = o
	}
	return values, err
}

// addRefs adds the default branch, the references of the updates, and up to limit others: branches, then tags, then the rest.
// Each costs a commit, and a monorepo has hundreds of thousands. A script can rely on nothing in the first few of those, so it gets all of a kind or none.
func (e *excerpt) addRefs(spans []span, limit int) error {
	head, err := e.repo.Head()
	if err != nil {
		return err
	}
	for _, s := range spans {
		if e.repo.Push == nil {
			e.applied[s.ref] = true
			e.noteBefore(s.ref, s.old)
		}
	}
	for i := -1; i < len(spans) && err == nil; i++ {
		name := head
		if i >= 0 {
			name = spans[i].ref
		}
		var id git.ID
		if id, err = e.ref(name); err == nil && !id.IsZero() {
			err = e.addRef(&pb.Ref{Name: name, Id: id.Append(nil)})
		}
	}
	limit += len(e.refs)
	for _, prefix := range []string{protocol.Branches, "refs/tags/", ""} {
		if err == nil {
			err = e.addKind(prefix, limit)
		}
	}
	return err
}

// addKind adds all the references with a prefix, unless the excerpt would then have more than limit.
func (e *excerpt) addKind(prefix string, limit int) error {
	var kind []*pb.Ref
	err := e.eachRef(prefix, "", func(ref *pb.Ref) (more bool, _ error) {
		if _, has := e.refs[ref.Name]; !has && !protocol.IsTable(ref.Name) {
			kind = append(kind, ref.CloneVT())
		}
		return len(e.refs)+len(kind) <= limit, nil
	})
	if len(e.refs)+len(kind) > limit {
		e.lacksRefs = true
		return err
	}
	for i := 0; i < len(kind) && err == nil; i++ {
		err = e.addRef(kind[i])
	}
	return err
}

func (e *excerpt) addRef(ref *pb.Ref) error {
	if _, has := e.refs[ref.Name]; has || protocol.IsTable(ref.Name) {
		return nil
	}
	e.refs[ref.Name] = git.IDOf(ref.Id)
	tip, err := e.addValue(git.IDOf(ref.Id))
	if !e.applied[ref.Name] {
		e.noteBefore(ref.Name, tip)
	}
	return cmp.Or(err, e.hold(itemBytes+len(ref.Name)))
}

func (e *excerpt) noteBefore(ref string, tip []graph.Commit) {
	if e.before = append(e.before, tip...); tip != nil && strings.HasPrefix(ref, protocol.Branches) {
		e.branchTips.Add(tip[0])
	}
}

// addPushed adds what the tips reach and no reference did before the push, and returns the commits among that.
func (e *excerpt) addPushed(tips []git.ID) (added []graph.Commit, _ error) {
	a := &additions{reader: e.reader, seen: map[git.ID]bool{}, compared: e.add}
	a.take = func(o object, _ path) error {
		if o.kind != git.Commit {
			return e.add(o.id)
		}
		c, err := e.number(o.id)
		added = append(added, c)
		return err
	}
	var err error
	if e.repo.Push != nil {
		err = a.addReplaced()
	} else {
		for _, tip := range e.before {
			e.h.Spread(&a.old, tip, 0)
		}
		a.whole = true
	}
	for i := 0; i < len(tips) && err == nil; i++ {
		err = a.tip(tips[i])
	}
	return added, err
}

// Git fetches a missing file by itself, so a script that reads all of a commit's would take 15 ms for each.
// An excerpt therefore has all the files of the pushed commits, as long as they come to no more than this.
const smallTreeObjects, smallTreeBytes = 5000, 32 << 20

func (e *excerpt) addSmallTrees(spans []span) error {
	var objects []object
	for _, s := range spans {
		if s.new != nil {
			objects = append(objects, object{e.h.Tree(s.new[0]), git.Tree})
		}
	}
	found, total := map[git.ID]bool{}, uint64(0)
	for ; len(objects) > 0; objects = objects[1:] { // A folder at a time, so a large tree shows early.
		o := objects[0]
		if found[o.id] {
			continue
		}
		size, err := e.size(o.id)
		found[o.id], total = true, total+size
		if err != nil || total > smallTreeBytes || len(found)+len(objects) > smallTreeObjects {
			return err
		}
		if o.kind != git.Tree {
			continue
		}
		err = e.visitAs(o.id, git.Tree, func(tree pack.Buffer) error {
			for entry := e.Format().Entries(tree.Data); entry.Exists() && len(objects) <= smallTreeObjects; entry.Next() {
				if entry.Kind() != git.None && !found[entry.ID()] { // A submodule has no kind.
					objects = append(objects, object{entry.ID(), entry.Kind()})
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for id := range found {
		if err := e.add(id); err != nil {
			return err
		}
	}
	return nil
}

// addUsualFolders adds what ordinary commands read besides the pushed commits. Git fetches a missing folder with all
// the folders inside it, which for the top one of a monorepo takes seconds.
func (e *excerpt) addUsualFolders(spans []span) error {
	head, found, err := e.commitOfRef("HEAD")
	if found { // In a bare repository, git log and git diff look for these files there.
		top := e.h.Tree(head)
		err = e.add(top)
		for _, name := range []string{".mailmap", ".gitattributes"} {
			var file version
			if err == nil {
				file, err = e.descend(top, path{[]byte(name)})
			}
			if err == nil && file.isFile() {
				err = e.add(file.id)
			}
		}
	}
	// After a rebase, git diff OLD NEW meets folders that no pushed commit has changed.
	var pairs [][2]git.ID
	for _, s := range spans {
		if s.old != nil && s.new != nil && len(pairs) < maxReplacedTried {
			pairs = append(pairs, [2]git.ID{e.h.Tree(s.old[0]), e.h.Tree(s.new[0])})
		}
	}
	met := map[[2]git.ID]bool{}
	for ; len(pairs) > 0 && len(met) < maxComparedFolders && err == nil; pairs = pairs[1:] {
		if pair := pairs[0]; pair[0] != pair[1] && !met[pair] {
			met[pair] = true
			err = e.addPair(pair, func(inner [2]git.ID) {
				if inner[0] != inner[1] && len(pairs) <= maxComparedFolders {
					pairs = append(pairs, inner)
				}
			})
		}
	}
	return err
}

// maxComparedFolders bounds that work. It goes a level at a time, so those that Git must fetch are deep, and small.
const maxComparedFolders = 5000

// addPair adds two versions of a folder, of which one may be none, and calls each for the folders in which they differ.
func (e *excerpt) addPair(pair [2]git.ID, each func([2]git.ID)) error {
	var trees [2][]byte
	for i, id := range pair {
		if id.IsZero() {
			continue
		}
		data, err := e.keep(id, git.Tree)
		defer e.drop(len(data))
		if trees[i] = data; err != nil {
			return err
		} else if err := e.add(id); err != nil {
			return err
		}
	}
	for was, now := range e.Format().Changes(trees[0], trees[1]) {
		each([2]git.ID{versionOf(was).tree(), versionOf(now).tree()})
	}
	return nil
}

// include adds some commits with their parents. It returns those parents that are not among them, at which a walk of them ends.
func (e *excerpt) include(commits graph.Set) (ends []graph.Commit) {
	var parents []graph.Commit
	var met graph.Set
	for c := range commits.All() {
		e.commits.Add(c)
		e.whole.Add(c)
		parents = e.h.AppendParents(parents[:0], c)
		for _, parent := range parents {
			if e.commits.Add(parent); !commits.Has(parent) && met.Add(parent) {
				ends = append(ends, parent)
			}
		}
	}
	return ends
}

func (e *excerpt) byGeneration(a, b graph.Commit) int {
	return cmp.Compare(e.h.Generation(a), e.h.Generation(b))
}

// connect adds every path from tip to each of some of its ancestors.
func (e *excerpt) connect(tip graph.Commit, ancestors []graph.Commit) error {
	if len(ancestors) == 0 {
		return nil
	}
	var reached graph.Set
	reached.Add(tip)
	slices.SortFunc(ancestors, e.byGeneration)
	for _, ancestor := range ancestors { // The paths to the oldest mostly pass the others.
		if reached.Has(ancestor) {
			continue
		}
		between, err := e.h.Only(tip, []graph.Commit{ancestor}, e.maxSteps())
		if err != nil {
			return err
		}
		for _, c := range slices.Concat(e.include(between), slices.Collect(between.All())) {
			reached.Add(c)
		}
		if err := e.spend(); err != nil {
			return err
		}
	}
	return nil
}

func (e *excerpt) addHistory(spans []span, added []graph.Commit, depth int) error {
	var pushed graph.Set
	for _, c := range added {
		pushed.Add(c)
	}
	ends := e.include(pushed)
	head, err := e.ref("HEAD")
	if err != nil {
		return err
	}
	starts, err := e.addValue(head)
	for i := 0; i < len(spans) && err == nil; i++ {
		s := spans[i]
		if starts = slices.Concat(starts, s.old, s.new); s.new != nil && !pushed.Has(s.new[0]) {
			ends = append(ends, s.new[0])
		}
		if s.old != nil && s.new != nil {
			if err = e.addRange(s.old[0], s.new[0]); err == nil {
				err = e.addRange(s.new[0], s.old[0])
			}
		}
	}
	if err != nil {
		return err
	}
	e.addNewest(starts, depth)
	return e.connectToRefs(ends)
}

// addRange makes from..to exact.
func (e *excerpt) addRange(from, to graph.Commit) error {
	commits, err := e.h.Only(to, []graph.Commit{from}, e.maxSteps())
	if err != nil {
		return err
	}
	ends := e.include(commits)
	if !commits.Has(to) {
		ends = append(ends, to)
	}
	return e.connect(from, ends)
}

// addNewest adds the nearest commits behind each of some starts, for what else a script may ask.
func (e *excerpt) addNewest(starts []graph.Commit, depth int) {
	var newest graph.Set
	for _, start := range starts {
		queue := e.h.ByGeneration()
		queue.Push(start)
		for waiting, left := 1, depth; waiting > 0 && left > 0; waiting, left = waiting-1, left-1 {
			c := queue.Pop()
			newest.Add(c)
			for _, parent := range e.h.AppendParents(nil, c) {
				if queue.Push(parent) {
					waiting++
				}
			}
		}
	}
	e.include(newest)
}

// connectToRefs adds a path to each of some commits from a reference as it was before the push. It prefers branches,
// as scripts often ask only what no branch has. It adds a reference beyond the limit if no other will do.
func (e *excerpt) connectToRefs(ends []graph.Commit) error {
	if ends = slices.DeleteFunc(ends, e.branchTips.Has); len(ends) == 0 {
		return nil
	}
	var reached graph.Set
	floor := e.h.Generation(slices.MinFunc(ends, e.byGeneration))
	from := func(tip graph.Commit) (helps bool, _ error) {
		e.h.Spread(&reached, tip, floor)
		found := slices.DeleteFunc(slices.Clone(ends), func(c graph.Commit) bool { return !reached.Has(c) })
		ends = slices.DeleteFunc(ends, reached.Has)
		return len(found) > 0, e.connect(tip, found)
	}
	for i := 0; i < len(e.before) && len(ends) > 0; i++ {
		if _, err := from(e.before[i]); err != nil {
			return err
		}
	}
	if len(ends) == 0 {
		return nil
	}
	return e.eachRef("", "", func(ref *pb.Ref) (more bool, _ error) {
		tip, helps, err := e.commitOf(target(ref))
		if helps = helps && !e.applied[ref.Name]; helps {
			helps, err = from(tip)
		}
		if helps && err == nil {
			err = e.addRef(ref)
		}
		return len(ends) > 0, err
	})
}

// finish answers with lines that name the format, HEAD, the references and the shallow commits, an empty line, and the pack.
func (e *excerpt) finish() error {
	var shallow []git.ID
	for c := range e.commits.All() {
		if err := e.add(e.h.ID(c)); err != nil {
			return err
		}
		if !e.whole.Has(c) && slices.ContainsFunc(e.h.AppendParents(nil, c), func(parent graph.Commit) bool { return !e.commits.Has(parent) }) {
			shallow = append(shallow, e.h.ID(c))
		}
	}
	head, err := e.repo.Head()
	if err != nil {
		return err
	}
	e.ReadsRepo, e.Body = true, func(_ context.Context, w io.Writer) error {
		out := bufio.NewWriter(w)
		fmt.Fprintf(out, "format %s\n", e.Format())
		if !e.hidden(head) {
			fmt.Fprintf(out, "head %s\n", head)
		}
		for _, name := range slices.Sorted(maps.Keys(e.refs)) {
			fmt.Fprintf(out, "ref %s %s\n", e.refs[name], name)
		}
		if e.lacksRefs {
			fmt.Fprintln(out, "omitted references")
		}
		for _, id := range shallow {
			fmt.Fprintf(out, "shallow %s\n", id)
		}
		fmt.Fprintln(out)
		ids := slices.SortedFunc(maps.Keys(e.objects), git.ID.Compare)
		if _, err := pack.Assemble(out, e.repo.Source, pack.Selection{IDs: ids, Offsets: true}); err != nil {
			return err
		}
		return out.Flush()
	}
	return nil
}
