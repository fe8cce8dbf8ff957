// Package planner decides where each group lives, and does what an operator
// asks of the fleet. It changes the rows that package clustermap keeps.
package planner

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

const (
	// beatEvery is how often the planner shows that it lives; after takeoverAfter another takes over.
	beatEvery     = time.Second
	takeoverAfter = 4 * time.Second
	// checkpointBeats is how often a checkpoint is tried while the rows keep changing.
	checkpointBeats = 10
)

// heartbeat is the value of planKey.
type heartbeat struct {
	Planner string `json:"planner"`
	// Silent has the seconds for which each missing node has sent no report.
	Silent map[string]int `json:"silent,omitempty"`
	// Resigned says that the planner has been told to stop, so that another need not wait to take over.
	Resigned bool    `json:"resigned,omitempty"`
	History  history `json:"history,omitempty"`
}

func (h heartbeat) put() etcd.Op {
	data, _ := json.Marshal(h) // Strings and numbers always encode.
	return etcd.OpPut(clustermap.PlanKey, string(data))
}

// planner is one term of the one member of control that starts and abandons
// moves. Each of its writes is conditional on the term, and on the row that it replaces.
type planner struct {
	*clustermap.Client
	config *config.Control
	term   string
	began  time.Time
	// news wakes the planner when a node comes back.
	news wake.Broadcast
	// resized counts the reports that brought other sizes.
	resized atomic.Uint64
	history atomic.Pointer[history]

	mu    sync.Mutex
	heard map[string]heard
}

type heard struct {
	// at is when the node reported, or when the rest that it announced ends.
	at        time.Time
	usage     *clustermap.Usage
	watermark *pb.Watermark
}

// Run plans whenever no other member does, until ctx ends. It answers a roll call only once probe has succeeded.
func Run(ctx context.Context, cfg *config.Control, probe func(context.Context) error) error {
	self := types.Process{Role: string(auth.Control), Address: cfg.Advertise, Version: telemetry.Version(), Level: protocol.NewestLevel}
	c, err := clustermap.ConnectProbed(&cfg.Process, self, probe)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.UntilOutdated(ctx, func(ctx context.Context) error {
		campaign(ctx, c, cfg)
		return nil
	})
}

func campaign(ctx context.Context, c *clustermap.Client, cfg *config.Control) {
	var seen int64
	var seenAt time.Time
	for wait := time.Duration(0); wake.After(ctx, wait) == nil; {
		wait = 100 * time.Millisecond
		found, _, err := c.Link().Get(ctx, etcd.OpGet(clustermap.PlanKey))
		if err != nil {
			seen = 0
			continue
		}
		value, revision := clustermap.First(found[0])
		if revision != seen {
			seen, seenAt = revision, time.Now()
		}
		var last heartbeat
		if json.Unmarshal(value, &last) == nil && last.Planner != cfg.Name && !last.Resigned && time.Since(seenAt) < takeoverAfter+2*c.View().Rush() {
			wait = beatEvery
			continue
		}
		p := &planner{Client: c, config: cfg, term: rand.Text(), began: time.Now(), heard: map[string]heard{}}
		p.history.Store(&last.History)
		first := heartbeat{Planner: cfg.Name, History: last.History}
		reply, err := c.Link().Txn(ctx, clustermap.Unchanged(clustermap.PlanKey, revision), first.put(), etcd.OpPut(clustermap.TermKey, p.term))
		if err == nil && reply.Succeeded {
			slog.Info("planning")
			if err := p.run(ctx, reply.Header.Revision); ctx.Err() == nil {
				slog.Warn("no longer planning", "reason", err)
			} else {
				p.resign(context.WithoutCancel(ctx))
			}
		}
	}
}

func (p *planner) run(ctx context.Context, revision int64) error {
	metrics.planner.Store(p)
	defer metrics.planner.CompareAndSwap(p, nil)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.beat(ctx, revision) })
	tasks.Go(func() error { return p.Link().Watch(ctx, clustermap.ReportKeys, revision, p.hear) })
	tasks.Go(func() error { return p.plan(ctx) })
	tasks.Go(func() error { return p.watchHeat(ctx) })
	tasks.Go(func() error { return p.keepCheckpoint(ctx) })
	tasks.Go(func() error { return p.Link().AddChecksums(ctx) })
	return tasks.Wait()
}

