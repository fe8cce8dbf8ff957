// Command quorate runs and operates a replicated Git store. This package holds only flags and wiring.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"quorate/internal/config"
	"quorate/internal/process/telemetry"
)

// commands is the command line. A command's Run method may take a
// context.Context, which ends at the first SIGINT or SIGTERM.
type commands struct {
	Demo demoCommand `cmd:"" group:"One machine" help:"Show a throw-away cluster at work."`
	Up   upCommand   `cmd:"" group:"One machine" help:"Start a cluster, or whatever part of it is not running."`
	Down downCommand `cmd:"" group:"One machine" help:"Stop a cluster. The data stays."`

	Init    initCommand     `cmd:"" group:"Real machines" help:"Make the keys and configuration of a cluster, or of more processes."`
	Renew   renewCommand    `cmd:"" group:"Real machines" help:"Renew the certificates, or replace their authority."`
	Control controlCommands `cmd:"" group:"Real machines" help:"Run one member of control; or set, save and recover what control holds."`
	Node    nodeCommand     `cmd:"" group:"Real machines" help:"Run one storage node."`
	Gateway gatewayCommand  `cmd:"" group:"Real machines" help:"Run one gateway."`

	Status     statusCommand     `cmd:"" group:"Operating" help:"Say whether the cluster is healthy, and what to do if not."`
	OKToStop   okToStopCommand   `cmd:"" group:"Operating" name:"ok-to-stop" help:"Exit with 0 only if some machines, zones or processes can be stopped now."`
	Nodes      nodesCommand      `cmd:"" group:"Operating" help:"List, drain and remove nodes, and pin repositories."`
	Repo       repoCommand       `cmd:"" group:"Operating" help:"Create, show, change and delete repositories."`
	Token      tokenCommand      `cmd:"" group:"Operating" help:"Create and revoke tokens, and rotate their signing key."`
	Tenant     tenantCommand     `cmd:"" group:"Operating" help:"Limit the repositories under a prefix, and show what they use."`
	SSHKey     sshKeyCommand     `cmd:"" group:"Operating" name:"ssh-key" help:"Register SSH keys and certificate authorities."`
	SigningKey signingKeyCommand `cmd:"" group:"Operating" help:"Print the public key that signs the server's commits, as a line of Git's allowedSignersFile."`
	Events     eventsCommand     `cmd:"" group:"Operating" help:"Show or follow the changes of every repository."`
	Webhooks   webhooksCommand   `cmd:"" group:"Operating" help:"Show or set the webhooks of every repository."`
	Hooks      hooksCommand      `cmd:"" group:"Operating" help:"Run Git's hook scripts for the cluster's pushes."`
	Export     exportCommand     `cmd:"" group:"Operating" help:"Write a stopped node's replica as a bare repository."`
	Verify     verifyCommand     `cmd:"" group:"Operating" help:"Check that all replicas are sound and equal."`

	Promote promoteCommand `cmd:"" group:"Regions" help:"Make a follower the primary."`
	Regions regionsCommand `cmd:"" group:"Regions" help:"Show and change the primary's followers."`

	Import  importCommand  `cmd:"" group:"Data in and out" help:"Bring in a repository, or a folder of them. Run it again to bring what is new."`
	Backup  backupCommand  `cmd:"" group:"Data in and out" help:"Save every repository to a folder, or what has changed since last time."`
	Restore restoreCommand `cmd:"" group:"Data in and out" help:"Bring a backup into a cluster."`

	Bench benchCommand `cmd:"" group:"Measuring" help:"Generate load, and check its history against the promises."`

	Completion kongplete.InstallCompletions `cmd:"" help:"Print the line that turns on completion in your shell."`
	Version    kong.VersionFlag             `help:"Print the version."`
}

// decodeDuration reads a flag's time as the configuration does.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	var d config.Duration
	err := d.UnmarshalText([]byte(text))
	target.SetInt(int64(d.Duration))
	return err
}

// decimal has a kind of number read in base 10. Kong would read it as Go does, so that --position 010 would mean 8.
func decimal(kind reflect.Kind) kong.Option {
	return kong.KindMapper(kind, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("number")
		if err != nil {
			return err
		}
		if target.CanInt() {
			n, failed := strconv.ParseInt(token.String(), 10, target.Type().Bits())
			target.SetInt(n)
			err = failed
		} else {
			n, failed := strconv.ParseUint(token.String(), 10, target.Type().Bits())
			target.SetUint(n)
			err = failed
		}
		if err != nil {
			return fmt.Errorf("expected a whole number in its range, but got %q", token)
		}
		return nil
	}))
}

var looksLikeURL = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// refuseURLs wraps one of kong's kinds of path. It would take s3://bucket for a local folder named "s3:".
func refuseURLs(kind string) kong.Option {
	path := kong.NewRegistry().RegisterDefaults().ForNamedType(kind, nil)
	return kong.NamedMapper(kind, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if scheme := looksLikeURL.FindString(ctx.Scan.Peek().String()); scheme != "" {
			return fmt.Errorf("%s starts a URL, and only a path on this machine is supported: use a local or mounted folder", scheme)
		}
		return path.Decode(ctx, target)
	}))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	parser := kong.Must(&commands{}, append(listMappers(),
		kong.Name("quorate"),
		kong.Description("A replicated Git store. To see it work, run: quorate demo"),
		kong.Vars{"version": "quorate " + telemetry.Version(), "dir": defaultDir},
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
		decimal(reflect.Int), decimal(reflect.Int64), decimal(reflect.Uint32), decimal(reflect.Uint64),
		refuseURLs("path"), refuseURLs("existingdir"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
	kongplete.Complete(parser)
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(command.Run())
}
