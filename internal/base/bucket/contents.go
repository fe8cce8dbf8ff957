package bucket

import (
	"context"
	"path"
)

// Content is something that a bucket stores under a key.
type Content struct {
	Key string
	// Location is for a person, and says so if no listing shows it.
	Location string
}

// Contents returns all that is stored under a folder, with old versions and unfinished uploads.
func Contents(ctx context.Context, b Files, dir string) (all []Content, _ error) {
	for dirs := []string{dir}; len(dirs) > 0; dirs = dirs[1:] {
		listing, err := b.List(ctx, dirs[0])
		if err != nil {
			return nil, err
		}
		for _, entry := range listing {
			if key := path.Join(dirs[0], entry.Name); entry.Type.IsDir() {
				dirs = append(dirs, key)
			} else {
				all = append(all, Content{key, b.Location(key)})
			}
		}
	}
	versions, err := b.OldVersions(ctx, dir+"/")
	if err != nil {
		return nil, err
	}
	for _, old := range versions {
		all = append(all, Content{old.Key, "an old version of " + b.Location(old.Key)})
	}
	uploads, err := b.Uploads(ctx, dir+"/")
	for _, unfinished := range uploads {
		all = append(all, Content{unfinished.Key, "an unfinished upload of " + b.Location(unfinished.Key)})
	}
	return all, err
}
