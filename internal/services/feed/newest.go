package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
)

// When every machine is put back to a snapshot, nothing in the cluster remembers the later writes, and it looks like a power cut.
// Only a reader can tell. So its cursor names the newest entry that it has had, which is the first that a snapshot undoes.
// No session outlasts that, so the entry is looked up only once for each session, and a steady reader pays nothing.

// newestTimeout is how long a page waits for that look. If it fails, the next page tries again.
const newestTimeout = time.Second

var errPutBack = fmt.Errorf("%w: the cluster no longer has an event that you have had, so it has gone back to an earlier state", ErrExpired)

// checkNewest returns a node's page with a cursor that names the newest entry, or fails if the one that the reader had is gone.
func (r *Reader) checkNewest(ctx context.Context, had *feedpb.Newest, page *feedpb.Page) (*feedpb.Page, error) {
	at, err := parseCursor(page.Cursor)
	if err != nil || len(at.Links) == 0 || r.Cluster == nil {
		return page, nil //nolint:nilerr // The next request is told of a bad cursor.
	}
	session := at.Links[0].Id
	if had != nil && had.Session != session && !page.Incomplete { // Otherwise every page might wait for a group that is down.
		switch kept, err := r.stillHas(ctx, had); {
		case err == nil && !kept:
			return nil, errPutBack
		case err == nil:
			had.Session = session
		}
	}
	if had == nil || had.Session == session {
		had = newestOf(had, page.Histories, session)
	}
	page.Cursor = withNewest(page.Cursor, had)
	return page, nil
}

// stillHas reports false only if it is certain that an entry was undone.
func (r *Reader) stillHas(ctx context.Context, entry *feedpb.Newest) (bool, error) {
	if protocol.ValidRepoName(entry.Repo) != nil { // It is from a client's cursor.
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, newestTimeout)
	defer cancel()
	state, place, err := router.Current(ctx, r.Cluster, entry.Repo)
	if err != nil {
		return false, err
	}
	kept, err := router.Includes(ctx, r.Cluster, place, state, entry.Index, entry.Id)
	if errors.Is(err, router.ErrTrimmed) {
		return true, nil
	}
	return kept, err
}

// newestOf returns the newest of an entry, which may be nil, and those of a page. A page may have only old ones, as when a group is back.
// A date in the future counts for nothing, as a wrong clock would otherwise keep its entry in the cursor until then.
func newestOf(newest *feedpb.Newest, histories []*feedpb.History, session uint64) *feedpb.Newest {
	nowMs := time.Now().UnixMilli()
	for _, h := range histories {
		for _, e := range h.Entries {
			isLater := h.Repo == newest.GetRepo() && e.Position > newest.Index
			if newest == nil || isLater || e.TimeMs >= newest.TimeMs || newest.TimeMs > nowMs {
				newest = &feedpb.Newest{Repo: h.Repo, Index: e.Position, Id: protocol.ShortID(e.Id), TimeMs: e.TimeMs, Session: session}
			}
		}
	}
	return newest
}
