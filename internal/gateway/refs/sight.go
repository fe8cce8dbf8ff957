package refs

import "quorate/internal/protocol"

// Sight says which references a caller may be told of.
type Sight int

const (
	// ReadersSight leaves out tables, and the references that are hidden from readers.
	ReadersSight Sight = iota
	// AdminsSight leaves out only tables.
	AdminsSight
	// FullSight is for copying a repository, as a backup or a fork does.
	FullSight
)

// Seen returns the references of v that sight shows.
func (v *View) Seen(sight Sight) Selection {
	switch sight {
	case FullSight:
		return Everything
	case AdminsSight:
		return v.WithoutTables(Everything)
	}
	return v.WithoutTables(Everything.Without(v.State.GetMeta().GetSettings().GetHiddenFromFetch()))
}

// WithoutTables returns s less the tables of v. If there are none it returns s itself, as a listing compresses
// the chunk around each hole in its selection anew.
func (v *View) WithoutTables(s Selection) Selection {
	if !protocol.IsTable(v.first(protocol.TableRefs).Name) {
		return s
	}
	return s.Without([]string{protocol.TableRefs})
}
