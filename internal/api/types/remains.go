package types

// Remains is what the nodes still have of a repository's pruned or purged objects.
type Remains struct {
	// Nodes has every replica, and any other node that has a copy or does not answer.
	Nodes []NodeRemains `json:"nodes"`
}

// NodeRemains is one node's part.
type NodeRemains struct {
	Node    string `json:"node"`
	Replica bool   `json:"replica"`
	// State is Erased, Erasing, Stale or Down.
	State string `json:"state"`
	// Objects are those asked about that it holds.
	Objects []string `json:"objects,omitempty"`
	// Quarantined names the folders, within its data folder, that have a copy which was set aside.
	Quarantined []string `json:"quarantined,omitempty"`
}

const (
	// Erased says that a node has carried out every prune and purge.
	Erased = "erased"
	// Erasing says that it is still at work on one.
	Erasing = "erasing"
)
