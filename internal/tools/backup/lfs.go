package backup

// The rows of Git LFS are saved and restored with a repository's references. This file brings the files that they name.
// A backup has each once for a family, under its id. A file is durable there before a manifest has a row for it.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

const (
	lfsFolder = "@lfs"
	// lfsBatch is how many files the cluster is asked about at once.
	lfsBatch = 500
)

func lfsKey(repo, id string) string {
	return path.Join(lfsFolder, protocol.LFSFolder(repo), id[:2], id)
}

// callLFS makes a call under the repository's info/lfs/, and decodes its answer. It sends a request unless that is nil.
func (r remote) callLFS(ctx context.Context, call string, request, answer any, headers ...client.Header) error {
	method, text := http.MethodGet, []byte(nil)
	if request != nil {
		method = http.MethodPost
		text, _ = json.Marshal(request) // It has only strings and numbers.
	}
	body, err := r.Client.LFS(ctx, method, r.name, call, bytes.NewReader(text), int64(len(text)), append(headers, r.sameGeneration())...)
	if err != nil {
		return orBusy(err)
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(answer)
}

// orBusy marks the status with which a gateway tells Git LFS to try again.
func orBusy(err error) error {
	if client.Status(err) == http.StatusTooManyRequests {
		return fmt.Errorf("%w: %w", err, errTransient)
	}
	return err
}

// eachLFSPage lists the repository's files. The query is that of types.LFSFilesCall.
func (r remote) eachLFSPage(ctx context.Context, query url.Values, each func(types.LFSPage) error) error {
	for {
		var page types.LFSPage
		if err := r.callLFS(ctx, types.LFSFilesCall+"?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		if err := each(page); err != nil || page.Next == "" {
			return err
		}
		query.Set("after", page.Next)
	}
}

// saveLFS adds the repository's files that the backup lacks, or has damaged. Since is a commit of their table whose files it has.
func (s *saver) saveLFS(ctx context.Context, m manifest, since string, mode Mode) error {
	if mode != trusting {
		since = ""
	}
	if m.LFS == since || m.LFS == "" {
		return nil
	}
	var lost []lostFile
	r := remote{Transfer: s.Transfer, name: m.Name}
	err := r.eachLFSPage(ctx, url.Values{"since": {since}, "stored": {"true"}}, func(page types.LFSPage) error {
		// The page is of the table as it is now. After a transfer it would have the new owner's files.
		if err := r.requireSame(ctx, m.Summary); err != nil {
			return err
		}
		losses, err := eachButLost(page.Files, func(file git.LFSPointer) error {
			if err := s.folder.checkLFS(r.name, file, mode); !isLoss(err) {
				return err
			}
			return s.fetchLFS(ctx, r, file.ID)
		})
		lost = append(lost, losses...)
		return err
	})
	if err != nil {
		return err
	}
	return r.requireNamed(ctx, lost, "saved")
}

// saveUnchangedLFS is saveLFS for a repository whose references are saved already. Its manifest may be of a release that knew no LFS.
func (s *saver) saveUnchangedLFS(ctx context.Context, m manifest, mode Mode) error {
	since := m.lfsSaved()
	if m.LFS == "" {
		r, err := s.remote(m.Name, m.ObjectFormat)
		if err == nil {
			m.LFS, err = r.lfsTable(ctx)
		}
		if err != nil {
			return err
		}
	}
	return s.saveLFS(ctx, m, since, mode)
}

// lfsTable returns the commit of the repository's table of files, or nothing if it has never been given one.
func (r remote) lfsTable(ctx context.Context) (string, error) {
	tables, err := r.refs(ctx, protocol.LFSFilesRef)
	return tables[protocol.LFSFilesRef], err
}

// lfsSaved returns a commit of the table whose files are all in the backup, or nothing.
func (m manifest) lfsSaved() string {
	if m.LFSLacking {
		return ""
	}
	return m.LFS
}

func (s *saver) fetchLFS(ctx context.Context, r remote, id string) error {
	what := "the cluster's LFS file " + id
	contents, err := r.Client.LFS(ctx, http.MethodGet, r.name, "objects/"+id, nil, 0)
	if client.Status(err) == http.StatusGone {
		return fmt.Errorf("%s: %w", what, fs.ErrNotExist)
	} else if err != nil {
		return fmt.Errorf("%s: %w", what, orBusy(err))
	}
	defer contents.Close()
	// It needs no claim: whoever writes under that name writes the same bytes. It only keeps dropLFSParts off its unfinished file.
	dir := path.Dir(lfsKey(r.name, id))
	defer s.claims.lock(context.Background(), dir, shared)()
	return s.folder.Put(ctx, dir, func(w io.Writer) (string, error) {
		return id, copyLFS(io.MultiWriter(w, counter{&r.moved}), contents, id, what)
	})
}

// eachButLost is doAll, but goes on past the files that are missing or damaged, and returns those.
func eachButLost(files []git.LFSPointer, do func(git.LFSPointer) error) (lost []lostFile, _ error) {
	lost, err := readAll(files, func(file git.LFSPointer) (_ lostFile, err error) {
		if err = do(file); isLoss(err) {
			return lostFile{file.ID, err}, nil
		}
		return lostFile{}, err
	})
	return slices.DeleteFunc(lost, func(file lostFile) bool { return file.why == nil }), err
}

// checkLFS returns a loss unless the backup has a file. A run reads each only once, however many forks share it.
func (f folder) checkLFS(repo string, file git.LFSPointer, mode Mode) error {
	key := lfsKey(repo, file.ID)
	if !mode.verifies() {
		info, err := f.Stat(f.ctx, key)
		if err == nil && info.Size != file.Size {
			err = fmt.Errorf("%s is %w", f.Location(key), errDamaged)
		}
		return err
	}
	if _, sound := f.checked.Load(key); sound {
		return nil
	}
	contents, err := f.Open(f.ctx, key)
	if err != nil {
		return err
	}
	defer contents.Close()
	if err = copyLFS(io.Discard, contents, file.ID, f.Location(key)); err == nil {
		f.checked.Store(key, nil)
	}
	return err
}

func copyLFS(to io.Writer, contents io.Reader, id, what string) error {
	sum := sha256.New()
	if _, err := io.Copy(io.MultiWriter(to, sum), contents); err != nil {
		return err
	} else if fmt.Sprintf("%x", sum.Sum(nil)) != id {
		return fmt.Errorf("%s is %w", what, errDamaged)
	}
	return nil
}

// lostFile is a file that is missing or damaged where it was to be copied from.
type lostFile struct {
	id  string
	why error
}

// requireNamed fails if a reference leads to one of some lost files. A row outlasts the file that an operator has deleted after an erase.
func (r remote) requireNamed(ctx context.Context, lost []lostFile, done string) error {
	if len(lost) == 0 {
		return nil
	}
	named := map[string]bool{}
	if err := r.addNamed(ctx, named); err != nil {
		return err
	}
	if lost = slices.DeleteFunc(lost, func(file lostFile) bool { return !named[file.id] }); len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("its references are %s, but %d of its LFS files are not, such as: %s", done, len(lost), lost[0].why.Error())
}

// namedLFS lists the files that the repository's references lead to, even if its clients are sent to another server.
func (r remote) namedLFS(ctx context.Context) (files []git.LFSPointer, _ error) {
	asSelf := func(h http.Header) { h.Set(types.TransferHeader, types.TransferAsSelf) }
	for query := ""; ; {
		var page types.LFSPage
		err := r.callLFS(ctx, types.LFSNamedCall+query, nil, &page, asSelf)
		if files = append(files, page.Files...); err != nil || page.Next == "" {
			return files, err
		}
		query = "?after=" + url.QueryEscape(page.Next)
	}
}

// addNamed adds the ids of those files.
func (r remote) addNamed(ctx context.Context, named map[string]bool) error {
	files, err := r.namedLFS(ctx)
	for _, file := range files {
		named[file.ID] = true
	}
	return err
}

// uploadLFS sends files that the repository lacks. It returns those that the source has lost.
func (r remote) uploadLFS(ctx context.Context, lacked []git.LFSPointer, source bucket.Bucket, keyOf func(id string) string) (sent bool, lost []lostFile, _ error) {
	lost, err := eachButLost(lacked, func(file git.LFSPointer) error { return r.putLFS(ctx, file, source, keyOf(file.ID)) })
	return len(lost) < len(lacked), lost, err
}

func (r remote) lacksLFS(ctx context.Context, files []git.LFSPointer) (lacked []git.LFSPointer, _ error) {
	var answer struct {
		Objects []struct {
			git.LFSPointer
			Actions map[string]any
			Error   *struct{ Message string }
		}
	}
	err := r.callLFS(ctx, "objects/batch", map[string]any{"operation": "upload", "objects": files}, &answer)
	for _, o := range answer.Objects {
		if o.Error != nil {
			return nil, fmt.Errorf("the LFS file %s: %s", o.ID, o.Error.Message)
		} else if o.Actions != nil {
			lacked = append(lacked, o.LFSPointer)
		}
	}
	return lacked, err
}

func (r remote) putLFS(ctx context.Context, file git.LFSPointer, source bucket.Bucket, key string) error {
	damaged := fmt.Errorf("%s is %w", source.Location(key), errDamaged)
	if info, err := source.Stat(ctx, key); err != nil {
		return err
	} else if info.Size != file.Size {
		return damaged
	}
	contents, err := source.Open(ctx, key)
	if err != nil {
		return err
	}
	defer contents.Close()
	counted := io.TeeReader(contents, counter{&r.moved})
	answer, err := r.Client.LFS(ctx, http.MethodPut, r.name, "objects/"+file.ID, counted, file.Size, r.sameGeneration())
	if client.Status(err) == http.StatusUnprocessableEntity {
		return damaged
	} else if err != nil {
		return orBusy(err)
	}
	return answer.Close()
}
