package lfs

// This file has the calls of an admin's backup and erase, which are no part of Git LFS's API.

import (
	"cmp"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/bucket"
	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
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
		if err == nil && f.Dropped && query.Get("stored") == "true" {
			err = s.checkStored(c.Ctx, c.Repo, f)
		}
		if errors.Is(err, ErrLost) {
			continue
		} else if err != nil {
			return err
		}
		page.Files = append(page.Files, git.LFSPointer{ID: key, Size: f.Size})
	}
	return c.reply(http.StatusOK, page)
}

func (s *Service) listNamed(c *Call) error {
	named, err := s.namedByRefs(c.Ctx, c.table(protocol.LFSFilesRef))
	if err != nil {
		return err
	}
	page := types.LFSPage{Files: []git.LFSPointer{}}
	for id, size := range named {
		page.Files = append(page.Files, git.LFSPointer{ID: id, Size: size})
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
	contents, err := bucket.Contents(c.Ctx, store, protocol.LFSFolder(c.lastStored()))
	if err == nil && len(contents) > 0 {
		err = s.requireFamily(c, token)
	}
	if err != nil {
		return err
	}
	for _, stored := range contents {
		id, _, _ := strings.Cut(path.Base(stored.Key), ".")
		all = append(all, types.LFSStored{ID: id, Location: stored.Location})
	}
	return c.reply(http.StatusOK, all)
}

// lastStored is Repo for a call that may follow a purge. That frees a name, but the call means the repository that had it.
func (c *Call) lastStored() string { return cmp.Or(c.Route.Purged, c.Repo) }

func (s *Service) requireFamily(c *Call, token *auth.Token) (err error) {
	var relatives []string
	if s.RenamedRelatives != nil && !token.Allows(auth.Everything, auth.Admin) {
		relatives, err = s.RenamedRelatives(c.Ctx, c.lastStored(), c.Route.Name)
	}
	family := protocol.FamilyOf(c.Route.Name)
	if slices.ContainsFunc(append(relatives, family, family+"~*"), func(glob string) bool { return !token.Allows(glob, auth.Admin) }) {
		return refuse(http.StatusForbidden, "this needs admin scope over %s and all its forks, as they share their files of Git LFS", family)
	}
	return err
}
