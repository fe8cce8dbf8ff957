package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/config"
	"quorate/internal/tools/backup"
)

// maxSilence is long, as a gateway at work on a push or a fetch says so every few seconds.
const maxSilence = time.Minute

type transferFlags struct {
	clusterFlags
	Parallel int `default:"16" help:"How many repositories to work on at once."`
}

// run has do carry out t, and reports on it.
func (f *transferFlags) run(s *session, t *backup.Transfer, verb string, do func() (backup.Report, error)) error {
	if f.Parallel < 1 {
		return errors.New("--parallel must be at least 1")
	}
	s.TransferAs = cmp.Or(s.TransferAs, types.TransferAsRestore)
	s.LimitSilence(maxSilence)
	t.Client, t.Parallel, t.Progress = s.Client, f.Parallel, os.Stderr
	report, err := do()
	if err != nil {
		return err
	}
	for _, note := range report.Notes {
		fmt.Fprintf(os.Stderr, "%s: %s\n", note.Name, note.Text)
	}
	for _, failure := range report.Failed {
		fmt.Fprintf(os.Stderr, "%s: %s\n", failure.Name, failure.Error)
		err = fmt.Errorf("%d of %d repositories failed", len(report.Failed), report.Changed+report.Unchanged+len(report.Failed))
	}
	return errors.Join(err, output(s.json, report, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %d. Up to date already: %d. Transferred: %s.\n", verb, report.Changed, report.Unchanged, humanize.IBytes(uint64(report.Bytes)))
		if report.Elsewhere > 0 {
			fmt.Fprintf(w, "In the backup but not saved, as this cluster does not have them by their names: %d.\n", report.Elsewhere)
		}
	}))
}

type pushFlags struct {
	transferFlags
	Force     bool     `help:"Overwrite what was written in the cluster since."`
	SliceSize byteSize `default:"512MiB" help:"Send a larger history in several pushes."`
}

func (f *pushFlags) transfer() *backup.Transfer {
	return &backup.Transfer{Force: f.Force, SliceBytes: int64(f.SliceSize)}
}

// once is a flag that may not be repeated, as the earlier values would be dropped.
type once string

func (o *once) Decode(ctx *kong.DecodeContext) error {
	if *o != "" {
		return errors.New("give it only once")
	}
	return ctx.Scan.PopValueInto("value", (*string)(o))
}

// filled is a flag whose absence allows more, so that an empty value, as from an unset variable, must not pass for that.
type filled once

func (f *filled) Decode(ctx *kong.DecodeContext) error {
	if err := (*once)(f).Decode(ctx); err != nil || *f != "" {
		return err
	}
	return errors.New("it is empty: give a value, or leave the flag out")
}

// location is a backup's folder, or s3://BUCKET/PATH.
type location string

func (l *location) UnmarshalText(text []byte) error {
	if *l = location(kong.ExpandPath(string(text))); bucket.IsURL(string(text)) {
		*l = location(text)
	}
	return bucket.Valid(string(text))
}

type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	if err := (*config.Size)(b).UnmarshalText(text); err != nil || *b <= 0 {
		return fmt.Errorf("%q is not a size, such as 512MiB", text)
	}
	return nil
}

type importCommand struct {
	pushFlags
	Name   string `arg:"" help:"The repository; or, for a folder of them, what their names go under."`
	Source string `arg:"" optional:"" name:"url-or-path" help:"A repository, or a folder of them. A folder may be given alone."`
}

func (*importCommand) Help() string {
	return "For example:\n\n  quorate import team/app https://example.com/app.git\n  quorate import /srv/git\n\nA password for the source may be put in QUORATE_SOURCE_TOKEN."
}

func (c *importCommand) Run(s *session) error {
	if c.Source == "" {
		c.Name, c.Source = "", c.Name
	}
	t := c.transfer()
	s.TransferAs = types.TransferAsImport
	return c.run(s, t, "Imported", func() (backup.Report, error) { return t.Import(s.ctx, c.Name, c.Source) })
}

type backupCommand struct {
	transferFlags
	Dest        location         `arg:"" help:"The backup's folder, or s3://BUCKET/PATH."`
	Prefix      once             `placeholder:"PREFIX" help:"Save only names that start with this."`
	Full        bool             `xor:"mode,follow" help:"Save each repository afresh, in one new bundle."`
	Quick       bool             `xor:"mode" help:"Check only the sizes of bundles, and not their checksums or objects."`
	Keep        *config.Duration `placeholder:"30d" help:"Keep earlier states for this long. The backup remembers it."`
	KeepDeleted *config.Duration `placeholder:"90d" help:"Remove the repositories that were deleted longer ago than this. Without it, a run removes none."`
	Follow      bool             `xor:"follow" help:"Go on saving each change within seconds, until stopped."`
}

func (*backupCommand) Help() string {
	return "A bucket takes the usual variables: AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and, unless it is Amazon's, AWS_ENDPOINT_URL."
}

func (c *backupCommand) Run(s *session) error {
	t, options := &backup.Transfer{}, backup.Options{Prefix: string(c.Prefix)}
	if c.Full {
		options.Mode = backup.Full
	} else if c.Quick {
		options.Mode = backup.Quick
	}
	if c.Keep != nil {
		options.Keep = &c.Keep.Duration
	}
	if c.KeepDeleted != nil && c.KeepDeleted.Duration == 0 { // To --expire-after and others, 0 means never.
		return errors.New("--keep-deleted 0 would remove every deleted repository now: give 1ms if you mean that, or leave the flag out to keep them all")
	} else if c.KeepDeleted != nil {
		options.KeepDeleted = &c.KeepDeleted.Duration
	}
	save := t.Backup
	if c.Follow {
		save = t.Follow
	}
	return c.run(s, t, "Saved", func() (backup.Report, error) { return save(s.ctx, string(c.Dest), options) })
}

type restoreCommand struct {
	pushFlags
	Src     location `arg:"" help:"The backup's folder, or s3://BUCKET/PATH."`
	Names   []string `arg:"" optional:"" name:"name" help:"Restore exactly these. The default is all."`
	Prefix  filled   `placeholder:"PREFIX" help:"Restore only names that start with this."`
	Deleted bool     `help:"Restore deleted repositories instead."`
	DryRun  bool     `help:"Check the bundles and say what would change, but change nothing."`
}

func (*restoreCommand) Help() string {
	return "This restores the latest state. To go back to an earlier one, use: quorate repo restore"
}

func (c *restoreCommand) Run(s *session) error {
	if len(c.Names) > 0 && c.Prefix != "" {
		return errors.New("give names or --prefix, not both")
	}
	t, verb := c.transfer(), "Restored"
	if c.DryRun {
		t.DryRun, verb = true, "Would restore"
	}
	return c.run(s, t, verb, func() (backup.Report, error) {
		return t.Restore(s.ctx, string(c.Src), backup.Selection{Names: c.Names, Prefix: string(c.Prefix), Deleted: c.Deleted})
	})
}
