package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/bulk"
	"quorate/internal/client"
	"quorate/internal/protocol"
)

// Verification is what each replica of a repository found when it checked itself.
type Verification struct {
	Name string `json:"name"`
	// OK says that every replica is sound, and holds what the others held at its position.
	OK       bool      `json:"ok"`
	Replicas []Finding `json:"replicas"`
}

// Finding is one replica's part in a Verification.
type Finding struct {
	Replica
	Fault string `json:"fault,omitempty"`
}

func (s *Server) verify(c *call) error {
	ctx := c.Context()
	state, place, err := s.state(ctx, c.repo)
	if err != nil {
		return err
	}
	if state.GetPosition() == 0 {
		return errNoRepo
	}
	// This gives the last replica time to publish, and spares a wait for one that is silent.
	inspection, err := s.inspect(c, state.Position)
	if err != nil {
		return err
	}
	v := Verification{Name: c.repo, Replicas: make([]Finding, len(inspection.Replicas))}
	var checks sync.WaitGroup
	for i, r := range inspection.Replicas {
		if v.Replicas[i] = (Finding{Replica{Node: r.Node, State: Down}, "it does not answer"}); !r.Down {
			checks.Go(func() { v.Replicas[i] = s.verifyReplica(ctx, r.Node, place, state) })
		}
	}
	checks.Wait()
	slices.SortFunc(v.Replicas, func(a, b Finding) int { return strings.Compare(a.Node, b.Node) })
	v.OK = len(v.Replicas) > 0 && !slices.ContainsFunc(v.Replicas, func(f Finding) bool { return f.State != Current })
	return reply(c, http.StatusOK, v)
}

// verifyReplica has node check itself, and compares it with what was committed when the verification began.
func (s *Server) verifyReplica(ctx context.Context, node string, place client.Place, committed *protocol.State) Finding {
	var found bulk.Verified
	check := func() error {
		return s.Bulk.Verify(ctx, node, place.Repo, func(v bulk.Verified) error {
			found = v
			return nil
		})
	}
	err := check()
	// A node runs only so many checks at once.
	for tries := 0; errors.Is(err, bulk.ErrBusy) && tries < 120; tries++ {
		time.Sleep(publishLag)
		err = check()
	}
	finding := func(state, fault string) Finding {
		f := Finding{describe(node, found.State), fault}
		f.State = state
		return f
	}
	position, id := found.State.GetPosition(), committed.Id
	switch {
	case err != nil:
		return finding(Down, err.Error())
	case found.Fault != "":
		return finding(Damaged, found.Fault)
	case position < committed.Position:
		return finding(Stale, fmt.Sprintf("it is behind position %d", committed.Position))
	case position > committed.Position:
		// Pushes went on meanwhile. Another replica's history says what this one should hold.
		place.Position, place.Nodes = position, slices.DeleteFunc(slices.Clone(place.Nodes), func(n string) bool { return n == node && len(place.Nodes) > 1 })
		entries, err := client.Entries(ctx, s.Cluster, place, position-1, 1)
		if err != nil {
			return finding(Stale, fmt.Sprintf("no other replica confirms position %d: %v", position, err))
		}
		id = entries[0].Id
	}
	// The id seals the digest, which the node has just recomputed from its references.
	if !found.State.Sealed() || !bytes.Equal(found.State.Id, id) {
		return finding(Damaged, "it differs from the others")
	}
	return finding(Current, "")
}
