package clustermap

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/base/wake"
	pb "quorate/internal/protocol/pb"
)

// spreadGap is how long a member that has yet to apply a write is given before it is asked again.
const spreadGap = 5 * time.Millisecond

// VoidsOf returns the count in a node's Void for a disk, or zero.
func VoidsOf(node *Node, disk uint64) uint64 {
	if i := slices.IndexFunc(node.GetVoids(), func(v *pb.Void) bool { return v.Disk == disk }); i >= 0 {
		return node.Voids[i].Count
	}
	return 0
}

func onlyVoidsDiffer(old, node *Node) bool {
	if old == nil || node == nil {
		return false
	}
	old = old.CloneVT()
	old.Voids = node.Voids
	return old.EqualVT(node)
}

// Void raises a node's counts (rule 20). It succeeds only once more than a majority of control's members have them.
func (c *Client) Void(ctx context.Context, node string, voids []*pb.Void) error {
	err := c.EditOwnRow(ctx, node, func(n *Node) {
		for _, void := range voids {
			if VoidsOf(n, void.Disk) < void.Count {
				n.Voids = append(slices.DeleteFunc(n.Voids, func(old *pb.Void) bool { return old.Disk == void.Disk }), void)
			}
		}
	})
	if err == nil && !c.hasSpread(ctx) {
		err = fmt.Errorf("%w: too few of its members answer", ErrUnavailable)
	}
	return err
}

// EditOwnRow is for a node that changes its row.
func (c *Client) EditOwnRow(ctx context.Context, node string, edit func(*Node)) error {
	// A zone's return may have hundreds of nodes do this at once, so each reads only its own row.
	ownRow := func(ctx context.Context) (*View, error) {
		s, err := c.readNode(ctx, node)
		if err != nil || s.row == nil {
			return new(View), err
		}
		c.publish(s.row)
		return viewOf([]*Row{s.row}), nil
	}
	return c.amend(ctx, ownRow, func(v *View) ([]*Row, error) { return v.EditNodes([]string{node}, edit) })
}

// hasSpread reports whether more than a majority of control's members have all that control had when it was called.
// None of that is then lost if one of them goes back in time.
func (c *Client) hasSpread(ctx context.Context) bool {
	_, revision, err := c.link.Get(ctx, etcd.OpGet(HeadKey, etcd.WithKeysOnly()))
	return err == nil && c.link.overMajority(ctx, func(ctx context.Context, conn *grpc.ClientConn) bool {
		for {
			reply, err := kv(conn).Get(ctx, HeadKey, etcd.WithSerializable(), etcd.WithKeysOnly())
			if err != nil || reply.Header.Revision >= revision || wake.After(ctx, spreadGap) != nil {
				return err == nil && reply.Header.Revision >= revision
			}
		}
	})
}

// overMajority reports whether more than a majority of control's members pass a test.
func (l *Link) overMajority(ctx context.Context, test func(context.Context, *grpc.ClientConn) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *etcdserverpb.MemberListResponse, len(l.endpoints))
	for _, endpoint := range l.endpoints {
		go func() { answers <- l.membersIf(ctx, endpoint, test) }()
	}
	passed, members := map[uint64]bool{}, 0
	for range l.endpoints {
		if answer := <-answers; answer != nil {
			passed[answer.Header.MemberId], members = true, max(members, len(answer.Members))
			if len(passed) > members/2+1 {
				return true
			}
		}
	}
	return false
}

// membersIf returns one member's own list of the members if it passes a test, or nil.
func (l *Link) membersIf(ctx context.Context, endpoint string, test func(context.Context, *grpc.ClientConn) bool) *etcdserverpb.MemberListResponse {
	conn, err := l.dial(endpoint)
	if err != nil {
		return nil
	}
	defer conn.Close()
	if !test(ctx, conn) {
		return nil
	}
	list, _ := etcdserverpb.NewClusterClient(conn).MemberList(ctx, &etcdserverpb.MemberListRequest{})
	return list
}
