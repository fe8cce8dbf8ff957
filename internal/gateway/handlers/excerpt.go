package handlers

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// scriptTokenTTL covers the scripts that run after one push.
const scriptTokenTTL = time.Hour

func (s *Server) showExcerptSource(c *call) error {
	wantsToken, err := c.flag("token")
	if err != nil {
		return err
	}
	state, head, err := s.headOf(c.Context(), c)
	mayWrite := c.token.Allows(c.route.Name, auth.Write)
	if err != nil {
		return err
	} else if !protocol.Exists(state) && (!mayWrite || !undeletable(state)) {
		return errNoRepo
	}
	meta, summary := state.Meta, c.describe(c.repo, state, head.GetName())
	contents := sha256.Sum256(fmt.Append(nil, c.repo, " ", meta.StorageId, meta.PurgedMs))
	source := types.ExcerptSource{
		Name: summary.Name, Head: summary.Head, ObjectFormat: summary.ObjectFormat, Deleted: !protocol.Exists(state),
		StoredSum: protocol.StoredSum(c.repo), FirstGeneration: meta.StorageId, Generation: meta.Generation,
		Contents: hex.EncodeToString(contents[:16]), Operator: c.token.Allows(auth.Everything, auth.Admin),
	}
	stored, isStage := protocol.CutStage(c.repo)
	if isStage {
		if state, _, err = s.state(c.Context(), stored); err != nil {
			return err
		}
	}
	names := slices.Concat([]string{stored}, state.GetMeta().GetNaming().GetFormer(), []string{protocol.PresentName(stored, state.GetMeta())})
	for i, name := range names {
		// The first stays first whatever renames follow, as the hook server keeps the repository's index under it.
		if (i == 0 || !slices.Contains(names[i+1:], name)) && (c.token.InspectsPush || c.token.Allows(name, auth.Read)) {
			source.Names = append(source.Names, name)
		}
	}
	source.Names = slices.Compact(source.Names)
	if wantsToken && mayWrite && c.token.ID != "" {
		issued, err := s.Access.IssueReader(c.token, c.route.Name, auth.RepoIDOf(c.repo, meta), scriptTokenTTL, request.From(c.Context()).Unbilled())
		if err != nil {
			return err
		}
		source.Token = issued.Secret
	}
	return reply(c, http.StatusOK, source)
}

func (s *Server) readExcerpt(c *call) error {
	request, err := decode[types.ExcerptRequest](c)
	switch {
	case err != nil:
		return err
	case min(request.Depth, request.MaxRefs) < 0 || max(request.Depth, request.MaxRefs) > types.MaxExcerptItems:
		return invalid("depth and max_refs must be from 0 to %d", types.MaxExcerptItems)
	case c.token.InspectsPush && len(request.Updates) > 0:
		return invalid("a pre-receive webhook's token is for its own push, so give no updates")
	case request.AddedOnly && !c.token.InspectsPush:
		return invalid("added_only is for the token of a pre-receive webhook")
	}
	q := &pb.Browse_Excerpt{Depth: uint32(request.Depth), MaxRefs: uint32(request.MaxRefs), AddedOnly: request.AddedOnly}
	if len(request.Updates) > 0 {
		if q.Updates, err = parseUpdates(request.Updates); err != nil {
			return err
		}
	}
	return s.ask(c, &pb.Browse{What: &pb.Browse_Excerpt_{Excerpt: q}}, func(a answer) error {
		c.w.Header().Set("Content-Type", "application/octet-stream")
		if _, err := c.w.Write([]byte("repository " + c.route.Name + "\n")); err == nil {
			c.stream(a.body)
		}
		return nil
	})
}
