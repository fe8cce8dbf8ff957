package backup

// A backup lists its repositories before it saves them. So a restore misses none in silence,
// whether a folder was lost, a copy was cut short, or the run that was to save it never finished.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"quorate/internal/base/report"
	"quorate/internal/protocol"
)

const catalogName = "@repositories.json"

type catalogFile struct {
	header
	Repos catalog `json:"repositories"`
	// KeepSeconds is the retention, in case its own file is lost.
	KeepSeconds int64 `json:"keep_seconds,omitempty"`
	// Rebuilt says that the file was lost, and that no run has ended by saying so yet.
	Rebuilt bool `json:"rebuilt,omitempty"`
}

// catalog has an entry for each repository that a backup has or should have.
type catalog map[string]catalogEntry

type catalogEntry struct {
	Deleted bool `json:"deleted,omitempty"`
	// Unsaved says that no run is known to have saved it. Earlier releases did not record that.
	Unsaved bool `json:"unsaved,omitempty"`
	// Name is the present one of a repository that was renamed. It may be out of date, so a restore goes by the manifest.
	Name string `json:"name,omitempty"`
	// hasFolder is set by folder.catalog.
	hasFolder bool
	// forgotten has amendCatalog remove the entry, and tentative has it leave one that expects files as it is.
	forgotten, tentative bool
}

// expectsFiles reports whether it is a loss if the repository has none. Its folder may be removed once it is marked as deleted.
func (e catalogEntry) expectsFiles() bool { return !e.Deleted && !e.Unsaved && !e.forgotten }

func (c catalog) amend(name string, entry catalogEntry) {
	if before, listed := c[name]; !listed || !entry.tentative || !before.expectsFiles() {
		if entry.Name = cmp.Or(entry.Name, before.Name); entry.Name == name {
			entry.Name = ""
		}
		c[name] = entry
	}
}

var (
	errNoFolder = errors.New("the backup lists it, but has none of its files")
	errNotSaved = errors.New("there is no such repository to restore")
)

// catalogFile has no layout if it is missing.
func (f folder) catalogFile() (catalogFile, error) {
	saved := catalogFile{Repos: catalog{}}
	if err := readJSON(f, catalogName, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return catalogFile{}, advise(err, "remove it to go by the folders that are there")
	}
	return saved, nil
}

var errNoCatalog = errors.New("the backup has no " + catalogName + ", so it cannot show that no repository is missing")

// hadCatalog reports whether a backup that has none has lost it. It came with the checksums, and a run writes it before these other files.
func (f folder) hadCatalog() (bool, error) {
	if text, err := f.readFile(accessName); err != nil && !isLoss(err) || bytes.HasPrefix(text, []byte(checksumStart)) {
		return err == nil, err
	}
	repos, err := f.withFolders(catalog{})
	for _, name := range repos.names("") {
		var m manifest
		if err := readJSON(f, fileOf(name, manifestName), &m); err != nil && !isLoss(err) {
			return false, err
		} else if m.Name == name && m.Layout > uncheckedLayout { // Another name is that of a backup inside this one.
			return true, nil
		}
	}
	return false, err
}

// requireCatalog fails if a backup has lost its catalog.
func (t *Transfer) requireCatalog(f folder) error {
	saved, err := f.catalogFile()
	lost := saved.Rebuilt
	if err == nil && saved.Layout == 0 {
		if lost, err = f.hadCatalog(); err == nil && !lost {
			t.note(wholeCluster, "%v", errNoCatalog)
		}
	}
	if lost {
		return fmt.Errorf("%w: check that, and run quorate backup to write the file again", errNoCatalog)
	}
	return err
}

// openCatalog reads the catalog for a change. If there is none it writes one, which remembers a loss until reportRebuilt.
func (s *saver) openCatalog(f folder) (catalogFile, error) {
	saved, err := f.catalogFile()
	missing := err == nil && saved.Layout == 0
	if missing {
		if saved.Rebuilt, err = f.hadCatalog(); err == nil {
			saved.Repos, err = f.withFolders(saved.Repos)
		}
	}
	if err == nil && missing {
		err = s.putCatalog(f, saved.Repos, saved.Rebuilt)
	}
	return saved, err
}

// reportRebuilt is the failure of the first run that ends after the catalog was lost. Nothing else remembers a lost folder whose repository is gone.
func reportRebuilt(all catalog, listed listing) Failure {
	text := "it was lost, and has been written again from the folders that are there: check that none is missing, as later runs will not look for it"
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(listed.deleted)), func(name string) bool { return all[name].hasFolder })
	if len(names) > 0 {
		text += ". These deleted repositories have no folder, so undelete any that you need: " + report.Few(names)
	}
	return Failure{catalogName, text}
}

