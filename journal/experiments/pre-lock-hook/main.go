//go:build ignore

// This program votes through stock Git's reference-transaction hook, on three
// replicas of one repository. It needs Git 2.54 or later:
//
//	go run main.go /path/to/git
//
// It is its own hook too: called by that name, it reports to the coordinator.
package main

import (
	"cmp"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	replicas    = 3
	voteTimeout = 3 * time.Second
	mainRef     = "refs/heads/main"
	zero        = "0000000000000000000000000000000000000000"
)

type call struct{ Push, Replica, Phase, Input string }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func hook() {
	conn := must(net.Dial("unix", os.Getenv("COORDINATOR")))
	check(json.NewEncoder(conn).Encode(call{os.Getenv("PUSH"), os.Getenv("REPLICA"), os.Args[1], string(must(io.ReadAll(os.Stdin)))}))
	if string(must(io.ReadAll(conn))) != "go" {
		os.Exit(1)
	}
}

// push is the coordinator's state for one push.
type push struct {
	request           string
	heard, decided    chan struct{}
	hear, turn, close sync.Once
	hasTurn, won      bool
	votes             map[string]int
	exited, succeeded int
}

type cluster struct {
	dir string
	// ordered makes a push wait at "preparing" until the one before has ended.
	ordered bool
	config  []string
	commits []string
	turn    sync.Mutex

	mu     sync.Mutex
	pushes map[string]*push
	calls  []call
}

var gitBinary, scratch string

