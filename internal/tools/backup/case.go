package backup

// Case matters in names, and not on exFAT or on most SMB shares. There acme/two.git is listed as Acme/two.git if Acme came first,
// and App.git is the same folder as app.git. So in a backup that has ever been on such a disk:
//   - A folder belongs to the repository that its manifests name, however it is spelled.
//   - A repository or a pool whose folder is another's gets a twin: the same path, and then @ and a hash of that path.
//
// All other code goes by the paths that a disk which heeds case would have, and respelled translates them.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
)

// caseMarkName is a file that stays with a copy of the backup, whose folders may be spelled as oddly on a disk that heeds case.
const caseMarkName = "@ignores-case.json"

var twinSuffix = regexp.MustCompile(`@[0-9a-f]{16}$`)

func twinOf(dir string) string { return fmt.Sprintf("%s@%.8x", dir, sha256.Sum256([]byte(dir))) }

// mayBeAt reports whether a folder on the disk may be the one that a path stands for.
func mayBeAt(dir, found string) bool {
	return strings.EqualFold(found, dir) || strings.EqualFold(found, twinOf(dir))
}

// spellings knows where each folder of such a backup is. It is nil for any other.
type spellings struct {
	// unmarked says that no release which knew of case has written to the backup.
	unmarked bool

	mu sync.Mutex
	// places has where each folder is, and owners which folder is at each place, in lower case.
	places, owners map[string]string
}

func (s *spellings) add(dir, place string) {
	s.places[dir], s.owners[strings.ToLower(place)] = place, dir
}

