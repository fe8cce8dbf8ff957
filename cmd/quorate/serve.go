package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/memory"
	"quorate/internal/config"
	"quorate/internal/control"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/etcd"
	"quorate/internal/gateway/server"
	"quorate/internal/git/stock"
	"quorate/internal/node"
	"quorate/internal/process"
	"quorate/internal/process/telemetry"
)

type configFlags struct {
	Config  string `required:"" short:"c" type:"path" placeholder:"FILE" help:"The process's TOML file."`
	Check   bool   `help:"Check the file and every key and certificate that it names, print the settings as they were read, and exit."`
	Sharers int    `default:"1" placeholder:"N" help:"How many nodes and gateways share this machine or cgroup. It divides the default memory budget."`
}

type (
	controlCommand struct{ configFlags }
	nodeCommand    struct{ configFlags }
	gatewayCommand struct{ configFlags }
)

func (c *controlCommand) Run(ctx context.Context) error {
	return serve(ctx, c.configFlags, auth.Control, config.DefaultControl(), control.Run)
}

func (c *nodeCommand) Run(ctx context.Context) error {
	err := serve(ctx, c.configFlags, auth.Node, config.DefaultNode(), node.Run)
	if errors.Is(err, clustermap.ErrRemoved) {
		return removedError{err}
	}
	return err
}

type removedError struct{ error }

// ExitCode implements kong.ExitCoder.
func (removedError) ExitCode() int { return process.ExitRemoved }

func (c *gatewayCommand) Run(ctx context.Context) error {
	return serve(ctx, c.configFlags, auth.Gateway, config.DefaultGateway(), server.Run)
}

func serve[C config.File](ctx context.Context, flags configFlags, role auth.Role, cfg C, run func(context.Context, C) error) error {
	if err := config.Load(flags.Config, cfg); err != nil {
		return err
	}
	if flags.Check {
		if err := checkKeys(cfg); err != nil {
			return err
		}
		text, err := config.Text(cfg)
		fmt.Printf("%s", text)
		return err
	}
	err := serveOnce(ctx, flags, role, cfg, run)
	if metRenewal(err, cfg) {
		select {
		case <-time.After(renewalPause):
			return startAgain(err)
		case <-ctx.Done():
		}
	} else if errors.Is(err, etcd.ErrStartAgain) {
		return startAgain(err)
	}
	return err
}

func serveOnce[C config.File](ctx context.Context, flags configFlags, role auth.Role, cfg C, run func(context.Context, C) error) error {
	if err := checkKeys(cfg); err != nil {
		return err
	}
	lock, err := process.Lock(cfg.Common().State)
	if err != nil {
		return err
	}
	defer lock.Close()
	memory.SetBudget(cmp.Or(int64(cfg.Common().MemoryBytes), memory.DefaultBudget(flags.Sharers)))
	stock.WatchMemory(memory.ContainerLimit())
	if role != auth.Control {
		memory.GuideCollector()
		process.TuneTimeSlices()
		go process.GrowDescriptorTable()
	}
	stopTelemetry, err := telemetry.Start(cfg.Common(), string(role))
	if err != nil {
		return err
	}
	defer stopTelemetry() // Whoever finds the lock free expects the ports to be free too.
	return run(ctx, cfg)
}

// checkKeys reads every file that cfg names, as a start would.
func checkKeys(cfg config.File) error {
	if _, err := auth.TLS(cfg.Common()); err != nil {
		return err
	}
	if _, err := clustermap.DialTLS(cfg.Common()); err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	if own, ok := cfg.(*config.Gateway); ok {
		return server.Check(own)
	}
	return nil
}
