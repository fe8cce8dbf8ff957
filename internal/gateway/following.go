package gateway

import (
	"context"
	"errors"
	"io"

	"quorate/internal/base/admission"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/offloop"
	"quorate/internal/protocol/pb"
)

// Client is what a follower's primary needs to judge a session for itself.
type Client struct {
	// Name is the repository as the client wrote it.
	Name string
	// Either Authorization or SSHKey is set, unless the client is anonymous.
	Authorization string
	SSHKey        []byte
}

// Identified is the Conn of a transport that has clients.
type Identified interface{ Client() Client }

// AwaitCopy waits for a follower's copy of a repository to be whole.
type AwaitCopy func(ctx context.Context, repo string) error

// Ends reports whether a read has failed with ErrCopying, and is now worth repeating.
func (await AwaitCopy) Ends(ctx context.Context, repo string, failure error) bool {
	return errors.Is(failure, ErrCopying) && await != nil && offloop.Do(func() error { return await(ctx, repo) }) == nil
}

// AcceptCopy returns nil if a follower's copy may be served in place of a failure to reach the primary, and tells the client so.
func (r *Repos) AcceptCopy(s *Session, failure error) error {
	if !s.mayReadStale(failure) {
		return failure
	}
	state, place, err := router.Current(s.Ctx, r.Cluster, s.Repo)
	if errors.Is(err, router.ErrNoQuorum) {
		var reading *pb.Reading
		place, reading, err = locateAndRead(s, router.StaleReads{Cluster: r.Cluster}, &pb.Read{})
		state = reading.GetState()
	}
	if err != nil {
		return failure
	}
	return s.acceptStale(r.ConfigOf(s.Repo), place, state, nil, failure)
}

// Charged is a writer to memory, which a session pays for.
type Charged struct {
	To     io.Writer
	Memory *admission.Reservation
}

func (c Charged) Write(p []byte) (int, error) {
	if err := c.Memory.Take(int64(len(p))); err != nil {
		return 0, err
	}
	return c.To.Write(p)
}

// OneEntryOf returns the first of some updates that are within the limits of a push, and whether there are more.
func OneEntryOf(limits *config.Limits, updates []*pb.Update) (first []*pb.Update, more bool) {
	var names int64
	for i, u := range updates {
		if names += int64(len(u.Ref)); i > 0 && (i == limits.MaxUpdates || names > int64(limits.MaxUpdateBytes)) {
			return updates[:i], true
		}
	}
	return updates, false
}
