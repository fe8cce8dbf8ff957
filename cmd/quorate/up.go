package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"

	"quorate/internal/tools/local"
	"quorate/internal/tools/provision"
)

type upCommand struct {
	folderFlag
	Nodes    *int `placeholder:"3" help:"How many nodes. A larger number adds some."`
	Gateways *int `placeholder:"2" help:"How many gateways. A larger number adds some."`
	Controls *int `placeholder:"3" help:"How many controls. Fixed for good."`
	fixedFlags
	followFlags
	Detach  bool          `help:"Exit once the cluster is ready, and leave it running."`
	Timeout time.Duration `default:"1m" help:"How long to wait for the cluster to be ready."`
}

func (c *upCommand) Run(ctx context.Context) (err error) {
	o := local.Options{Dir: c.Dir, Fixed: provision.Fixed(c.fixedFlags), Follow: provision.Follow(c.followFlags), Timeout: c.Timeout}
	for to, flag := range map[*int]*int{&o.Nodes: c.Nodes, &o.Gateways: c.Gateways, &o.Controls: c.Controls} {
		if flag != nil && *flag < 1 {
			return errors.New("--nodes, --gateways and --controls must each be at least 1")
		} else if flag != nil {
			*to = *flag
		}
	}
	o.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	self := shellWord(os.Args[0])
	if strings.Contains(o.Binary, "go-build") {
		self = "go run ./cmd/quorate"
	}
	down := self + " down --dir " + shellWord(c.Dir)

	cluster, err := local.Up(ctx, o)
	switch {
	case err != nil && cluster == nil:
		return err
	case err != nil && ctx.Err() != nil && !c.Detach:
		return errors.Join(err, local.Down(context.WithoutCancel(ctx), c.Dir))
	case err != nil:
		return fmt.Errorf("%w\nWhatever did start is still running. To stop it: %s", err, down)
	}
	fmt.Printf(`Quorate is up, with %d processes. To push a repository, paste:

  export QUORATE_URL=%s
  export QUORATE_TOKEN=%s
  %s repo create hello
  git push http://git:$QUORATE_TOKEN@%s/hello.git HEAD:refs/heads/main

`, len(cluster.Processes), cluster.URLs[0], cluster.Token, self, strings.TrimPrefix(cluster.URLs[0], "http://"))
	if c.Detach {
		fmt.Println("To stop it:", down)
		return nil
	}
	fmt.Println("Ctrl-C stops it. The data stays.")
	return local.Attend(ctx, c.Dir)
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// shellWord quotes text for a line that will be pasted into a shell.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

type downCommand struct{ folderFlag }

func (c *downCommand) Run(ctx context.Context) error { return local.Down(ctx, c.Dir) }

type demoCommand struct{}

func (*demoCommand) Run(ctx context.Context) error {
	// It cleans up even if its terminal or its reader goes away.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return local.Demo(ctx, binary, os.Stdout)
}
