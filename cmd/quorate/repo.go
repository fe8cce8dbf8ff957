package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/dustin/go-humanize"

	"quorate/internal/api/types"
	"quorate/internal/base/list"
	"quorate/internal/config"
	"quorate/internal/protocol"
	"quorate/internal/tools/backup"
	"quorate/internal/tools/client"
)

type repoCommand struct {
	clusterFlags
	Create    repoCreate         `cmd:"" help:"Create a repository, unless it exists."`
	Fork      repoFork           `cmd:"" help:"Make a fork that shares a repository's objects."`
	Show      repoShow           `cmd:"" help:"Describe a repository and its replicas."`
	List      repoList           `cmd:"" help:"List repositories."`
	Delete    repoDelete         `cmd:"" help:"Delete a repository. It can be brought back within the nodes' history, which is 14 days by default."`
	Rename    repoRename         `cmd:"" help:"Give a repository another name, or transfer it to another owner."`
	Undelete  repoUndelete       `cmd:"" help:"Bring a deleted repository back."`
	Purge     repoPurge          `cmd:"" help:"Delete a repository and destroy its contents, for good."`
	Prune     repoPrune          `cmd:"" help:"Destroy a repository's unreachable objects, for good."`
	Resume    repoResumeLandings `cmd:"" name:"resume-landings" help:"Let commits land on branches that refuse all until a date in the future."`
	Erase     repoErase          `cmd:"" help:"Prune, wait until a leaked secret is gone from every replica, and say where copies remain."`
	Settings  repoSettings       `cmd:"" help:"Show a repository's settings, after changing those given."`
	Protect   repoProtect        `cmd:"" help:"Restrict the references that match a pattern. Earlier restrictions stay."`
	Unprotect repoUnprotect      `cmd:"" help:"Remove the rule with a pattern."`
	Refs      repoRefs           `cmd:"" help:"List a repository's references."`
	Update    repoUpdate         `cmd:"" help:"Compare and swap a reference, as to undo a forced push."`
	Restore   repoRestore        `cmd:"" help:"Put every reference back as it was at a time or a position."`
	Events    repoEvents         `cmd:"" help:"Show who changed what."`
}

// refName is an argument that holds references' names, which need not be UTF-8.
type refName string

func (n *refName) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("name")
	*n = refName(types.EscapeRef(token.String()))
	return err
}

type repoName struct {
	Name string `arg:"" help:"The repository."`
}

func (n *repoName) Validate() error {
	if n.Name == "" {
		return nil // Kong says that it is missing.
	}
	return protocol.ValidRepoName(n.Name)
}

type repoCreate struct {
	repoName
	DefaultBranch refName `default:"main" help:"The branch that HEAD points to."`
	ObjectFormat  string  `default:"sha1" enum:"sha1,sha256" help:"sha1 or sha256."`
	Landing       bool    `help:"Let the server land pushes on a branch that has moved."`
	expiryFlag
}

type expiryFlag struct {
	ExpireAfter *string `placeholder:"D" help:"Delete it after this long without a write, such as 2h or 30d. 0 for never."`
}

func (c *repoCreate) Run(s *session) error {
	return s.create(c.Name, types.CreateRequest{
		DefaultBranch: string(c.DefaultBranch), ObjectFormat: c.ObjectFormat, Landing: c.Landing, ExpireAfter: c.ExpireAfter,
	})
}

// create makes a repository, and prints its URL.
func (s *session) create(name string, request types.CreateRequest) error {
	repo, err := s.Create(s.ctx, name, request)
	if err != nil {
		return err
	}
	url, err := s.URL(s.ctx)
	return cmp.Or(err, output(s.json, repo, func(w io.Writer) { fmt.Fprintf(w, "%s/%s.git\n", url, repo.Name) }))
}

type repoShow struct{ repoName }

func (c *repoShow) Run(s *session) error {
	repo, err := s.Show(s.ctx, c.Name)
	if err != nil {
		return err
	}
	return output(s.json, repo, func(w io.Writer) {
		fmt.Fprintf(w, "name\t%s\ngeneration\t%d\nhead\t%s\nposition\t%d\nobject format\t%s\ncoordinator\t%s\n",
			repo.Name, repo.Generation, repo.Head, repo.Position, repo.ObjectFormat, repo.Coordinator)
		if repo.SizeBytes != nil {
			fmt.Fprintf(w, "size\t%s\n", humanize.IBytes(*repo.SizeBytes))
		}
		fmt.Fprintln(w, "\nNODE\tSTATE\tPOSITION\tDIGEST")
		for _, r := range repo.Replicas {
			fmt.Fprintf(w, "%s\t%s\t%d\t%.16s\n", r.Node, r.State, r.Position, r.Digest)
		}
		if !repo.Quorum {
			fmt.Fprintln(w, "\nNo quorum: this may be out of date.")
		}
	})
}

