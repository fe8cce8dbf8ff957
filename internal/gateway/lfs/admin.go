package lfs

// This file has the calls of an admin's backup and erase, which are no part of Git LFS's API.

import (
	"encoding/hex"
	"net/http"
	"path"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/bucket"
	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (s *Service) serveAdmin(c *Call) error {
	switch c.Path {
	case types.LFSFilesCall:
		return s.here(c, auth.Read, func() error { return s.listFiles(c) })
	case types.LFSNamedCall:
		return s.here(c, auth.Read, func() error { return s.listNamed(c) })
	case types.LFSStoredCall:
		return s.listStored(c)
	}
	return errNoCall
}

func (s *Service) listFiles(c *Call) error {
	query := c.Request.URL.Query()
	listing := tables.Listing{Format: git.Format(c.meta.Format), After: query.Get("after"), Since: query.Get("since"), Limit: tables.MaxKeys}
	found, err := s.Tables.List(c.Ctx, c.table(protocol.LFSFilesRef), listing)
	if err != nil {
		return err
	}
	page := types.LFSPage{Files: []git.LFSPointer{}, Next: found.Next}
	for _, key := range found.Keys {
		if !isID(key) {
			continue
		}
		f, _, err := fileIn(found.Rows, key)
		if err != nil {
			return err
		}
		page.Files = append(page.Files, git.LFSPointer{ID: key, Size: f.Size})
	}
	return c.reply(http.StatusOK, page)
}

func (s *Service) listNamed(c *Call) error {
	ids, err := s.named(c.Ctx, c.Repo, &pb.Browse{SeeHidden: true, What: &pb.Browse_Pointers_{Pointers: &pb.Browse_Pointers{}}})
	if err != nil {
		return err
	}
	page := types.LFSPage{Files: []git.LFSPointer{}}
	for _, id := range ids {
		page.Files = append(page.Files, git.LFSPointer{ID: hex.EncodeToString(id)})
	}
	return c.reply(http.StatusOK, page)
}

func (s *Service) listStored(c *Call) error {
	all := []types.LFSStored{}
	token, err := c.Authorize(auth.Read)
	if err != nil {
		return err
	} else if s.Store.Location == "" {
		return c.reply(http.StatusOK, all)
	}
	store, err := s.Store.Open()
	if err != nil {
		return err
	}
	contents, err := bucket.Contents(c.Ctx, store, protocol.LFSFolder(c.Repo))
	if err != nil {
		return err
	}
	family := protocol.FamilyOf(c.Repo)
	if len(contents) > 0 && (!token.Allows(family, auth.Admin) || !token.Allows(family+"~*", auth.Admin)) {
		return refuse(http.StatusForbidden, "this needs admin scope over %s and all its forks, as they share their files of Git LFS", family)
	}
	for _, stored := range contents {
		id, _, _ := strings.Cut(path.Base(stored.Key), ".")
		all = append(all, types.LFSStored{ID: id, Location: stored.Location})
	}
	return c.reply(http.StatusOK, all)
}
