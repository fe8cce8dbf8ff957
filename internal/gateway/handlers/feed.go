package handlers

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
)

const maxWait = time.Minute

func (s *Server) readFeed(c *call) error { return s.feedPage(c, c.query("cursor")) }

func (s *Server) readFeedByPost(c *call) error {
	request, err := decode[types.FeedRequest](c)
	if err != nil {
		return err
	}
	return s.feedPage(c, request.Cursor)
}

func (s *Server) feedPage(c *call, cursor string) error {
	wait, waitErr := c.wait()
	limit, err := c.limitOr(feed.MaxPage, feed.MaxPage)
	if err := cmp.Or(waitErr, err); err != nil {
		return err
	}
	reader := *s.Feed
	reader.Chain = feedpb.Chain_CHAIN_EVENTS
	if reader.Shard, err = feed.ParseShard(c.query("shard")); err != nil {
		return invalid("%v", err)
	}
	page, err := outwaitDoubling(c.Context(), s, func() (types.FeedPage, error) {
		return reader.ReadSincePromotion(c.Context(), s.Region.Promoted(), cursor, limit, wait)
	})
	err = cmp.Or(c.checkRights(), err)
	switch {
	case errors.Is(err, feed.ErrBadCursor), errors.Is(err, feed.ErrOtherShard):
		return invalid("%v", err)
	case errors.Is(err, feed.ErrReopened):
		e := problem(http.StatusGone, "%v: list the repositories again, and go on from the cursor %s", err, page.Cursor)
		e.Cursor = page.Cursor
		return e
	case errors.Is(err, feed.ErrExpired):
		return problem(http.StatusGone, "%v: take a new one with cursor=now, and then list the repositories again", err)
	case err != nil:
		return err
	}
	if err := c.held.TakeUpTo(types.BytesOfEvents(page.Events)); err != nil {
		return err
	}
	return reply(c, http.StatusOK, page)
}

// wait returns how long a long poll may last.
func (c *call) wait() (time.Duration, error) {
	text := cmp.Or(c.query("wait"), "0")
	wait, err := time.ParseDuration(text)
	if err != nil {
		wait, err = time.ParseDuration(text + "s")
	}
	if err != nil || wait < 0 {
		return 0, invalid("wait must be a number of seconds, or a duration such as 30s")
	}
	return min(wait, maxWait), nil
}

func (s *Server) getWebhooks(c *call) error {
	hooks := s.Hooks.Get()
	return reply(c, http.StatusOK, types.Webhooks{
		PreReceive: &types.Webhook{URL: hooks.PreReceive.GetUrl()}, PostReceive: &types.Webhook{URL: hooks.PostReceive.GetUrl()},
	})
}

func (s *Server) changeWebhooks(c *call) error {
	patch, err := decode[types.Webhooks](c)
	if err != nil {
		return err
	}
	replace := func(hook **pb.Webhook, w *types.Webhook) error {
		if c.Header.Get(types.IfOffHeader) != "" && (*hook).GetUrl() != "" {
			return nil
		}
		return replaceWebhook(hook, w)
	}
	err = s.Hooks.Change(c.Context(), func(hooks *feed.Hooks) error {
		hooks.PostReceiveUnset = hooks.PostReceiveUnset && patch.PostReceive == nil
		return cmp.Or(replace(&hooks.PreReceive, patch.PreReceive), replace(&hooks.PostReceive, patch.PostReceive))
	})
	if err != nil {
		return err
	}
	c.audit("the cluster's webhooks changed")
	return s.getWebhooks(c)
}