type repoList struct {
	Prefix  string `arg:"" optional:"" help:"List only names that start with this."`
	Deleted bool   `help:"List deleted repositories instead."`
	Sizes   bool   `help:"Print each one's size after its name. JSON always has it."`
}

func (c *repoList) Run(s *session) error {
	repos, err := client.Collect(s.SizedRepos(s.ctx, types.ListReposParams{Prefix: c.Prefix, Deleted: c.Deleted}))
	if err != nil {
		return err
	}
	return output(s.json, types.RepoPage{Repos: repos}, func(w io.Writer) {
		for _, repo := range repos {
			if c.Sizes && repo.SizeBytes != nil {
				fmt.Fprintf(w, "%s\t%s\n", repo.Name, humanize.IBytes(*repo.SizeBytes))
			} else {
				fmt.Fprintln(w, repo.Name)
			}
		}
	})
}

type repoDelete struct {
	repoName
	Generation uint64 `placeholder:"N" help:"Delete only this generation."`
}

func (c *repoDelete) Run(s *session) error {
	return s.done(s.Delete(s.ctx, c.Name, client.IfGeneration(c.Generation)), "Deleted "+c.Name)
}

type repoUndelete struct{ repoName }

func (c *repoUndelete) Run(s *session) error {
	return s.done(s.Undelete(s.ctx, c.Name), "Brought back "+c.Name)
}

type irreversible struct {
	Yes bool `required:"" help:"Confirm that this cannot be undone."`
}

type repoPurge struct {
	repoName
	irreversible
}

func (c *repoPurge) Run(s *session) error { return s.done(s.Purge(s.ctx, c.Name), "Purged "+c.Name) }

type repoPrune struct {
	repoName
	irreversible
}

func (c *repoPrune) Run(s *session) error {
	return s.done(s.Prune(s.ctx, c.Name), "Each replica of "+c.Name+" will now destroy its unreachable objects. To wait for that, use: quorate repo erase")
}

type repoResumeLandings struct {
	repoName
	Yes bool `required:"" help:"Confirm that commits with dates in the future, which were forced off long ago, may then land again."`
}

func (c *repoResumeLandings) Run(s *session) error {
	return s.done(s.ResumeLandings(s.ctx, c.Name), "No branch of "+c.Name+" now refuses landings until a date in the future.")
}

type repoErase struct {
	repoName
	Objects []string `arg:"" name:"object" help:"The full ids of the secret's blobs or commits. First rewrite the references that reach them."`
	irreversible
	Backup  []location    `sep:"none" placeholder:"SRC" help:"Look in this backup too. It may be repeated."`
	Timeout time.Duration `default:"1h" help:"How long to wait for the nodes."`
}

func (c *repoErase) Run(s *session) error {
	t := &backup.Transfer{Client: s.Client, Progress: os.Stderr}
	erasure := backup.Erasure{Repo: c.Name, Objects: c.Objects, Timeout: c.Timeout}
	for _, one := range c.Backup {
		erasure.Backups = append(erasure.Backups, string(one))
	}
	copies, err := t.Erase(s.ctx, erasure)
	if err != nil {
		return err
	}
	if len(copies) > 0 {
		err = errors.New("copies remain")
	}
	return errors.Join(err, output(s.json, map[string][]backup.Copy{"copies": copies}, func(w io.Writer) {
		for _, found := range copies {
			fmt.Fprintf(w, "%s\t%s\n", found.Where, found.Why)
		}
		if len(copies) == 0 {
			fmt.Fprintln(w, "The objects are gone from every replica of", c.Name)
		}
		fmt.Fprintln(w, "Not searched: clones, other repositories, backups not given with --backup, and disks that nodes have had replaced. Change the secret too.")
	}))
}

