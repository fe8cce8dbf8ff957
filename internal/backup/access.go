package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/policy"
)

const (
	// accessName is the file of the cluster's own rights and webhooks. No repository's name has an @.
	accessName = "@cluster.json"
	// wholeCluster stands for a repository's name in a note about them.
	wholeCluster = "the cluster"
	// rightsPerRequest keeps a request of the largest SSH keys within the API's limit.
	rightsPerRequest = 200
)

type accessFile struct {
	header
	types.Access
}

func (f folder) access() (saved accessFile, err error) {
	err = readJSON(f, accessName, &saved)
	return saved, err
}

// saveAccess keeps whatever the cluster has never had, so that a new cluster does not empty its predecessor's backup.
func (t *Transfer) saveAccess(ctx context.Context, f folder) error {
	now, err := t.Client.ShowAccess(ctx)
	if err != nil {
		return err
	}
	last, err := f.access()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; remove it to save it afresh", err)
	}
	older := lackedBy(now.Rights, last.Rights)
	saved := accessFile{Access: types.Access{Webhooks: now.Webhooks, Rights: auth.Rights{
		SSHKeys:     append(now.Rights.SSHKeys, older.SSHKeys...),
		Revoked:     append(now.Rights.Revoked, older.Revoked...),
		RetiredKeys: append(now.Rights.RetiredKeys, older.RetiredKeys...),
	}}}
	saved.Rights.RemovedAt = map[string]int64{}
	maps.Copy(saved.Rights.RemovedAt, last.Rights.RemovedAt)
	for _, key := range now.Rights.SSHKeys {
		delete(saved.Rights.RemovedAt, key.Fingerprint)
	}
	maps.Copy(saved.Rights.RemovedAt, now.Rights.RemovedAt)
	if saved.Webhooks == nil {
		saved.Webhooks = last.Webhooks
	}
	return putJSON(f, ".", accessName, &saved)
}

// lackedBy returns the saved rights that a cluster with the present ones has never had.
func lackedBy(present, saved auth.Rights) auth.Rights {
	known := map[string]bool{}
	for _, key := range present.SSHKeys {
		known[key.Fingerprint] = true
	}
	for _, fingerprint := range present.RemovedSSHKeys {
		known[fingerprint] = true
	}
	return auth.Rights{
		SSHKeys: slices.DeleteFunc(slices.Clone(saved.SSHKeys), func(key auth.SSHKey) bool { return known[key.Fingerprint] }),
		Revoked: missing(saved.Revoked, present.Revoked), RetiredKeys: missing(saved.RetiredKeys, present.RetiredKeys),
	}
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
		return hooks, fmt.Errorf("%w; remove it to restore only the repositories", err)
	}
	now, err := t.Client.ShowAccess(ctx)
	if err != nil {
		return hooks, err
	}
	rights, hooks := lackedBy(now.Rights, saved.Rights), hooksToRestore(now.Webhooks, saved.Webhooks)
	if !succeeds {
		if lacking := describeAccess(auth.Rights{SSHKeys: rights.SSHKeys}, hooks); lacking != "" {
			t.note(wholeCluster, "it has other repositories, so only a restore of everything brings back %s", lacking)
		}
		rights.SSHKeys, hooks = nil, types.Webhooks{}
	} else {
		rights.RemovedAt = removalsOf(now.Rights.SSHKeys, saved.Rights)
	}
	if gained := describeAccess(rights, hooks); gained != "" {
		t.note(wholeCluster, "from the backup it gets %s", gained)
	}
	if len(rights.SSHKeys) > 0 {
		t.note(wholeCluster, "the backup cannot know of SSH keys that were removed after it: check quorate ssh-key list before you let clients in")
	}
	if t.DryRun {
		return types.Webhooks{}, nil
	}
	return hooks, t.sendRights(ctx, rights)
}

// removalsOf returns the saved removals of keys that a cluster has, as from an earlier restore.
func removalsOf(present []auth.SSHKey, saved auth.Rights) map[string]int64 {
	removals := map[string]int64{}
	for _, key := range present {
		if at, removed := saved.RemovedAt[key.Fingerprint]; removed {
			removals[key.Fingerprint] = at
		}
	}
	return removals
}

// succeeds reports whether the cluster takes the saved one's place: it gets everything, or has no repository yet.
func (t *Transfer) succeeds(ctx context.Context, everything bool) (bool, error) {
	if everything {
		return true, nil
	}
	for repo, err := range t.Client.Repos(ctx, "", false) {
		if err != nil || repo.Head != policy.RestoringHead {
			return false, err
		}
	}
	return true, nil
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
	if on(saved.PostReceive) && present == nil {
		hooks.PostReceive = saved.PostReceive
	}
	return hooks
}

func describeAccess(rights auth.Rights, hooks types.Webhooks) string {
	var parts []string
	if n := len(rights.SSHKeys); n > 0 {
		parts = append(parts, fmt.Sprintf("SSH keys (%d)", n))
	}
	if n := len(rights.Revoked) + len(rights.RetiredKeys); n > 0 {
		parts = append(parts, fmt.Sprintf("revocations (%d)", n))
	}
	if n := len(rights.RemovedAt); n > 0 {
		parts = append(parts, fmt.Sprintf("removals of SSH keys (%d), unless they were added again since", n))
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
	for some := range slices.Chunk(slices.Sorted(maps.Keys(rights.RemovedAt)), rightsPerRequest) {
		request := auth.Rights{RemovedAt: map[string]int64{}}
		for _, fingerprint := range some {
			request.RemovedAt[fingerprint] = rights.RemovedAt[fingerprint]
		}
		requests = append(requests, request)
	}
	for some := range slices.Chunk(rights.SSHKeys, rightsPerRequest) {
		requests = append(requests, auth.Rights{SSHKeys: some})
	}
	for _, request := range requests {
		if err := t.Client.RestoreRights(ctx, request); err != nil {
			return fmt.Errorf("restoring %s: %w", accessName, err)
		}
	}
	return nil
}
