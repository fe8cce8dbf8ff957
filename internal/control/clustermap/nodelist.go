package clustermap

import (
	"context"
	"encoding/json"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/auth"
)

// A gateway that is cut off counts the nodes that confirm its tables by the list that it had then, and nobody on its side need know of a
// later one. So each gateway keeps its list in its answer to the roll call, and a change of the tables must outvote that list too.

// nodeList has the names of the nodes that have not been removed.
type nodeList []string

func (v *View) nodeList() (names nodeList) {
	for _, n := range v.Nodes() {
		names = append(names, n.Info.Name)
	}
	return names
}

// lastingNodes returns the list that a gateway would have after a crash, or its present one if it would then have to ask control.
func (c *Client) lastingNodes() nodeList {
	if c.options.Process.Role != string(auth.Gateway) {
		return nil
	}
	if saved := c.saved.Load(); saved != nil && saved.Cluster() != nil {
		return saved.nodeList()
	}
	return c.View().nodeList()
}

// gatewaysNodes returns the list of each gateway that has given one. Earlier versions give none.
func (c *Client) gatewaysNodes(ctx context.Context) (lists []nodeList, _ error) {
	found, _, err := c.link.Get(ctx, etcd.OpGet(ProcessKeys, etcd.WithPrefix()))
	if err != nil {
		return nil, err
	}
	for _, kv := range found[0].Kvs {
		var answer rollCallAnswer
		if err := json.Unmarshal(kv.Value, &answer); err != nil {
			return nil, err
		}
		if len(answer.Nodes) > 0 && !slices.ContainsFunc(lists, func(l nodeList) bool { return slices.Equal(l, answer.Nodes) }) {
			lists = append(lists, answer.Nodes)
		}
	}
	return lists, nil
}

// outvoted reports whether the nodes that lack a change are too few to confirm a copy, by an old list, the present one or any between them.
// The worst of those has the nodes that are in both, and of the others only the ones that lack the change.
func outvoted(old, present nodeList, told map[string]bool) bool {
	lists := map[string]int{}
	for _, name := range slices.Concat(old, present) {
		lists[name]++
	}
	var size, lacking int
	for name, in := range lists {
		if !told[name] {
			lacking++
		}
		if !told[name] || in == 2 {
			size++
		}
	}
	return lacking < confirmingNodes(size)
}