func (p *planner) reigning() etcd.Cmp {
	return etcd.Compare(etcd.Value(clustermap.TermKey), "=", p.term)
}

// beat ends the term if another has begun, or etcd has gone back in time.
func (p *planner) beat(ctx context.Context, revision int64) error {
	for wake.After(ctx, beatEvery) == nil {
		reply, err := p.Link().Txn(ctx, clustermap.Unchanged(clustermap.PlanKey, revision), p.heartbeat().put())
		if err != nil {
			return err
		}
		if !reply.Succeeded {
			return errors.New("another member took over")
		}
		revision = reply.Header.Revision
	}
	return ctx.Err()
}

func (p *planner) heartbeat() heartbeat {
	h := heartbeat{Planner: p.config.Name, Silent: map[string]int{}, History: *p.history.Load()}
	for name, c := range p.conditions(p.View()) {
		if !c.up {
			h.Silent[name] = int(c.silence.Seconds())
		}
	}
	return h
}

func (p *planner) resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, beatEvery)
	defer cancel()
	last := p.heartbeat()
	last.Resigned = true
	_, _ = p.Link().Txn(ctx, []etcd.Cmp{p.reigning()}, last.put()) // Otherwise another takes over after takeoverAfter.
}

func (p *planner) hear(batch clustermap.Entries) error {
	reports, err := clustermap.ParseReports(batch)
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, report := range reports {
		if report.Term == p.term {
			if time.Since(p.heard[name].at) > quietFor {
				p.news.Fire()
			}
			before, now := condition{usage: p.heard[name].usage}, condition{usage: report.Usage}
			if before.otherBytes() != now.otherBytes() || !before.usage.GetFootprint().EqualVT(now.usage.GetFootprint()) {
				p.resized.Add(1)
			}
			p.heard[name] = heard{time.Now().Add(report.Rest()), report.Usage, report.Watermark}
		}
	}
	return err
}

// condition counts silence only within the term, so time that control spent down is held against no node.
func (p *planner) condition(node string) condition {
	p.mu.Lock()
	defer p.mu.Unlock()
	h, ok := p.heard[node]
	if !ok {
		return condition{silence: time.Since(p.began)}
	}
	return condition{up: time.Since(h.at) < quietFor, silence: max(0, time.Since(h.at)), usage: h.usage, watermark: h.watermark}
}

// conditions yields those of the nodes that have not been removed. It does not sort them, since it runs every second.
func (p *planner) conditions(view *clustermap.View) iter.Seq2[string, condition] {
	return func(yield func(string, condition) bool) {
		for name, row := range view.Under(clustermap.NodeRows) {
			if row.Node.State != clustermap.State_REMOVED && !yield(name, p.condition(name)) {
				return
			}
		}
	}
}

// keepCheckpoint writes a checkpoint whenever the rows have changed and come to rest, and tries now and then while they do not.
func (p *planner) keepCheckpoint(ctx context.Context) error {
	var before int64
	for beats := 1; wake.After(ctx, beatEvery) == nil; beats++ {
		found, _, err := p.Link().Get(ctx, etcd.OpGet(clustermap.HeadKey), etcd.OpGet(clustermap.DigestKey))
		if err != nil {
			return err
		}
		_, head := clustermap.First(found[0])
		due := head == before || beats%checkpointBeats == 0
		if _, written := clustermap.First(found[1]); written < head && due && p.View().Cluster() != nil {
			at, err := p.Link().Load(ctx)
			if err == nil {
				_, err = p.Link().Txn(ctx, at.Current(), checkpoint(p.config, at.View)...)
			}
			if err = cmp.Or(err, wake.After(ctx, p.View().Rush())); err != nil { // A larger map is written less often.
				return err
			}
		}
		before = head
	}
	return ctx.Err()
}

// checkpoint returns the writes of a view's digest and, unless etcd would refuse its size, of the view.
func checkpoint(cfg *config.Control, view *clustermap.View) []etcd.Op {
	most := 1 << 20
	if cfg.Etcd == nil {
		most = 9 << 20
	}
	ops := []etcd.Op{etcd.OpPut(clustermap.DigestKey, view.Digest())}
	if data := view.Snapshot(); len(data) < most {
		ops = append(ops, etcd.OpPut(clustermap.CheckpointKey, string(data)))
	}
	return ops
}
