package lfs

// A lock says that someone is working on a path, on every branch. Git LFS itself heeds the locks, by listing them before each push.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/tables"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

const (
	// locksRef is the table of locks, by the SHA-256 of their paths. A fork starts with none.
	locksRef = protocol.TableRefs + "lfs-locks"
	// maxPathBytes lets a lock fit a row, even if JSON takes six bytes for each.
	maxPathBytes = 1024
	// usualPage and maxPage count the locks in a listing.
	usualPage, maxPage = 100, 500
)

// Lock is a row of that table, and what clients are shown.
type Lock struct {
	// ID is the row's key, a hyphen, and random text. So a late unlock cannot end the path's next lock.
	ID       string    `json:"id"`
	Path     string    `json:"path"`
	LockedAt time.Time `json:"locked_at"`
	Owner    owner     `json:"owner"`
}

// owner is the subject of the token or the SSH key that took a lock.
type owner struct {
	Name string `json:"name"`
}

func lockKey(file string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(path.Clean(file)))) }

// keyIn returns the key of the row that a lock's id leads to, or nothing.
func keyIn(id string) string {
	if key, _, _ := strings.Cut(id, "-"); isID(key) {
		return key
	}
	return ""
}

// needsWrite is the scope of every POST about locks, as the API's specification has it.
type needsWrite struct{}

func (needsWrite) scope() auth.Scope { return auth.Write }

type lockRequest struct {
	needsWrite
	Path string `json:"path"`
}

func (s *Service) lock(c *Call, r lockRequest) error {
	// Git LFS prints the path on other people's terminals.
	if r.Path == "" || len(r.Path) > maxPathBytes || strings.ContainsFunc(r.Path, unicode.IsControl) {
		return invalid("path must have 1 to %d bytes, and no control character", maxPathBytes)
	}
	if allowed, err := s.allowance(c); err != nil {
		return err
	} else if allowed == 0 {
		return c.overQuota(int64(len(r.Path)))
	}
	key := lockKey(r.Path)
	lock := Lock{key + "-" + rand.Text(), path.Clean(r.Path), time.Now().UTC().Truncate(time.Second), owner{c.token.Subject}}
	claim, err := s.claimRoomForLock(c, rowBytes+int64(len(lock.Path)))
	if err != nil {
		return err
	}
	err = s.Tables.Update(c.Ctx, c.table(locksRef), []string{key}, func(rows tables.Rows) (tables.Rows, error) {
		if rows[key] == nil {
			return tables.Rows{key: encodeRow(lock)}, nil
		}
		held, err := decodeRow[Lock](rows[key])
		return nil, cmp.Or[error](err, &Refusal{http.StatusConflict, fmt.Sprintf("%s has locked %s already", held.Owner.Name, held.Path), &held})
	})
	if claim.End(err == nil || errors.Is(err, gateway.ErrUnknown)); err != nil {
		return err
	}
	return c.reply(http.StatusCreated, map[string]Lock{"lock": lock})
}

// claimRoomForLock also wants room to release it and the others, since a release stores a commit too, and is never refused.
// The locks are counted only if the tenant lacks the room for a thousand.
func (s *Service) claimRoomForLock(c *Call, size int64) (tenancy.Claim, error) {
	hasRoomFor := func(locks int) error {
		claim, err := s.claimRoom(c, size+int64(locks)*rowBytes)
		claim.End(false)
		return err
	}
	if hasRoomFor(tables.MaxKeys) != nil {
		held, err := s.Tables.List(c.Ctx, c.table(locksRef), tables.Listing{Format: git.Format(c.meta.Format), Limit: maxBatch})
		if err == nil {
			err = hasRoomFor(len(held.Keys) + 1)
		}
		if err != nil {
			return tenancy.Claim{}, err
		}
	}
	return s.claimRoom(c, size)
}

// ForgetLocks lets the prune that follows free the room of the locks that have been released.
func (s *Service) ForgetLocks(ctx context.Context, route gateway.Route) error {
	c := &Call{Ctx: ctx, Repo: route.Stored, Route: route, Transfer: true}
	if err := s.open(c); errors.Is(err, gateway.ErrNoRepository) {
		return nil
	} else if err != nil {
		return err
	}
	t := c.table(locksRef)
	t.Upkeep = true
	return s.Tables.ForgetHistory(ctx, t, git.Format(c.meta.Format))
}

