package auth

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
)

// Rights is what a backup keeps of the tables. It has no signing key, so its holder can make no token.
type Rights struct {
	KeyChanges []KeyChange `json:"ssh_key_changes,omitempty"`
	// SSHKeys and RemovedSSHKeys, which has fingerprints, are what the changes come to.
	SSHKeys        []SSHKey `json:"ssh_keys"`
	RemovedSSHKeys []string `json:"removed_ssh_keys,omitempty"`
	// RemovedAt has the removed keys of an earlier release's backup. Their times are not used.
	RemovedAt map[string]int64 `json:"ssh_keys_removed_at,omitempty"`
	// Revoked has the ids of tokens, the names of certificates, and the floor.
	Revoked []string `json:"revoked"`
	// RetiredKeys has the ids of signing keys.
	RetiredKeys []string `json:"retired_keys"`
}

// Rights returns the present ones.
func (a *Access) Rights() Rights {
	r := Rights{KeyChanges: a.keyChanges("")}
	for name := range a.tables.Revoked.Under("") {
		r.Revoked = append(r.Revoked, name)
	}
	for id, key := range a.tables.Keys.Under("") {
		if key.Retired {
			r.RetiredKeys = append(r.RetiredKeys, strings.TrimSuffix(id, retiredSuffix))
		}
	}
	return r.Union(Rights{})
}

// Union returns the rows of both, each list in order.
func (r Rights) Union(other Rights) Rights {
	more := r.Lacks(other)
	sorted := func(a, b []string) []string {
		return slices.Compact(append([]string{}, slices.Sorted(slices.Values(slices.Concat(a, b)))...))
	}
	all := Rights{
		KeyChanges: slices.Concat(r.KeyChanges, more.KeyChanges), SSHKeys: []SSHKey{},
		Revoked: sorted(r.Revoked, more.Revoked), RetiredKeys: sorted(r.RetiredKeys, more.RetiredKeys),
	}
	floor := floorAmong(all.Revoked)
	all.Revoked = slices.DeleteFunc(all.Revoked, func(key string) bool { return IsUnder(floor, key) })
	slices.SortFunc(all.KeyChanges, func(a, b KeyChange) int { return cmp.Compare(a.rowKey(), b.rowKey()) })
	last := unreplaced(all.KeyChanges)
	for _, fingerprint := range slices.Sorted(maps.Keys(last)) {
		if key := allowedByAll(last[fingerprint]); key != nil {
			all.SSHKeys = append(all.SSHKeys, *key)
		} else {
			all.RemovedSSHKeys = append(all.RemovedSSHKeys, fingerprint)
		}
	}
	return all
}

// Lacks returns the rows that other has and r has not. Removals of keys come first, and replaced changes last.
// So whoever adds only the first few gives no key more than the whole would.
func (r Rights) Lacks(other Rights) Rights {
	rows, keys := map[string]bool{}, map[string]bool{}
	for _, c := range r.KeyChanges {
		rows[c.rowKey()], keys[c.Fingerprint] = true, true
	}
	changes := slices.Clone(other.KeyChanges)
	if len(changes) == 0 { // An earlier release saved only each key's state. That may be of any age, so it counts only for a key that is new here.
		for _, key := range other.SSHKeys {
			if public, err := ParsePublicKey(key.PublicKey); err == nil {
				key.Fingerprint = ssh.FingerprintSHA256(public)
			}
			if !keys[key.Fingerprint] {
				changes = append(changes, firstChange(key.Fingerprint, &key))
			}
		}
		for fingerprint := range other.RemovedAt {
			changes = append(changes, firstChange(fingerprint, nil))
		}
	}
	last := unreplaced(changes)
	rank := func(c KeyChange) int {
		switch {
		case !slices.ContainsFunc(last[c.Fingerprint], func(l KeyChange) bool { return l.ID == c.ID }):
			return 2
		case c.SSHKey != nil:
			return 1
		}
		return 0
	}
	changes = slices.DeleteFunc(changes, func(c KeyChange) bool { return rows[c.rowKey()] })
	slices.SortStableFunc(changes, func(a, b KeyChange) int { return rank(a) - rank(b) })
	floor := floorAmong(r.Revoked, other.Revoked)
	revoked := slices.DeleteFunc(without(other.Revoked, r.Revoked), func(key string) bool { return IsUnder(floor, key) })
	return Rights{KeyChanges: changes, Revoked: revoked, RetiredKeys: without(other.RetiredKeys, r.RetiredKeys)}
}

func without(all, some []string) []string {
	some = slices.Sorted(slices.Values(some))
	return slices.DeleteFunc(slices.Clone(all), func(item string) bool {
		_, found := slices.BinarySearch(some, item)
		return found
	})
}

// Restore adds the saved rows. It returns once they and all earlier ones are in force at every gateway.
func (a *Access) Restore(ctx context.Context, by *Token, saved Rights) error {
	floor := floorAmong(saved.Revoked)
	ends := func(id string) bool { return slices.Contains(saved.Revoked, id) || IsUnder(floor, id) }
	retires := func(id string) bool { return slices.Contains(saved.RetiredKeys, id) }
	if ends(by.ID) || slices.ContainsFunc(by.ancestors, ends) || slices.ContainsFunc(by.keys(), retires) {
		return fmt.Errorf("%w: the token in use was revoked, or its key retired, before the backup: "+
			"run quorate token rotate, and use the token that it prints", ErrConflict)
	}
	rows := map[string]KeyChange{}
	for _, change := range (Rights{KeyChanges: a.keyChanges("")}).Lacks(saved).KeyChanges {
		restored, err := change.restoredBy(by)
		if err != nil {
			return fmt.Errorf("SSH key %.60q: %w", change.Fingerprint, err)
		}
		rows[restored.rowKey()] = restored
	}
	if len(saved.RetiredKeys) > 0 {
		if err := a.retire(ctx, saved.RetiredKeys...); err != nil {
			return err
		}
	}
	// The revocations go before the keys, so that no certificate works for a moment although it was revoked.
	if err := a.revoke(ctx, saved.Revoked...); err != nil || len(rows) == 0 {
		return err
	}
	return a.tables.SSHKeys.Add(ctx, rows)
}

// restoredBy checks a saved change. Its issuers are only the caller's word, so they follow the caller's.
func (c KeyChange) restoredBy(by *Token) (KeyChange, error) {
	if !randomID.MatchString(c.ID) || !fingerprint.MatchString(c.Fingerprint) {
		return c, fmt.Errorf("%w: a change needs the id and the fingerprint that it was saved with", ErrInvalid)
	}
	if c.SSHKey == nil {
		return c, nil
	}
	row, chain := *c.SSHKey, by.chain()
	key, err := ParsePublicKey(row.PublicKey)
	if err != nil {
		return c, err
	}
	if ssh.FingerprintSHA256(key) != c.Fingerprint {
		return c, fmt.Errorf("%w: public_key has another fingerprint", ErrInvalid)
	}
	if len(row.Issuers) < len(chain) || !slices.Equal(row.Issuers[:len(chain)], chain) {
		row.Issuers = slices.Concat(chain, row.Issuers)
	}
	row.PublicKey, row.Fingerprint, c.SSHKey = authorizedKey(key), c.Fingerprint, &row
	return c, row.check()
}