// catalog includes the folders that the file does not list, as earlier releases wrote none.
func (f folder) catalog() (catalog, error) {
	saved, err := f.catalogFile()
	if err != nil {
		return nil, err
	}
	return f.withFolders(saved.Repos)
}

func (f folder) withFolders(all catalog) (catalog, error) {
	maps.DeleteFunc(all, f.spellings.isMisspelling)
	names, err := f.folders()
	for _, name := range names {
		if entry, listed := all[name]; listed || !f.isForeign(name) {
			entry.hasFolder = true
			all[name] = entry
		}
	}
	return all, err
}

// isForeign reports whether a folder is no repository's though its name ends in .git, as .git itself does.
func (f folder) isForeign(name string) bool {
	if protocol.ValidRepoName(name) == nil {
		return false
	}
	_, err := f.Stat(f.ctx, fileOf(name, manifestName))
	return errors.Is(err, fs.ErrNotExist)
}

// putCatalog leaves out the folders with invalid names, which fail only for as long as they are there.
func (s *saver) putCatalog(f folder, all catalog, rebuilt bool) error {
	all = maps.Clone(all)
	maps.DeleteFunc(all, func(name string, _ catalogEntry) bool { return protocol.ValidRepoName(name) != nil })
	return putJSON(f, catalogName, &catalogFile{Repos: all, KeepSeconds: int64(s.retention.Seconds()), Rebuilt: rebuilt})
}

// names returns the stored names of those whose present name starts with a prefix.
func (c catalog) names(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(name string) bool { return !c[name].isUnder(name, prefix) })
}

func (e catalogEntry) isUnder(stored, prefix string) bool {
	return strings.HasPrefix(cmp.Or(e.Name, stored), prefix)
}

// enlist brings the catalog up to date with a cluster's repositories.
func (s *saver) enlist(f folder, listed listing) (catalogFile, error) {
	saved, err := s.openCatalog(f)
	if err != nil {
		return saved, err
	}
	all, err := f.withFolders(maps.Clone(saved.Repos))
	if err != nil {
		return saved, err
	}
	for name, repo := range listed.deleted {
		_, known := saved.Repos[name]                                       // A bucket may go on listing a folder that was emptied and forgotten.
		if entry := all[name]; entry.Unsaved || entry.hasFolder && !known { // Any other entry follows its manifest, which not every tombstone marks.
			all[name] = catalogEntry{Deleted: true, Name: renamedTo(repo)}
		}
	}
	for name, repo := range listed.live {
		entry, known := all[name]
		all[name] = catalogEntry{Unsaved: entry.Unsaved || !known || entry.Deleted && !entry.hasFolder, Name: renamedTo(repo)}
	}
	saved.Repos = all
	return saved, s.putCatalog(f, all, saved.Rebuilt)
}

// amendCatalog also clears Rebuilt, if that has been reported.
func (s *saver) amendCatalog(entries catalog, reported bool) error {
	if len(entries) == 0 && !reported {
		return nil
	}
	return s.claimTop(s.folder.ctx, func(f folder) error {
		before, err := s.openCatalog(f)
		if err != nil {
			return err
		}
		all := maps.Clone(before.Repos)
		for name, entry := range entries {
			all.amend(name, entry)
		}
		maps.DeleteFunc(all, func(_ string, entry catalogEntry) bool { return entry.forgotten })
		if maps.Equal(all, before.Repos) && !reported {
			return nil
		}
		return s.putCatalog(f, all, before.Rebuilt && !reported)
	})
}

// latest returns the manifest of a repository that the backup should have.
func (f folder) latest(repo string) (manifest, error) {
	m, err := f.manifest(repo)
	if !errors.Is(err, fs.ErrNotExist) {
		return m, err
	}
	entries, err := f.list(repo + repoSuffix)
	switch {
	case err != nil:
		return m, err
	case slices.ContainsFunc(entries, holdsStates) && slices.ContainsFunc(entries, isNamed(draftName)):
		return m, errors.New("its first save did not finish: run quorate backup, from any cluster, to finish it")
	case slices.ContainsFunc(entries, holdsStates):
		return m, fmt.Errorf("%s is missing: put it back from a copy, or remove the folder to give the repository up", fileOf(repo, manifestName))
	}
	return m, errNoFolder
}
