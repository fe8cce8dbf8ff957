package lfs

import (
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/auth"
	"quorate/internal/base/bucket"
	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

const (
	// maxBatch leaves one key of a read for the repository's usage. Git LFS sends a hundred files at a time.
	maxBatch = tables.MaxKeys - 1
	// parallelChecks is how many files of a batch the store is asked about at once.
	parallelChecks = 16
	// actionLife is how long a client may wait before it acts on a batch's answer. It then asks again.
	actionLife = time.Hour
)

type batchRequest struct {
	Operation string           `json:"operation"`
	Transfers []string         `json:"transfers"`
	Objects   []git.LFSPointer `json:"objects"`
	HashAlgo  string           `json:"hash_algo"`
}

func (r batchRequest) uploads() bool { return r.Operation == "upload" }

func (r batchRequest) scope() auth.Scope {
	if r.uploads() {
		return auth.Write
	}
	return auth.Read
}

// batchItem has neither actions nor an error for a file that need not be uploaded.
type batchItem struct {
	git.LFSPointer
	Authenticated bool              `json:"authenticated,omitempty"`
	Actions       map[string]Action `json:"actions,omitempty"`
	Error         *itemError        `json:"error,omitempty"`
}

type itemError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// Action tells a client where to send a request, and with which credentials.
type Action struct {
	Href      string            `json:"href,omitempty"`
	Header    map[string]string `json:"header,omitempty"`
	ExpiresIn int               `json:"expires_in,omitempty"`
}

// batch answers every file that it is asked about, as a client waits for good for one that is left out.
func (s *Service) batch(c *Call, r batchRequest) error {
	switch {
	case !r.uploads() && r.Operation != "download":
		return invalid("operation must be upload or download")
	case len(r.Transfers) > 0 && !slices.Contains(r.Transfers, "basic"):
		return invalid("the only transfer is basic")
	case r.HashAlgo != "" && r.HashAlgo != "sha256":
		return refuse(http.StatusConflict, "the only hash_algo is sha256")
	case len(r.Objects) > maxBatch:
		return refuse(http.StatusRequestEntityTooLarge, "a batch may have at most %d files: lower lfs.transfer.batchSize", maxBatch)
	case r.uploads() && c.isReadOnly():
		return errReadOnly
	}
	keys := []string{protocol.LFSUsageKey(c.Repo)}
	for _, p := range r.Objects {
		if isID(p.ID) {
			keys = append(keys, p.ID)
		}
	}
	b := &batchState{Call: c, batchRequest: r}
	var err error
	if b.rows, err = s.rowsFor(c, keys); err != nil {
		return err
	}
	if r.uploads() {
		if b.room, err = s.room(c, b.rows); err == nil {
			b.store, err = s.Store.openOwn(c.Ctx, c.restores())
		}
	} else {
		b.store, err = s.Store.open(c.Ctx)
	}
	if err != nil {
		return err
	}
	defer b.store.Close()
	b.condemned = sync.OnceValues(func() (condemned, error) { return s.Store.condemnedIn(c.Ctx, b.store, c.Repo) })
	items := make([]batchItem, len(r.Objects))
	var checks errgroup.Group
	checks.SetLimit(parallelChecks)
	for i, p := range r.Objects {
		checks.Go(func() (err error) {
			items[i], err = s.answerItem(b, p)
			return err
		})
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	if slices.ContainsFunc(items, func(item batchItem) bool { return item.Actions == nil && item.Error == nil }) {
		if err := s.keepAlive(c); err != nil {
			return err
		}
	}
	return c.reply(http.StatusOK, map[string]any{"transfer": "basic", "hash_algo": "sha256", "objects": items})
}

// batchState is what all the items of a batch are answered by.
type batchState struct {
	*Call
	batchRequest
	rows      tables.Rows
	room      int64
	store     bucket.Files
	condemned func() (condemned, error)
}

func (s *Service) answerItem(b *batchState, p git.LFSPointer) (batchItem, error) {
	c, uploads := b.Call, b.uploads()
	refused := func(why *Refusal) (batchItem, error) {
		return batchItem{LFSPointer: p, Error: &itemError{why.Status, why.Message}}, nil
	}
	if !isID(p.ID) || p.Size < 0 {
		return refused(invalid("oid must be a SHA-256 in lower-case hexadecimal, and size may not be negative"))
	}
	f, found, err := fileIn(b.rows, p.ID, c.Repo)
	if uploads {
		f, found, err = c.keptIn(b.rows, p.ID)
	}
	switch {
	case err != nil:
		return batchItem{}, err
	case found && f.Size != p.Size:
		return refused(invalid("the file with this oid has %d bytes", f.Size))
	case !found && !uploads:
		return refused(errNoFile)
	case !found && c.wasErased(c.meta, p):
		return refused(errErased)
	case !found:
		if why := s.checkSize(c, p.Size, b.room); why != nil {
			return refused(why)
		}
	case uploads: // With no action the client would drop its copy in time, so the row alone is not enough.
		doomed, err := b.condemned()
		if err == nil {
			err = s.checkLasting(c, b.store, doomed, f)
		}
		if !errors.Is(err, ErrLost) {
			return batchItem{LFSPointer: p}, err
		}
	default: // Nor is it here: git lfs prune --verify-remote deletes the client's copy on this answer.
		if err := s.checkStored(c.Ctx, b.store, c.Repo, f); errors.Is(err, ErrLost) && f.Dropped {
			return refused(errNoFile)
		} else if errors.Is(err, ErrLost) {
			slog.Error("the store of Git LFS has lost a file", "file", b.store.Location(f.key(c.Repo)))
			return refused(refuse(http.StatusGone, "%v", ErrLost))
		} else if err != nil {
			return batchItem{}, err
		}
	}
	action := c.action(p.ID)
	return batchItem{LFSPointer: p, Authenticated: action.Header != nil, Actions: map[string]Action{b.Operation: action}}, nil
}

// action has the client transfer a file with the credentials that it has just shown. Each transfer checks them again.
func (c *Call) action(id string) Action {
	life := actionLife
	if !c.token.Expires.IsZero() {
		life = min(life, time.Until(c.token.Expires))
	}
	return Action{Href: c.Base.String() + "/objects/" + id, Header: c.login(), ExpiresIn: max(1, int(life.Seconds()))}
}
