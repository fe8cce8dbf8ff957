package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"quorate/internal/tools/backup"
)

type repoRestore struct {
	repoName
	Time      *instant `xor:"point" required:"" placeholder:"TIME" help:"The time to go back to, such as 2027-01-05T12:00:00Z."`
	Position  *uint64  `xor:"point" required:"" placeholder:"N" help:"The last position to keep, as quorate repo events shows it."`
	Backup    location `placeholder:"SRC" help:"The backup to use if the kept history does not reach that far."`
	DryRun    bool     `help:"Say what would change, but change nothing."`
	SliceSize byteSize `default:"512MiB" help:"Send a larger history from the backup in several pushes."`
}

type instant struct{ time.Time }

func (i *instant) UnmarshalText(text []byte) error {
	if i.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a time with its zone, such as 2027-01-05T12:00:00Z or 2027-01-05T13:00:00+01:00", text)
	}
	return nil
}

func (c *repoRestore) Run(s *session) error {
	var at backup.Point
	switch {
	case c.Time != nil:
		at.Time = c.Time.Time
	case *c.Position == 0:
		return errors.New("--position must be at least 1")
	default:
		at.Position = *c.Position
	}
	s.LimitSilence(maxSilence)
	t := &backup.Transfer{Client: s.Client, DryRun: c.DryRun, SliceBytes: int64(c.SliceSize)}
	done, err := t.RestoreTo(s.ctx, c.Name, at, string(c.Backup))
	if err != nil {
		return err
	}
	return output(s.json, done, func(w io.Writer) { c.print(w, done) })
}

func (c *repoRestore) print(w io.Writer, done backup.Rollback) {
	for _, u := range done.Updates {
		fmt.Fprintf(w, "%s %s %s\n", u.Old, *u.New, u.Ref)
	}
	for _, warning := range done.Warnings {
		fmt.Fprintf(w, "It may be refused, as %s.\n", warning)
	}
	state := fmt.Sprint("position ", done.Position)
	if !done.Saved.IsZero() {
		state = "the backup of " + done.Saved.Format(time.RFC3339Nano)
		if done.Position != 0 {
			state += fmt.Sprintf(" (position %d)", done.Position)
		}
	}
	switch {
	case len(done.Updates) == 0:
		fmt.Fprintf(w, "No reference differs from %s.\n", state)
	case c.DryRun:
		fmt.Fprintf(w, "Would restore %s. References to change: %d.\n", state, len(done.Updates))
	default:
		fmt.Fprintf(w, "Restored %s. References changed: %d. To undo it: quorate repo restore %s --position %d\n",
			state, len(done.Updates), c.Name, done.From)
	}
}
