package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
)

const (
	// accessName is the file of the cluster's own rights and webhooks. No repository's name has an @.
	accessName = "@cluster.json"
	// wholeCluster stands for a repository's name in a note about them.
	wholeCluster = "the cluster"
	// rightsPerRequest keeps a request of the largest SSH keys within the API's limit, and usually to one write in control.
	rightsPerRequest = 100
)

type accessFile struct {
	header
	types.Access
}

func (f folder) access() (saved accessFile, err error) {
	err = readJSON(f, accessName, &saved)
	return saved, err
}

// saveAccess adds the cluster's rights to the folder's, so several clusters may share one. A new cluster leaves its predecessor's webhooks.
// It returns the cluster's, and writes nothing if they are the known ones.
func (s *saver) saveAccess(ctx context.Context, known *types.Access) (*types.Access, error) {
	now, err := s.Client.ShowAccess(ctx)
	if err != nil || reflect.DeepEqual(&now, known) {
		return known, err
	}
	err = s.claim(ctx, ".", func(f folder) error {
		last, err := f.access()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return advise(err, "remove it to save it afresh")
		}
		saved := types.Access{Rights: now.Rights.Union(last.Rights), Webhooks: cmp.Or(now.Webhooks, last.Webhooks)}
		if now.Webhooks != nil && now.Webhooks.PostReceive == nil && last.Webhooks != nil {
			saved.Webhooks = &types.Webhooks{PreReceive: now.Webhooks.PreReceive, PostReceive: last.Webhooks.PostReceive}
		}
		saved.Tenants = types.MergeTenants(now.Tenants, last.Tenants)
		return putJSON(f, accessName, &accessFile{Access: saved})
	})
	if err != nil {
		return known, err
	}
	return &now, nil
}

// restoreAccess brings back the revocations. If the cluster takes the saved one's place, it also brings back the SSH keys,
// and returns the webhooks to turn on. One that only takes in some repositories must not open its own to another's keys.
func (t *Transfer) restoreAccess(ctx context.Context, f folder, everything bool) (hooks types.Webhooks, _ error) {
	succeeds, err := t.succeeds(ctx, everything)
	if err != nil {
		return hooks, err
	}
	saved, err := f.access()
	if errors.Is(err, fs.ErrNotExist) {
		if succeeds {
			t.note(wholeCluster, "this backup has no %s, so it brings back no SSH key, revocation or webhook of the cluster: "+
				"check quorate webhooks and quorate ssh-key list before you let clients in", accessName)
		}
		return hooks, nil
	} else if err != nil {
		return hooks, advise(err, "remove it to restore only the repositories")
	}
	now, err := t.Client.ShowAccess(ctx)
	if err != nil {
		return hooks, err
	}
	lacked, hooks := now.Rights.Lacks(saved.Rights), hooksToRestore(now.Webhooks, saved.Webhooks)
	if !succeeds {
		if lacking := describeAccess(now.Rights, auth.Rights{KeyChanges: lacked.KeyChanges}, hooks); lacking != "" {
			t.note(wholeCluster, "it has other repositories, so only a restore of everything brings back %s", lacking)
		}
		lacked.KeyChanges, hooks = nil, types.Webhooks{}
	} else if kept := differing(saved.Rights, now.Rights.Union(lacked)); len(kept) > 0 {
		t.note(wholeCluster, "these SSH keys are removed here, or have other rights than in the backup: %s", strings.Join(kept, " "))
	}
	if gained := describeAccess(now.Rights, lacked, hooks); gained != "" {
		t.note(wholeCluster, "from the backup it gets %s", gained)
	}
	if len(differing(now.Rights.Union(lacked), now.Rights)) > 0 {
		t.note(wholeCluster, "the backup cannot know of SSH keys that were removed after it: check quorate ssh-key list before you let clients in")
	}
	if t.DryRun {
		hooks = types.Webhooks{}
	} else if err := t.sendRights(ctx, lacked); err != nil {
		return hooks, err
	}
	if succeeds {
		err = t.restoreTenants(ctx, now.Tenants, saved.Tenants)
	}
	return hooks, err
}

