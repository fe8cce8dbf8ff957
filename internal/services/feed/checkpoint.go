package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// maxSaved bounds the lags in a checkpoint, which control stores every second.
const maxSaved = 1024

const (
	// everyRepo names a lag that each repository has. It has only a time.
	everyRepo = "*"
	// clockMargin is how far the clocks within one region may differ without such a lag missing an event.
	clockMargin = time.Minute
)

var errTooManyLags = errors.New("too many repositories are behind for a checkpoint")

// checkpoint is how far the cluster's webhook has come: it has taken every event before the cursor that is in no lag.
// That stays true however old it is, so it is always safe to go on from one. Without a cursor, any event may be owed.
type checkpoint struct {
	cursor string
	lags   map[string]lag
	// off says that the lags have all that was waiting when the webhook was turned off, and pause is Hooks.Pause of that time.
	off   bool
	pause string
}

// savedLag is a lag as control stores it. Earlier releases take only Now for the cursor of a webhook that is off, and only lags
// after it. So the real cursor and the pause are in the lag of everyRepo, which they ignore if it has no time.
type savedLag struct {
	lag
	Cursor string `json:"cursor,omitempty"`
	Pause  string `json:"pause,omitempty"`
}

func parseCheckpoint(text string) checkpoint {
	cursor, data, _ := strings.Cut(text, " ")
	var saved map[string]savedLag
	_ = json.Unmarshal([]byte(data), &saved) // A new checkpoint has none.
	c := checkpoint{cursor: cursor, lags: map[string]lag{}}
	if cursor == Now {
		c.off, c.cursor, c.pause = true, saved[everyRepo].Cursor, saved[everyRepo].Pause
	}
	for repo, l := range saved {
		if repo != everyRepo || l.SinceMs != 0 {
			c.lags[repo] = l.lag
		}
	}
	return c
}

func (c checkpoint) format() (string, error) {
	if _, all := c.lags[everyRepo]; len(c.lags) > maxSaved && (!all || len(c.lags) > maxSaved+1) {
		return "", errTooManyLags
	}
	cursor, saved := c.cursor, map[string]savedLag{}
	for repo, l := range c.lags {
		saved[repo] = savedLag{lag: l}
	}
	if c.off {
		cursor, saved[everyRepo] = Now, savedLag{c.lags[everyRepo], c.cursor, c.pause}
	}
	data, err := json.Marshal(saved)
	return cursor + " " + string(data), err
}

// hasAllOwed reports whether it is certain that no event outside the lags is owed: the webhook has been off ever since they were taken.
// The checkpoint alone cannot tell, as it is written apart from the webhooks, and control may lose it or be put back.
func (c checkpoint) hasAllOwed(hooks Hooks) bool {
	return c.off && hooks.PostReceive == nil && c.pause == hooks.Pause
}

// oweSince owes every repository its events since a time.
func (c checkpoint) oweSince(ms int64) {
	c.lags[everyRepo] = lag{SinceMs: min(ms, cmp.Or(c.lags[everyRepo].SinceMs, ms))}
}

// closed returns the checkpoint of a webhook that is turned off, whose lags have all that is waiting.
func (c checkpoint) closed(ctx context.Context, feed *Reader, hooks Hooks) (string, error) {
	if c.hasAllOwed(hooks) {
		return c.format()
	}
	c.off, c.pause = true, hooks.Pause
	if c.cursor == "" {
		c.oweSince(protocol.LongAgoMs)
	}
	if _, all := c.lags[everyRepo]; all { // It has no end, and a repository's own lag would hide its start.
		return c.format()
	}
	err := feed.readToEnd(ctx, c.cursor, func(page types.FeedPage) bool {
		for repo, l := range lagsOf(page.Events) {
			c.lags[repo] = c.lags[repo].followedBy(lag{After: l.After, Through: l.Through})
		}
		c.cursor = page.Cursor
		return len(c.lags) <= maxSaved
	})
	if err != nil || len(c.lags) > maxSaved {
		return "", cmp.Or(err, errTooManyLags)
	}
	return c.format()
}

// closedByTime is closed for a backlog that is too large or too old to name. Every repository is owed all since the first event past the cursor.
func (c checkpoint) closedByTime(ctx context.Context, feed *Reader) (string, error) {
	page, err := feed.Read(ctx, c.cursor, MaxPage, nodeTimeout)
	if errors.Is(err, ErrReopened) {
		return checkpoint{cursor: page.Cursor, lags: c.lags}.closedByTime(ctx, feed)
	} else if err != nil && !errors.Is(err, ErrExpired) {
		return "", err
	}
	sinceMs := int64(protocol.LongAgoMs)
	if len(page.Events) > 0 {
		sinceMs = slices.MinFunc(page.Events, func(a, b types.FeedEvent) int { return a.Time.Compare(b.Time) }).Time.Add(-clockMargin).UnixMilli()
	}
	c.oweSince(sinceMs)
	return checkpoint{lags: c.lags, off: true}.format()
}

// opened returns the checkpoint of a webhook that is turned on, and has been as hooks says until now.
// It skips to the present only if the lags have all that is owed. Otherwise it goes on from where it was.
func (c checkpoint) opened(ctx context.Context, feed *Reader, hooks Hooks) (string, error) {
	skips := c.hasAllOwed(hooks)
	if !skips && c.cursor == "" {
		c.oweSince(protocol.LongAgoMs)
		skips = true
	}
	if skips {
		now, err := feed.Read(ctx, Now, MaxPage, 0)
		if err != nil {
			return "", err
		}
		c.cursor = now.Cursor
	}
	c.off = false
	return c.format()
}
