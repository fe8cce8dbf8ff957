package store

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/store/disk"
)

// Remains is what a store still has of a repository's pruned or purged objects.
type Remains struct {
	// State is the replica's. Its position is zero if the store has none.
	State *pb.State
	// Purging says that the store has yet to finish destroying them.
	Purging bool
	// Objects are those asked about that the replica holds.
	Objects [][]byte
	// Quarantined names the folders, within the data folder, that have a copy which was set aside.
	Quarantined []string
}

// Remains looks for what is left of a repository whose state in the cluster is now.
func (s *Store) Remains(repo string, now *pb.State, objects [][]byte) (Remains, error) {
	s.sharedDirs.withdraw(repo)
	// Each step of a purge is noted before the one before it is forgotten, so they are read in that order.
	row, err := s.Row(repo)
	if err != nil {
		return Remains{}, err
	}
	r, orphaned := Remains{State: row.State}, row.State.Position == 0 && !s.irreplaceable(repo)
	copies, err := os.ReadDir(s.path(quarantineDir))
	if err != nil {
		return r, err
	}
	for _, child := range copies {
		dir := filepath.Join(quarantineDir, child.Name())
		repos, err := s.heldIn(child)
		// A fork's copy may have links to the packs of any relative.
		forks := slices.DeleteFunc(slices.Collect(maps.Keys(repos)), func(name string) bool { return !protocol.MayBeForkOf(name, repo) })
		own := strings.HasPrefix(child.Name(), disk.NameOf(repo))
		held := own || len(forks) > 0
		if isQuarantinedDisk(child) {
			level, listed := repos[repo]
			r.Purging = r.Purging || orphaned && (err != nil || listed && level.doomedBy(now))
			held = listed && s.irreplaceable(repo) || slices.ContainsFunc(append(forks, repo), func(name string) bool {
				_, err := os.Stat(s.path(dir, packsDir, disk.NameOf(name)))
				return err == nil
			})
		} else if orphaned && (own || held && repo == protocol.FamilyOf(repo)) { // PurgeOrphans asks after these two.
			r.Purging = r.Purging || purgeLevel{}.doomedBy(now)
		}
		if held {
			r.Quarantined = append(r.Quarantined, dir)
		}
	}
	r.Purging = r.Purging || s.isPurgingFamily(repo)

	if len(objects) == 0 {
		return r, nil
	}
	v, err := s.Read(repo)
	if err != nil {
		return r, err
	}
	defer v.Close()
	r.Objects, err = sift(v.state.source(), objects, true)
	if err == nil && v.state.hasLinks() {
		r.Objects, err = v.ownOf(r.Objects)
	}
	return r, err
}
