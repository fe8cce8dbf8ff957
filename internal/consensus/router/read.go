package router

import (
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// hedgeAfter is how long a replica gets before the next is asked as well. It doubles each time.
	hedgeAfter    = 15 * time.Millisecond
	maxHedgeAfter = 500 * time.Millisecond
)

// reading is one read, put to one replica after another until any answers.
type reading struct {
	client   *Client
	call     call.Call
	request  *pb.Message
	done     func(*pb.Reading, error)
	patience patience
	hedge    time.Duration
	// left lists the nodes not yet asked in this round.
	left []string
	// unable lists the nodes that can never serve the read, and why is the last one's reason.
	unable []string
	why    error
	// silence is the error if no answer comes in time.
	silence error
}

// Read has a replica at the place's position or later serve read.
func (c *Client) Read(place Place, read *pb.Read, done func(*pb.Reading, error)) {
	if place.Answers(read) {
		done(place.Early.Reading, nil)
		return
	}
	r := &reading{
		client: c, done: done, patience: patience{deadline: c.now().Add(readTimeout)},
		hedge: c.slowAfter(hedgeAfter), left: place.Nodes, silence: errNoMajority,
		request: c.message(pb.Role_REPLICA, place.Repo, &pb.Message_Read{Read: &pb.Read{Min: place.Position, What: read.What}}),
	}
	r.call.Answer, r.call.Late, r.call.Among = r.heard, r.late, place.Nodes
	r.request.Id = c.calls.Open(&r.call, r.hedge)
	r.next()
}

func (r *reading) late() {
	if group := r.client.cluster.Group(r.request.Repo); group != r.request.Group { // The groups have been doubled.
		r.request = r.request.CloneVT()
		r.request.Group = group
	}
	r.client.noteWait(r.request.Group, &r.call)
	r.next()
}

func (r *reading) next() {
	if err := r.client.exhausted(&r.patience, r.request.Group, r.client.now(), r.silence); err != nil {
		r.end(nil, err)
		return
	}
	if len(r.left) == 0 {
		config := r.client.cluster.Config(r.request.Group)
		r.left = protocol.Candidates(config, r.client.env)
		r.client.nearFirst(config, r.left)
	}
	for asked := false; !asked && len(r.left) > 0; r.left = r.left[1:] {
		asked = r.client.env.UpFor(r.left[0]) > 0
		if asked {
			r.call.Node = r.left[0]
			r.client.env.Send(r.call.Node, r.request)
		}
	}
	r.client.calls.Wait(&r.call, r.hedge)
	r.hedge = min(2*r.hedge, r.client.slowAfter(maxHedgeAfter))
}

func (r *reading) heard(from protocol.Peer, m *pb.Message) {
	switch m.GetRefusal().GetWhy() {
	case pb.Why_BUSY:
		r.silence = errBacklog
	case pb.Why_TRIMMED:
		r.unable, r.why = append(r.unable, from.Node), ErrTrimmed
	case pb.Why_UNSUPPORTED:
		r.unable, r.why = append(r.unable, from.Node), ErrUnsupported
	}
	mayHaveIt := func(node string) bool { return r.client.env.UpFor(node) > 0 && !slices.Contains(r.unable, node) }
	switch {
	case m.GetReading() != nil && protocol.Believes(r.client.cluster.Config(r.request.Group), from, m.Epoch):
		r.end(m.GetReading(), nil)
	case r.why != nil && !slices.ContainsFunc(protocol.NodesOf(r.client.cluster.Config(r.request.Group)), mayHaveIt):
		r.end(nil, r.why)
	case len(r.left) > 0:
		r.next()
	}
}

func (r *reading) end(answer *pb.Reading, err error) {
	r.client.calls.Close(&r.call)
	r.done(answer, err)
}
