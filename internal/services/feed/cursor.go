package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/protocol/feedpb"
)

// ErrBadCursor says that a cursor is not one that the feed gave out.
var ErrBadCursor = errors.New("the cursor is damaged: give the cursor of an earlier page exactly, or nothing, or \"now\"")

const (
	// A cursor of version 1 has a place for each disk. Such cursors are still read, as readers have stored them.
	placesVersion = 1
	linksVersion  = 2
	// maxLinks bounds a cursor to about 600 characters.
	maxLinks = 16
)

// cursor has links, unless it starts a reader off. It may then have places, by disk id.
type cursor struct {
	*feedpb.Cursor
	places map[uint64]*feedpb.Place
}

// formatCursor returns the version, the cursor and a checksum, as text that is safe in a URL.
func formatCursor(c *feedpb.Cursor) string {
	data, _ := c.MarshalVT() // Numbers and strings always encode.
	data = slices.Insert(data, 0, linksVersion)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func parseCursor(text string) (cursor, error) {
	c := cursor{Cursor: &feedpb.Cursor{}, places: map[uint64]*feedpb.Place{}}
	if text == "" || text == Now {
		return c, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	end := len(data) - crc32.Size
	switch {
	case err != nil || end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]):
	case data[0] == linksVersion && c.UnmarshalVT(data[1:end]) == nil && len(c.Links) > 0 && len(c.Links) <= maxLinks:
		return c, nil
	case data[0] == placesVersion && c.parsePlaces(data[1:end]):
		return c, nil
	}
	return c, ErrBadCursor
}

func withPromotion(text string, term uint64) string {
	return edited(text, func(c *feedpb.Cursor) { c.Promoted = term })
}

func withNewest(text string, newest *feedpb.Newest) string {
	return edited(text, func(c *feedpb.Cursor) { c.Newest = newest })
}

// edited changes what gateways add to a node's cursor. One that starts a reader off stays as it is.
func edited(text string, edit func(*feedpb.Cursor)) string {
	c, err := parseCursor(text)
	if err != nil || len(c.Links) == 0 {
		return text
	}
	edit(c.Cursor)
	return formatCursor(c.Cursor)
}

func (c cursor) parsePlaces(data []byte) (ok bool) {
	for len(data) >= 8 {
		sequence, first := binary.Uvarint(data[8:])
		partial, second := binary.Uvarint(data[8+max(first, 0):])
		if first <= 0 || second <= 0 {
			return false
		}
		c.places[binary.BigEndian.Uint64(data)] = &feedpb.Place{Sequence: sequence, Partial: partial}
		data = data[8+first+second:]
	}
	return len(data) == 0
}

// withNewLink puts a new session before the links of those that it takes over from.
//
// A disk that missed the newer sessions goes on from its mark of an older one. If that link is gone, it only reads again what that
// session read. So the link to give up is the one whose session was shortest for its age, and never the oldest, which is the last resort.
func withNewLink(links []*feedpb.Link, now time.Time) []*feedpb.Link {
	links = slices.Concat([]*feedpb.Link{{BeganMs: now.UnixMilli(), Id: rand.Uint64()}}, links)
	if len(links) <= maxLinks {
		return links
	}
	worth := func(i int) float64 {
		return float64(links[i-1].BeganMs-links[i].BeganMs) / float64(max(links[0].BeganMs-links[i].BeganMs, 1))
	}
	least := 2 // The two newest stay, as most disks have no newer mark than the second's.
	for i := least; i < len(links)-1; i++ {
		if worth(i) < worth(least) {
			least = i
		}
	}
	return slices.Delete(links, least, least+1)
}
