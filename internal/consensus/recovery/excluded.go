package recovery

import (
	"maps"
	"slices"

	"quorate/internal/consensus/protocol/pb"
)

// exclusions is a copy of the absences for other loops to read. It never changes.
type exclusions struct {
	absent, onRecord, notedBy []string
	recordUnknown             bool
}

func (r *Recovery) updateExcluded() {
	if len(r.absent)+len(r.onRecord) == 0 && !r.recordUnknown {
		r.excluded.Store(nil)
		return
	}
	r.excluded.Store(&exclusions{
		absent: slices.Sorted(maps.Keys(r.absent)), onRecord: slices.Clone(r.onRecord), notedBy: slices.Clone(r.notedBy),
		recordUnknown: r.recordUnknown,
	})
}

// Excluded returns the nodes with which this one may not make a majority of a configuration alone. Any goroutine may call it.
func (r *Recovery) Excluded(config *pb.Config) []string {
	e := r.excluded.Load()
	if e == nil {
		return nil
	}
	others := r.others(config)
	return slices.DeleteFunc(slices.Clone(others), func(node string) bool {
		withdrawn := !slices.ContainsFunc(others, func(other string) bool { return other != node && !slices.Contains(e.notedBy, other) })
		onRecord := e.recordUnknown || slices.Contains(e.onRecord, node)
		return !slices.Contains(e.absent, node) && (!onRecord || withdrawn)
	})
}

// ExcludedAnywhere is Excluded for a configuration that this node does not know. It is not ok if any node might be.
func (r *Recovery) ExcludedAnywhere() (nodes []string, ok bool) {
	if e := r.excluded.Load(); e != nil {
		return slices.Concat(e.absent, e.onRecord), !e.recordUnknown
	}
	return nil, true
}
