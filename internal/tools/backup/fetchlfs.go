package backup

// An import from a URL asks the cluster which files its references lead to and it lacks, so a run that was cut short is finished
// by the next. Git LFS itself fetches those, as it knows how to find the source's server and to log in there.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/tools/client"
)

// lfsRoundBytes is how much is fetched into $TMPDIR before it is uploaded, unless one file is larger.
const lfsRoundBytes = 1 << 30

var namesLFSServer = regexp.MustCompile(`(?mi)^\s*(lfs)?url\s*=`)

// fetchLFS gives a repository that was imported from a URL the files that its pointers name.
func (i *importer) fetchLFS(ctx context.Context, o origin) (err error) {
	if !i.cloned {
		if i.pointers, err = i.namedLFS(ctx); err != nil {
			return fmt.Errorf("its references are imported, but its files of Git LFS cannot be listed: %w", err)
		}
	}
	const advice = "run `git lfs fetch --all` in a mirror clone, and import that"
	return i.completeLFS(ctx, i.pointers, advice, func(lacked []git.LFSPointer) (lost []lostFile, _ error) {
		// The import must not send the operator's credentials to a server that the source's own files name.
		settings, err := i.rootFile(ctx, ".lfsconfig")
		if namesLFSServer.Match(settings) {
			return slices.Repeat([]lostFile{{why: errors.New("they are on the server that its .lfsconfig names")}}, len(lacked)), nil
		}
		for len(lacked) > 0 && err == nil {
			var losses []lostFile
			round := firstRound(lacked)
			losses, err = i.copyLFSRound(ctx, o, round)
			lost, lacked = append(lost, losses...), lacked[len(round):]
		}
		return lost, err
	})
}

// rootFile returns the start of a file of the default branch in the cluster, or nothing if there is no such file.
func (r remote) rootFile(ctx context.Context, name string) ([]byte, error) {
	file, err := r.Client.GetRaw(ctx, r.name, types.GetRawParams{Path: name})
	if client.Status(err) == http.StatusNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, 1<<20))
}

func firstRound(files []git.LFSPointer) []git.LFSPointer {
	n := 1
	for total := files[0].Size; n < len(files) && files[n].Size <= lfsRoundBytes-total; n++ {
		total += files[n].Size
	}
	return files[:n]
}

// copyLFSRound fetches some files and uploads them. It returns those that the source has not given.
func (i *importer) copyLFSRound(ctx context.Context, o origin, files []git.LFSPointer) (lost []lostFile, _ error) {
	if _, err := exec.LookPath("git-lfs"); err != nil {
		return nil, fmt.Errorf("install git-lfs, and run this again: %w", err)
	}
	err := withScratch(git.SHA1, branches+"main", func(scratch local) error {
		storage := filepath.Join(scratch.Dir, "lfs")
		if err := cmp.Or(os.MkdirAll(filepath.Join(storage, "objects"), 0o700), scratch.commitPointers(ctx, files)); err != nil {
			return err
		}
		// It goes on past a file that the source lacks, and then fails.
		_, failure := o.git(ctx, nil, "-C", scratch.Dir, "-c", "remote.origin.url="+o.url, "-c", "lfs.storage="+storage, "lfs", "fetch", "--all", "origin", "main")
		var err error
		if lost, err = i.uploadLFSFrom(ctx, filepath.Join(storage, "objects"), files); len(lost) > 0 && failure != nil {
			lost = slices.Repeat([]lostFile{{why: failure}}, len(lost))
		}
		return err
	})
	return lost, err
}

// commitPointers gives a scratch repository a branch main that has only some pointers.
func (l local) commitPointers(ctx context.Context, files []git.LFSPointer) error {
	commands := bytes.NewBufferString("commit refs/heads/main\ncommitter quorate <quorate> 0 +0000\ndata 0\n")
	for _, file := range files {
		fmt.Fprintf(commands, "M 100644 inline %s\ndata %d\n%s\n", file.ID, len(file.Blob()), file.Blob())
	}
	_, err := l.Output(ctx, commands.Bytes(), "fast-import", "--quiet")
	return err
}
