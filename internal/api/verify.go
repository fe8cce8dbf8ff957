package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"quorate/internal/auth"
	"quorate/internal/bulk"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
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

// MaxVerified is the most repositories that one request may verify.
const MaxVerified = 256

// VerifyRequest names repositories to verify together, which is several times cheaper than one by one.
type VerifyRequest struct {
	Names []string `json:"names"`
}

// Failures has those of a VerifyRequest that are not known to be sound.
type Failures struct {
	Failed []Failure `json:"failed"`
}

// Failure is a repository that is not known to be sound. Error is set if it could not be checked.
type Failure struct {
	Verification
	Error string `json:"error,omitempty"`
}

func (s *Server) verify(c *call) error {
	audit := s.audit(c.Context(), []string{c.repo})[0]
	if audit.err != nil {
		return audit.err
	}
	return reply(c, http.StatusOK, audit.Verification)
}

func (s *Server) verifyBatch(c *call) error {
	request, err := decode[VerifyRequest](c)
	if err != nil {
		return err
	}
	if len(request.Names) == 0 || len(request.Names) > MaxVerified {
		return invalid("name from 1 to %d repositories", MaxVerified)
	}
	for _, name := range request.Names {
		if err := protocol.ValidRepoName(name); err != nil {
			return invalid("%v", err)
		}
		if err := c.need(name, auth.Admin); err != nil {
			return err
		}
	}
	failed := []Failure{}
	for _, audit := range s.audit(c.Context(), request.Names) {
		if audit.err != nil {
			failed = append(failed, Failure{audit.Verification, audit.err.Error()})
		} else if !audit.OK {
			failed = append(failed, Failure{Verification: audit.Verification})
		}
	}
	return reply(c, http.StatusOK, Failures{failed})
}

// audit is a Verification in the making.
type audit struct {
	Verification
	err error
	// committed is the state when the verification began.
	committed *pb.State
	place     router.Place
}

// audit verifies repositories with one request to each of their nodes.
func (s *Server) audit(ctx context.Context, names []string) []*audit {
	audits := make([]*audit, len(names))
	var work sync.WaitGroup
	for i, name := range names {
		audits[i] = &audit{Verification: Verification{Name: name, Replicas: []Finding{}}}
		work.Go(func() { audits[i].err = s.begin(ctx, audits[i]) })
	}
	work.Wait()

	type share struct {
		names    []string
		audits   []*audit
		findings []*Finding
	}
	shares := map[string]share{}
	for _, a := range audits {
		for i, f := range a.Replicas {
			if old := shares[f.Node]; f.State != Down {
				shares[f.Node] = share{append(old.names, a.Name), append(old.audits, a), append(old.findings, &a.Replicas[i])}
			}
		}
	}
	for node, share := range shares {
		work.Go(func() {
			found, err := s.Bulk.Verify(ctx, node, share.names)
			for i, a := range share.audits {
				if err != nil {
					*share.findings[i] = Finding{Replica{Node: node, State: Down}, err.Error()}
				} else {
					*share.findings[i] = s.compare(ctx, node, found[i], a.place, a.committed)
				}
			}
		})
	}
	work.Wait()

	for _, a := range audits {
		slices.SortFunc(a.Replicas, func(a, b Finding) int { return strings.Compare(a.Node, b.Node) })
		a.OK = len(a.Replicas) > 0 && !slices.ContainsFunc(a.Replicas, func(f Finding) bool { return f.State != Current })
	}
	return audits
}

// begin finds what is committed, and lists the replicas. Those that answer have no state yet.
func (s *Server) begin(ctx context.Context, a *audit) (err error) {
	if a.committed, a.place, err = s.state(ctx, a.Name); err != nil {
		return err
	}
	if a.committed.GetPosition() == 0 {
		return errNoRepo
	}
	// This gives the last replica time to publish, and spares a wait for one that is silent.
	inspection, err := s.inspect(ctx, a.Name, a.committed.Position)
	if err != nil {
		return err
	}
	for _, r := range inspection.Replicas {
		f := Finding{Replica: Replica{Node: r.Node}}
		if r.Down {
			f.State, f.Fault = Down, "it does not answer"
		}
		a.Replicas = append(a.Replicas, f)
	}
	return nil
}

// compare judges what a node found in itself by what was committed when the verification began.
func (s *Server) compare(ctx context.Context, node string, found bulk.Verified, place router.Place, committed *pb.State) Finding {
	finding := func(state, fault string) Finding {
		f := Finding{describe(node, found.State), fault}
		f.State = state
		return f
	}
	position, id := found.State.GetPosition(), committed.Id
	switch {
	case found.Fault != "":
		return finding(Damaged, found.Fault)
	case position < committed.Position:
		return finding(Stale, fmt.Sprintf("it is behind position %d", committed.Position))
	case position > committed.Position:
		// Pushes went on meanwhile. Another replica's history says what this one should hold.
		place.Position, place.Nodes = position, slices.DeleteFunc(slices.Clone(place.Nodes), func(n string) bool { return n == node && len(place.Nodes) > 1 })
		entries, err := router.Entries(ctx, s.Cluster, place, position-1, 1)
		if err != nil {
			return finding(Stale, fmt.Sprintf("no other replica confirms position %d: %v", position, err))
		}
		id = entries[0].Id
	}
	// The id seals the digest, which the node has just recomputed from its references.
	if !protocol.IsSealed(found.State) || !bytes.Equal(found.State.Id, id) {
		return finding(Damaged, "it differs from the others")
	}
	return finding(Current, "")
}
