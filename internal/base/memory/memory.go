// Package memory holds the process's one memory budget. Every cache and queue
// takes its bound from a Share listed here, and the collector aims to stay inside the whole.
package memory

import (
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// MinBytes is the least budget on which a process works.
	MinBytes = 128 << 20
	// The default leaves the rest of a large machine to the kernel's cache of packs. A process that has the machine
	// to itself may also have all of its load. With 100,000 repositories, half of maxDefaultBytes left no room for garbage.
	maxDefaultBytes, maxSharerBytes = 4 << 30, 2 << 30
	// usualSharers is a control, a node and a gateway, which may share any machine unannounced.
	usualSharers = 3
)

// Share is a part of the budget, in thousandths.
type Share int64

// The shares of a node. Those of a role add up to no more than 900. They are never all full at once,
// which leaves room for jobs, garbage and stacks.
const (
	// Database is Pebble's cache of blocks, and Memtables its writes that are not yet in tables.
	Database  Share = 100
	Memtables Share = 60
	// Repositories is the state, references and open packs of the repositories in use.
	Repositories Share = 100
	// Resting is for what the replica keeps of idle repositories, and again for what the coordinator keeps.
	Resting Share = 20
	// Objects is inflated objects.
	Objects Share = 100
	// Ancestry is the first-parent history of busy branches.
	Ancestry Share = 20
	// Browsing is the commit graphs of the repositories that the API reads.
	Browsing Share = 40
	// Checkouts is the tables of the pools from which checkouts are made. Their entries are in files.
	Checkouts Share = 50
	// Coordinating is the pushes that wait at a coordinator, and Voting those that wait at a replica.
	Coordinating Share = 75
	Voting       Share = 75
	// OpenStreams is the streams that a node has open, most of which only wait.
	OpenStreams Share = 50
	// LogQueue is the writes that wait for the log.
	LogQueue Share = 30
	// FullDisk is what reads use in place of a full disk, and the tables of a large push's check in place of
	// a disk that could stall. It is not in the sum: a full node takes no pushes, and such checks are rare and short.
	FullDisk Share = 250
	// ShortReads is the large objects that fetches inflate outside a job. It is not in the sum, as each is held for milliseconds.
	ShortReads Share = 50
	// SlowClients is for jobs that go at a client's speed, once for pushers and once for readers. Like other jobs, they are not in the sum.
	SlowClients Share = 100
)

// The shares of a gateway.
const (
	// Requests is what requests in progress hold.
	Requests Share = 250
	// References is the references that listings and advertisements are made from.
	References Share = 300
	// Answers is the small packs that equal fetches share.
	Answers Share = 40
	// Buffers is the large buffers through which long answers go to clients.
	Buffers Share = 20
	// Racers is how each subject has fared in races for branches.
	Racers Share = 10
)

// The shares of both.
const (
	// SendQueues is the messages that wait for a peer.
	SendQueues Share = 30
	// Transfers is the windows and buffers of long answers, at the node that sends them and at the gateway that receives them.
	Transfers Share = 100
	// Events is the entries that are on their way to readers of the feed, and to webhooks.
	Events Share = 50
	// Table is for each small lookup table, such as verified tokens or repositories' coordinators. Four are allowed for.
	Table Share = 5
)

var budgetBytes atomic.Int64

// SetBudget sets the process's budget. It comes before anything takes a share.
func SetBudget(bytes int64) { budgetBytes.Store(bytes) }

// Budget returns the process's budget in bytes. Where none was set, as in tests
// and the simulator, it is the same on every machine.
func Budget() int64 {
	if bytes := budgetBytes.Load(); bytes > 0 {
		return bytes
	}
	return maxSharerBytes
}

// Bytes returns the size of the share.
func (s Share) Bytes() int64 { return Budget() / 1000 * int64(s) }

// DefaultBudget returns the budget for one of so many processes that share this machine or cgroup.
func DefaultBudget(sharers int) int64 {
	machine, _ := memlimit.FromSystem() // It fails only if there is no such limit, and then returns zero.
	return defaultBudget(machine, ContainerLimit(), sharers)
}

// ContainerLimit returns the limit in bytes of the process's cgroup, or zero if there is none.
func ContainerLimit() uint64 {
	bytes, _ := memlimit.FromCgroup() // It fails only if there is none.
	return bytes
}

// defaultBudget leaves a quarter for the kernel's cache of files.
func defaultBudget(machineBytes, cgroupBytes uint64, sharers int) int64 {
	bytes := uint64(maxDefaultBytes)
	if sharers > 1 {
		bytes = maxSharerBytes
	}
	if machineBytes > 0 {
		bytes = min(bytes, machineBytes/4*3/uint64(max(sharers, usualSharers)))
	}
	if cgroupBytes > 0 {
		bytes = min(bytes, cgroupBytes/4*3/uint64(max(sharers, 1)))
	}
	return max(int64(bytes), MinBytes)
}
