package lfs

// The replicas refuse a push that brings an erased pointer again. But Git LFS uploads the file before Git pushes, so an old clone
// would put the leaked file back in the store all the same. So a file whose pointer was erased is not taken either.

import (
	"encoding/hex"
	"net/http"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// erasedHoldsFor is how long an upload may go by the erased ids that it has read. An erase waits longer than that between its prune
// and its search of the store. So either the upload hears of the erase, or the erase finds the file.
const erasedHoldsFor = time.Second

var errErased = refuse(http.StatusForbidden, "this file was erased from the repository: take it out of your history")

// wasErased reports whether meta has erased a pointer to a file. An admin's import or restore may bring one back on purpose.
func (c *Call) wasErased(meta *pb.Meta, p git.LFSPointer) bool {
	if len(meta.GetErased()) == 0 || c.Transfer {
		return false
	}
	pointers := make(map[string]bool, len(meta.Erased))
	for _, id := range meta.Erased {
		pointers[hex.EncodeToString(id)] = true
	}
	return isAmong(p, pointers)
}

// checkErased is for a new file that has just been stored.
func (s *Service) checkErased(c *Call, f file) error {
	meta := c.meta
	if time.Since(c.opened) > erasedHoldsFor {
		state, _, err := router.Current(c.Ctx, s.Cluster, c.Repo)
		if err != nil {
			return err
		}
		meta = state.GetMeta()
	}
	if c.wasErased(meta, git.LFSPointer{ID: f.ID, Size: f.Size}) {
		return errErased
	}
	return nil
}
