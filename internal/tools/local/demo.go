package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/git/stock"
	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/smart"
	"quorate/internal/tools/client"
	"quorate/internal/tools/provision"
)

const (
	demoRepo    = "demo"
	demoRacers  = 300
	demoTimeout = time.Minute
)

// demo is a story in steps, each of which checks what it claims.
type demo struct {
	ctx     context.Context
	out     io.Writer
	dir     string
	options Options
	cluster *provision.Cluster
	api     *client.Client
}

// Demo shows a throw-away cluster at work, and leaves nothing behind.
func Demo(ctx context.Context, binary string, out io.Writer) (err error) {
	port, release, err := FreePorts()
	if err != nil {
		return err
	}
	defer release()
	dir, err := os.MkdirTemp("", "quorate-demo-")
	if err != nil {
		return err
	}
	d := &demo{ctx: ctx, out: out, dir: dir, options: Options{
		Dir: filepath.Join(dir, "cluster"), Binary: binary, Fixed: provision.Fixed{Port: port}, Timeout: demoTimeout,
	}}
	defer func() {
		if d.cluster != nil {
			// Nothing here is worth a clean stop.
			cut, cancel := context.WithCancel(ctx)
			cancel()
			err = errors.Join(err, Down(cut, d.options.Dir))
		}
		err = errors.Join(err, os.RemoveAll(dir))
		if err == nil {
			fmt.Fprintln(out, "Stopped and removed the cluster. For one that stays: quorate up")
		}
	}()
	for i, step := range []struct {
		title string
		run   func() error
	}{
		{"Start 3 nodes, 2 gateways and 3 controls, each its own process", d.up},
		{"Push with git through one gateway, and clone through the other", d.pushAndClone},
		{fmt.Sprintf("Race %d pushes to one branch, all from the same commit", demoRacers), d.race},
		{"Kill the node that coordinates the repository, and keep pushing", d.kill},
		{"Restart it, and let it be repaired", d.repair},
	} {
		fmt.Fprintf(out, "%d. %s\n", i+1, step.title)
		if err := step.run(); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		fmt.Fprintln(out)
	}
	return nil
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.out, "   "+format+"\n", args...) }

func since(began time.Time) time.Duration { return time.Since(began).Round(time.Millisecond) }

func (d *demo) up() error {
	began := time.Now()
	cluster, err := Up(d.ctx, d.options)
	d.cluster = cmp.Or(cluster, d.cluster)
	if err != nil {
		return err
	}
	d.api = client.New(cluster.URLs, cluster.Token, nil)
	d.say("ready in %s at %s", since(began), strings.Join(cluster.URLs, " and "))
	return nil
}

// git runs Git in a folder of the demo's, and returns its output.
func (d *demo) git(folder string, args ...string) (string, error) {
	git := stock.Git{Config: []string{
		"user.name=Demo", "user.email=demo@example.com", "http.extraHeader=Authorization: Bearer " + d.cluster.Token,
	}}
	out, err := git.Output(d.ctx, nil, append([]string{"-C", filepath.Join(d.dir, folder)}, args...)...)
	return strings.TrimSpace(string(out)), err
}

// show runs Git in view of the user.
func (d *demo) show(folder string, args ...string) error {
	began := time.Now()
	if _, err := d.git(folder, args...); err != nil {
		return err
	}
	d.say("$ git %s  (%s)", strings.Join(args, " "), since(began))
	return nil
}

func (d *demo) remote(gateway int) string { return d.cluster.URLs[gateway] + "/" + demoRepo + ".git" }

// push commits text, and pushes it to main.
func (d *demo) push(text string) error {
	if err := os.WriteFile(filepath.Join(d.dir, "work", "README"), []byte(text+"\n"), 0o600); err != nil {
		return err
	}
	for _, args := range [][]string{{"add", "README"}, {"commit", "--message", text}} {
		if _, err := d.git("work", args...); err != nil {
			return err
		}
	}
	return d.show("work", "push", d.remote(0), "main")
}

func (d *demo) pushAndClone() error {
	const greeting = "Hello, Quorate"
	if _, err := d.api.Create(d.ctx, demoRepo, types.CreateRequest{}); err != nil {
		return err
	}
	if _, err := d.git("", "init", "--object-format=sha1", "--initial-branch=main", "work"); err != nil {
		return err
	}
	if err := d.push(greeting); err != nil {
		return err
	}
	if err := d.show("", "clone", d.remote(1), "clone"); err != nil {
		return err
	}
	if text, err := d.git("clone", "show", "HEAD:README"); err != nil || text != greeting {
		return cmp.Or(err, fmt.Errorf("the clone's README says %q", text))
	}
	return d.converge()
}

