package handlers

// This file has a prune's list of erased objects, which policy/erased.go keeps out of the repository and of its successors.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/list"
	"quorate/internal/consensus/policy"
	"quorate/internal/gateway"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// pointersTimeout is the most that a replica which hangs adds to an erase's prune.
const pointersTimeout = 5 * time.Second

func (s *Server) pruneRepo(c *call) error {
	erased, err := s.erasedBy(c)
	if err != nil {
		return err
	} else if len(erased) == 0 {
		return s.destroy(c, &pb.Push{Op: pb.Op_OP_PRUNE})
	}
	err = s.destroy(c, &pb.Push{Op: pb.Op_OP_PRUNE, Meta: &pb.Meta{Erased: append(s.plainPointers(c, erased), erased...)}})
	if errors.Is(err, errNoRepo) || errors.Is(err, gateway.ErrNoRepository) {
		return s.eraseFromPurged(c, erased)
	}
	return err
}

// erasedBy returns the ids that a prune is to remember.
func (s *Server) erasedBy(c *call) (erased [][]byte, _ error) {
	asked := list.Split(c.Header.Get(types.EraseHeader))
	if len(asked) > policy.MaxErased {
		return nil, invalid("%s may name at most %d objects", types.EraseHeader, policy.MaxErased)
	}
	for _, text := range asked {
		id, _ := parseID(text)
		if len(id) == 0 {
			return nil, invalid("%.100q is not a full id of an object", text)
		}
		erased = append(erased, id)
	}
	if s.Control.Level() < protocol.Level14 {
		return nil, nil
	}
	return erased, nil
}

// plainPointers returns the ids of the plain spellings of those objects that are pointers of Git LFS, which are erased with them.
// A file is matched by hashing its pointer anew, and after the prune nobody could guess a pointer's ext- lines or blank lines.
// Every replica is asked, and a prune needs a majority of them anyway. If none answers for a pointer, the command names its file.
func (s *Server) plainPointers(c *call, erased [][]byte) [][]byte {
	ctx, cancel := context.WithTimeout(c.Context(), pointersTimeout)
	defer cancel()
	state, _, err := s.state(ctx, c.repo)
	if err != nil || !protocol.Exists(state) {
		return nil
	}
	objects := slices.DeleteFunc(slices.Clone(erased), func(id []byte) bool { return len(id) != git.Format(state.Meta.Format).Size() })
	members := protocol.NodesOf(s.Map.Config(s.Map.Group(c.repo)))
	found := make([][][]byte, len(members))
	var asking sync.WaitGroup
	for i, node := range members {
		asking.Go(func() {
			if r, err := s.Inspect.Remains(ctx, node, c.repo, state, objects); err == nil {
				found[i] = r.PlainPointers
			}
		})
	}
	asking.Wait()
	plain := slices.Concat(found...)
	slices.SortFunc(plain, bytes.Compare)
	return slices.CompactFunc(plain, bytes.Equal)
}

// eraseFromPurged adds ids to the tombstone of the repository that last had the call's name. A write of names is the one that a tombstone takes.
func (s *Server) eraseFromPurged(c *call, erased [][]byte) error {
	state, err := s.lastStateOf(c)
	meta := state.GetMeta()
	lastName := cmp.Or(meta.GetNaming().GetName(), c.repo)
	if err != nil || meta.GetGeneration() == 0 || meta.StorageId != 0 || lastName != c.route.Name {
		return cmp.Or[error](err, errNoRepo)
	}
	push := protocol.NamePush(meta, protocol.NextNaming(meta))
	push.Generation, push.Meta.Erased = meta.Generation, erased
	_, err = s.write(c, push)
	return c.done(err)
}

// erasedUnder returns the ids that pass to a repository which takes a name.
func (s *Server) erasedUnder(c *call, name string) ([][]byte, error) {
	row, target, err := s.aliasAndTarget(c, name)
	return policy.ErasedUnder(name, row, target), err
}
