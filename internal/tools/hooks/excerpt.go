package hooks

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/tools/client"
)

// excerpt is a shallow and partial clone that was made for one push. Git fetches any folder or file that it lacks when a script asks for it.
type excerpt struct {
	// top is the temporary folder. Dir, inside it, ends in the repository's name, which many scripts take from their working folder.
	top, dir string
	// lacksRefs says that the repository has more references than this.
	lacksRefs bool
}

// fetch returns the excerpt for the push that a webhook's token is for, or else for some updates that have applied.
func (s *Server) fetch(ctx context.Context, token, repo string, updates []types.Update) (*excerpt, error) {
	api, request := s.Cluster, types.ExcerptRequest{Updates: updates, Depth: s.Depth, MaxRefs: s.MaxRefs}
	withToken := func(h http.Header) { h.Set("Authorization", "Bearer "+token) }
	answer, err := api.ReadExcerpt(ctx, repo, request, withToken)
	switch status := client.Status(err); {
	case status == http.StatusTemporaryRedirect: // A call has the name of its push's time. The client follows a rename only for a GET.
		var now types.Repo
		if now, err = api.Show(ctx, repo, withToken); err == nil {
			answer, err = api.ReadExcerpt(ctx, now.Name, request, withToken)
		}
	case err != nil && (status == 0 || status >= http.StatusInternalServerError): // The client goes on to another gateway.
		answer, err = api.ReadExcerpt(ctx, repo, request, withToken)
	}
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	url, err := api.URL(ctx)
	if err != nil {
		return nil, err
	}
	top, err := os.MkdirTemp(s.Scratch, "")
	if err != nil {
		return nil, err
	}
	e := &excerpt{top: top, dir: filepath.Join(top, "repositories", repo+".git")}
	err = e.fill(ctx, bufio.NewReader(answer), url, token, s.CA)
	if err == nil {
		err = e.furnish(s.Folder, repo)
	}
	if err != nil {
		e.remove()
		return nil, err
	}
	return e, nil
}

func (e *excerpt) remove() { _ = os.RemoveAll(e.top) } // The next start empties the scratch folder.

func (e *excerpt) git() stock.Git { return stock.Git{Dir: e.dir, Limits: stock.Unknown.Limits()} }

// fill makes the repository from an answer of the API.
func (e *excerpt) fill(ctx context.Context, answer *bufio.Reader, url, token, ca string) error {
	format, head, name := git.SHA1, "refs/heads/main", ""
	refs, shallow := bytes.NewBufferString("# pack-refs with: sorted \n"), &bytes.Buffer{}
	for line := ""; line != "\n"; {
		var err error
		if line, err = answer.ReadString('\n'); err != nil {
			return err
		}
		switch word, rest, _ := strings.Cut(line, " "); word {
		case "repository":
			name = strings.TrimSuffix(rest, "\n")
		case "format":
			if rest == git.SHA256.String()+"\n" {
				format = git.SHA256
			}
		case "head":
			head = strings.TrimSuffix(rest, "\n")
		case "ref":
			refs.WriteString(rest)
		case "omitted":
			e.lacksRefs = true
		case "shallow":
			shallow.WriteString(rest)
		}
	}
	if err := stock.Init(e.dir, format, head); err != nil {
		return err
	}
	// The token is for the gateway alone, and not for another server that a script pushes to.
	config := fmt.Sprintf("[core]\n\trepositoryformatversion = 1\n[extensions]\n\tpartialClone = %[1]s\n"+
		"[remote %[1]q]\n\turl = %[2]q\n\tpromisor = true\n\tpartialclonefilter = blob:none\n\tskipDefaultUpdate = true\n"+
		"[http %[3]q]\n\textraHeader = %[4]q\n[gc]\n\tauto = 0\n[maintenance]\n\tauto = false\n",
		remoteName, url+"/"+name+".git", url, "Authorization: Bearer "+token)
	if ca != "" {
		config += fmt.Sprintf("[http %q]\n\tsslCAInfo = %q\n", url, ca)
	}
	err := errors.Join(e.append("config", []byte(config)), e.append("packed-refs", refs.Bytes()), e.append("shallow", shallow.Bytes()))
	if err != nil {
		return err
	}
	index := e.git()
	index.Config = []string{"core.fsync=none"}
	cmd := index.Command(ctx, "index-pack", "--stdin", "--promisor")
	cmd.Stdin, cmd.Stdout = answer, io.Discard
	return stock.Run(cmd)
}

