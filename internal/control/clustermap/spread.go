package clustermap

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/wake"
)

// spreadGap is how long a member that has yet to apply a write is given before it is asked again.
const spreadGap = 5 * time.Millisecond

// HasSpread reports whether more than a majority of control's members have all that control had when it was called.
// None of that is then lost if one of them goes back in time (rule 20).
func (c *Client) HasSpread(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, revision, err := c.link.Get(ctx, etcd.OpGet(HeadKey, etcd.WithKeysOnly()))
	if err != nil {
		return false
	}
	answers := make(chan *etcdserverpb.MemberListResponse, len(c.link.endpoints))
	for _, endpoint := range c.link.endpoints {
		go func() { answers <- c.link.membersAt(ctx, endpoint, revision) }()
	}
	holders, members := map[uint64]bool{}, 0
	for range c.link.endpoints {
		if answer := <-answers; answer != nil {
			holders[answer.Header.MemberId], members = true, max(members, len(answer.Members))
			if len(holders) > members/2+1 {
				return true
			}
		}
	}
	return false
}

// membersAt returns one member's own list of the members once it has applied a revision, or nil.
func (l *Link) membersAt(ctx context.Context, endpoint string, revision int64) *etcdserverpb.MemberListResponse {
	conn, err := l.dial(endpoint)
	if err != nil {
		return nil
	}
	defer conn.Close()
	for {
		reply, err := kv(conn).Get(ctx, HeadKey, etcd.WithSerializable(), etcd.WithKeysOnly())
		if err == nil && reply.Header.Revision >= revision {
			list, _ := etcdserverpb.NewClusterClient(conn).MemberList(ctx, &etcdserverpb.MemberListRequest{})
			return list
		}
		if err != nil || wake.After(ctx, spreadGap) != nil {
			return nil
		}
	}
}
