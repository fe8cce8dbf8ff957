// Package witness notices a disk that has gone back in time (rule 16 of
// docs/protocol.md). Every message carries its sender's watermark, each node
// remembers the highest that it has heard, and a node that starts asks.
package witness

import (
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	// absentFor is how long a starting node waits for peers that do not answer.
	absentFor = 600 * time.Millisecond
	askGap    = 100 * time.Millisecond
)

// Finding is the result of comparing a disk with what others remember of it.
type Finding int

const (
	// Unheard means that no peer answered.
	Unheard Finding = iota
	// Sound means that no peer which answered has heard of a later watermark.
	Sound
	// Old means that the disk has lost something that it once held durably.
	Old
)

// Witness remembers other nodes' marks. Call it only from its Env's events.
type Witness struct {
	env   protocol.Env
	calls *call.Table
	heard map[protocol.Peer]*pb.Watermark
}

// New returns a witness that has heard nothing.
func New(env protocol.Env) *Witness {
	return &Witness{env: env, calls: call.NewTable(env), heard: map[protocol.Peer]*pb.Watermark{}}
}

// Keeps reports whether a disk may keep its id, and so its place in its groups.
// Recorded and dead are control's record of the node, as far as it is known.
func Keeps(own, recorded *pb.Watermark, dead []uint64, peers Finding) bool {
	return own.GetDisk() != 0 && peers != Old && !older(own, recorded) && !slices.Contains(dead, own.Disk)
}

// older reports whether the disk at own has lost something that it had at seen.
func older(own, seen *pb.Watermark) bool {
	return own.GetDisk() == seen.GetDisk() && (own.GetStarts() < seen.GetStarts() || own.GetWrites() < seen.GetWrites())
}

// Heard takes note of a node's watermark.
func (w *Witness) Heard(node string, watermark *pb.Watermark) {
	disk := protocol.Peer{Node: node, Disk: watermark.GetDisk()}
	highest := w.heard[disk]
	if highest == nil {
		highest = &pb.Watermark{Disk: disk.Disk}
		w.heard[disk] = highest
	}
	highest.Starts, highest.Writes = max(highest.Starts, watermark.GetStarts()), max(highest.Writes, watermark.GetWrites())
}

// Receive handles a message addressed to the witness. A node answers these
// even while it is examining its own disk, or all could wait for each other.
func (w *Witness) Receive(from protocol.Peer, m *pb.Message) {
	if !protocol.IsSupported(m) {
		w.env.Send(from.Node, protocol.Unsupported(m))
		return
	}
	recall := m.GetRecall()
	if recall == nil {
		w.calls.Deliver(from, m)
		return
	}
	watermark := &pb.Watermark{Disk: recall.Disk}
	if highest := w.heard[protocol.Peer{Node: from.Node, Disk: recall.Disk}]; highest != nil {
		watermark = highest.CloneVT()
	}
	w.env.Send(from.Node, protocol.AnswerTo(m, &pb.Message_Watermark{Watermark: watermark}))
}

// Examine compares own, the watermark that the disk had when the node started,
// with what peers have heard. It waits briefly for absent ones.
func (w *Witness) Examine(own *pb.Watermark, peers []string, done func(Finding)) {
	deadline := w.env.Now().Add(absentFor)
	answered := map[string]bool{}
	finding := Unheard
	c := &call.Call{}
	end := func() {
		w.calls.Close(c)
		done(finding)
	}
	c.Answer = func(from protocol.Peer, m *pb.Message) {
		if answered[from.Node], finding = true, Sound; older(own, m.GetWatermark()) {
			finding = Old
		}
		if finding == Old || len(answered) == len(peers) {
			end()
		}
	}
	c.Late = func() {
		if len(peers) == 0 || !w.env.Now().Before(deadline) {
			end()
			return
		}
		for _, peer := range peers {
			if !answered[peer] {
				w.env.Send(peer, &pb.Message{
					Id: c.ID(), To: pb.Role_WITNESS, From: pb.Role_WITNESS,
					Body: &pb.Message_Recall{Recall: &pb.Recall{Disk: own.Disk}},
				})
			}
		}
		w.calls.Wait(c, askGap)
	}
	w.calls.Open(c, askGap)
	c.Late()
}
