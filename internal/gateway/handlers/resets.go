package handlers

import (
	"strconv"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// describeResets tells a backup where a repository's history may be broken.
func describeResets(d *types.Description, config *pb.Config, state *pb.State) error {
	if protocol.OwesReset(config, state.Position, state.Reopening) { // The backup would take a lost state for one of the new lineage.
		return router.ErrReopened
	}
	d.PositionOffset = d.Position - uint64(protocol.PositionIn(config.GetLineage(), state.Position))
	d.Handovers = config.GetReopening().GetHandovers()
	for _, ms := range config.GetReopening().GetTimesMs() {
		d.Reopened = append(d.Reopened, time.UnixMilli(ms).UTC())
	}
	for _, a := range protocol.PastOf(state).Recent() {
		d.Timelines = append(d.Timelines, types.Timeline{ID: strconv.FormatUint(a.Timeline, 16), Through: a.Position})
	}
	timelines := protocol.TimelinesOf(state)
	for _, t := range timelines[1:] {
		if !t.Reopened || !timelines.Reach(1) { // A full list says that earlier jumps are forgotten.
			d.RaisedAfter = append(d.RaisedAfter, uint64(timelines.Shown(t.First-1)))
		}
	}
	return nil
}