func (d *demo) race() error {
	const ref = "refs/heads/race"
	client, err := smart.New(d.cluster.URLs, d.cluster.Token, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	push := func(update smart.Update, pack func(*bytes.Buffer)) smart.Answer {
		session := client.Begin(time.Now().Add(demoTimeout))
		defer session.End()
		pack(&session.Pack)
		return session.Push(demoRepo, []smart.Update{update})
	}
	rng := rand.New(rand.NewPCG(1, 1))
	base := content.Root(content.Shape{4}, "root").Edit(rng, 0, 200, "base")
	if answer := push(smart.Update{Ref: ref, New: base.Commit.ID}, base.PackAll); answer.Outcome != smart.Acknowledged {
		return fmt.Errorf("the first push to %s was %s: %s", ref, answer.Outcome, answer.Reason)
	}

	changes, answers := make([]*content.Change, demoRacers), make([]smart.Answer, demoRacers)
	for i := range changes {
		changes[i] = base.Commit.Edit(rng, 1, 1500, fmt.Sprint("racer ", i))
	}
	var racers sync.WaitGroup
	began := time.Now()
	for i, change := range changes {
		racers.Go(func() {
			answers[i] = push(smart.Update{Ref: ref, Old: base.Commit.ID, New: change.Commit.ID}, change.Pack)
		})
	}
	racers.Wait()
	took, count := since(began), map[smart.Outcome]int{}
	for _, answer := range answers {
		count[answer.Outcome]++
	}
	if count[smart.Acknowledged] != 1 || count[smart.Lost] != demoRacers-1 {
		return fmt.Errorf("expected one winner, and the rest to lose: %v", count)
	}
	winner := slices.IndexFunc(answers, func(a smart.Answer) bool { return a.Outcome == smart.Acknowledged })
	if listed, err := d.git("", "ls-remote", d.remote(1), ref); err != nil || !strings.HasPrefix(listed, changes[winner].Commit.ID.String()) {
		return cmp.Or(err, fmt.Errorf("the branch does not hold the winner's commit: %s", listed))
	}
	d.say("%d won (racer %d) and %d were told \"cannot lock ref\", all within %s", count[smart.Acknowledged], winner, count[smart.Lost], took)
	return d.converge()
}

func (d *demo) kill() error {
	repo, err := d.api.Show(d.ctx, demoRepo)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(d.cluster.Processes, func(p provision.Running) bool { return p.Name == repo.Coordinator })
	if i < 0 {
		return fmt.Errorf("the coordinator %q is not one of the processes", repo.Coordinator)
	}
	victim := d.cluster.Processes[i]
	d.say("$ kill -9 %d  (%s)", victim.PID, victim.Name)
	if err := syscall.Kill(victim.PID, syscall.SIGKILL); err != nil {
		return err
	}
	for i := range 3 {
		if err := d.push(fmt.Sprintf("Push %d without %s", i+1, victim.Name)); err != nil {
			return err
		}
	}
	repo, err = d.api.Show(d.ctx, demoRepo)
	if err == nil {
		d.describe(repo)
	}
	return err
}

func (d *demo) repair() error {
	began := time.Now()
	if _, err := Up(d.ctx, d.options); err != nil {
		return err
	}
	if err := d.converge(); err != nil {
		return err
	}
	d.say("current again %s after it was restarted", since(began))
	if v, err := d.api.Verify(d.ctx, demoRepo); err != nil || !v.OK {
		return cmp.Or(err, fmt.Errorf("verify failed: %+v", v.Replicas))
	}
	d.say("verified: every replica is sound, and all are equal")
	return nil
}

// converge waits until the replicas are alike, and describes them.
func (d *demo) converge() error {
	return poll(d.ctx, demoTimeout, func() error {
		repo, err := d.api.Show(d.ctx, demoRepo)
		if err != nil || !repo.Converged() {
			return cmp.Or(err, fmt.Errorf("the replicas differ: %+v", repo.Replicas))
		}
		d.describe(repo)
		return nil
	})
}

func (d *demo) describe(repo types.Repo) {
	for _, r := range repo.Replicas {
		if r.State == types.Down {
			d.say("%s  down", r.Node)
		} else {
			d.say("%s  %s  position %d  digest %.12s", r.Node, r.State, r.Position, r.Digest)
		}
	}
}
