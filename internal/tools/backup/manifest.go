package backup

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
)

const manifestName = "manifest.json"

// manifest is one repository in a backup.
type manifest struct {
	header
	types.Description
	// Bundles each build on those before. With none, there is no reference.
	Bundles []bundle `json:"bundles"`
	// Rewinds are those of the last state or later. It is nil if a RewindsFile has them, and earlier releases saved none.
	Rewinds     []types.RewindsPage `json:"rewinds,omitzero"`
	RewindsFile *rewindsFile        `json:"rewinds_file,omitempty"`
	// Landings have the rows of the last state or later.
	Landings []landingsFile `json:"landings,omitempty"`
	// LFS is the commit of the table of Git LFS's files in the last state, if that has one.
	// The backup has all the files that it names, unless LFSLacking is set. They only spare a following run some work:
	// release 0.7.0 saved the table and wrote neither, so whether there are files is always read from the references.
	LFS        string `json:"lfs,omitempty"`
	LFSLacking bool   `json:"lfs_lacking,omitempty"`
	// LeftPrefix says that a run has found the repository renamed out of its prefix, and so has stopped saving it.
	LeftPrefix bool `json:"left_prefix,omitempty"`
	// SavedAs is set, with Deleted, in a folder that release 0.7.0 made under a present name. It is the repository's true folder.
	SavedAs string `json:"saved_as,omitempty"`
	// Empty is set if the chain began with a state that had no reference.
	Empty stamp `json:"empty,omitzero"`
	// Replaced is set in the manifest of a chain that a new one has replaced.
	Replaced time.Time `json:"replaced,omitzero"`
	// Expired is set before any of the chain's files is removed. It then has no states, and only says what is still to be removed.
	Expired bool `json:"expired,omitempty"`
	// Tombstones are the generations of this name that backups have found deleted, in any cluster. Earlier releases recorded none.
	Tombstones []uint64 `json:"tombstones,omitempty"`
	// lost is set by lackedPast, and says why it has left out a file of Rewinds or of rows.
	lost error
	// undone is set if the cluster has said that its history lacks the last state, and forgotten if it can no longer tell. See lookUp.
	undone, forgotten bool
}

// startOf returns when a generation began.
func startOf(generation uint64) time.Time { return time.UnixMilli(int64(generation)) }

// stored is a file that a manifest names.
type stored struct {
	File   string `json:"file"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func (m manifest) files() (all []stored) {
	for _, b := range m.Bundles {
		all = append(all, b.stored)
	}
	for _, l := range m.Landings {
		all = append(all, l.stored)
	}
	if m.RewindsFile != nil {
		all = append(all, m.RewindsFile.stored)
	}
	return all
}

type bundle struct {
	stored
	// HeaderSHA256 lets the references be read without the pack. Earlier releases recorded none.
	HeaderSHA256 string `json:"header_sha256,omitempty"`
	// Base says that it only supplies objects to the later ones, and is no state of this chain. See chain.go.
	Base bool `json:"base,omitempty"`
	// Partial says that it lists only the references that have changed since the last bundle that lists all. Deleted are those that its state drops.
	Partial bool     `json:"partial,omitempty"`
	Deleted []string `json:"deleted,omitempty"`
	stamp
	// Verdict is empty until Git has read the bundle in this chain. See verify.go.
	Verdict verdict `json:"verdict,omitempty"`
}

// stamp dates a state, whose references include no write after Saved or Position. Earlier releases recorded neither.
type stamp struct {
	Saved    time.Time `json:"saved,omitzero"`
	Position uint64    `json:"position,omitempty"`
	// Version is the repository's at Position, if writes came between its description and the listing of its references.
	Version string `json:"version,omitempty"`
}

// stamp is that of m's last state.
func (m manifest) stamp() stamp {
	if len(m.Bundles) == 0 {
		return m.Empty
	}
	return m.lastBundle().stamp
}

func (f folder) manifest(repo string) (manifest, error) { return f.readManifest(repo, manifestName) }

func (f folder) readManifest(repo, name string) (m manifest, _ error) {
	file := fileOf(repo, name)
	switch err := readJSON(f, file, &m); {
	case err != nil:
		return manifest{}, err
	case m.Bundles == nil:
		return manifest{}, fmt.Errorf("%s is %w: it has no list of bundles", file, errDamaged)
	case m.Name != repo:
		return manifest{}, misplacedError{file, m.Summary}
	}
	m.Expired = m.Expired && expires(name) // It may have been renamed, to restore it.
	// A setting that is newer than the manifest was off.
	for _, field := range reflect.ValueOf(&m.Settings).Elem().Fields() {
		if !field.IsNil() {
			continue
		}
		field.Set(reflect.New(field.Type().Elem()))
		if value := field.Elem(); value.Kind() == reflect.Slice { // An empty list, unlike null, clears the setting.
			value.Set(reflect.MakeSlice(value.Type(), 0, 0))
		}
	}
	if *m.Settings.ExpireAfter == "" { // The API leaves it out too. A restore sends these settings, and a gateway of 0.7.0 refuses that field.
		m.Settings.ExpireAfter = nil
	}
	return m, nil
}

// misplacedError is for a manifest that names another repository than its folder does.
type misplacedError struct {
	file string
	of   types.Summary
}

func (e misplacedError) Error() string { return fmt.Sprintf("%s is that of %q", e.file, e.of.Name) }

func (f folder) putManifest(m manifest, name string) error {
	return putJSON(f, name, &m)
}

func isManifest(name string) bool {
	return strings.HasPrefix(name, "manifest") && strings.HasSuffix(name, ".json")
}

// manifests returns those of a repository that can be read, by their files' names, and why any others cannot.
func (f folder) manifests(repo string) (map[string]manifest, error) {
	entries, err := f.list(repo + repoSuffix)
	entries = slices.DeleteFunc(slices.Clone(entries), func(e bucket.Info) bool { return !isManifest(e.Name) })
	type outcome struct {
		manifest
		err error
	}
	read, _ := readAll(entries, func(e bucket.Info) (outcome, error) {
		m, err := f.readManifest(repo, e.Name)
		return outcome{m, err}, nil
	})
	all := map[string]manifest{}
	for i, o := range read {
		if err = errors.Join(err, o.err); o.err == nil {
			all[entries[i].Name] = o.manifest
		}
	}
	return all, err
}

// namedBy returns the files that manifests name.
func namedBy(manifests map[string]manifest) map[string]bool {
	files := map[string]bool{}
	for _, m := range manifests {
		for _, s := range m.files() {
			files[s.File] = true
		}
	}
	return files
}

// keepDamaged moves a damaged manifest out of the way. A person may still read its settings.
func (f folder) keepDamaged(repo string) error {
	text, err := f.readFile(fileOf(repo, manifestName))
	if err == nil {
		err = f.putText(fmt.Sprintf("damaged-%d-%s", time.Now().UnixMilli(), manifestName), text)
	}
	if err != nil {
		return err
	}
	return f.remove(manifestName)
}
