package handlers

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/protocol/pb"
)

const (
	maxBlameLines      = 100_000
	defaultObjectBytes = 1 << 20
)

func (s *Server) getRaw(c *call) error {
	q := c.about(c.query("rev"))
	q.What = &pb.Browse_Raw_{Raw: &pb.Browse_Raw{}}
	return s.askCached(c, q, func(a answer) error {
		file := a.Objects[0]
		var body io.Reader = a.body
		if a.body == nil {
			body = bytes.NewReader(file.Data)
		}
		c.w.Header().Set("Content-Length", strconv.FormatUint(file.Size, 10))
		c.w.Header().Set(types.ObjectHeader, hex.EncodeToString(file.Id))
		return s.download(c, "application/octet-stream", path.Base(cmp.Or(string(q.Path), a.ids())), body)
	})
}

func (s *Server) getArchive(c *call) error {
	q, format := c.about(c.query("rev")), cmp.Or(c.query("format"), "tar.gz")
	q.What = &pb.Browse_Archive_{Archive: &pb.Browse_Archive{Format: format, Prefix: types.UnescapePath(c.query("prefix"))}}
	if browse.ArchiveFormats[format] == "" {
		return invalid("format must be tar.gz, tar or zip")
	}
	return s.askCached(c, q, func(a answer) error {
		return s.download(c, browse.ArchiveFormats[format], path.Base(c.route.Name)+"-"+a.ids()+"."+format, a.body)
	})
}

func (s *Server) listTree(c *call) error {
	q := c.about(c.query("rev"))
	last, err := c.flag("last_commits")
	if err := cmp.Or(err, c.page(q, defaultPage, types.MaxPage)); err != nil {
		return err
	}
	q.What = &pb.Browse_Tree_{Tree: &pb.Browse_Tree{LastCommits: last}}
	return s.askCached(c, q, func(a answer) error {
		tree, commits := a.Objects[0], a.commits(a.Commits)
		page := types.TreePage{Position: a.position, Rev: a.ids(), ID: hex.EncodeToString(tree.Id), Entries: make([]types.TreeEntry, 0, defaultPage), Next: a.next()}
		for e := a.format().Entries(tree.Data); e.Exists(); e.Next() {
			entry := types.TreeEntry{Name: types.EscapePath(e.Name()), Mode: e.Mode(), Type: cmp.Or(e.Kind(), git.Commit).String(), ID: e.ID().String()}
			if last {
				entry.LastCommit = &commits[a.LastCommits[len(page.Entries)]]
			}
			page.Entries = append(page.Entries, entry)
		}
		return reply(c, http.StatusOK, page)
	})
}

func (s *Server) listCommits(c *call) error {
	revs := []string{c.query("rev")}
	for _, not := range c.params["not"] {
		if not != "" {
			revs = append(revs, not)
		}
	}
	q := c.about(revs...)
	firstParent, err := c.flag("first_parent")
	if err := cmp.Or(err, c.page(q, defaultPage, types.MaxPage)); err != nil {
		return err
	}
	q.What = &pb.Browse_Log_{Log: &pb.Browse_Log{FirstParent: firstParent}}
	return s.askCached(c, q, func(a answer) error {
		return reply(c, http.StatusOK, types.CommitPage{Position: a.position, Commits: a.commits(a.Objects), Next: a.next()})
	})
}

var statuses = map[string]string{"A": "added", "D": "deleted", "M": "modified", "R": "renamed", "T": "type_changed"}

func (s *Server) compareCommits(c *call) error {
	revs := []string{c.query("head")}
	if c.query("base") != "" {
		revs = append(revs, c.query("base"))
	}
	q := c.about(revs...)
	patches, patchesErr := c.flag("patches")
	direct, directErr := c.flag("direct")
	noFiles, err := c.flag("no_files")
	if err := cmp.Or(patchesErr, directErr, err, c.page(q, defaultPage, types.MaxPage)); err != nil {
		return err
	}
	if noFiles {
		q.Limit = 0
	}
	q.What = &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: patches, Direct: direct}}
	return s.askCached(c, q, func(a answer) error {
		found := a.Comparison
		page := types.Comparison{
			Position: a.position, Head: hex.EncodeToString(a.Resolved[0]), Base: hex.EncodeToString(found.Base), MergeBase: hex.EncodeToString(found.MergeBase),
			Ahead: int(found.Ahead), Behind: int(found.Behind), TotalFiles: int(found.TotalFiles), Files: []types.ChangedFile{}, Next: a.next(),
		}
		for _, f := range found.Files {
			file := types.ChangedFile{
				Path: types.EscapePath(f.Path), OldPath: types.EscapePath(f.OldPath), Status: statuses[f.Status],
				Mode: f.Mode, OldMode: f.OldMode, ID: hex.EncodeToString(f.Id), OldID: hex.EncodeToString(f.OldId),
			}
			if patches {
				file.Patch = &types.Patch{Text: types.EscapeRef(string(f.Patch)), Additions: int(f.Additions), Deletions: int(f.Deletions), Binary: f.Binary, Truncated: f.Truncated}
			}
			page.Files = append(page.Files, file)
		}
		return reply(c, http.StatusOK, page)
	})
}

