package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"quorate/internal/api/types"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/planner"
	"quorate/internal/tools/provision"
)

type controlCommands struct {
	Run      controlCommand  `cmd:"" default:"withargs" help:"Run one member of control. This is the default."`
	Found    controlFound    `cmd:"" help:"Make a new cluster's first map, once its processes run."`
	Set      controlSet      `cmd:"" help:"Show or change the cluster's settings."`
	Finalize controlFinalize `cmd:"" help:"Turn on a release's new formats and rules, once every process has it."`
	Snapshot controlSnapshot `cmd:"" help:"Save all that control holds in a file."`
	Restore  controlRestore  `cmd:"" help:"Give a running control whatever a snapshot has that is newer."`
	Reopen   controlReopen   `cmd:"" help:"Reopen, from their survivors, the groups that lost a majority for good."`
	Forget   controlForget   `cmd:"" help:"Stop expecting a gateway that is retired."`
}

type controlFound struct {
	folderFlag
	Config  string        `short:"c" type:"path" placeholder:"FILE" help:"A control's TOML file, in place of the folder."`
	Timeout time.Duration `default:"5m" help:"How long to wait for control and for the first nodes."`
	JSON    bool          `help:"Print JSON."`
}

func (c *controlFound) Help() string {
	return "Run it by hand, this one time. If it ran at every start, a cluster whose volumes are not mounted yet would begin anew."
}

func (c *controlFound) Run(ctx context.Context) (err error) {
	if c.Config == "" {
		if c.Config, err = provision.ControlFile(c.Dir); err != nil {
			return err
		}
	}
	cfg := config.DefaultControl()
	if err := config.Load(c.Config, cfg); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return (&session{json: c.JSON}).done(planner.Found(ctx, cfg), "The cluster has its first map.")
}

type controlSet struct {
	clusterFlags
	Groups       uint32        `placeholder:"N" help:"Twice the present number of groups. Every node then restarts itself."`
	Replicas     uint32        `placeholder:"N" help:"Copies of each repository: 3 or 5."`
	Grace        time.Duration `placeholder:"D" help:"How long a node may be silent before its groups move elsewhere."`
	MovesPerNode uint32        `placeholder:"N" help:"About how many repositories a node helps to move at a time."`
	TrustDisks   *bool         `help:"Say that no node's disk is ever put back to an older copy. Take that back with --trust-disks=false."`
}

func (c *controlSet) Run(s *session) error {
	if c.Grace < 0 || c.Grace.Seconds() > math.MaxUint32 {
		return errors.New("--grace is out of range")
	}
	settings, err := s.ConfigureControl(s.ctx, types.ControlSettings{
		Groups: c.Groups, Replicas: c.Replicas, GraceSeconds: uint32(math.Ceil(c.Grace.Seconds())),
		MovesPerNode: c.MovesPerNode, TrustDisks: c.TrustDisks,
	})
	if err != nil {
		return err
	}
	return output(s.json, settings, func(w io.Writer) {
		fmt.Fprintf(w, "replicas\t%d\ngrace\t%v\nmoves-per-node\t%d\n", settings.Replicas, time.Duration(settings.GraceSeconds)*time.Second, settings.MovesPerNode)
		fmt.Fprintf(w, "trust-disks\t%t\ngroups\t%d\n", *cmp.Or(settings.TrustDisks, new(false)), settings.Groups)
	})
}

type controlFinalize struct{ clusterFlags }

func (*controlFinalize) Help() string {
	return "Until then the earlier release can return on the same data. Afterwards it refuses to start."
}

func (*controlFinalize) Run(s *session) error {
	finalized, err := s.FinalizeUpgrade(s.ctx)
	if err != nil {
		return err
	}
	return output(s.json, finalized, func(w io.Writer) {
		if finalized.Level == finalized.PreviousLevel {
			fmt.Fprintf(w, "There is nothing to finalize: the cluster is at level %d, and no process has a later one.\n", finalized.Level)
		} else {
			fmt.Fprintf(w, "Finalized level %d. Builds of level %d can no longer run in this cluster.\n", finalized.Level, finalized.PreviousLevel)
		}
	})
}

type controlSnapshot struct {
	clusterFlags
	File string `arg:"" type:"path" help:"A file that does not exist yet."`
}

func (c *controlSnapshot) Run(s *session) error {
	snapshot, err := s.SnapshotControl(s.ctx)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(snapshot.Data)
	return s.done(errors.Join(err, f.Sync(), f.Close()), "Saved "+c.File)
}

type controlRestore struct {
	Config string               `required:"" short:"c" type:"path" placeholder:"FILE" help:"A control's TOML file."`
	File   kong.FileContentFlag `arg:"" help:"A snapshot, or the file named map in any process's state folder."`
}

func (c *controlRestore) Run(ctx context.Context) error {
	cfg := config.DefaultControl()
	if err := config.Load(c.Config, cfg); err != nil {
		return err
	}
	if err := clustermap.Restore(ctx, &cfg.Process, c.File); err != nil {
		return err
	}
	fmt.Println("Control has all that the file has. If any of it was missing, nothing moves until every node has been heard.")
	return nil
}

type controlForget struct {
	clusterFlags
	Name string `arg:""`
}

func (c *controlForget) Run(s *session) error {
	return s.done(s.ForgetProcess(s.ctx, c.Name), "Forgotten")
}