// restoreTenants sets the saved tenants that the cluster has never had. So a restore undoes no change of a limit, and no removal.
func (t *Transfer) restoreTenants(ctx context.Context, present, saved []types.SavedTenant) error {
	had := map[string]bool{}
	for _, tenant := range present {
		had[tenant.Prefix] = true
	}
	lacked := slices.DeleteFunc(saved, func(tenant types.SavedTenant) bool { return tenant.Removed || had[tenant.Prefix] })
	if len(lacked) > 0 {
		t.note(wholeCluster, "from the backup it gets tenants (%d)", len(lacked))
	}
	if t.DryRun {
		return nil
	}
	return doAll(lacked, func(tenant types.SavedTenant) error {
		if _, err := t.Client.SetTenant(ctx, tenant.Request()); err != nil {
			return fmt.Errorf("restoring the tenant %s: %w", tenant.Prefix, err)
		}
		return nil
	})
}

// differing names the SSH keys of some rights that the others lack, or allow something else.
func differing(some, others auth.Rights) (fingerprints []string) {
	theirs := map[string]*auth.SSHKey{}
	for _, key := range others.SSHKeys {
		theirs[key.Fingerprint] = &key
	}
	for _, key := range some.SSHKeys {
		if !key.AllowsSame(theirs[key.Fingerprint]) {
			fingerprints = append(fingerprints, key.Fingerprint)
		}
	}
	return fingerprints
}

// succeeds reports whether the cluster takes the saved one's place: it gets everything, or has no repository yet.
func (t *Transfer) succeeds(ctx context.Context, everything bool) (bool, error) {
	if everything {
		return true, nil
	}
	return t.isEmpty(ctx)
}

// hooksToRestore turns on a pre-receive webhook that is off, as it is a restriction.
// A post-receive one is told about every push, so it comes back only where nobody has made a choice.
func hooksToRestore(present, saved *types.Webhooks) (hooks types.Webhooks) {
	on := func(hook *types.Webhook) bool { return hook != nil && hook.URL != "" }
	if saved == nil {
		return hooks
	}
	if on(saved.PreReceive) && (present == nil || !on(present.PreReceive)) {
		hooks.PreReceive = saved.PreReceive
	}
	if on(saved.PostReceive) && (present == nil || present.PostReceive == nil) {
		hooks.PostReceive = saved.PostReceive
	}
	return hooks
}

func describeAccess(present, added auth.Rights, hooks types.Webhooks) string {
	var parts []string
	after := present.Union(added)
	if n := len(differing(after, present)); n > 0 {
		parts = append(parts, fmt.Sprintf("SSH keys (%d)", n))
	}
	if n := len(added.Revoked) + len(added.RetiredKeys); n > 0 {
		parts = append(parts, fmt.Sprintf("revocations (%d)", n))
	}
	removed := slices.DeleteFunc(differing(present, after), func(fingerprint string) bool {
		_, found := slices.BinarySearch(after.RemovedSSHKeys, fingerprint)
		return !found
	})
	if len(removed) > 0 {
		parts = append(parts, fmt.Sprintf("removals of SSH keys (%d)", len(removed)))
	}
	if hooks.PreReceive != nil {
		parts = append(parts, "the pre-receive webhook "+hooks.PreReceive.URL)
	}
	if hooks.PostReceive != nil {
		parts = append(parts, "the post-receive webhook "+hooks.PostReceive.URL)
	}
	return strings.Join(parts, ", ")
}

// sendRights sends the keys last, so that no certificate works for a moment although it was revoked.
func (t *Transfer) sendRights(ctx context.Context, rights auth.Rights) error {
	var requests []auth.Rights
	for some := range slices.Chunk(rights.RetiredKeys, rightsPerRequest) {
		requests = append(requests, auth.Rights{RetiredKeys: some})
	}
	for some := range slices.Chunk(rights.Revoked, rightsPerRequest) {
		requests = append(requests, auth.Rights{Revoked: some})
	}
	for some := range slices.Chunk(rights.KeyChanges, rightsPerRequest) {
		requests = append(requests, auth.Rights{KeyChanges: some})
	}
	for _, request := range requests {
		if err := t.Client.RestoreRights(ctx, request); err != nil {
			return fmt.Errorf("restoring %s: %w", accessName, err)
		}
	}
	return nil
}

// awaitRights succeeds once the saved rights that the cluster has are in force at every gateway.
// A request that failed, in this run or an earlier one, may have stored them without that.
func (t *Transfer) awaitRights(ctx context.Context, f folder) error {
	saved, err := f.access()
	if t.DryRun || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if r := saved.Rights; len(r.KeyChanges)+len(r.SSHKeys)+len(r.RemovedAt)+len(r.Revoked)+len(r.RetiredKeys) == 0 {
		return nil
	}
	return t.Client.RestoreRights(ctx, auth.Rights{})
}