func (s *Server) blame(c *call) error {
	q := c.about(c.query("rev"))
	q.What = &pb.Browse_Blame_{Blame: &pb.Browse_Blame{}}
	if err := c.page(q, maxBlameLines, maxBlameLines); err != nil {
		return err
	}
	return s.askCached(c, q, func(a answer) error {
		page := types.BlamePage{Position: a.position, Rev: a.ids(), Ranges: []types.BlameRange{}, Commits: a.commits(a.Commits), Next: a.next()}
		for _, run := range a.Blame {
			page.Ranges = append(page.Ranges, types.BlameRange{
				Line: int(run.Line), Count: int(run.Count), Commit: page.Commits[run.Commit].ID,
				OriginalPath: types.EscapePath(run.OriginalPath), OriginalLine: int(run.OriginalLine),
			})
		}
		return reply(c, http.StatusOK, page)
	})
}

func (s *Server) readObjects(c *call) error {
	request, err := decode[types.ObjectsRequest](c)
	if err != nil {
		return err
	}
	maxBytes := *cmp.Or(request.MaxBytes, new(defaultObjectBytes))
	switch {
	case len(request.Objects) == 0 || len(request.Objects) > types.MaxPage:
		return invalid("objects must have from 1 to %d items", types.MaxPage)
	case maxBytes < 0 || maxBytes > browse.MaxPageBytes:
		return invalid("max_bytes must be from 0 to %d: read a larger file with raw", browse.MaxPageBytes)
	}
	what := &pb.Browse_Objects{MaxBytes: uint64(maxBytes)}
	q := &pb.Browse{What: &pb.Browse_Objects_{Objects: what}}
	for _, name := range request.Objects {
		q.Revs, what.Paths = append(q.Revs, []byte(types.UnescapeRef(name.Rev))), append(what.Paths, types.UnescapePath(name.Path))
	}
	return s.ask(c, q, func(a answer) error {
		found := types.Objects{Position: a.position}
		for _, o := range a.Objects {
			object := types.Object{ID: hex.EncodeToString(o.Id), Type: git.Kind(o.Kind).String(), Size: o.Size, Content: o.Data}
			if len(o.Id) == 0 {
				object.Type = "missing"
			}
			found.Objects = append(found.Objects, object)
		}
		return reply(c, http.StatusOK, found)
	})
}

var refOrders = map[string]pb.Browse_Refs_Order{"name": pb.Browse_Refs_BY_NAME, "newest": pb.Browse_Refs_NEWEST_FIRST, "oldest": pb.Browse_Refs_OLDEST_FIRST}

// listRefsWithCommits pages by date with a cursor of the last date and name, parted by a colon, which no name holds.
func (s *Server) listRefsWithCommits(c *call, sort string, limit int) error {
	order, known := refOrders[sort]
	if !known {
		return invalid("sort must be name, newest or oldest")
	}
	what := &pb.Browse_Refs{Prefix: []byte(types.UnescapeRef(c.query("prefix"))), Order: order, After: []byte(types.UnescapeRef(c.query("after")))}
	if order != pb.Browse_Refs_BY_NAME && len(what.After) > 0 {
		date, name, _ := strings.Cut(string(what.After), ":")
		seconds, err := strconv.ParseInt(date, 10, 64)
		if err != nil || name == "" {
			return invalid("after must be the next of the page before")
		}
		what.After, what.AfterSeconds = []byte(name), seconds
	}
	return s.ask(c, &pb.Browse{Limit: uint32(limit), What: &pb.Browse_Refs_{Refs: what}}, func(a answer) error {
		page := types.RefPage{Generation: a.state.Meta.Generation, Position: a.position, Cursor: types.CursorOf(a.state), Refs: []types.Ref{}}
		commits := a.commits(a.Commits)
		for _, found := range a.Refs {
			ref := types.Ref{Ref: types.EscapeRef(string(found.Name)), ID: hex.EncodeToString(found.Id), Peeled: hex.EncodeToString(found.Peeled)}
			if found.Commit != nil {
				ref.Commit = &commits[*found.Commit]
			}
			page.Refs = append(page.Refs, ref)
		}
		if a.MoreAfter > 0 {
			page.Next = page.Refs[limit-1].Ref
			if order != pb.Browse_Refs_BY_NAME {
				page.Next = strconv.FormatInt(a.Refs[limit-1].Seconds, 10) + ":" + page.Next
			}
		}
		c.tag(a.state)
		return reply(c, http.StatusOK, page)
	})
}
