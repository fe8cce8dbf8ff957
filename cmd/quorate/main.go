// Command quorate runs and operates a replicated Git store. This package holds only flags and wiring.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"quorate/internal/telemetry"
)

// commands is the command line. A command's Run method may take a
// context.Context, which ends at the first SIGINT or SIGTERM.
type commands struct {
	Control controlCommand `cmd:"" group:"Real machines" help:"Run one member of control."`
	Node    nodeCommand    `cmd:"" group:"Real machines" help:"Run one storage node."`
	Gateway gatewayCommand `cmd:"" group:"Real machines" help:"Run one gateway."`

	Bench benchCommand `cmd:"" group:"Measuring" help:"Generate load, and check its history against the promises."`

	Completion kongplete.InstallCompletions `cmd:"" help:"Print the line that turns on completion in your shell."`
	Version    kong.VersionFlag             `help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	parser := kong.Must(&commands{},
		kong.Name("quorate"),
		kong.Description("A replicated Git store. To see it work, run: quorate demo"),
		kong.Vars{"version": "quorate " + telemetry.Version()},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)
	kongplete.Complete(parser)
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(command.Run())
}
