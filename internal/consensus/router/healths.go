package router

import (
	"slices"

	"quorate/internal/protocol"
)

// healths is an Env that asks for the health and the disk of a group's first nodes only once. A probe needs each several times, and asking takes locks.
type healths struct {
	protocol.Env
	nodes []string
	known [5]protocol.Health
	disks [5]uint64
}

func (h *healths) measure(env protocol.Env, nodes []string) {
	h.Env, h.nodes = env, nodes[:min(len(nodes), len(h.known))]
	for i, node := range h.nodes {
		h.known[i], h.disks[i] = env.Health(node), env.Disk(node)
	}
}

func (h *healths) Health(node string) protocol.Health {
	if i := slices.Index(h.nodes, node); i >= 0 {
		return h.known[i]
	}
	return h.Env.Health(node)
}

func (h *healths) Disk(node string) uint64 {
	if i := slices.Index(h.nodes, node); i >= 0 {
		return h.disks[i]
	}
	return h.Env.Disk(node)
}
