package handlers

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/gateway"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// readable refuses to show the contents of a repository that is absent, or blocked to the caller.
func (c *call) readable(state *pb.State) error {
	switch {
	case c.route.Check(state) != nil:
		return gateway.ErrRenamed
	case !protocol.Exists(state):
		return errNoRepo
	case protocol.IsPartlyCopied(state):
		return gateway.ErrCopying
	case state.Meta.GetSettings().GetBlocked() && !c.admin():
		return problem(http.StatusForbidden, "the repository is blocked")
	}
	return nil
}

func (s *Server) listRefs(c *call) error {
	commits, commitsErr := c.flag("commits")
	limit, err := c.limit(types.MaxPage)
	if err := cmp.Or(commitsErr, err, oneRef("prefix", c.query("prefix"))); err != nil {
		return err
	}
	if sort := cmp.Or(c.query("sort"), "name"); commits || sort != "name" {
		return s.listRefsWithCommits(c, sort, limit)
	}
	state, refs, err := s.refsOf(c, types.UnescapeRef(c.query("prefix")), types.UnescapeRef(c.query("after")), limit+1, c.sight())
	if err != nil {
		return err
	}
	if err := c.readable(state); s.copyEnds(c, err) {
		return s.listRefs(c)
	} else if err != nil {
		return err
	}
	page := types.RefPage{Generation: state.Meta.Generation, Position: shown(state), Cursor: types.CursorOf(state), Refs: []types.Ref{}}
	if len(refs) > limit {
		refs, page.Next = refs[:limit], types.EscapeRef(refs[limit-1].Name)
	}
	for _, ref := range refs {
		page.Refs = append(page.Refs, types.Ref{Ref: types.EscapeRef(ref.Name), ID: hex.EncodeToString(ref.Id), Peeled: hex.EncodeToString(ref.Peeled)})
	}
	c.tag(state)
	return reply(c, http.StatusOK, page)
}

func (s *Server) updateRefs(c *call) error {
	request, err := decode[types.UpdateRequest](c)
	if err != nil {
		return err
	}
	push := &pb.Push{Op: c.pushOp()}
	push.Updates, err = parseUpdates(request.Updates)
	if err != nil {
		return err
	}
	push.Key, err = c.idempotencyKey()
	if err != nil {
		return err
	}
	if from := c.sender(); from != nil {
		from.ChoseOldValues = true
	}
	var written types.Written
	if request.From == "" {
		written, err = s.write(c, push)
	} else {
		written, err = s.writeFrom(c, request.From, push)
	}
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, written)
}

func parseUpdates(updates []types.Update) (parsed []*pb.Update, err error) {
	if len(updates) == 0 {
		return nil, invalid("updates must name at least one reference")
	}
	for i, u := range updates {
		u.Ref = types.UnescapeRef(u.Ref)
		switch {
		case !git.ValidRefName(u.Ref):
			return nil, invalid("updates[%d].ref is not a reference's full name, such as refs/heads/main", i)
		case u.New == nil || *u.New == "": // An unset variable in a script must not delete.
			return nil, invalid("updates[%d].new is missing or empty: to delete, give all zeros", i)
		}
		from, fromOK := parseID(u.Old)
		to, toOK := parseID(*u.New)
		if !fromOK || !toOK {
			return nil, invalid("updates[%d]: old and new must be full object ids in hexadecimal", i)
		}
		parsed = append(parsed, &pb.Update{Ref: u.Ref, Old: from, New: to})
	}
	return parsed, nil
}

func parseID(text string) ([]byte, bool) {
	id, err := hex.DecodeString(text)
	if err != nil || len(id) > 0 && git.IDOf(id).IsZero() {
		return nil, false
	}
	if !slices.ContainsFunc(id, func(b byte) bool { return b != 0 }) {
		return nil, true
	}
	return id, true
}

// idBytes returns the size of the ids in updates.
func idBytes(updates []*pb.Update) int {
	size := git.SHA1.Size()
	for _, u := range updates {
		size = max(size, len(u.Old), len(u.New))
	}
	return size
}
