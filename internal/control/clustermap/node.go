package clustermap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/consensus/witness"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// What Report may say. Any other error is worth a retry.
var (
	// ErrDiskDead says that the node must examine its disk again.
	ErrDiskDead = errors.New("this disk was declared lost, or is older than control's record of it")
	// ErrRemoved says that the node must not run.
	ErrRemoved = errors.New("this node was removed from the cluster; `quorate nodes undrain` takes it back")
	// ErrUnfit says that the node must not run as it is.
	ErrUnfit = errors.New("this node cannot join the cluster")
)

// maxFormer bounds the disks that a node's row keeps for their return. Those that are still members stay even beyond it.
const maxFormer = 8

// Record returns what the view knows of a node's disks, which lacks the present one's
// counts. It is the next best thing to Recorded when control is down.
func (v *View) Record(node string) witness.Record { return v.recordOf(v.Node(node), nil) }

// GivesUp reports whether no restart need wait for a disk. A node that restarts asks for each of its groups,
// and a record can take a walk over all groups, so a view makes each only once.
func (v *View) GivesUp(disk protocol.Peer) bool {
	if v.Node(disk.Node) == nil {
		return false
	}
	record, found := v.records.Load(disk.Node)
	if !found {
		record = v.Record(disk.Node)
		v.records.Store(disk.Node, record)
	}
	return record.(witness.Record).GivesUp(disk.Disk)
}

func (v *View) recordOf(node *Node, report *Report) witness.Record {
	r := witness.Record{Replaced: node.GetDead(), Reopened: node.GetLost() || v.Reopenings() > 0, Doublings: v.doublings}
	if !node.GetLost() {
		r.Reopenings = v.Reopenings()
	}
	for _, former := range v.Returnable(node) {
		r.Usable = append(r.Usable, former.Watermark)
		if former.Failed {
			r.Failed = append(r.Failed, former.Watermark.Disk)
		}
	}
	if present := presentWatermark(node, report); present != nil {
		r.Usable = append(r.Usable, present)
	}
	return r
}

// Returnable returns those of a node's former disks that would be members again if they came back intact.
func (v *View) Returnable(node *Node) []*FormerDisk {
	if len(node.GetFormer()) == 0 {
		return nil
	}
	reopened := v.Reopened()
	return slices.DeleteFunc(slices.Clone(node.Former), func(f *FormerDisk) bool {
		return !witness.MayReturn(protocol.Peer{Node: node.Info.Name, Disk: f.Watermark.Disk}, f.Reopenings, reopened)
	})
}

// isMember reports whether a disk is an old or a new member of any group.
func (v *View) isMember(disk protocol.Peer) bool {
	return slices.ContainsFunc(v.Configs(), func(c *pb.Config) bool { return protocol.HasMember(c, disk) })
}

// presentWatermark returns nil if the node has no disk.
func presentWatermark(node *Node, report *Report) *pb.Watermark {
	switch disk := node.GetDisk(); disk {
	case 0:
		return nil
	case report.GetWatermark().GetDisk():
		return report.Watermark
	default:
		return &pb.Watermark{Disk: disk}
	}
}

// stored is what etcd holds for one node.
type stored struct {
	row            *Row
	report         *Report
	reportRevision int64
	synced         *Loaded
}

func (c *Client) readNode(ctx context.Context, name string) (stored, error) {
	// Until the comparison is done, control's record may be one that it has since forgotten replacing.
	at, err := c.sync(ctx)
	if err != nil {
		return stored{}, err
	}
	asked := time.Now()
	found, header, err := c.link.read(ctx, etcd.OpGet(RowKeys+NodeRows+name), etcd.OpGet(ReportKeys+name), etcd.OpGet(TermKey))
	if err != nil {
		return stored{}, err
	}
	if own := c.reporter.Load(); own != nil && at.continuesIn(found[2], header.Revision) {
		c.checkedByReport.at.Store(&asked)
	}
	s := stored{report: new(Report), synced: at}
	s.row, err = parseRow(found[0])
	if err != nil {
		return s, err
	}
	if s.row.GetVersion() < c.View().Row(NodeRows+name).GetVersion() {
		return s, fmt.Errorf("%w: it is behind this node's saved map", ErrUnavailable)
	}
	var report []byte
	report, s.reportRevision = First(found[1])
	return s, s.report.UnmarshalVT(report)
}

// ParseReports returns the reports among keys that were read, by node.
func ParseReports(found Entries) (map[string]*Report, error) {
	reports := make(map[string]*Report, len(found.Kvs))
	for _, kv := range found.Kvs {
		report := new(Report)
		if err := report.UnmarshalVT(kv.Value); err != nil {
			return nil, fmt.Errorf("reading %q: %w", kv.Key, err)
		}
		reports[string(kv.Key[len(ReportKeys):])] = report
	}
	return reports, nil
}

