package handlers

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"net/http"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/protocol/pb"
)

const maxChanges = 10_000

func (s *Server) createCommit(c *call) error {
	request, err := decode[types.CommitRequest](c)
	if err != nil {
		return err
	}
	changes, changesErr := parseChanges(request.Changes)
	authorship, authorshipErr := c.authorship(request.Author, request.Committer, request.Message)
	update, err := parseBranch(request.Branch, request.Old)
	if err := cmp.Or(err, authorshipErr, changesErr); err != nil {
		return err
	}
	revs, err := s.parentOf(c, request, update)
	if err != nil {
		return err
	}
	q := &pb.Browse{Revs: revs, What: &pb.Browse_Commit_{Commit: &pb.Browse_Commit{Authorship: authorship, Changes: changes}}}
	done, err := s.advance(c, update, q)
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, types.Committed{Position: done.position, Commit: hex.EncodeToString(done.update.New)})
}

// parentOf returns the revision on which a commit is to be made, or none.
func (s *Server) parentOf(c *call, request types.CommitRequest, update *pb.Update) ([][]byte, error) {
	switch {
	case update.Old != nil && (request.Start != "" || request.Orphan), request.Start != "" && request.Orphan:
		return nil, invalid("give at most one of start and orphan, and only for a new branch, whose old is all zeros")
	case update.Old != nil:
		return [][]byte{hex.AppendEncode(nil, update.Old)}, nil
	case request.Start != "":
		return [][]byte{[]byte(types.UnescapeRef(request.Start))}, nil
	case request.Orphan:
		return nil, nil
	}
	if _, head, err := s.headOf(c.Context(), c); len(head.GetId()) == 0 {
		return nil, err
	}
	return [][]byte{[]byte("HEAD")}, nil
}

func parseChanges(changes []types.Change) (parsed []*pb.Browse_Change, err error) {
	if changes == nil || len(changes) > maxChanges {
		return nil, invalid("changes must be a list of at most %d items", maxChanges)
	}
	for i, change := range changes {
		p := &pb.Browse_Change{Path: types.UnescapePath(change.Path), From: types.UnescapePath(change.From), Delete: change.Delete, Mode: change.Mode}
		switch {
		case change.Content != nil && change.ContentBase64 != nil:
			return nil, invalid("changes[%d] has both content and content_base64", i)
		case change.Content != nil:
			p.Content = append([]byte{}, *change.Content...)
		case change.ContentBase64 != nil:
			p.Content = append([]byte{}, *change.ContentBase64...)
		}
		if edits := p.Content != nil || len(p.From) > 0 || p.Mode != ""; edits == p.Delete {
			return nil, invalid("changes[%d] needs either delete, or some of content, mode and from", i)
		}
		parsed = append(parsed, p)
	}
	return parsed, nil
}

var mergeMethods = map[string]pb.Browse_Merge_Method{
	"merge": pb.Browse_Merge_MERGE, "squash": pb.Browse_Merge_SQUASH, "rebase": pb.Browse_Merge_REBASE, "fast_forward": pb.Browse_Merge_FAST_FORWARD,
}

func (s *Server) merge(c *call) error {
	request, err := decode[types.MergeRequest](c)
	if err != nil {
		return err
	}
	if !request.DryRun {
		if err := s.raise(c, auth.Write); err != nil {
			return err
		}
	}
	update, q, err := c.parseMerge(request)
	if err != nil {
		return err
	}
	if request.DryRun {
		return s.tryMerge(c, update, q)
	}
	done, err := s.advance(c, update, q)
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, types.Merged{
		Position: done.position, Old: hex.EncodeToString(done.update.Old), Commit: hex.EncodeToString(done.update.New),
		Mergeable: true, UpToDate: bytes.Equal(done.update.Old, done.update.New), Conflicts: []string{},
	})
}

func (c *call) parseMerge(request types.MergeRequest) (*pb.Update, *pb.Browse, error) {
	method, known := mergeMethods[cmp.Or(request.Method, "merge")]
	if request.DryRun {
		request.Old = cmp.Or(request.Old, new(""))
	}
	update, err := parseBranch(request.Branch, request.Old)
	switch {
	case err != nil:
		return nil, nil, err
	case !known:
		return nil, nil, invalid("method must be merge, squash, rebase or fast_forward")
	case request.Source == "":
		return nil, nil, invalid("source must name a revision")
	case update.Old == nil && !request.DryRun:
		return nil, nil, invalid("old must be the branch's present value: a merge makes no new branch")
	}
	authorship, err := c.authorship(request.Author, request.Committer, cmp.Or(request.Message, "Merge "+request.Source+" into "+request.Branch))
	branch := hex.AppendEncode(nil, update.Old)
	if request.DryRun {
		branch = []byte(update.Ref)
	}
	return update, &pb.Browse{
		Revs: [][]byte{branch, []byte(types.UnescapeRef(request.Source))},
		What: &pb.Browse_Merge_{Merge: &pb.Browse_Merge{Authorship: authorship, Method: method, DryRun: request.DryRun}},
	}, err
}

// tryMerge answers a dry run, to which a conflict is no error.
func (s *Server) tryMerge(c *call, update *pb.Update, q *pb.Browse) error {
	var value []byte
	if !strings.HasPrefix(update.Ref, "refs/heads/") { // Only a branch is sure to name a commit.
		var err error
		if _, value, err = s.valueOf(c, update.Ref); err != nil {
			return err
		} else if value != nil {
			q.Revs[0] = hex.AppendEncode(nil, value)
		}
	}
	a, err := s.browse(c, q)
	a.close()
	switch {
	case err != nil:
		return err
	case a.Failure != pb.Browsed_NONE && a.Failure != pb.Browsed_CONFLICT:
		return failureOf(a.Browsed)
	case value != nil && !bytes.Equal(value, a.Resolved[0]):
		return errAnnotatedTag
	case update.Old != nil && !bytes.Equal(update.Old, a.Resolved[0]):
		return rejection(&pb.Push{Updates: []*pb.Update{update}}, stale(update, a.Resolved[0]))
	}
	return reply(c, http.StatusOK, types.Merged{
		Position: a.position, Old: hex.EncodeToString(a.Resolved[0]), Source: hex.EncodeToString(a.Resolved[1]),
		Mergeable: a.Failure == pb.Browsed_NONE, UpToDate: bytes.Equal(a.Made, a.Resolved[0]),
		Reason: a.Reason, Conflicts: append([]string{}, failureOf(a.Browsed).Conflicts...),
	})
}
