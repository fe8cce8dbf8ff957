package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/process"
	"quorate/internal/tools/client"
)

const (
	firstTimeout = 300 * time.Millisecond
	// settleTime lets nodes that were started together hear from each other.
	settleTime = time.Second
)

// await waits until a push would succeed and what was started has joined, or until some of that has stopped.
func (l *launch) await(ctx context.Context, timeout time.Duration) error {
	waiting, stop := context.WithTimeout(ctx, timeout)
	defer stop()
	for _, m := range l.members {
		go func() {
			select {
			case <-m.ended:
				if !m.removed() {
					stop()
				}
			case <-waiting.Done():
			}
		}()
	}
	var reason error
	err := poll(waiting, timeout, func() error {
		err := l.ready(waiting)
		if waiting.Err() == nil || reason == nil {
			reason = err
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("the cluster is not ready after %s: %w", timeout, reason)
	} else if l.refusing != nil {
		slog.Warn("the cluster runs, but refuses some pushes", "reason", l.refusing)
	}
	return cmp.Or(ctx.Err(), l.deaths(), err)
}

func (l *launch) ready(ctx context.Context) error {
	var gateway *client.Client
	anyPaused := false
	for _, m := range l.members {
		if process.Paused(m.pid) {
			anyPaused = true
		} else if m.Role == auth.Gateway {
			gateway = m.client(l.cluster.Token)
			if err := cmp.Or(l.configure(ctx, gateway), l.nodesAnswer(ctx, gateway)); err != nil {
				return fmt.Errorf("%s: %w", m.Name, err)
			}
		}
	}
	switch {
	case gateway == nil:
		return errors.New("every gateway is paused")
	case anyPaused:
		return nil // Those that were started may be waiting for it.
	}
	return l.joined(ctx, gateway)
}

// nodesAnswer waits only briefly for groups that may need an operator, whose commands need the cluster to be running.
func (l *launch) nodesAnswer(ctx context.Context, gateway *client.Client) error {
	err := gateway.Ready(ctx)
	says := func(reason string) bool { return strings.Contains(err.Error(), reason) }
	if err == nil || !slices.ContainsFunc([]string{types.NodesCannotServe, types.RightsInDoubt, types.RegionCannotServe}, says) {
		l.refusing = nil
		return err
	}
	if l.refusing = err; l.refusingSince.IsZero() {
		l.refusingSince = time.Now()
	}
	if time.Since(l.refusingSince) < settleTime {
		return err
	}
	return nil
}

// configure changes the settings that were asked for. It comes before readiness, which may depend on them.
func (l *launch) configure(ctx context.Context, gateway *client.Client) error {
	if l.trustDisks == nil {
		return nil
	}
	if _, err := gateway.ConfigureControl(ctx, types.ControlSettings{TrustDisks: l.trustDisks}); err != nil {
		return fmt.Errorf("setting --trust-disks: %w", err)
	}
	l.trustDisks = nil
	return nil
}

// joined names a process that was started and is not yet at work, or returns nil. Repair may go on.
func (l *launch) joined(ctx context.Context, gateway *client.Client) error {
	if !slices.ContainsFunc(l.members, func(m *member) bool { return m.ended != nil }) {
		return nil
	}
	// A question asked before a node serves is lost, and the gateway would wait seconds for its answer.
	ctx, cancel := context.WithTimeout(ctx, l.timeout)
	defer cancel()
	status, err := gateway.Status(ctx, 0)
	if ctx.Err() != nil {
		l.timeout += l.timeout / 2
	}
	if client.Status(err) == http.StatusUnauthorized {
		slog.Warn("the token in cluster.json is no longer accepted: replace it, or run quorate token recover")
		return nil
	} else if err != nil {
		return err
	}
	up := map[string]bool{}
	for _, p := range status.Processes {
		up[p.Name] = p.Up
	}
	for _, node := range status.Nodes {
		up[node.Name] = node.Up
	}
	for _, m := range l.members {
		if m.ended != nil && !up[m.Name] && !m.removed() {
			return fmt.Errorf("%s has not joined: see %s", m.Name, l.folder.LogFile(m.Process))
		}
	}
	return nil
}

func (m *member) client(token string) *client.Client {
	if m.api == nil {
		m.api = client.New([]string{"http://" + m.Address(m.Port)}, token, nil)
	}
	return m.api
}