// ReportsOf returns the last reports of some nodes.
func (c *Client) ReportsOf(ctx context.Context, nodes []string) (map[string]*Report, error) {
	reports := map[string]*Report{}
	for _, node := range nodes {
		s, err := c.readNode(ctx, node)
		if err != nil {
			return reports, err
		}
		reports[node] = s.report
	}
	return reports, nil
}

// Recorded returns control's record of a node, or ErrRemoved. It fails at once if control's processes are down.
func (c *Client) Recorded(ctx context.Context, node string) (witness.Record, error) {
	s, err := c.readNode(ctx, node)
	if err == nil && s.row.GetNode().GetState() == State_REMOVED {
		err = ErrRemoved
	}
	return c.View().recordOf(s.row.GetNode(), s.report), err
}

// Report tells control that a node is alive and how far its disk has come. A
// node calls it at its start, every few seconds, and as it stops. The first
// report adds the node. Another disk id takes the place of the present one.
func (c *Client) Report(ctx context.Context, info *Info, watermark *pb.Watermark, usage *Usage) error {
	return c.report(ctx, info, watermark, usage, true)
}

// ReportStop is the last Report of a run. It announces no rest, so that the node's silence counts at once.
func (c *Client) ReportStop(ctx context.Context, info *Info, watermark *pb.Watermark, usage *Usage) error {
	return c.report(ctx, info, watermark, usage, false)
}

func (c *Client) report(ctx context.Context, info *Info, watermark *pb.Watermark, usage *Usage, mayRest bool) error {
	if err := c.admit(info); err != nil {
		return err
	}
	c.reporter.Store(&info.Name)
	c.rest.Store(nil)
	for {
		s, err := c.readNode(ctx, info.Name)
		if err != nil {
			return err
		}
		if watermark.GetDisk() == 0 {
			return fmt.Errorf("%w: it needs a disk id", ErrUnfit)
		}
		view := c.View()
		if old := s.row.GetNode(); slices.Contains(old.GetDead(), watermark.Disk) {
			// Whether a disk may return depends on every reopening.
			view, err = c.Fresh(ctx)
			if err != nil {
				return err
			}
		}
		node, report, err := s.next(view, info, watermark, usage)
		if err != nil {
			return err
		}
		if mayRest && !c.helpsToMove(info.Name) {
			report.RestSeconds = c.View().restAfter(s.report, report)
		}
		if written, err := c.writeReport(ctx, s, node, report); err != nil || written {
			return err
		}
	}
}

// writeReport writes nothing if the node's row or its report has changed since s was read.
func (c *Client) writeReport(ctx context.Context, s stored, node *Node, report *Report) (written bool, _ error) {
	key, reportKey := NodeRows+node.Info.Name, ReportKeys+node.Info.Name
	row, ops := s.row, []etcd.Op{etcd.OpPut(reportKey, encode(report))}
	if !node.EqualVT(row.GetNode()) {
		row = Revise(key, s.row)
		row.Node = node
		if c.View().Recovery().GetWaiting() {
			// The stored row may be an old one. A later removal or drain must outrank this, and the next report then amends that.
			row.Version = s.row.GetVersion() + 1
		}
		ops = append(ops, Put(row), TouchHead())
	}
	sent := time.Now()
	reply, err := c.link.Txn(ctx, append(Unchanged(reportKey, s.reportRevision), Holds(key, s.row)), ops...)
	if err != nil || !reply.Succeeded {
		return false, err
	}
	c.rest.Store(&rest{report, sent.Add(report.Rest()), s.synced, row})
	return true, nil
}

func (c *Client) admit(info *Info) error {
	switch {
	case info.GetName() == "" || info.Address == "":
		return fmt.Errorf("%w: it needs a name and an address", ErrUnfit)
	case !(info.Weight >= 0) || math.IsInf(info.Weight, 0):
		return fmt.Errorf("%w: its weight must be a positive number", ErrUnfit)
	case info.Level < c.Level():
		return fmt.Errorf("%w: it has level %d and the cluster is at %d; upgrade it", ErrUnfit, info.Level, c.Level())
	}
	return nil
}

