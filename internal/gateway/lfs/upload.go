package lfs

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"net/http"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/base/bucket"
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
	f, found, err := c.keptIn(rows, id)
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
	store, err := s.Store.openOwn(c.Ctx, c.restores())
	if err != nil {
		return err
	}
	defer store.Close()
	if found {
		doomed, err := s.Store.condemnedIn(c.Ctx, store, c.Repo)
		if err != nil {
			return err
		}
		for had := f.Suffix; doomed.has(f.key(c.Repo)); {
			f.Suffix, f.replaces = nextSuffix(f.Suffix), had
		}
	}
	if err := c.awaitMemory(store); err != nil {
		return err
	}
	if f.Size, err = s.store(c, store, f, c.Body, c.Request.ContentLength, room); err != nil {
		return err
	}
	if f.isNew {
		if err := s.checkErased(c, f); err != nil {
			s.discard(context.WithoutCancel(c.Ctx), f.key(c.Repo))
			return err
		}
	}
	if err := c.Recheck(); err != nil {
		return err
	}
	f.proves = rows[id] != nil && c.hides() && !c.token.Allows(c.Route.Name, auth.Admin)
	if err := s.confirm(c, store, f); err != nil {
		return err
	}
	c.Answer.WriteHeader(http.StatusOK)
	return nil
}

// awaitMemory waits for room in place of refusing. Git LFS sends eight files at a time, and if fewer fit, its free workers would use up
// the retries of all that are left. The request gives back what it has first, as those that hold memory must not wait for more.
func (c *Call) awaitMemory(store bucket.Files) error {
	needed := c.Memory.Bytes() + store.StreamBytes(c.Request.ContentLength)
	c.Memory.Release()
	if err := c.Memory.Await(c.Ctx, needed); err != nil {
		return err
	}
	return gateway.TakeWindow(c.Memory, c.Request)
}

// errOvertaken has Git LFS upload the file again, which then gets another key.
var errOvertaken = fmt.Errorf("%w: a sweep or an erase has met this upload, send it again", admission.ErrBusy)

// confirm gives the repository a row for a stored file, and returns nil only if no sweep or erase can take the file from under that.
func (s *Service) confirm(c *Call, store bucket.Files, f file) error {
	rows, err := s.add(c, f)
	if err == nil && f.hasRow && f.replaces == "" {
		err = s.keepAlive(c)
	}
	if err != nil {
		return err
	}
	read := s.Store.condemnedIn
	if f.isNew && rows[0].Suffix == f.Suffix {
		read = s.Store.listedIn
	}
	doomed, err := read(c.Ctx, store, c.Repo)
	if err == nil {
		err = s.checkLasting(c, store, doomed, rows[0])
	}
	if errors.Is(err, ErrLost) {
		return errOvertaken
	}
	return err
}

// checkLasting returns ErrLost unless the file of a row is stored, and is not about to be deleted. The row was read before doomed.
func (s *Service) checkLasting(c *Call, store bucket.Files, doomed condemned, f file) error {
	if doomed.has(f.key(c.Repo)) {
		return ErrLost
	}
	return s.checkStored(c.Ctx, store, c.Repo, f)
}

// aliveKey is the row that keepAlive changes. It is no file's id, as it is not hexadecimal.
const aliveKey = "uploaded"

// keepAlive starts the time of a repository that expires again, for an upload of a file that it has. Only a write does that.
func (s *Service) keepAlive(c *Call) error {
	if c.meta.Settings.GetExpireAfterSeconds() == 0 || c.Transfer {
		return nil
	}
	return s.Tables.Update(c.Ctx, c.table(protocol.LFSFilesRef), []string{aliveKey}, func(tables.Rows) (tables.Rows, error) {
		return tables.Rows{aliveKey: encodeRow(rand.Text())}, nil
	})
}

// store makes a file durable, if its contents match its id and fit the room. Otherwise it changes nothing.
// Length is below zero if it is not known. The caller has reserved the store's StreamBytes.
func (s *Service) store(c *Call, store bucket.Files, f file, contents io.Reader, length, room int64) (size int64, _ error) {
	if why := s.checkSize(c, max(length, 0), room); why != nil {
		return 0, why
	}
	in := &checked{contents: contents, id: f.ID, length: length, sum: sha256.New()}
	in.checkSize = func(size int64) *Refusal { return s.checkSize(c, size, room) }
	if length == 0 && in.check(true) != nil { // The store would not read it.
		return 0, in.failure
	}
	err := store.Stream(c.Ctx, f.key(c.Repo), in, length)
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
