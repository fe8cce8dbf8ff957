package backup

import (
	"context"
	"os"
	"path/filepath"
	"strings"
)

// serverHooks are the hooks that githooks(5) has a server run for a push. GitLab and Gitea also run what is in NAME.d.
var serverHooks = []string{"pre-receive", "update", "proc-receive", "post-receive", "post-update"}

// noteHookScripts tells the user of a source's hook scripts, whose checks and notices would otherwise end without a word.
func (i *importer) noteHookScripts(ctx context.Context, from local) error {
	dir, err := from.commonDir(ctx)
	if err != nil {
		return err
	}
	hooks := filepath.Join(dir, "hooks")
	settings, err := from.ownSettings(ctx, "hookspath", `^core\.hookspath$`)
	for _, s := range settings {
		if hooks = *s.value; !filepath.IsAbs(hooks) {
			hooks = filepath.Join(from.Dir, hooks)
		}
	}
	var scripts []string
	for _, folder := range []string{hooks, filepath.Join(dir, "custom_hooks")} {
		for _, name := range serverHooks {
			candidates := []string{name}
			more, _ := os.ReadDir(filepath.Join(folder, name+".d")) // Few repositories have one.
			for _, entry := range more {
				candidates = append(candidates, filepath.Join(name+".d", entry.Name()))
			}
			for _, candidate := range candidates {
				path := filepath.Join(folder, candidate)
				if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
					scripts = append(scripts, path)
				}
			}
		}
	}
	if len(scripts) > 0 {
		i.note(i.name, "its hook scripts were not imported, and no push will run them: %s. To keep them, run `quorate hooks serve`",
			strings.Join(scripts, ", "))
	}
	return err
}
