package handlers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// verifyTime is the least time that a verification is allowed. It reads every object, and meanwhile moves no bytes.
const verifyTime = 24 * time.Hour

func (s *Server) verifyRepo(c *call) error {
	audit := s.audit(c, []gateway.Route{c.route})[0]
	if audit.err != nil {
		return audit.err
	}
	return reply(c, http.StatusOK, audit.Verification)
}

func (s *Server) verifyRepos(c *call) error {
	batch, err := decode[types.VerifyRequest](c)
	if err != nil {
		return err
	}
	if len(batch.Names) == 0 || len(batch.Names) > types.MaxVerified {
		return invalid("name from 1 to %d repositories", types.MaxVerified)
	}
	routes := make([]gateway.Route, len(batch.Names))
	for i, name := range batch.Names {
		if err := protocol.ValidRepoName(name); err != nil {
			return invalid("%v", err)
		}
		if err := c.need(name, auth.Admin); err != nil {
			return err
		}
		if routes[i] = s.guess(c, name); routes[i].Moved() {
			routes[i] = gateway.Route{Address: name, Stored: name, Name: name} // Only a look-up may lead from an old address.
		}
	}
	failed := []types.Failure{}
	for _, audit := range s.audit(c, routes) {
		if audit.err != nil {
			failed = append(failed, types.Failure{Verification: audit.Verification, Error: request.WithoutPaths(audit.err.Error())})
		} else if !audit.OK {
			failed = append(failed, types.Failure{Verification: audit.Verification})
		}
	}
	return reply(c, http.StatusOK, types.Failures{Failed: failed})
}

// audit is a Verification in the making.
type audit struct {
	types.Verification
	route gateway.Route
	err   error
	// committed is the state when the verification began.
	committed *pb.State
	place     router.Place
}

// audit verifies repositories with one request to each of their nodes.
func (s *Server) audit(c *call, routes []gateway.Route) []*audit {
	ctx := c.Context()
	request.From(ctx).Allow(verifyTime)
	audits := make([]*audit, len(routes))
	var reads errgroup.Group
	reads.SetLimit(listReads)
	for i, route := range routes {
		audits[i] = &audit{route: route, Verification: types.Verification{Name: route.Address, Replicas: []types.Finding{}}}
		reads.Go(func() error {
			audits[i].err = s.begin(c, audits[i])
			return nil
		})
	}
	_ = reads.Wait() // Each audit has its own error.

	type share struct {
		asked    []inspect.Target
		audits   []*audit
		findings []*types.Finding
	}
	shares := map[string]share{}
	for _, a := range audits {
		for i, f := range a.Replicas {
			old := shares[f.Node]
			shares[f.Node] = share{append(old.asked, inspect.Target{Repo: a.route.Stored, Min: a.committed.Position}), append(old.audits, a), append(old.findings, &a.Replicas[i])}
		}
	}
	var work sync.WaitGroup
	for node, share := range shares {
		work.Go(func() {
			found, err := s.Inspect.Verify(ctx, node, share.asked)
			for i, a := range share.audits {
				if err != nil {
					*share.findings[i] = types.Finding{Replica: types.Replica{Node: node, State: types.Down}, Fault: request.WithoutPaths(err.Error())}
				} else {
					*share.findings[i] = s.compare(ctx, node, found[i], a.place, a.committed)
				}
			}
		})
	}
	work.Wait()

	for _, a := range audits {
		if protocol.ReopeningID(s.Map.Config(s.Map.Group(a.route.Stored))) != a.place.Reopening { // The replicas were compared with a lost state.
			a.err = cmp.Or(a.err, router.ErrReopened)
		}
		slices.SortFunc(a.Replicas, func(a, b types.Finding) int { return strings.Compare(a.Node, b.Node) })
		a.OK = len(a.Replicas) > 0 && !slices.ContainsFunc(a.Replicas, func(f types.Finding) bool { return f.State != types.Current })
	}
	return audits
}

// begin finds what is committed, and lists the replicas. They have no state yet: a node that is busy
// is slow to answer a message, so only its own stream, which has keep-alives, can show that it is down.
func (s *Server) begin(c *call, a *audit) (err error) {
	a.committed, a.place, err = s.state(c.Context(), a.route.Stored)
	if err = cmp.Or(err, a.route.Check(a.committed)); errors.Is(err, gateway.ErrRenamed) && !a.route.Found {
		if a.route, err = s.Names.Find(c.asker(), a.route.Address); err == nil && !c.token.Allows(a.route.Name, auth.Admin) {
			return errNoRepo
		} else if err == nil {
			if s.Region.HasOthers() && (!s.Region.Holds(a.route.Stored) || !s.Region.Holds(a.route.Name)) {
				a.route = gateway.AsStored(a.route.Address) // All that this follower of a prefix has of it is the row under that name.
			}
			return s.begin(c, a)
		}
	}
	if err != nil {
		return err
	}
	if a.committed.GetPosition() == 0 || protocol.IsBare(a.committed.Meta) {
		return errNoRepo
	}
	for _, node := range protocol.NodesOf(s.Map.Config(s.Map.Group(a.route.Stored))) {
		a.Replicas = append(a.Replicas, types.Finding{Replica: types.Replica{Node: node}})
	}
	return nil
}

// compare judges what a node found in itself by what was committed when the verification began.
func (s *Server) compare(ctx context.Context, node string, found inspect.Verified, place router.Place, committed *pb.State) types.Finding {
	finding := func(state, fault string) types.Finding {
		f := types.Finding{Replica: describeReplica(s.Map.Config(s.Map.Group(place.Repo)), node, found.State), Fault: request.WithoutPaths(fault)}
		f.State = state
		return f
	}
	position, id := found.State.GetPosition(), committed.Id
	switch {
	case found.Unchecked:
		return finding(types.Unchecked, found.Fault)
	case found.Fault != "" && !found.Gap:
		return finding(types.Damaged, found.Fault)
	case position < committed.Position:
		return finding(types.Stale, fmt.Sprintf("it is behind position %d", shown(committed)))
	case position > committed.Position:
		// Pushes went on meanwhile. Another replica's history says what this one should hold.
		place.Position, place.Nodes = position, slices.DeleteFunc(slices.Clone(place.Nodes), func(n string) bool { return n == node && len(place.Nodes) > 1 })
		entry, err := router.Entry(ctx, s.Cluster, place, position)
		if err != nil {
			return finding(types.Stale, fmt.Sprintf("no other replica confirms position %d: %v", shown(found.State), err))
		}
		id = entry.Id
	}
	// The id seals the digest, which the node has just recomputed from its references.
	if !protocol.IsSealed(found.State) || !bytes.Equal(found.State.Id, id) {
		return finding(types.Damaged, "it differs from the others")
	}
	if found.Gap {
		return finding(types.Incomplete, found.Fault)
	}
	return finding(types.Current, "")
}
