package lfs

// This file has the calls of an admin's backup and erase, which are no part of Git LFS's API.
//
// The admin of a prefix is a customer. A fork's table has its parent's ids, and a family's folder has the files of relatives and of
// purged repositories of the same name, which may all be another customer's. So only the operator is told of those, or of any key.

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
	"quorate/internal/gateway"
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
	if !c.isOperator() {
		return refuse(http.StatusForbidden, "this needs admin scope over %s", auth.Everything)
	}
	query := c.Request.URL.Query()
	listing := tables.Listing{Format: git.Format(c.meta.Format), After: query.Get("after"), Since: query.Get("since"), Limit: tables.MaxKeys}
	found, err := s.Tables.List(c.Ctx, c.table(protocol.LFSFilesRef), listing)
	if err != nil {
		return err
	}
	var store bucket.Files
	if query.Get("stored") == "true" && len(found.Keys) > 0 {
		if store, err = s.Store.open(c.Ctx); err != nil {
			return err
		}
		defer store.Close()
	}
	page := types.LFSPage{Files: []git.LFSPointer{}, Next: found.Next}
	for _, key := range slices.DeleteFunc(found.Keys, func(key string) bool { return !isID(key) }) {
		f, has, err := fileIn(found.Rows, key, c.Repo)
		if has && f.Dropped && store != nil {
			err = s.checkStored(c.Ctx, store, c.Repo, f)
		}
		if has && err == nil {
			page.Files = append(page.Files, git.LFSPointer{ID: key, Size: f.Size})
			if f.Dropped {
				page.Dropped = append(page.Dropped, key)
			}
		} else if err != nil && !errors.Is(err, ErrLost) {
			return err
		}
	}
	return c.reply(http.StatusOK, page)
}

func (s *Service) listNamed(c *Call) error {
	query := c.Request.URL.Query()
	if after := query.Get("after"); after != "" && !isID(after) {
		return invalid("after must be the next of the page before")
	}
	named := s.namedByRefs(c.table(protocol.LFSFilesRef), false).after(query.Get("after"))
	if err := named.turn(c.Ctx); err != nil {
		return err
	}
	page := types.LFSPage{Files: append([]git.LFSPointer{}, named.page...)}
	if !named.last && !query.Has("after") { // A tool of release 0.8.0 would take the first page for all.
		return invalid("the references lead to over %d files of Git LFS: use the quorate command of this release", len(page.Files))
	} else if !named.last {
		page.Next = page.Files[len(page.Files)-1].ID
	}
	return c.reply(http.StatusOK, page)
}

func (c *Call) replyOr(err error, body any) error {
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, body)
}

func (s *Service) listStored(c *Call) error {
	all := []types.LFSStored{}
	c.scope = auth.Read
	if err := c.Recheck(); err != nil || s.Store.files == nil {
		return c.replyOr(err, all)
	}
	store, err := s.Store.open(c.Ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	contents, err := bucket.Contents(c.Ctx, store, protocol.LFSFolder(c.lastStored()))
	if err = cmp.Or(err, s.Store.checkNotAnother(c.Ctx, store)); err == nil && len(contents) > 0 {
		err = s.requireFamily(c)
	}
	var warning string // A person is about to be told to delete these.
	if err == nil && len(contents) > 0 {
		warning, err = s.Store.warnOfSharing(c.Ctx, store)
	}
	if err == nil && len(contents) > 0 && !c.isOperator() {
		return s.tellOfStored(c, store, contents, warning != "")
	}
	for _, stored := range contents {
		all = append(all, types.LFSStored{ID: idAt(stored.Key), Location: stored.Location + warning})
	}
	return c.replyOr(err, all)
}

func idAt(key string) string {
	id, _, _ := strings.Cut(path.Base(key), ".")
	return id
}

// tellOfStored is listStored for a customer. It names the files that were uploaded to its repository, and sums up the rest that is spare.
// Kept says that no erase deletes a file until the operator has acted.
func (s *Service) tellOfStored(c *Call, store bucket.Files, contents []bucket.Content, kept bool) error {
	place := " in the cluster's store"
	if kept {
		place += " (kept for now: ask an admin of " + auth.Everything + " to run this erase)"
	}
	found, err := s.takeCensus(c.Ctx, store, protocol.FamilyOf(c.lastStored()))
	if err != nil {
		return err
	}
	own := map[string]bool{}
	if err = s.open(c); err == nil {
		err = s.eachPage(c.Ctx, c.table(protocol.LFSFilesRef), git.Format(c.meta.Format), func(ids []string, rows tables.Rows) error {
			for _, id := range ids {
				if f, has, _ := fileIn(rows, id, c.Repo); has && f.Payer == protocol.LFSPayer(c.Repo) {
					own[f.key(c.Repo)] = true
				}
			}
			return nil
		})
	} else if errors.Is(err, gateway.ErrNoRepository) {
		err = nil
	}
	all, others := []types.LFSStored{}, false
	for _, stored := range contents {
		if _, spare := found.spare[stored.Key]; own[stored.Key] {
			all = append(all, types.LFSStored{ID: idAt(stored.Key), Location: "the file " + idAt(stored.Key) + place})
		} else if spare || stored.Location != store.Location(stored.Key) { // No census covers old versions and unfinished uploads.
			others = true
		}
	}
	if others {
		all = append(all, types.LFSStored{Location: "files in the cluster's store, which only an admin of " + auth.Everything + " may list"})
	}
	return c.replyOr(err, all)
}

// lastStored is Repo for a call that may follow a purge. That frees a name, but the call means the repository that had it.
func (c *Call) lastStored() string { return cmp.Or(c.Route.Purged, c.Repo) }

func (s *Service) requireFamily(c *Call) (err error) {
	var relatives []string
	if s.RenamedRelatives != nil && !c.isOperator() {
		relatives, err = s.RenamedRelatives(c.Ctx, c.lastStored(), c.Route.Name)
	}
	family := protocol.FamilyOf(c.Route.Name)
	if slices.ContainsFunc(append(relatives, family, family+"~*"), func(glob string) bool { return !c.token.Allows(glob, auth.Admin) }) {
		return refuse(http.StatusForbidden, "this needs admin scope over %s and all its forks, as they share their files of Git LFS", family)
	}
	return err
}