func (c *cluster) command(replica int, input string, args ...string) *exec.Cmd {
	cmd := exec.Command(gitBinary, slices.Concat(c.config, args)...)
	cmd.Dir, cmd.Stdin = filepath.Join(c.dir, fmt.Sprint(replica)), strings.NewReader(input)
	cmd.Env = []string{"GIT_CONFIG_NOSYSTEM=1", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000"}
	return cmd
}

func (c *cluster) git(replica int, args ...string) string {
	return strings.TrimSpace(string(must(c.command(replica, "", append([]string{"-c", "core.hooksPath=/dev/null"}, args...)...).Output())))
}

// newCluster has main and other at commits[0], and the objects of all the commits.
func newCluster(ordered bool, commits int, config ...string) *cluster {
	c := &cluster{dir: must(os.MkdirTemp(scratch, "")), ordered: ordered, pushes: map[string]*push{}, commits: make([]string, commits)}
	for _, setting := range append(config, "user.name=a", "user.email=a@example.com", "receive.autogc=false") {
		c.config = append(c.config, "-c", setting)
	}
	for replica := range replicas {
		dir := filepath.Join(c.dir, fmt.Sprint(replica))
		check(os.MkdirAll(dir+"/hooks", 0o700))
		c.git(replica, "init", "--bare", "--template=", "--ref-format=files")
		tree := c.git(replica, "mktree")
		for i := range c.commits {
			c.commits[i] = c.git(replica, "commit-tree", "-m", fmt.Sprint(i), tree)
		}
		c.git(replica, "update-ref", mainRef, c.commits[0])
		c.git(replica, "update-ref", "refs/heads/other", c.commits[0])
		check(os.Symlink(must(os.Executable()), dir+"/hooks/reference-transaction"))
	}
	listener := must(net.Listen("unix", c.dir+"/socket"))
	go func() {
		for {
			go c.answer(must(listener.Accept()))
		}
	}()
	return c
}

func (c *cluster) answer(conn net.Conn) {
	defer conn.Close()
	var m call
	check(json.NewDecoder(conn).Decode(&m))
	c.mu.Lock()
	p := c.pushes[m.Push]
	c.calls = append(c.calls, m)
	c.mu.Unlock()
	if m.Phase == "prepared" || c.ordered {
		p.hear.Do(func() { close(p.heard) })
	}
	switch {
	case m.Phase == "preparing" && c.ordered:
		p.turn.Do(func() { c.turn.Lock(); p.hasTurn = true })
	case m.Phase == "prepared":
		c.mu.Lock()
		if p.votes[m.Input]++; p.votes[m.Input] > replicas/2 {
			p.decide(true)
		}
		c.mu.Unlock()
		select {
		case <-p.decided:
		case <-time.After(voteTimeout):
			p.decide(false)
		}
		if !p.won {
			return
		}
	}
	io.WriteString(conn, "go")
}

func (p *push) decide(won bool) { p.close.Do(func() { p.won = won; close(p.decided) }) }

// prepare builds a push from lines of "OLD NEW REF".
func (c *cluster) prepare(atomic bool, updates ...string) (name string, p *push) {
	p = &push{heard: make(chan struct{}), decided: make(chan struct{}), votes: map[string]int{}}
	if updates[0] += "\x00report-status"; atomic {
		updates[0] += " atomic"
	}
	for _, update := range updates {
		p.request += fmt.Sprintf("%04x%s", len(update)+4, update)
	}
	const emptyPack = "PACK\x00\x00\x00\x02\x00\x00\x00\x00"
	sum := sha1.Sum([]byte(emptyPack))
	p.request += "0000" + emptyPack + string(sum[:])
	c.mu.Lock()
	defer c.mu.Unlock()
	name = fmt.Sprint(len(c.pushes))
	c.pushes[name] = p
	return name, p
}

func (c *cluster) receive(name string, p *push, replica int) {
	cmd := c.command(replica, p.request, "receive-pack", "--stateless-rpc", ".")
	cmd.Env = append(cmd.Env, "COORDINATOR="+c.dir+"/socket", "PUSH="+name, fmt.Sprint("REPLICA=", replica))
	report, _ := cmd.Output()
	c.mu.Lock()
	defer c.mu.Unlock()
	if strings.Contains(string(report), "ok refs/") {
		p.succeeded++
	}
	// Once a majority has given up, the vote cannot pass.
	if p.exited++; p.exited > replicas/2 {
		p.decide(false)
	}
	if p.exited == replicas && p.hasTurn {
		c.turn.Unlock()
	}
}

func (c *cluster) swap(from, to int) string {
	return c.commits[from] + " " + c.commits[to] + " " + mainRef
}

func (c *cluster) mains() (values []int) {
	for replica := range replicas {
		values = append(values, slices.Index(c.commits, c.git(replica, "rev-parse", mainRef)))
	}
	return values
}

// race pushes all the commits from the first. If crossed, push i reaches replica i before the rest begin.
func (c *cluster) race(crossed bool) (winners int, took time.Duration) {
	var all sync.WaitGroup
	var pushes []*push
	rest := make(chan struct{})
	began := time.Now()
	for i := range len(c.commits) - 1 {
		name, p := c.prepare(true, c.swap(0, i+1))
		pushes = append(pushes, p)
		for replica := range replicas {
			all.Go(func() {
				if !crossed || replica != i {
					<-rest
				}
				c.receive(name, p, replica)
			})
		}
		if crossed {
			<-p.heard
		}
	}
	close(rest)
	all.Wait()
	for _, p := range pushes {
		if p.succeeded > replicas/2 {
			winners++
		}
	}
	return winners, time.Since(began).Round(time.Millisecond)
}

func (c *cluster) everywhere(atomic bool, updates ...string) {
	name, p := c.prepare(atomic, updates...)
	var all sync.WaitGroup
	for replica := range replicas {
		all.Go(func() { c.receive(name, p, replica) })
	}
	all.Wait()
}

func (c *cluster) printCalls(replica string) {
	fmt.Printf("  replica %s:", replica)
	for _, m := range c.calls {
		if m.Replica == replica {
			fmt.Printf(" %s=%.2x", m.Phase, sha1.Sum([]byte(m.Input)))
		}
	}
	fmt.Println()
}

func median(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[len(values)/2].Round(100 * time.Microsecond)
}

func main() {
	if filepath.Base(os.Args[0]) == "reference-transaction" {
		hook()
		return
	}
	gitBinary, scratch = must(exec.LookPath(cmp.Or(append(os.Args[1:], "git")...))), must(os.MkdirTemp("", "hook"))
	defer os.RemoveAll(scratch)

	fmt.Println("Three pushes, each first at another replica")
	for _, ordered := range []bool{false, true} {
		for _, wait := range []string{"-1", "100"} {
			c := newCluster(ordered, 4, "core.filesRefLockTimeout="+wait)
			winners, took := c.race(true)
			fmt.Printf("  ordered=%t lock wait=%s ms: %d winners in %v, main %v\n", ordered, wait, winners, took, c.mains())
		}
	}

	fmt.Println("Twenty rounds of eight pushes, in whatever order they come")
	for _, ordered := range []bool{false, true} {
		var none, differing int
		var times []time.Duration
		c := newCluster(ordered, 9)
		for range 20 {
			winners, took := c.race(false)
			if times = append(times, took); winners == 0 {
				none++
			}
			if len(slices.Compact(c.mains())) > 1 {
				differing++
			}
			for replica := range replicas {
				c.git(replica, "update-ref", mainRef, c.commits[0])
			}
		}
		fmt.Printf("  ordered=%t: %d with no winner, %d with differing replicas, median %v\n", ordered, none, differing, median(times))
	}

	for _, atomic := range []bool{true, false} {
		fmt.Printf("Replica 2 holds another value; atomic=%t\n", atomic)
		c := newCluster(true, 3)
		c.git(2, "update-ref", mainRef, c.commits[2])
		c.everywhere(atomic, c.swap(0, 1))
		c.printCalls("0")
		c.printCalls("2")
		fmt.Println("  main", c.mains())
	}

	fmt.Println("A plain push that updates one reference and deletes another")
	c := newCluster(true, 2)
	c.everywhere(false, c.swap(0, 1), c.commits[0]+" "+zero+" refs/heads/other")
	c.printCalls("0")

	fmt.Println("One push to three replicas, with no objects, median of 100, taken in turn")
	clusters := []*cluster{newCluster(true, 2, "core.hooksPath=/dev/null"), newCluster(true, 2)}
	var times [2][]time.Duration
	for i := range 100 {
		for j, c := range clusters {
			began := time.Now()
			c.everywhere(true, c.swap(i%2, 1-i%2))
			times[j] = append(times[j], time.Since(began))
		}
	}
	fmt.Printf("  without the hook %v, with it %v, %d hook processes a push\n", median(times[0]), median(times[1]), len(clusters[1].calls)/100)
}