type unlockRequest struct {
	needsWrite
	Force bool `json:"force"`
}

var errNoLock = refuse(http.StatusNotFound, "there is no lock with that id")

func (s *Service) unlock(c *Call, id string, r unlockRequest) error {
	key := keyIn(id)
	if key == "" {
		return errNoLock
	}
	var lock Lock
	err := s.Tables.Update(c.Ctx, c.table(locksRef), []string{key}, func(rows tables.Rows) (_ tables.Rows, err error) {
		if rows[key] == nil {
			return nil, errNoLock
		}
		switch lock, err = decodeRow[Lock](rows[key]); {
		case err != nil:
			return nil, err
		case lock.ID != id:
			return nil, errNoLock
		case lock.Owner.Name != c.token.Subject && !r.Force:
			return nil, refuse(http.StatusForbidden, "%s has locked %s: ask them, or give --force", lock.Owner.Name, lock.Path)
		}
		return tables.Rows{key: nil}, nil
	})
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, map[string]Lock{"lock": lock})
}

// page is a part of a listing. Next is empty in the last.
type page struct {
	Locks []Lock `json:"locks"`
	Next  string `json:"next_cursor,omitempty"`
}

func (s *Service) listLocks(c *Call) error {
	query := c.Request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), "0"))
	if err != nil {
		return invalid("limit must be a number")
	}
	var found page
	if query.Get("path") != "" || query.Get("id") != "" {
		found, err = s.findLock(c, query.Get("path"), query.Get("id"))
	} else {
		found, err = s.pageOfLocks(c, query.Get("cursor"), limit)
	}
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, found)
}

// findLock returns the lock that has a path and an id, if there is one. Either may be empty.
func (s *Service) findLock(c *Call, file, id string) (page, error) {
	none, key := page{Locks: []Lock{}}, keyIn(id)
	if file != "" {
		key = lockKey(file)
	}
	if key == "" {
		return none, nil
	}
	rows, err := s.Tables.Get(c.Ctx, c.table(locksRef), []string{key})
	if err != nil || rows[key] == nil {
		return none, err
	}
	lock, err := decodeRow[Lock](rows[key])
	if id != "" && lock.ID != id {
		return none, err
	}
	return page{Locks: []Lock{lock}}, err
}

var isCursor = regexp.MustCompile(`^([0-9a-f]{1,64}~)?$`).MatchString

func (s *Service) pageOfLocks(c *Call, cursor string, limit int) (page, error) {
	if limit < 0 || !isCursor(cursor) {
		return page{}, invalid("limit may not be negative, and cursor must be the next_cursor of the page before")
	}
	listing := tables.Listing{Format: git.Format(c.meta.Format), After: cursor, Limit: min(cmp.Or(limit, usualPage), maxPage)}
	listed, err := s.Tables.List(c.Ctx, c.table(locksRef), listing)
	if err != nil {
		return page{}, err
	}
	found := page{Locks: []Lock{}, Next: listed.Next}
	for _, key := range listed.Keys {
		lock, err := decodeRow[Lock](listed.Rows[key])
		if err != nil {
			return page{}, err
		}
		found.Locks = append(found.Locks, lock)
	}
	return found, nil
}

type verifyRequest struct {
	needsWrite
	Cursor string `json:"cursor"`
	Limit  int    `json:"limit"`
}

// verifyLocks lists the locks for a push, which may not change the paths of others' locks.
func (s *Service) verifyLocks(c *Call, r verifyRequest) error {
	found, err := s.pageOfLocks(c, r.Cursor, cmp.Or(r.Limit, maxPage))
	if err != nil {
		return err
	}
	answer := struct {
		Ours   []Lock `json:"ours"`
		Theirs []Lock `json:"theirs"`
		Next   string `json:"next_cursor,omitempty"`
	}{[]Lock{}, []Lock{}, found.Next}
	for _, lock := range found.Locks {
		if lock.Owner.Name == c.token.Subject {
			answer.Ours = append(answer.Ours, lock)
		} else {
			answer.Theirs = append(answer.Theirs, lock)
		}
	}
	return c.reply(http.StatusOK, answer)
}