// next applies rule 16 to a report.
func (s stored) next(view *View, info *Info, watermark *pb.Watermark, usage *Usage) (*Node, *Report, error) {
	old := s.row.GetNode()
	if old.GetState() == State_REMOVED {
		return nil, nil, ErrRemoved
	}
	node := cmp.Or(old.CloneVT(), &Node{})
	node.Info, node.Disk, node.Lost = info, watermark.Disk, false
	recorded := presentWatermark(old, s.report)
	if present := recorded; present.GetDisk() != watermark.Disk {
		recorded = view.recordOf(old, s.report).Of(watermark.Disk)
		if recorded == nil && slices.Contains(node.Dead, watermark.Disk) {
			return nil, nil, ErrDiskDead
		}
		node.Dead = slices.DeleteFunc(node.Dead, func(disk uint64) bool { return disk == watermark.Disk })
		node.Former = slices.DeleteFunc(view.Returnable(node), func(f *FormerDisk) bool { return f.Watermark.Disk == watermark.Disk })
		if present != nil {
			node.Dead = append(node.Dead, present.Disk)
			node.Former = append(node.Former, &FormerDisk{Watermark: present, Reopenings: s.report.GetUsage().GetReopenings(), Displaced: recorded != nil})
		}
		spare := slices.DeleteFunc(slices.Clone(node.Former), func(f *FormerDisk) bool {
			return view.isMember(protocol.Peer{Node: info.Name, Disk: f.Watermark.Disk})
		})
		forgotten := spare[:min(max(len(node.Former)-maxFormer, 0), len(spare))]
		node.Former = slices.DeleteFunc(node.Former, func(f *FormerDisk) bool { return slices.Contains(forgotten, f) })
	}
	for _, former := range node.Former {
		former.Failed = former.Failed || former.Watermark.Disk == usage.GetFailedDisk()
	}
	// Two reports of one run may cross, so there fewer writes prove nothing.
	if witness.Behind(watermark, recorded) && watermark.Starts != recorded.Starts {
		return nil, nil, ErrDiskDead
	}
	highest := &pb.Watermark{Disk: watermark.Disk, Starts: watermark.Starts, Writes: max(watermark.Writes, recorded.GetWrites())}
	return node, &Report{Watermark: highest, Usage: usage, Term: s.synced.Term}, nil
}

// confirmTerm repeats a node's last report, for which a new planner is waiting.
func (c *Client) confirmTerm(ctx context.Context) {
	if name := c.reporter.Load(); name != nil {
		s, err := c.readNode(ctx, *name)
		if err != nil || s.reportRevision == 0 || s.report.Term == s.synced.Term {
			return
		}
		s.report.Term = s.synced.Term
		key := ReportKeys + *name
		// If this fails, the next report does the same.
		_, _ = c.link.Txn(ctx, Unchanged(key, s.reportRevision), etcd.OpPut(key, encode(s.report)))
	}
}

// Moved says that these moving configurations have finished copying, and
// replaces each with its next stage. One that has been replaced meanwhile is
// left alone, and is no error. After an error, call it again. Batch them: a call
// costs a write to etcd.
func (c *Client) Moved(ctx context.Context, moving []*pb.Config) error {
	heard, err := c.reportedSinceSync(ctx, moving)
	if err != nil {
		return err
	}
	view := c.View()
	if view.Recovery().GetWaiting() {
		return fmt.Errorf("%w: it lost data, and is waiting to hear from every node", ErrUnavailable)
	}
	var before, after []*Row
	// etcd refuses a transaction that writes a key twice.
	moving = slices.SortedFunc(slices.Values(moving), func(a, b *pb.Config) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(b.Version, a.Version))
	})
	for _, config := range slices.CompactFunc(moving, func(a, b *pb.Config) bool { return a.Group == b.Group }) {
		// Had control abandoned the move and then forgotten so, one of these would have told it.
		if !protocol.IsMajority(config.Members, func(m *pb.Member) bool { return heard[m.Node] }) {
			err = fmt.Errorf("%w: it has not heard lately from most members of group %d", ErrUnavailable, config.Group)
		} else if protocol.IsMoving(config) {
			before = append(before, GroupRow(config))
			members, next := protocol.NextStage(config)
			after = append(after, GroupRow(view.Successor(config, members, next)))
		}
	}
	if n, failed := c.link.Swap(ctx, viewOf(before), after, view.AllowsSuccessors()...); failed != nil || n == len(after) {
		return cmp.Or(failed, err)
	}
	// Some were not written: either they had been replaced, or a recovery has begun.
	if reply, failed := c.link.Txn(ctx, view.AllowsSuccessors(), etcd.OpGet(HeadKey)); failed != nil || reply.Succeeded {
		return cmp.Or(failed, err)
	}
	return fmt.Errorf("%w: a recovery has begun or ended", ErrUnavailable)
}

// reportedSinceSync returns which of these groups' members have reported since this client last connected or reloaded.
func (c *Client) reportedSinceSync(ctx context.Context, configs []*pb.Config) (map[string]bool, error) {
	at, err := c.sync(ctx)
	if err != nil {
		return nil, err
	}
	heard := map[string]bool{}
	for _, config := range configs {
		for _, m := range config.Members {
			heard[m.Node] = false
		}
	}
	for nodes := range slices.Chunk(slices.Collect(maps.Keys(heard)), batchRows) {
		reads := make([]etcd.Op, len(nodes))
		for i, node := range nodes {
			reads[i] = etcd.OpGet(ReportKeys+node, etcd.WithKeysOnly())
		}
		found, _, err := c.link.Get(ctx, reads...)
		if err != nil {
			return nil, err
		}
		for i, node := range nodes {
			_, revision := First(found[i])
			heard[node] = revision > at.revision
		}
	}
	return heard, nil
}
