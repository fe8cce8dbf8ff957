package lfs

// A cluster that is started from copies of another's disks, as for a drill, has the other's id, settings and rows. Neither can tell
// from its own data which files the other needs. So each running gateway shows a random name in the store, which it has first noted
// in control. A cluster that finds a name there which its control lacks has a copy, or is one, and deletes nothing.
//
// The original's names are known to a copy that was made after they were drawn. So a gateway draws another when it finds its name
// gone or a stranger's beside it, and nobody deletes a file until the others have had the time to do so. An original that is stopped
// cannot answer, and witness.go is for that case.

import (
	"context"
	"crypto/rand"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/base/wake"
)

const (
	// runTable is the table of control that has each gateway's last names. Each region has its own.
	runTable  = "lfs-runs"
	runPrefix = "run-"
	// keptRuns is how many those are, so a name that was listed is still known a moment later.
	keptRuns = 16
	// answerTime is how long the gateways of another copy may take to notice a name.
	answerTime = 2*watchGap + time.Second
)

// run is this gateway's name in the store.
type run struct {
	name string
	// shown is when this process first had a name there.
	shown time.Time
	// answered says that the name was drawn after the present strangers had come.
	answered bool
}

func (s *Store) runFolder() string { return path.Join(ownFolder, "runs", s.Cluster) }

// listRuns returns the names in the store, and those of them that control does not have.
func (s *Store) listRuns(ctx context.Context, store bucket.Files) (all, strangers []string, _ error) {
	listing, err := store.List(ctx, s.runFolder())
	for _, entry := range listing {
		if strings.HasPrefix(entry.Name, runPrefix) {
			all = append(all, entry.Name)
		}
	}
	return all, s.unknownOf(all), err
}

func (s *Store) unknownOf(names []string) []string {
	unknown := slices.Clone(names)
	for _, known := range s.runs.Under("") {
		unknown = slices.DeleteFunc(unknown, func(name string) bool { return slices.Contains(known, name) })
	}
	return unknown
}

// showRun leaves the gateway with a name in the store that no copy of the cluster knows, as far as any has shown itself.
func (s *Store) showRun(ctx context.Context, store bucket.Files) error {
	s.runMu.Lock()
	defer s.runMu.Unlock()
	all, strangers, err := s.listRuns(ctx, store)
	if err != nil {
		return err
	}
	if err := s.takeSeat(ctx, len(all) == 0); err != nil {
		return err
	}
	if s.run.answered = s.run.answered && len(strangers) > 0; slices.Contains(all, s.run.name) && s.run.answered == (len(strangers) > 0) {
		return nil
	}
	name, earlier := runPrefix+s.Gateway+"-"+rand.Text(), []string(nil)
	err = s.runs.Note(ctx, s.Gateway, func(names []string) []string {
		earlier = names
		return append(slices.Clone(earlier[max(len(earlier)-keptRuns+1, 0):]), name)
	})
	if err == nil {
		err = store.Stream(ctx, path.Join(s.runFolder(), name), strings.NewReader(""), 0)
	}
	if err != nil {
		return err
	}
	if s.run.name, s.run.answered = name, len(strangers) > 0; s.run.shown.IsZero() {
		s.run.shown = time.Now()
	}
	for _, old := range all {
		if slices.Contains(earlier, old) && err == nil {
			err = store.Remove(ctx, path.Join(s.runFolder(), old))
		}
	}
	return err
}

// copyError says that the cluster has a copy or is one, or else that it cannot tell. It names the folder of the gateways' names.
type copyError struct {
	location    string
	unconfirmed bool
}

func (e copyError) Error() string {
	if e.unconfirmed {
		return "every gateway's machine has restarted or changed, so this cluster may be a copy of another's disks: " +
			"if no other copy uses the store, delete " + e.location
	}
	return "a cluster that was started from a copy of the same disks uses the store too: once only one is left, delete " + e.location
}

// checkNoCopy fails with a copyError if a copy of the cluster has shown itself, or if this gateway cannot be confirmed.
func (s *Store) checkNoCopy(ctx context.Context, store bucket.Files) error {
	if err := s.showRun(ctx, store); err != nil {
		return err
	}
	if confirmed, err := s.awaitWitness(ctx); err != nil {
		return err
	} else if !confirmed {
		return copyError{store.Location(s.runFolder()), true}
	}
	_, strangers, err := s.listRuns(ctx, store)
	if err == nil && len(strangers) > 0 { // This gateway's rows may be behind another's.
		err = s.runs.Refresh(ctx, "")
	}
	if strangers = s.unknownOf(strangers); err == nil && len(strangers) > 0 {
		err = copyError{location: store.Location(s.runFolder())}
	}
	return err
}

// warnOfSharing returns words to follow a file's location if any other cluster uses the store.
func (s *Store) warnOfSharing(ctx context.Context, store bucket.Files) (string, error) {
	others, err := s.others(ctx, store)
	names, strangers, failure := s.listRuns(ctx, store)
	if unconfirmed := len(names) > 0 && !s.presentSeat().confirmed; unconfirmed || len(strangers) > 0 {
		why := copyError{store.Location(s.runFolder()), len(strangers) == 0}
		return " (kept because " + why.Error() + " and run erase again)", nil
	} else if len(others) > 0 {
		return " (which another cluster on this store may need)", nil
	}
	return "", errors.Join(err, failure)
}

// requireNoCopy is checkNoCopy, after any copy has had the time to show itself.
func (s *Store) requireNoCopy(ctx context.Context, store bucket.Files) error {
	if err := s.checkNoCopy(ctx, store); err != nil {
		return err
	}
	s.runMu.Lock()
	left := answerTime - time.Since(s.run.shown)
	s.runMu.Unlock()
	if left <= 0 {
		return nil
	} else if err := wake.After(ctx, left); err != nil {
		return err
	}
	return s.checkNoCopy(ctx, store)
}
