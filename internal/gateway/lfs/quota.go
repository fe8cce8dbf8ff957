package lfs

import (
	"context"
	"errors"
	"math"
	"net/http"

	"github.com/dustin/go-humanize"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/tables"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/protocol"
)

func usageIn(rows tables.Rows, repo string) (protocol.LFSUsage, error) {
	return usageAt(rows, protocol.LFSUsageKey(repo))
}

func usageAt(rows tables.Rows, key string) (protocol.LFSUsage, error) {
	if rows[key] == nil {
		return protocol.LFSUsage{}, nil
	}
	return decodeRow[protocol.LFSUsage](rows[key])
}

// FileBytes returns the size of the files that count against a repository's quota.
func (s *Service) FileBytes(ctx context.Context, repo string, generation uint64) (uint64, error) {
	t := tables.Table{Repo: repo, Generation: generation, Ref: protocol.LFSFilesRef}
	rows, err := s.Tables.Get(ctx, t, []string{protocol.LFSUsageKey(repo)})
	if err != nil {
		return 0, err
	}
	used, err := usageIn(rows, repo)
	return uint64(max(used.Bytes, 0)), err
}

// allowance returns how many bytes of files the repository may have, which is what its Git objects leave of its quota.
func (s *Service) allowance(c *Call) (int64, error) {
	quota := c.meta.Settings.GetQuotaBytes()
	if quota == 0 || c.Transfer {
		return math.MaxInt64, nil
	}
	size, _, err := router.SizeBytes(c.Ctx, s.Cluster, c.Repo)
	return int64(min(quota-min(size, quota), math.MaxInt64)), err
}

// room returns how many more bytes of files the repository may take, given its rows.
func (s *Service) room(c *Call, rows tables.Rows) (int64, error) {
	used, err := usageIn(rows, c.Repo)
	if err != nil {
		return 0, err
	}
	allowed, err := s.allowance(c)
	return allowed - used.Bytes, err
}

// overQuota does not say what is used, as only an admin may see the size of a fork or of a repository with hidden references.
// Git LFS does not try again after this status.
func (c *Call) overQuota(size int64) *Refusal {
	return refuse(http.StatusInsufficientStorage, "over quota: the repository may hold %s of Git objects and LFS files, and has no room for %s more",
		humanize.IBytes(c.meta.Settings.GetQuotaBytes()), humanize.IBytes(uint64(size)))
}

// checkSize refuses a file that is too large for this gateway, or for the room that the repository has.
func (s *Service) checkSize(c *Call, size, room int64) *Refusal {
	switch limit := int64(s.Limits.MaxLFSFileBytes); {
	case size > limit:
		return refuse(http.StatusRequestEntityTooLarge, "the size of this file is over the limit of %d (limits.max_lfs_file_bytes)", limit)
	case size > room:
		return c.overQuota(size)
	}
	return nil
}

// rowBytes is about what the write of a row stores: a commit, five trees and the row. So even an empty file needs room.
const rowBytes = 1 << 10

// claimRoom holds new files and locks to the limits of the repository's tenants.
func (s *Service) claimRoom(c *Call, size int64) (tenancy.Claim, error) {
	claim, err := s.Tenancy.Take(c.Ctx, protocol.PresentName(c.Repo, c.meta), tenancy.Amount{Bytes: uint64(max(size, 0))})
	if full, is := errors.AsType[*tenancy.Full](err); is {
		return claim, refuse(http.StatusInsufficientStorage, "%v", full)
	}
	return claim, err
}
