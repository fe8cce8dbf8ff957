package backup

// A standby has what an earlier restore brought it. If it kept a repository that was deleted since,
// a failover would serve that again, and its backups would carry it to every other cluster.
// A restore names it and deletes nothing, as it may have pushes that no backup has.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quorate/internal/api/types"
)

// markDeleted records a tombstone in m, and marks m if the saved repository ended with it.
// Another generation's tombstone counts only when it is first seen, so it undoes no later backup by a cluster that serves the name.
func (t *Transfer) markDeleted(f folder, m manifest, tombstone types.Summary) (marked bool, _ error) {
	seen := slices.Contains(m.Tombstones, tombstone.Generation)
	switch {
	case tombstone.Deleted.IsZero():
		return false, nil
	case m.wasDeletedAgain(tombstone):
		m.Deleted = tombstone.Deleted
	case !m.Deleted.IsZero(), seen && tombstone.Generation != m.Generation:
	case m.endsWith(tombstone):
		m.Deleted, marked = tombstone.Deleted, true
	default:
		t.note(m.Name, "it is deleted here, but the backup has another cluster's copy, which stays in a restore of everything")
	}
	if !seen {
		m.Tombstones = append(m.Tombstones, tombstone.Generation)
	} else if !marked {
		return false, nil
	}
	return marked, f.putManifest(m, manifestName)
}

// wasDeletedAgain reports whether a repository that is marked as deleted has come back and gone since, which no run has seen.
func (m manifest) wasDeletedAgain(tombstone types.Summary) bool {
	return !m.Deleted.IsZero() && tombstone.Deleted.After(m.Deleted) &&
		tombstone.Generation > m.Generation && !slices.Contains(m.Tombstones, tombstone.Generation)
}

// endsWith reports whether a deletion is known to follow m's state. An earlier generation's tombstone is another cluster's.
func (m manifest) endsWith(tombstone types.Summary) bool {
	switch {
	case tombstone.Generation >= m.Generation:
		return true
	case tombstone.Purged: // Its time is that of the purge or expiry. Its position is the higher if it was restored later.
		return tombstone.Position > m.Position && tombstone.Deleted.After(m.stamp().Saved)
	}
	return tombstone.Deleted.After(m.stamp().Saved)
}

// checkDeleted fails if the cluster has the repository.
func checkDeleted(ctx context.Context, r restorer) (changed bool, _ error) {
	if r.saved.SavedAs != "" {
		return false, nil
	} else if there, err := r.to.Client.Describe(ctx, r.to.name, types.DescribeRepoParams{}); absent(err) || err == nil && !r.saved.isOf(there.Summary) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return false, fmt.Errorf("the backup has it as deleted since %s, and this cluster still serves it. The restore passes once you either delete it, "+
		"with `quorate repo delete %s`, or keep it by saving it from this cluster, with `quorate backup SRC --prefix %[2]s`", r.saved.Deleted.Format(time.RFC3339), presentName(r.saved.Summary))
}
