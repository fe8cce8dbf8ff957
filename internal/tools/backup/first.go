package backup

// A folder with a bundle and no manifest has lost its manifest, unless a run ended between its first bundle and its first manifest.
// To tell the two apart, that run writes the manifest under another name before the bundle appears. The next run finishes its work.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"quorate/internal/base/bucket"
)

const draftName = "first-save.json"

// holdsStates reports whether a file shows that its repository has been saved.
func holdsStates(file bucket.Info) bool {
	return strings.HasSuffix(file.Name, bundleSuffix) || strings.Contains(file.Name, "manifest")
}

// finishFirstSave puts a draft in place if the folder has its bundle and nothing else, and then removes it.
func (f folder) finishFirstSave(ctx context.Context, repo string) error {
	listing, err := f.list(repo + repoSuffix)
	if err != nil || !slices.ContainsFunc(listing, isNamed(draftName)) {
		return err
	}
	draft, err := f.readManifest(repo, draftName)
	listing = slices.DeleteFunc(listing, func(file bucket.Info) bool { return !holdsStates(file) })
	if len(listing) == 1 && len(draft.Bundles) > 0 && listing[0].Name == draft.lastBundle().File {
		err = f.finishDraft(ctx, draft)
	} else if isLoss(err) || errors.As(err, new(misplacedError)) { // Release 0.7.0 left such a draft for a renamed repository.
		err = nil
	}
	if err != nil {
		return err
	}
	return f.remove(draftName)
}

// finishDraft lists the state with Git's verdict. If that is against it, it may still be all that is left, and the checks that follow name it.
func (f folder) finishDraft(ctx context.Context, draft manifest) error {
	draft, err := f.verify(ctx, draft)
	if err != nil && !isLoss(err) {
		return err
	}
	return f.putManifest(draft, manifestName)
}

func isNamed(name string) func(bucket.Info) bool {
	return func(file bucket.Info) bool { return file.Name == name }
}
