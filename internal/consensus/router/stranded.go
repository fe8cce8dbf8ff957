package router

import (
	"quorate/internal/base/memory"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A push waits for seconds before it gives up on a quorum, and holds its memory meanwhile. In a wide outage
// such pushes would leave none for sound repositories, so together they get one part in strandedShare.
const strandedShare = 4

// isUnwell reports whether most of a group's members are down, or have disks that are full or lastingly slow.
func (c *Client) isUnwell(group uint32) bool {
	return !protocol.HasMajority(c.cluster.Config(group), func(m *pb.Member) bool {
		health := c.env.Health(m.Node)
		return health != protocol.Down && health != protocol.SlowDisk && !c.unwritable[m.Node]
	})
}

// strandedRefusal returns why a new push may not wait for its group, or nil.
func (c *Client) strandedRefusal(group uint32) error {
	if c.strandedBytes == 0 || c.strandedBytes < int(memory.Requests.Bytes()/strandedShare) || !c.isUnwell(group) {
		return nil
	}
	return c.timedOut(group, errNoMajority)
}

// noteLate is called while a push has had no answer in the usual time.
func (p *pendingPush) noteLate() { p.strand(p.client.isUnwell(p.group.id)) }

func (p *pendingPush) strand(is bool) {
	p.client.strandedBytes -= p.strandedBytes
	if p.strandedBytes = 0; is {
		p.strandedBytes = len(p.pack) + p.push.SizeVT()
	}
	p.client.strandedBytes += p.strandedBytes
}
