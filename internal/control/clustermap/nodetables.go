package clustermap

import (
	"context"
	"os"
	"slices"
	"strconv"
	"time"

	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// These rows go with the tables between a gateway and a node, and are never stored.
const (
	// clockRow's version is the node's time in milliseconds.
	clockRow = "clock"
	// unsureRow is in the answer of a node that does not count towards confirming a copy.
	unsureRow = "unsure"
	// waitsRow is in the answer of a node that waits after a restart. A row under absentRows names one that it has declared absent.
	waitsRow, absentRows = "waits", "absent/"
	// unsavedRow is in the answer of a node that would lose rows in a crash.
	unsavedRow = "unsaved"
	// leaseRow is in a question whose answer may begin a lease. In an answer, its version is how many milliseconds the last such lease has left.
	leaseRow = "lease"
)

// completionSuffix names the file, beside the saved map, that has a node's tables count after a restart though it holds no group.
const completionSuffix = ".complete"

// Voter is a node as it answers about its tables. Rule 20 covers those as it does pushes.
type Voter struct {
	protocol.Peer
	// Waits says that its machine may have been put back: it has restarted, and some of its groups have yet to answer.
	Waits bool
	// Trusted reports whether an operator's word ends its waits.
	Trusted func() bool
	// Renewed says that its disk has got a new id since it last read a verified control, so it has lost what it held.
	Renewed bool
	// Met reports whether it has heard from a member, on the disk that the group names, since this start.
	Met func(*pb.Member) bool
	// Absent lists those that it would not wait for, and that would not wait for it.
	Absent []protocol.Peer
}

// Tables takes in the rows that a gateway offers, if any. It returns the rows above and, unless
// the gateway's digest shows that it has the same, the cluster's row and this process's rows in the buckets that differ.
func (c *Client) Tables(self Voter, theirs uint64, offered []byte) []byte {
	var theirSums *Row
	if view, err := parseSnapshot(offered); err == nil {
		theirSums = view.Row(sumsRow)
		if view.Row(leaseRow) != nil {
			c.granted.Store(new(time.Now()))
		}
		if rows := view.valuesUnlike(nil); len(rows) > 0 { // A question alone does not wait for the disk.
			c.publish(rows...)
		}
	}
	// In this order: a lease that is not reported was granted on a view that is no older than this one.
	waits, complete, view, granted := self.Waits || c.UnreadVoters(self) != nil, c.complete.Load(), c.View(), *c.granted.Load()
	answer := []*Row{
		{Key: clockRow, Version: uint64(time.Now().UnixMilli())},
		{Key: leaseRow, Version: uint64(max(0, (tablesLease-time.Since(granted)).Milliseconds()+1))},
	}
	if !complete && !view.holdsGroup(self.Peer) && (c.completedOn == 0 || c.completedOn != self.Disk) {
		answer = append(answer, &Row{Key: unsureRow})
	}
	if waits && !self.Trusted() {
		answer = append(answer, &Row{Key: waitsRow})
	}
	for _, absent := range self.Absent {
		answer = append(answer, &Row{Key: absentRows + absent.Node})
	}
	if !c.hasSaved() {
		answer = append(answer, &Row{Key: unsavedRow})
	}
	if view.values.digest != theirs {
		answer = append(append(answer, &Row{Key: ClusterRow}, view.sumsOfValues()), view.valuesUnlike(theirSums)...)
	}
	return frame(answer)
}

// hasSaved reports whether a node's file has its view. If the last save failed, it tries again.
func (c *Client) hasSaved() bool {
	if c.saveFailed.Load() && c.publishing.TryLock() {
		defer c.publishing.Unlock()
		c.save(c.View(), c.View().all())
	}
	return !c.saveFailed.Load()
}

// holdsGroup reports whether a disk has finished joining any group. A control that has lost data cannot bring that about without the group's members.
func (v *View) holdsGroup(disk protocol.Peer) bool {
	return slices.ContainsFunc(v.Configs(), func(c *pb.Config) bool { return slices.ContainsFunc(c.GetMembers(), disk.Is) })
}

// CompleteTables returns once a node's tables count, whether or not it goes on holding a group, or when ctx ends.
// Until then it may have been emptied, and have them only from a control that has lost data.
func (c *Client) CompleteTables(ctx context.Context, self protocol.Peer) {
	if c.compareUnless(ctx, func(v *View) bool { return v.holdsGroup(self) }) != nil {
		return
	}
	if c.options.File != "" && c.completedOn != self.Disk && c.hasSaved() {
		if err := writeFile(c.options.File+completionSuffix, os.O_CREATE|os.O_TRUNC, strconv.AppendUint(nil, self.Disk, 10)); err != nil {
			c.log.Warn("cannot note that the saved rights are complete, so they may not count after a restart", "error", err)
		}
	}
	c.complete.Store(true)
}

// readCompletion returns the disk that CompleteTables noted, or zero. The note speaks only of the saved map, and goes with it.
func (c *Client) readCompletion(saved *View) uint64 {
	if c.options.File == "" {
		return 0
	}
	path := c.options.File + completionSuffix
	if saved.len() == 0 {
		_ = os.Remove(path) // A folder that refuses this takes no new map either.
		return 0
	}
	data, _ := os.ReadFile(path)
	disk, err := strconv.ParseUint(string(data), 10, 64)
	if err != nil {
		return 0
	}
	return disk
}
