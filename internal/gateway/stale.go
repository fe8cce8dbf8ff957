package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// StaleReads is a reader's consent to a state that may lack acknowledged pushes, if there is no quorum.
type StaleReads struct {
	// Least is the earliest position that the reader takes.
	Least protocol.Position
	// Served is the position of the stale state that the session was last given, or zero.
	Served protocol.Position
}

// ParseStaleReads reads a reader's consent: "any", or the least position.
func ParseStaleReads(value string) (*StaleReads, error) {
	if value == "any" {
		return &StaleReads{}, nil
	}
	least, err := strconv.ParseUint(value, 10, 64)
	if err != nil {
		return nil, wire.Error(fmt.Sprintf(`stale reads are allowed from "any" or from a position, not from %q`, value))
	}
	return &StaleReads{Least: protocol.Position(least)}, nil
}

// ErrRightsInDoubt is the refusal of a gateway that may have missed a revocation.
var ErrRightsInDoubt = fmt.Errorf("%w: too few nodes answer, and control is silent or may have lost data, so this gateway %s. Start more nodes, or see `quorate status`",
	router.ErrNoQuorum, types.RightsInDoubt)

// CheckDoubt follows each check of a session's rights. Rights that may be out of date do only for a stale read, of a repository that allows those.
func (s *Session) CheckDoubt(access *auth.Access) error {
	s.inDoubt = access.InDoubt()
	if s.inDoubt && (s.Stale == nil || s.Transfer) {
		return ErrRightsInDoubt
	}
	return nil
}

// StaleWarning is for a person.
func StaleWarning(at protocol.Position) string {
	return fmt.Sprintf("warning: there is no quorum, so this is one replica's state at position %d, which may be stale\n", at)
}

// mayReadStale reports whether a session whose read has failed with err may try one replica alone. A backup never may.
func (s *Session) mayReadStale(err error) bool {
	return s.Stale != nil && !s.Transfer && errors.Is(err, router.ErrNoQuorum)
}

// acceptStale returns nil if state may be served in place of the failure noQuorum, and tells the client so.
// Known, unless nil, is the last state that a quorum has shown this gateway.
func (s *Session) acceptStale(config *pb.Config, place router.Place, state *pb.State, known *refs.View, noQuorum error) error {
	at := protocol.ShownIn(config, state)
	switch {
	case s.Route.Check(state) != nil:
		return ErrRenamed
	case !allowsStale(state):
		return fmt.Errorf("%w; the repository does not allow stale reads", noQuorum)
	case known != nil && known.IsAfter(place.At(state.Position)) && withdraws(known.State, state):
		return fmt.Errorf("%w; the latest state at hand is from before a change of what may be read", noQuorum)
	case at < s.Stale.Least:
		return fmt.Errorf("%w; the latest state at hand is at position %d, not yet at %d", noQuorum, at, s.Stale.Least)
	}
	staleReads.Inc()
	s.Stale.Served = at
	s.WarnStale(at)
	return nil
}

func allowsStale(state *pb.State) bool {
	return protocol.Exists(state) && !state.Meta.Settings.GetBlocked() && state.Meta.Settings.GetStaleReads()
}

// withdraws reports whether a later state may deny a stale reader something that an earlier one allows.
func withdraws(later, earlier *pb.State) bool {
	return !allowsStale(later) || later.Meta.StorageId != earlier.Meta.StorageId || later.Meta.PurgedMs != earlier.Meta.PurgedMs ||
		protocol.NameIn(later.Meta) != protocol.NameIn(earlier.Meta) ||
		!slices.Equal(later.Meta.Settings.HiddenFromFetch, earlier.Meta.Settings.HiddenFromFetch)
}

var staleReads = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_gateway_stale_reads_total", Help: "Reads that one replica served without a quorum.",
})
