package handlers

import (
	"quorate/internal/api/types"
	"quorate/internal/protocol/pb"
)

func (s *Server) readExcerpt(c *call) error {
	request, err := decode[types.ExcerptRequest](c)
	switch {
	case err != nil:
		return err
	case min(request.Depth, request.MaxRefs) < 0 || max(request.Depth, request.MaxRefs) > types.MaxExcerptItems:
		return invalid("depth and max_refs must be from 0 to %d", types.MaxExcerptItems)
	case c.token.InspectsPush && len(request.Updates) > 0:
		return invalid("a pre-receive webhook's token is for its own push, so give no updates")
	}
	q := &pb.Browse_Excerpt{Depth: uint32(request.Depth), MaxRefs: uint32(request.MaxRefs)}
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
