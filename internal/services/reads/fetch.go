package reads

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/git/fetch"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/reads/spool"
)

// This file is a gateway's side of a fetch that is too large for a message.

// Fetch is one request of a reader.
type Fetch struct {
	From       Source
	Generation uint64
	// Subject is whose share the work uses.
	Subject string
	Request *pb.Fetch
}

func (f Fetch) request() *readspb.FetchRequest {
	return &readspb.FetchRequest{At: f.From.request(), Generation: f.Generation, Subject: f.Subject, Fetch: f.Request}
}

func (f Fetch) asker() asker { return asker{f.From.Repo, f.Subject} }

// order sends equal requests to one replica, through any gateway of a zone, and spreads different ones.
// A family's shallow clones all go to one, whose pool then has most of each.
func (f Fetch) order() []string {
	digest, nodes := digestOf(f.Request), slices.Sorted(slices.Values(f.From.Nodes))
	if fetch.IsShallowClone(f.Request) {
		digest = sha256.Sum256([]byte(protocol.FamilyOf(f.From.Repo)))
	}
	first := binary.BigEndian.Uint64(digest[:]) % uint64(max(len(nodes), 1))
	isAvoided := func(node string) bool { return slices.Contains(f.From.Avoid, node) }
	well := slices.DeleteFunc(slices.Concat(nodes[first:], nodes[:first]), isAvoided)
	if near := slices.IndexFunc(well, func(node string) bool { return slices.Contains(f.From.Near, node) }); near > 0 {
		well[0], well[near] = well[near], well[0]
	}
	return append(well, slices.DeleteFunc(slices.Clone(f.From.Nodes), func(node string) bool { return !isAvoided(node) })...)
}

// Round answers a round of a fetch. Any pack is left for the answer's Rest.
//
// One replica's history may have a gap, so a want is unknown only if no other that answers knows it.
func (c *Client) Round(ctx context.Context, f Fetch) (fetched *pb.Fetched, err error) {
	var answered string
	if err := c.fromAny(ctx, f.asker(), f.From.Nodes, func(a *attempt) (err error) {
		answered = a.node
		fetched, err = f.round(a)
		return err
	}); err != nil {
		return nil, err
	}
	if len(fetched.Unknown) == 0 {
		return fetched, ctx.Err()
	}
	others := slices.DeleteFunc(slices.Clone(f.From.Nodes), func(node string) bool { return node == answered })
	asking, stop := context.WithCancel(ctx)
	defer stop()
	answers := make(chan *pb.Fetched, len(others))
	for _, node := range others {
		go func() {
			var answer *pb.Fetched
			_, _ = c.try(asking, f.asker(), node, false, func(a *attempt) (err error) { // If it fails, the refusal stands. So it is not hurried.
				answer, err = f.round(a)
				return err
			})
			answers <- answer
		}()
	}
	for range others {
		if answer := <-answers; answer != nil && len(answer.Unknown) == 0 {
			fetched = answer
			stop() // The others are still awaited, as the caller may change the request once this returns.
		}
	}
	return fetched, ctx.Err()
}

func (f Fetch) round(a *attempt) (*pb.Fetched, error) {
	stream, err := a.stub.Round(a.ctx, f.request())
	if err != nil {
		return nil, err
	}
	a.awaitTakeUp(stream)
	return stream.Recv()
}

// Pack brings into packs the pack that an answer's Rest asks for, and returns a reader of it.
func (c *Client) Pack(ctx context.Context, f Fetch, packs *spool.Spool) (*spool.Reader, error) {
	bring := func(shares bool) (*spool.Reader, error) {
		return c.spoolFromAny(ctx, f.asker(), f.order(), func(a *attempt) (*spool.Reader, error) { return openPack(a, f, packs, shares) })
	}
	r, err := bring(true)
	if errors.Is(err, spool.ErrTaken) {
		return bring(false)
	}
	return r, err
}

// openPack asks a node what the pack would be, and has it sent unless it shares one that is in the spool.
func openPack(a *attempt, f Fetch, packs *spool.Spool, shares bool) (*spool.Reader, error) {
	stream, err := a.stub.Pack(a.ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(f.request()) // If this fails, so does Recv, with the reason.
	a.awaitTakeUp(stream)
	key, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	if len(key.Data) != len(spool.Key{}) {
		return nil, errors.New("the node did not name the pack")
	}
	var name spool.Key
	if shares {
		name = spool.Key(key.Data)
	}
	r, w := packs.OpenSince(f.From.Repo, name, key.Since)
	if w == nil {
		a.end()
		return r, nil
	}
	_ = stream.Send(&readspb.FetchRequest{})
	a.handOver(stream, w, f.From.Repo, f.Subject)
	return r, nil
}
