package clustermap

import (
	"context"

	etcd "go.etcd.io/etcd/client/v3"
)

const boardKeys = "/quorate/board/"

// Post is a value on a board. Its revision changes whenever it is posted again.
type Post struct {
	Value    []byte
	Revision int64
}

// Board posts some values, and returns all that the board with a name then has. Unlike a table it is cached nowhere,
// so it suits what changes every second, and what may be lost along with control.
func (c *Client) Board(ctx context.Context, name string, posts map[string][]byte) (map[string]Post, error) {
	prefix := boardKeys + name + "/"
	var ops []etcd.Op
	for key, value := range posts {
		ops = append(ops, etcd.OpPut(prefix+key, string(value)))
	}
	reply, err := c.link.Txn(ctx, nil, append(ops, etcd.OpGet(prefix, etcd.WithPrefix()))...)
	if err != nil {
		return nil, err
	}
	posted := map[string]Post{}
	for _, kv := range reply.Responses[len(ops)].GetResponseRange().GetKvs() {
		posted[string(kv.Key[len(prefix):])] = Post{kv.Value, kv.ModRevision}
	}
	return posted, nil
}

// Post posts one value, and reads none.
func (c *Client) Post(ctx context.Context, board, key string, value []byte) error {
	_, err := c.link.Txn(ctx, nil, etcd.OpPut(boardKeys+board+"/"+key, string(value)))
	return err
}

// ReadPost returns one value, which is nil if it has not been posted.
func (c *Client) ReadPost(ctx context.Context, board, key string) ([]byte, error) {
	found, _, err := c.link.Get(ctx, etcd.OpGet(boardKeys+board+"/"+key))
	if err != nil {
		return nil, err
	}
	value, _ := First(found[0])
	return value, nil
}

// TakePost removes a board's oldest post and returns it, or nil if there is none or another has just taken it.
// If it fails the post may be gone all the same.
func (c *Client) TakePost(ctx context.Context, board string) ([]byte, error) {
	found, _, err := c.link.Get(ctx, etcd.OpGet(boardKeys+board+"/", etcd.WithFirstRev()...))
	if err != nil || len(found[0].Kvs) == 0 {
		return nil, err
	}
	post := found[0].Kvs[0]
	if reply, err := c.link.Txn(ctx, Unchanged(string(post.Key), post.ModRevision), etcd.OpDelete(string(post.Key))); err != nil || !reply.Succeeded {
		return nil, err
	}
	return post.Value, nil
}
