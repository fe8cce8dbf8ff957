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
	// clockMargin is how far two regions' clocks may differ without such a lag missing an event.
	clockMargin = time.Minute
)

var errTooManyLags = errors.New("too many repositories are behind for a checkpoint")

// checkpoint is how far the cluster's webhook has come: it has taken every event before the cursor that is in no lag.
// While it is off the cursor is Now, so that the events of that time are not owed.
type checkpoint struct {
	cursor string
	lags   map[string]lag
}

func parseCheckpoint(text string) checkpoint {
	cursor, saved, _ := strings.Cut(text, " ")
	c := checkpoint{cursor, map[string]lag{}}
	_ = json.Unmarshal([]byte(saved), &c.lags) // A new checkpoint has none.
	return c
}

func (c checkpoint) format() (string, error) {
	if _, all := c.lags[everyRepo]; len(c.lags) > maxSaved && (!all || len(c.lags) > maxSaved+1) {
		return "", errTooManyLags
	}
	data, err := json.Marshal(c.lags)
	return c.cursor + " " + string(data), err
}

// closed returns the checkpoint of a webhook that is turned off, whose lags have all that is waiting.
func (c checkpoint) closed(ctx context.Context, feed *Reader) (string, error) {
	if c.cursor == Now {
		return c.format()
	}
	err := feed.readToEnd(ctx, c.cursor, func(page types.FeedPage) bool {
		for repo, l := range lagsOf(page.Events) {
			c.lags[repo] = c.lags[repo].followedBy(lag{After: l.After, Through: l.Through})
		}
		return len(c.lags) <= maxSaved
	})
	if err != nil || len(c.lags) > maxSaved {
		return "", cmp.Or(err, errTooManyLags)
	}
	return checkpoint{Now, c.lags}.format()
}

// closedByTime is closed for a backlog that is too large or too old to name. Every repository is owed all since the first event past the cursor.
func (c checkpoint) closedByTime(ctx context.Context, feed *Reader) (string, error) {
	page, err := feed.Read(ctx, c.cursor, MaxPage, nodeTimeout)
	if errors.Is(err, ErrReopened) {
		return checkpoint{page.Cursor, c.lags}.closedByTime(ctx, feed)
	} else if err != nil && !errors.Is(err, ErrExpired) {
		return "", err
	}
	sinceMs := int64(protocol.LongAgoMs)
	if len(page.Events) > 0 {
		sinceMs = slices.MinFunc(page.Events, func(a, b types.FeedEvent) int { return a.Time.Compare(b.Time) }).Time.Add(-clockMargin).UnixMilli()
	}
	c.lags[everyRepo] = lag{SinceMs: min(sinceMs, cmp.Or(c.lags[everyRepo].SinceMs, sinceMs))}
	return checkpoint{Now, c.lags}.format()
}

// opened returns the checkpoint of a webhook that is turned on. One that could not be closed goes on from where it was.
func (c checkpoint) opened(ctx context.Context, feed *Reader) (string, error) {
	if c.cursor == "" || c.cursor == Now {
		now, err := feed.Read(ctx, Now, MaxPage, 0)
		if err != nil {
			return "", err
		}
		c.cursor = now.Cursor
	}
	return c.format()
}