type repoSettings struct {
	repoName
	DefaultBranch       *refName  `placeholder:"BRANCH" help:"The branch that HEAD points to."`
	Landing             *bool     `negatable:"" help:"Let the server land pushes on a branch that has moved."`
	LandingStrict       *bool     `negatable:"" help:"Refuse a landing whose files have changed on the branch, and merge no lines."`
	LandingMergeCommits *bool     `negatable:"" help:"Land signed commits and merges under a merge commit, which keeps their ids."`
	SignCommits         *bool     `negatable:"" help:"Sign the commits that landings and the API make. The server is then their committer."`
	ReadOnly            *bool     `negatable:"" help:"Refuse pushes."`
	Blocked             *bool     `negatable:"" help:"Refuse pushes and reads."`
	StaleReads          *bool     `negatable:"" help:"Without a quorum, serve readers who ask for it from one replica."`
	Hidden              []refName `sep:"none" placeholder:"PREFIX,..." help:"Prefixes that pushers neither see nor write. Empty for none."`
	HiddenFromFetch     []refName `sep:"none" placeholder:"PREFIX,..." help:"Prefixes that are hidden from readers too. Empty for none."`
	Quota               *string   `placeholder:"SIZE" help:"Refuse a push that would take the repository past this size, such as 2GiB. 0 for none."`
	LFSURL              *string   `name:"lfs-url" placeholder:"URL" help:"The Git LFS server to which clients are sent. Empty for the cluster's."`
	PreReceive          *string   `placeholder:"URL" help:"The webhook that is asked before each push, signed with QUORATE_WEBHOOK_SECRET. Empty for none."`
	PostReceive         *string   `placeholder:"URL" help:"The webhook that is told after each push, signed likewise. Empty for none."`
	expiryFlag
}

func (c *repoSettings) Run(s *session) error {
	patch := types.Settings{
		DefaultBranch: (*string)(c.DefaultBranch), ReadOnly: c.ReadOnly, Blocked: c.Blocked, StaleReads: c.StaleReads,
		Landing: c.Landing, LandingStrict: c.LandingStrict, LandingMergeCommits: c.LandingMergeCommits, SignCommits: c.SignCommits,
		PreReceive: webhook(c.PreReceive), PostReceive: webhook(c.PostReceive), LFSURL: c.LFSURL,
		Hidden: prefixes(c.Hidden), HiddenFromFetch: prefixes(c.HiddenFromFetch), ExpireAfter: c.ExpireAfter,
	}
	if c.Quota != nil {
		var size config.Size
		if size.UnmarshalText([]byte(*c.Quota)) != nil {
			return fmt.Errorf("--quota must be a size, such as 500MiB or 2GiB, and %q is not", *c.Quota)
		}
		patch.QuotaBytes = new(uint64(size))
	}
	if patch == (types.Settings{}) {
		return s.printSettings(s.Settings(s.ctx, c.Name))
	}
	return s.printSettings(s.Configure(s.ctx, c.Name, patch))
}

// prefixes returns the prefixes in some lists, or nil if the flag was not given.
func prefixes(lists []refName) *[]string {
	if lists == nil {
		return nil
	}
	all := []string{}
	for _, text := range lists {
		all = append(all, list.Split(string(text))...)
	}
	return &all
}

func webhook(url *string) *types.Webhook {
	switch {
	case url == nil:
		return nil
	case *url == "":
		return &types.Webhook{}
	}
	return &types.Webhook{URL: *url, Secret: os.Getenv("QUORATE_WEBHOOK_SECRET")}
}

func (s *session) printSettings(settings types.Settings, err error) error {
	if err != nil {
		return err
	}
	return output(s.json, settings, func(w io.Writer) {
		fmt.Fprintf(w, "default branch\t%s\nlanding\t%t\nlanding strict\t%t\nlanding merge commits\t%t\nread-only\t%t\nblocked\t%t\nhidden\t%s\npre-receive\t%s\npost-receive\t%s\n",
			*settings.DefaultBranch, *settings.Landing, *settings.LandingStrict, *settings.LandingMergeCommits, *settings.ReadOnly, *settings.Blocked,
			strings.Join(*settings.Hidden, ","), settings.PreReceive.URL, settings.PostReceive.URL)
		fmt.Fprintf(w, "hidden from fetch\t%s\n", strings.Join(*settings.HiddenFromFetch, ","))
		if quota := *settings.QuotaBytes; quota > 0 {
			fmt.Fprintf(w, "quota\t%s\n", humanize.IBytes(quota))
		}
		if settings.ExpireAfter != nil {
			fmt.Fprintf(w, "expire after\t%s\n", *settings.ExpireAfter)
		}
		fmt.Fprintf(w, "stale reads\t%t\n", *settings.StaleReads)
		fmt.Fprintf(w, "sign commits\t%t\n", *settings.SignCommits)
		fmt.Fprintf(w, "lfs-url\t%s\n", *settings.LFSURL)
		for _, p := range *settings.Protections {
			fmt.Fprintf(w, "protected\t%s\tno-force=%t no-delete=%t pushers=%q\n", p.Pattern, p.NoForce, p.NoDelete, p.Pushers)
		}
	})
}

