package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/ssh"
)

// Rights is what a backup keeps of the tables. It has no signing key, so its holder can make no token.
type Rights struct {
	SSHKeys []SSHKey `json:"ssh_keys"`
	// RemovedSSHKeys are fingerprints. They tell a key that was removed from one that the cluster never had.
	RemovedSSHKeys []string `json:"removed_ssh_keys,omitempty"`
	// RemovedAt says when each of those was removed, in Unix milliseconds.
	RemovedAt map[string]int64 `json:"ssh_keys_removed_at,omitempty"`
	// Revoked has the ids of tokens and the names of certificates.
	Revoked []string `json:"revoked"`
	// RetiredKeys has the ids of signing keys.
	RetiredKeys []string `json:"retired_keys"`
}

// Rights returns the present ones, each list in order.
func (a *Access) Rights() Rights {
	r := Rights{SSHKeys: []SSHKey{}, Revoked: append([]string{}, a.tables.Revoked.Keys()...), RetiredKeys: []string{}}
	r.RemovedAt = a.tables.SSHKeys.DeletedAt()
	for _, fingerprint := range a.tables.SSHKeys.Keys() {
		if key, ok := a.tables.SSHKeys.Get(fingerprint); ok {
			r.SSHKeys = append(r.SSHKeys, key)
		} else {
			r.RemovedSSHKeys = append(r.RemovedSSHKeys, fingerprint)
		}
	}
	for _, id := range a.tables.Keys.Keys() {
		if key, _ := a.tables.Keys.Get(id); key.Retired {
			r.RetiredKeys = append(r.RetiredKeys, id)
		}
	}
	return r
}

// Restore adds a backup's revocations and retirements, removes the SSH keys that are older than their removal, and then adds those of its SSH keys that the cluster has never had.
func (a *Access) Restore(ctx context.Context, by *Token, saved Rights) error {
	revoked := map[string]Revocation{}
	for _, id := range saved.Revoked {
		revoked[id] = Revocation{}
	}
	ends := func(id string) bool { _, ok := revoked[id]; return ok }
	if ends(by.ID) || slices.ContainsFunc(by.ancestors, ends) || slices.Contains(saved.RetiredKeys, by.Key) {
		return fmt.Errorf("%w: the token in use was revoked, or its key retired, before the backup: "+
			"run quorate token rotate, and use the token that it prints", ErrConflict)
	}
	keys, err := restoredKeys(by, saved.SSHKeys)
	if err != nil {
		return err
	}
	err = errors.Join(a.tables.Revoked.AddNew(ctx, revoked), a.tables.SSHKeys.DeleteOlder(ctx, saved.RemovedAt))
	for _, id := range saved.RetiredKeys {
		row, _ := a.tables.Keys.Get(id)
		err = errors.Join(err, a.tables.Keys.Put(ctx, id, SigningKey{Created: row.Created, Retired: true}))
	}
	if err != nil {
		return err
	}
	return a.tables.SSHKeys.AddNew(ctx, keys)
}

// restoredKeys checks saved keys, and returns them by fingerprint. Their issuers are only the caller's word, so they follow the caller's.
func restoredKeys(by *Token, saved []SSHKey) (map[string]SSHKey, error) {
	keys, chain := map[string]SSHKey{}, by.chain()
	for _, row := range saved {
		key, err := ParsePublicKey(row.PublicKey)
		if err == nil {
			err = row.check()
		}
		if err != nil {
			return nil, fmt.Errorf("SSH key %.60q: %w", row.Fingerprint, err)
		}
		if len(row.Issuers) < len(chain) || !slices.Equal(row.Issuers[:len(chain)], chain) {
			row.Issuers = slices.Concat(chain, row.Issuers)
		}
		row.PublicKey, row.Fingerprint = authorizedKey(key), ssh.FingerprintSHA256(key)
		keys[row.Fingerprint] = row
	}
	return keys, nil
}
