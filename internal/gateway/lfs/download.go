package lfs

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

var errNoFile = refuse(http.StatusNotFound, "this repository has no such file: whoever committed it must upload it, with git lfs push --all")

// download sends a file, or the range of it that a client asks for in order to resume. The client checks it against its id.
func (s *Service) download(c *Call, id string) error {
	if !isID(id) {
		return errBadID
	}
	rows, err := s.rowsFor(c, []string{id})
	if err != nil {
		return err
	}
	f, found, err := fileIn(rows, id, c.Repo)
	if err != nil {
		return err
	} else if !found {
		return errNoFile
	}
	store, err := s.Store.open(c.Ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := s.checkStored(c.Ctx, store, c.Repo, f); errors.Is(err, ErrLost) && f.Dropped && !c.Transfer {
		return errNoFile
	} else if err != nil {
		return err
	}
	header := c.Answer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Disposition", "attachment")
	header.Set("ETag", `"`+id+`"`)
	contents := &stored{ctx: c.Ctx, store: store, key: f.key(c.Repo)}
	defer contents.close()
	if strings.Contains(c.Request.Header.Get("Range"), ",") { // Several ranges would be read on a goroutine that can outlive this call.
		c.Request.Header.Del("Range")
	}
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
	store   bucket.Files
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
