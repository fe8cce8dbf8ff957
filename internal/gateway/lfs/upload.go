package lfs

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"math"
	"net/http"

	"quorate/internal/gateway"
	"quorate/internal/gateway/tables"
	"quorate/internal/protocol"
)

var errBadID = invalid("a file's id is a SHA-256 in lower-case hexadecimal")

// upload stores a file, and then gives the repository its row.
func (s *Service) upload(c *Call, id string) error {
	switch {
	case !isID(id):
		return errBadID
	case c.isReadOnly():
		return errReadOnly
	}
	rows, err := s.Tables.Get(c.Ctx, c.table(protocol.LFSFilesRef), []string{id, protocol.LFSUsageKey(c.Repo)})
	if err != nil {
		return err
	}
	// A file that has a row is written over itself. That mends a lost or damaged one for every fork that shares it.
	f, found, err := keptIn(rows, id)
	f.hasRow = found
	room := int64(math.MaxInt64)
	if err == nil && !found {
		f = file{ID: id, Suffix: rand.Text(), isNew: true}
		room, err = s.room(c, rows)
	}
	if err != nil {
		return err
	}
	if !found { // This only spares the upload of a file that cannot fit. Its length need not be known yet.
		claim, err := s.claimRoom(c, c.Request.ContentLength)
		if claim.End(false); err != nil {
			return err
		}
	}
	if f.Size, err = s.store(c, f, c.Body, c.Request.ContentLength, room); err != nil {
		return err
	}
	if err := c.Recheck(); err != nil {
		return err
	}
	if err := s.add(c, f); err != nil {
		return err
	}
	c.Answer.WriteHeader(http.StatusOK)
	return nil
}

// store makes a file durable, if its contents match its id and fit the room. Otherwise it changes nothing.
// Length is below zero if it is not known.
func (s *Service) store(c *Call, f file, contents io.Reader, length, room int64) (size int64, _ error) {
	if why := s.checkSize(c, max(length, 0), room); why != nil {
		return 0, why
	}
	store, err := s.Store.Open()
	if err == nil {
		err = s.Store.enrol(c.Ctx)
	}
	if err != nil {
		return 0, err
	}
	if err := c.Memory.Take(store.StreamBytes(length)); err != nil {
		return 0, err
	}
	in := &checked{contents: contents, id: f.ID, length: length, sum: sha256.New()}
	in.checkSize = func(size int64) *Refusal { return s.checkSize(c, size, room) }
	if length == 0 && in.check(true) != nil { // The store would not read it.
		return 0, in.failure
	}
	err = store.Stream(c.Ctx, f.key(c.Repo), in, length)
	return in.size, cmp.Or(in.failure, err)
}

// checked passes on a file as it arrives. It fails in place of giving the last bytes of a wrong one, so the store never has that whole.
type checked struct {
	contents     io.Reader
	id           string
	length, size int64
	sum          hash.Hash
	checkSize    func(int64) *Refusal
	failure      error
}

func (r *checked) Read(p []byte) (int, error) {
	n, err := r.contents.Read(p)
	r.sum.Write(p[:n])
	r.size += int64(n)
	if !errors.Is(err, io.EOF) {
		r.failure = cmp.Or(r.failure, err)
	}
	if r.check(err != nil || r.size == r.length) != nil {
		return 0, errNotStored
	}
	return n, err
}

// errNotStored is what the store is told. The cause may be io.ErrUnexpectedEOF, which it could take for the end of a short last part.
var errNotStored = errors.New("the upload is refused")

func (r *checked) check(ended bool) error {
	if r.failure != nil {
		return r.failure
	}
	if why := r.checkSize(r.size); why != nil {
		r.failure = why
	} else if ended && hex.EncodeToString(r.sum.Sum(nil)) != r.id {
		r.failure = invalid("the %d bytes that arrived have the SHA-256 %x, which is not the file's id", r.size, r.sum.Sum(nil))
	}
	return r.failure
}

// add gives the repository a row for each of some stored files that has none, if they all fit its quota.
func (s *Service) add(c *Call, files ...file) error {
	allowed, err := s.allowance(c)
	if err != nil {
		return err
	}
	keys := []string{protocol.LFSUsageKey(c.Repo)}
	var size int64
	for _, f := range files {
		if keys = append(keys, f.ID); !f.hasRow {
			size += f.Size
		}
	}
	var unnamed []file
	edit := func(rows tables.Rows) (tables.Rows, error) {
		changed, added := tables.Rows{}, int64(0)
		unnamed = nil
		for _, f := range files {
			switch named, found, err := keptIn(rows, f.ID); {
			case err != nil:
				return nil, err
			case !found:
				f.Payer, f.Dropped = protocol.LFSPayer(c.Repo), false
				changed[f.ID], added = encodeRow(f), added+f.Size
			case named.Suffix != f.Suffix: // Another upload of the same file has come first.
				unnamed = append(unnamed, f)
			}
		}
		used, err := usageIn(rows, c.Repo)
		if err != nil || len(changed) == 0 {
			return nil, err
		} else if added > allowed-used.Bytes {
			return nil, c.overQuota(added)
		}
		changed[protocol.LFSUsageKey(c.Repo)] = encodeRow(protocol.LFSUsage{Bytes: used.Bytes + added, Generation: cmp.Or(used.Generation, c.meta.Generation)})
		return changed, nil
	}
	claim, err := s.claimRoom(c, size)
	if err == nil {
		err = s.Tables.Update(c.Ctx, c.table(protocol.LFSFilesRef), keys, edit)
	}
	claim.End(err == nil || errors.Is(err, gateway.ErrUnknown))
	if _, overQuota := errors.AsType[*Refusal](err); overQuota {
		unnamed = files
	} else if err != nil { // The rows may yet be written.
		return err
	}
	for _, f := range unnamed {
		if store, failed := s.Store.Open(); f.isNew && failed == nil {
			_ = store.Remove(context.WithoutCancel(c.Ctx), f.key(c.Repo)) // If this fails the file only takes room.
		}
	}
	return err
}
