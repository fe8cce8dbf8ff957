package backup

import (
	"context"
	"strings"

	"quorate/internal/tools/hooks"
)

// noteHookScripts tells the user of a source's hook scripts, whose checks and notices would otherwise end without a word.
// It finds them as the hook server does, so that server runs all that it names.
func (i *importer) noteHookScripts(ctx context.Context, from local) error {
	dir, err := from.commonDir(ctx)
	if err != nil {
		return err
	}
	home, err := hooks.ReadHome(ctx, dir)
	if err != nil {
		return err
	}
	list := func(names ...string) (paths []string) {
		for _, name := range names {
			more, _, err := home.Scripts(name)
			if paths = append(paths, more...); err != nil {
				i.note(i.name, "its %s scripts, if it has any, could not be listed: %v", name, err)
			}
		}
		return paths
	}
	if scripts := list(hooks.Names()...); len(scripts) > 0 {
		i.note(i.name, "its hook scripts were not imported, and no push will run them: %s. "+
			"To keep them, run `quorate hooks serve` on a folder in which %s.git is %s, or a link to it", strings.Join(scripts, ", "), i.name, dir)
	}
	if scripts := list("proc-receive"); len(scripts) > 0 {
		i.note(i.name, "Quorate runs no proc-receive script, so no push will run %s", strings.Join(scripts, ", "))
	}
	return nil
}
