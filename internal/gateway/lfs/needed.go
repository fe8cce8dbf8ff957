package lfs

// A family needs a stored file while any of its repositories, deleted or not, has a row with that file's key.
// A dropped row counts only while a reference of its repository leads to a pointer to the file, or has done so
// at a point in time that can still be restored.
// Whatever cannot be read is an error, and never counts as a repository that does without the file.

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"quorate/internal/base/bucket"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/tables"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// census is what a family does not need.
type census struct {
	// spare has the sizes of those files, by key. An upload that is about to get its row is among them.
	spare map[string]int64
	// known says that the cluster has a record of the family, and alive that some repository of it is not purged.
	// They are set only if there is a spare file.
	known, alive bool
	// unfinished names a repository whose restore has yet to bring its rows, if there is one. Only what an admin has asked for may go then.
	unfinished string
	// asked has the digests of the references that were looked through. Forks with the same references need the same files,
	// unless they have dropped some that only their histories could name.
	asked map[string]bool
	// wanted has the dropped rows that a pointer names after all.
	wanted map[tables.Table][]file
}

// sizesOf returns the sizes of those of some files that are spare.
func (c *census) sizesOf(keys []string) map[string]int64 {
	sizes := map[string]int64{}
	for _, key := range keys {
		if size, spare := c.spare[key]; spare {
			sizes[key] = size
		}
	}
	return sizes
}

// takeCensus lists the files before it reads any row, so a file that is uploaded meanwhile is not in it.
func (s *Service) takeCensus(ctx context.Context, store bucket.Files, family string) (*census, error) {
	spare, err := storedIn(ctx, store, protocol.LFSFolder(family))
	c := &census{spare: spare, asked: map[string]bool{}, wanted: map[tables.Table][]file{}}
	if err != nil || len(spare) == 0 {
		return c, err
	}
	// Most families need no listing, which would ask every node.
	if err := s.strikeNeeded(ctx, c, family); err != nil || len(c.spare) == 0 {
		return c, err
	}
	forks := map[string]bool{}
	err = s.EachFork(ctx, family, func(name string, state *pb.State) {
		if c.note(state) {
			forks[name] = true
		}
	})
	for name := range forks {
		if err == nil && len(c.spare) > 0 {
			err = s.strikeNeeded(ctx, c, name)
		}
	}
	return c, err
}

// note reports whether a repository has contents.
func (c *census) note(state *pb.State) bool {
	if state.GetReopening() != 0 { // A fork that was lost may yet be brought back from what the nodes have set aside.
		clear(c.spare)
	}
	has := protocol.IsBrowsable(state, true)
	c.known, c.alive = c.known || state.GetMeta().GetGeneration() != 0 && !protocol.IsBare(state.Meta), c.alive || has
	return has
}

// strikeNeeded takes out of the census the files that one repository needs.
func (s *Service) strikeNeeded(ctx context.Context, c *census, repo string) error {
	state, _, err := router.Current(ctx, s.Cluster, repo)
	if err != nil || !c.note(state) || c.asked[string(state.Digest)] {
		return err
	} else if state.Meta.Head == protocol.RestoringHead {
		c.unfinished = repo
	}
	t := tables.Table{Repo: repo, Generation: state.Meta.Generation, Ref: protocol.LFSFilesRef, Deleted: true}
	var dropped []file
	for ids := range slices.Chunk(idsOf(c.spare), tables.MaxKeys) {
		rows, err := s.Tables.Get(ctx, t, ids)
		if err != nil {
			return err
		}
		for _, id := range ids {
			f, found, err := rowIn(rows, id)
			if err != nil {
				return err
			} else if !found {
				continue
			}
			if _, spare := c.spare[f.key(repo)]; f.Dropped && spare {
				dropped = append(dropped, f)
			} else {
				delete(c.spare, f.key(repo))
			}
		}
	}
	if len(dropped) > 0 {
		return s.strikeNamed(ctx, c, t, state, dropped)
	}
	after, _, err := router.Current(ctx, s.Cluster, repo)
	if err == nil && after.Position == state.Position { // Otherwise the answers may be for other references.
		c.asked[string(state.Digest)] = true
	}
	return err
}

// strikeNamed takes out of the census those of some dropped files that a pointer names. They are in order of id.
func (s *Service) strikeNamed(ctx context.Context, c *census, t tables.Table, state *pb.State, dropped []file) error {
	ids := make([]string, len(dropped))
	for i, f := range dropped {
		ids[i] = f.ID
	}
	named, err := s.namedByRefs(t, true).among(ctx, ids)
	t.Deleted, t.Upkeep, t.Name = false, true, protocol.AnyName
	for _, f := range dropped {
		if !named[f.ID] {
			continue
		}
		if delete(c.spare, f.key(t.Repo)); protocol.Exists(state) {
			c.wanted[t] = append(c.wanted[t], f)
		}
	}
	return err
}

// idOf returns the id of the file that has a key, if it is a whole file's.
func idOf(key string) (id string, ok bool) {
	id, suffix, _ := strings.Cut(path.Base(key), ".")
	return id, isID(id) && isSuffix(suffix)
}

func idsOf(files map[string]int64) []string {
	ids := map[string]bool{}
	for key := range files {
		if id, ok := idOf(key); ok {
			ids[id] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// storedIn returns the sizes of a family's files, and of what killed uploads have left. Anything else is the operator's.
func storedIn(ctx context.Context, store bucket.Files, folder string) (map[string]int64, error) {
	dirs, err := store.List(ctx, folder)
	sizes := map[string]int64{}
	for i := 0; i < len(dirs) && err == nil; i++ {
		var files []bucket.Info
		if dirs[i].Type.IsDir() {
			files, err = store.List(ctx, path.Join(folder, dirs[i].Name))
		}
		for _, f := range files {
			if _, whole := idOf(f.Name); f.Type.IsRegular() && (whole || strings.HasPrefix(f.Name, bucket.PartialPrefix)) {
				sizes[path.Join(folder, dirs[i].Name, f.Name)] = f.Size
			}
		}
	}
	return sizes, err
}