// refusePushes is a pre-push hook. Git's --mirror would delete every reference that an excerpt has omitted,
// and Git does not tell the hook of those deletes. So it cannot let other pushes pass.
const refusePushes = `#!/bin/sh
echo "this repository has only some of its references, and a mirror would lose the others: raise --max-refs of quorate hooks serve" >&2
exit 1
`

// furnish adds what scripts expect of a server's repository, from the folder's NAME.git where that has it.
func (e *excerpt) furnish(folder, repo string) error {
	own := filepath.Join(folder, repo+".git")
	description, err := os.ReadFile(filepath.Join(own, "description"))
	if isAbsent(err) {
		description, err = []byte(repo+"\n"), nil
	}
	scripts := filepath.Join(own, "hooks")
	if _, err := os.Stat(scripts); err != nil {
		scripts = folder
	}
	config := fmt.Sprintf("[include]\n\tpath = %q\n", filepath.Join(own, "config")) // Git passes over one that is missing.
	if e.lacksRefs {
		config += fmt.Sprintf("[core]\n\thooksPath = %q\n", e.top)
		err = errors.Join(err, os.WriteFile(filepath.Join(e.top, "pre-push"), []byte(refusePushes), 0o700))
	}
	return errors.Join(err, e.append("description", description), e.append("config", []byte(config)), os.Symlink(scripts, filepath.Join(e.dir, "hooks")))
}

// remoteName is not origin, which a script may use for a mirror of its own.
const remoteName = "quorate"

// append makes no file that would be empty: to Git, a repository with any file "shallow" is shallow.
func (e *excerpt) append(name string, text []byte) error {
	if len(text) == 0 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(e.dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// baseOf returns the old value that scripts are given for a landing. With its merge base, they see a fast-forward of exactly the pushed commits.
func (e *excerpt) baseOf(ctx context.Context, u types.Update) (string, error) {
	branch, err := e.git().Output(ctx, nil, "rev-parse", "--quiet", "--verify", "--end-of-options", types.UnescapeRef(u.Ref))
	if err == nil {
		branch, err = e.git().Output(ctx, nil, "merge-base", "--end-of-options", string(bytes.TrimSpace(branch)), *u.New)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 { // There is no such branch, or no common commit.
		return u.Old, nil
	}
	return string(bytes.TrimSpace(branch)), err
}

// fetchForcedOff brings the values that no reference reaches any more, which an excerpt never has. Git serves those to a token that may write.
func (e *excerpt) fetchForcedOff(ctx context.Context, updates []types.Update) error {
	var ids strings.Builder
	for _, u := range updates {
		for _, id := range []string{u.Old, *u.New} {
			if strings.Trim(id, "0") != "" {
				fmt.Fprintln(&ids, id)
			}
		}
	}
	local := e.git()
	local.Config = []string{"protocol.allow=never"} // Before Git 2.45, only this keeps it from fetching each id by itself.
	found, err := local.Output(ctx, []byte(ids.String()), "cat-file", "--batch-check")
	if err == nil && !bytes.Contains(found, []byte(" missing")) {
		return nil
	}
	_, err = e.git().Output(ctx, []byte(ids.String()), "fetch", "--quiet", "--no-tags", "--no-write-fetch-head", "--filter=tree:0", "--stdin", remoteName)
	return err
}
