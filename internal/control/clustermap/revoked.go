package clustermap

import (
	"context"
	"slices"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is rule 27. A gateway that was paused or cut off may deliver a write long after it checked the client's rights. So the
// replicas check the write's credential too, and a change of rights returns only once every group has too few that lack it to make a majority.

// The tables of auth.Tables, beside RevokedTable.
const (
	KeysTable    = "keys"
	SSHKeysTable = "ssh"
)

func holdsRights(table string) bool {
	return table == RevokedTable || table == KeysTable || table == SSHKeysTable
}

// IsRevoked reports whether this process has a row that ends a credential. For an SSH key that is any change which its gateway had not seen.
func (c *Client) IsRevoked(credential *pb.Credential) bool {
	view := c.View()
	revoked := func(name string) bool {
		return view.Row(revokedRows+name) != nil || auth.IsUnder(view.values.floor, name)
	}
	retired := func(id string) bool { return view.TableRow(KeysTable, auth.RetirementOf(id)) != nil }
	changes := uint32(0)
	if credential.SshKey != "" {
		for range view.Under(valueRows + SSHKeysTable + "/" + credential.SshKey) {
			changes++
		}
	}
	return changes > credential.SshKeyChanges || slices.ContainsFunc(credential.Names, revoked) || slices.ContainsFunc(credential.SigningKeys, retired)
}

// MayBeRevoked is IsRevoked for a gateway. One whose copy is no longer confirmed, as after a pause, must check the rights again first.
func (c *Client) MayBeRevoked(credential *pb.Credential) bool {
	return !c.confirmed.within(tablesLease) || c.IsRevoked(credential)
}

// tellGroups returns once a majority of each group has this gateway's rows. It does without a group whose majority is down, or
// silent for tablesLease. That one votes on nothing now, and an operator must be able to revoke a token during its outage.
func (r *Relay) tellGroups(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tablesLease)
	defer cancel()
	view, answers := r.Client.View(), make(chan string)
	for _, disk := range view.Disks() {
		go r.keepTelling(ctx, disk.Node, answers)
	}
	told, recheck := map[string]bool{}, time.NewTicker(relayGrace)
	defer recheck.Stop()
	isTold, isUp := func(m *pb.Member) bool { return told[m.Node] }, func(m *pb.Member) bool { return told[m.Node] || r.Up(m.Node) }
	for _, config := range view.Configs() {
		for config != nil && !protocol.HasMajority(config, isTold) && protocol.HasMajority(config, isUp) {
			select {
			case node := <-answers:
				told[node] = true
			case <-recheck.C:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (r *Relay) keepTelling(ctx context.Context, node string, told chan<- string) {
	for err := ctx.Err(); err == nil; err = wake.After(ctx, relayGrace) {
		if r.exchange(ctx, node).hasOurs {
			select {
			case told <- node:
			case <-ctx.Done():
			}
			return
		}
	}
}
