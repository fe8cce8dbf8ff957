package types

// An operator's choices for a repository's unsettled pushes.
const (
	Apply   = "apply"
	Discard = "discard"
)
