package types

import "quorate/internal/control/report"

// NodesRequest names nodes to drain, undrain or remove.
type NodesRequest struct {
	Nodes []string `json:"nodes"`
}

// DrainList is the progress of every draining node.
type DrainList struct {
	Drains []report.Drain `json:"drains"`
}

// PinRequest keeps a repository's group on these machines. With none it lifts the pin.
type PinRequest struct {
	Repo     string   `json:"repo"`
	Machines []string `json:"machines"`
}

// ReopenRequest reopens the groups that have no majority without the lost nodes.
type ReopenRequest struct {
	Lost []string `json:"lost"`
	// Without AcceptLoss nothing changes.
	AcceptLoss bool `json:"accept_loss"`
}

// Snapshot is all that control holds.
type Snapshot struct {
	Data []byte `json:"data"`
}
