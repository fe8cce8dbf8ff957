package lfs

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
)

var errNoFile = refuse(http.StatusNotFound, "this repository has no such file: whoever committed it must upload it, with git lfs push --all")

// download sends a file, or the ranges of it that a client asks for in order to resume. The client checks it against its id.
func (s *Service) download(c *Call, id string) error {
	if !isID(id) {
		return errBadID
	}
	rows, err := s.Tables.Get(c.Ctx, c.table(protocol.LFSFilesRef), []string{id})
	if err != nil {
		return err
	}
	f, found, err := fileIn(rows, id)
	if err != nil {
		return err
	} else if !found {
		return errNoFile
	}
	if err := s.checkStored(c.Ctx, c.Repo, f); errors.Is(err, ErrLost) && f.Dropped && !c.Transfer {
		return errNoFile
	} else if err != nil {
		return err
	}
	store, err := s.Store.Open()
	if err != nil {
		return err
	}
	header := c.Answer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Disposition", "attachment")
	header.Set("ETag", `"`+id+`"`)
	contents := &stored{ctx: c.Ctx, store: store, key: f.key(c.Repo)}
	defer contents.close()
	http.ServeContent(c.Answer, c.Request, "", time.Time{}, io.NewSectionReader(contents, 0, f.Size))
	if contents.failure != nil {
		gateway.End(request.From(c.Ctx), contents.failure)
		panic(http.ErrAbortHandler) // The status has been sent. Only a broken connection says that the rest is missing.
	}
	return nil
}

// stored reads a file of the store, with one request for as long as each read follows the one before.
type stored struct {
	ctx     context.Context
	store   bucket.Bucket
	key     string
	stream  io.ReadCloser
	next    int64
	failure error
}

func (f *stored) ReadAt(p []byte, offset int64) (n int, _ error) {
	if f.stream == nil || offset != f.next {
		f.close()
		f.stream, f.failure = f.store.OpenFrom(f.ctx, f.key, offset)
	}
	if f.failure == nil {
		n, f.failure = io.ReadFull(f.stream, p)
	}
	f.next = offset + int64(n)
	return n, f.failure
}

func (f *stored) close() {
	if f.stream != nil {
		_ = f.stream.Close() // It only reads.
	}
}