// place returns where a folder is or would be. If take is set, it stays so.
func (s *spellings) place(dir string, take bool) string {
	if !strings.HasSuffix(dir, repoSuffix) && !strings.HasSuffix(dir, poolSuffix) {
		return dir
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	place, known := s.places[dir]
	if !known {
		if place = dir; s.owners[strings.ToLower(dir)] != "" {
			place = twinOf(dir)
		}
		if take {
			s.add(dir, place)
		}
	}
	return place
}

// owner undoes place.
func (s *spellings) owner(place string) string {
	if s == nil {
		return place
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if owner, known := s.owners[strings.ToLower(place)]; known && s.places[place] != place {
		return owner
	}
	return place
}

// isMisspelling reports whether a name is in the catalog only because a release before 0.8.0 took it from another repository's folder.
func (s *spellings) isMisspelling(name string, entry catalogEntry) bool {
	if s == nil || !s.unmarked || entry.Unsaved {
		return false
	}
	owner := s.owner(name + repoSuffix)
	return owner != name+repoSuffix && s.place(owner, false) == name+repoSuffix
}

// withSpellings returns f as it is, unless it has ever been on a disk that ignores case.
func (f folder) withSpellings(ignoresCase bool) (folder, error) {
	_, err := f.Stat(f.ctx, caseMarkName)
	unmarked := errors.Is(err, fs.ErrNotExist)
	if unmarked && !ignoresCase {
		return f, nil
	} else if err != nil && !unmarked {
		return f, err
	}
	s := &spellings{unmarked: unmarked, places: map[string]string{}, owners: map[string]string{}}
	if err := f.findOwners(s); err != nil {
		return f, err
	}
	f.Bucket, f.spellings = respelled{f.Bucket, s}, s
	return f, nil
}

// findOwners finds the owner of each folder. One that has no manifest goes by the catalog, and a pool by the forks that need it.
func (f folder) findOwners(s *spellings) error {
	places, err := f.dirs(func(dir string) bool {
		dir = twinSuffix.ReplaceAllString(dir, "")
		return strings.HasSuffix(dir, repoSuffix) || strings.HasSuffix(dir, poolSuffix)
	})
	if err != nil {
		return err
	}
	saved, err := f.catalogFile()
	if err != nil {
		return err
	}
	listed, borrowed := map[string]bool{}, map[string]string{}
	for name := range saved.Repos {
		listed[name+repoSuffix], listed[protocol.FamilyOf(name)+poolSuffix] = true, true
	}
	var unnamed []string
	for _, place := range places {
		chains, err := f.manifestsAt(place)
		if err != nil {
			return err
		} else if len(chains) == 0 {
			unnamed = append(unnamed, place)
		}
		for _, m := range chains {
			s.add(m.Name+repoSuffix, place)
			for _, b := range m.borrowed() {
				borrowed[path.Base(b.File)] = path.Dir(fileOf(m.Name, b.File))
			}
		}
	}
	for _, place := range unnamed {
		files, err := f.list(place)
		if err != nil {
			return err
		}
		owners := slices.Collect(maps.Keys(listed))
		if i := slices.IndexFunc(files, func(file bucket.Info) bool { return mayBeAt(borrowed[file.Name], place) }); i >= 0 {
			owners = []string{borrowed[files[i].Name]}
		}
		owners = slices.DeleteFunc(owners, func(dir string) bool { return !mayBeAt(dir, place) || s.places[dir] != "" })
		switch slices.Sort(owners); {
		case len(owners) == 1:
			s.add(owners[0], place)
		case !slices.ContainsFunc(files, holdsStates):
		case len(owners) == 0:
			s.add(place, place)
		default:
			return fmt.Errorf("%s is or was on a disk that ignores case, and no manifest says whether it is %s: put the lost manifests back, "+
				"or move that folder out of the backup", f.Location(place), strings.Join(owners, " or "))
		}
	}
	return nil
}

// manifestsAt returns the sound manifests in a folder whose owner is not known yet.
func (f folder) manifestsAt(place string) (all []manifest, _ error) {
	files, err := f.list(place)
	for _, file := range files {
		var m manifest
		if !isManifest(file.Name) && file.Name != draftName {
			continue
		} else if err := readJSON(f, path.Join(place, file.Name), &m); err != nil && !isLoss(err) {
			return nil, err
		} else if err == nil && mayBeAt(m.Name+repoSuffix, place) {
			all = append(all, m)
		}
	}
	return all, err
}

// respelled is a bucket in which folders are where some spellings say.
type respelled struct {
	bucket.Bucket
	*spellings
}

func (r respelled) key(key string) string {
	if dir := path.Dir(key); r.place(dir, false) != dir {
		return path.Join(r.place(dir, false), path.Base(key))
	}
	return r.place(key, false)
}

func (r respelled) Location(key string) string { return r.Bucket.Location(r.key(key)) }

func (r respelled) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	return r.Bucket.Open(ctx, r.key(key))
}

func (r respelled) Stat(ctx context.Context, key string) (bucket.Info, error) {
	return r.Bucket.Stat(ctx, r.key(key))
}

func (r respelled) List(ctx context.Context, dir string) ([]bucket.Info, error) {
	return r.Bucket.List(ctx, r.place(dir, false))
}

func (r respelled) Put(ctx context.Context, dir string, write bucket.Writer) error {
	return r.Bucket.Put(ctx, r.place(dir, true), write)
}

func (r respelled) Remove(ctx context.Context, key string) error {
	return r.Bucket.Remove(ctx, r.key(key))
}

func (r respelled) Claim(ctx context.Context, dir string, do func(bucket.Bucket) error) error {
	return r.Bucket.Claim(ctx, r.place(dir, true), func(view bucket.Bucket) error { return do(respelled{view, r.spellings}) })
}

func (r respelled) OldVersions(ctx context.Context, prefix string) ([]bucket.Remnant, error) {
	return r.remnants(ctx, prefix, r.Bucket.OldVersions)
}

func (r respelled) Uploads(ctx context.Context, prefix string) ([]bucket.Remnant, error) {
	return r.remnants(ctx, prefix, r.Bucket.Uploads)
}

// remnants is for a copy of the backup in S3. It lists all, as the keys that have a prefix may be spelled in any way.
func (r respelled) remnants(ctx context.Context, prefix string, list func(context.Context, string) ([]bucket.Remnant, error)) ([]bucket.Remnant, error) {
	stored := ""
	if dir, whole := strings.CutSuffix(prefix, "/"); whole {
		stored = r.place(dir, false) + "/"
	}
	all, err := list(ctx, stored)
	for i, remnant := range all {
		all[i].Key = path.Join(r.owner(path.Dir(remnant.Key)), path.Base(remnant.Key))
	}
	return slices.DeleteFunc(all, func(remnant bucket.Remnant) bool { return !strings.HasPrefix(remnant.Key, prefix) }), err
}