type repoPattern struct {
	repoName
	Pattern refName `arg:"" help:"A reference's full name, in which * matches any run of characters."`
}

type repoProtect struct {
	repoPattern
	NoForce  bool     `help:"Allow only fast-forwards."`
	NoDelete bool     `help:"Forbid deletes."`
	Pusher   []string `type:"phrases" placeholder:"SUBJECT,..." help:"Allow only these pushers, in place of any earlier list."`
}

func (c *repoProtect) Run(s *session) error {
	for _, pusher := range c.Pusher {
		if strings.Contains(pusher, " ") {
			fmt.Fprintf(os.Stderr, "%q is taken as one pusher. Put commas between several.\n", pusher)
		}
	}
	return s.printSettings(s.Protect(s.ctx, c.Name, types.Protection{Pattern: string(c.Pattern), NoForce: c.NoForce, NoDelete: c.NoDelete, Pushers: c.Pusher}))
}

type repoUnprotect struct{ repoPattern }

func (c *repoUnprotect) Run(s *session) error {
	return s.printSettings(s.Unprotect(s.ctx, c.Name, string(c.Pattern)))
}

type repoRefs struct {
	repoName
	Prefix refName `arg:"" optional:"" help:"List only references that start with this."`
}

func (c *repoRefs) Run(s *session) error {
	refs, err := client.Collect(s.Refs(s.ctx, c.Name, string(c.Prefix)))
	if err != nil {
		return err
	}
	return output(s.json, map[string][]types.Ref{"refs": refs}, func(w io.Writer) {
		for _, ref := range refs {
			fmt.Fprintf(w, "%s\t%s\n", ref.ID, ref.Ref)
		}
	})
}

type repoUpdate struct {
	repoName
	Ref  refName `arg:"" help:"The reference's full name."`
	Old  string  `required:"" placeholder:"ID" help:"The value that it must hold. All zeros if it must not exist."`
	New  string  `required:"" placeholder:"ID" help:"Its new value. All zeros to delete it."`
	From string  `placeholder:"REPO" help:"Bring the new value from this repository, such as a fork."`
}

func (c *repoUpdate) Run(s *session) error {
	if c.New == "" {
		return errors.New("--new is empty: to delete the reference, give all zeros")
	}
	written, err := s.SwapRefs(s.ctx, c.Name, types.UpdateRequest{From: c.From, Updates: []types.Update{{Ref: string(c.Ref), Old: c.Old, New: &c.New}}})
	if e, ok := errors.AsType[*types.Error](err); ok && len(e.Refs) > 0 {
		return fmt.Errorf("%w: it holds %s", err, e.Refs[0].ID)
	} else if err != nil {
		return err
	}
	return output(s.json, written, func(w io.Writer) { fmt.Fprintln(w, "Updated", c.Ref, "at position", written.Position) })
}

type repoEvents struct {
	repoName
	Cursor string `xor:"start" placeholder:"ID" help:"Show only what came after the event with this id, or after this cursor. It fails if that event has been undone."`
	After  uint64 `xor:"start" placeholder:"POSITION" help:"Show only what came after this position."`
}

func (c *repoEvents) Run(s *session) error {
	all := types.EventPage{Events: []types.Event{}, Next: c.After, Cursor: c.Cursor}
	for all.Position == 0 || all.Next < all.Position {
		page, err := s.NextEvents(s.ctx, c.Name, all)
		if e, ok := errors.AsType[*types.Error](err); ok && e.Resume != nil {
			return fmt.Errorf("%w; give --after %d", err, *e.Resume)
		} else if err != nil {
			return err
		}
		// Stop at the end that the first page saw, as a busy repository has no other.
		all.Generation, all.Position = page.Generation, cmp.Or(all.Position, page.Position)
		all.Events, all.Next, all.Cursor = append(all.Events, page.Events...), page.Next, page.Cursor
	}
	return output(s.json, all, func(w io.Writer) {
		if all.Cursor != "" {
			fmt.Fprintf(os.Stderr, "To see only later events, use --cursor=%s\n", all.Cursor)
		}
		for _, e := range all.Events {
			who := fmt.Sprintf("%d\t%s\t%s\t%q\t%s", e.Position, e.Time.Format(eventTime), e.Pusher+forUser(e), e.IssuedBy, e.Op)
			printEvent(w, who, e)
		}
	})
}
