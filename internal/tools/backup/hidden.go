package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/api/types"
)

// A repository on disk has references that its server never showed, such as a forge's own. Its hideRefs settings name them.

// hideRule is one value of such a setting, as git-config(1) describes transfer.hideRefs.
type hideRule struct {
	name    string
	exposes bool
}

// hideRules is the rules for one service. The last that matches decides.
type hideRules []hideRule

func (rules hideRules) hides(ref string) bool {
	for _, rule := range slices.Backward(rules) {
		if ref == rule.name || strings.HasPrefix(ref, rule.name+"/") {
			return !rule.exposes
		}
	}
	return false
}

// hidesFolder reports whether every name in a folder is hidden.
func (rules hideRules) hidesFolder(folder string) bool {
	return rules.hides(folder) && !slices.ContainsFunc(rules, func(rule hideRule) bool {
		return strings.HasPrefix(rule.name, folder+"/") && !rules.hides(rule.name)
	})
}

// prefixes returns the prefixes that hide what the rules do. A prefix cannot have an exception,
// so beside one, only the folders that have references now are hidden.
func (rules hideRules) prefixes(all refs) (prefixes []string) {
	names := all.names()
	for _, rule := range rules {
		if all[rule.name] == "" && (rule.name == "refs" || strings.HasPrefix(rule.name, "refs/")) {
			names = append(names, rule.name+"/")
		}
	}
	for _, name := range names {
		if prefix := rules.prefixOf(name); prefix != "" {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// prefixOf returns the widest hidden folder that a name is in, or else a reference's own name if that is hidden, or nothing.
func (rules hideRules) prefixOf(name string) string {
	for i, c := range name {
		if c == '/' && rules.hidesFolder(name[:i]) {
			return name[:i+1]
		}
	}
	if !strings.HasSuffix(name, "/") && rules.hides(name) {
		return name
	}
	return ""
}

// hideRules returns the rules in the repository's own configuration.
func (l local) hideRules(ctx context.Context) (fetch, push hideRules, _ error) {
	settings, err := l.ownSettings(ctx, "hiderefs", `^(transfer|uploadpack|receive)\.hiderefs$`)
	for _, s := range settings {
		name, exposes := strings.CutPrefix(*s.value, "!")
		rule := hideRule{strings.TrimRight(strings.TrimPrefix(name, "^"), "/"), exposes}
		if s.key != "receive.hiderefs" {
			fetch = append(fetch, rule)
		}
		if s.key != "uploadpack.hiderefs" {
			push = append(push, rule)
		}
	}
	return fetch, push, err
}

// hide has the cluster hide what the source does, before any such reference arrives. It uncovers nothing.
// An import that is refused does so only if one has arrived before, as earlier releases did not hide them.
func (i *importer) hide(ctx context.Context, from local, all refs, refused bool) error {
	fetch, push, err := from.hideRules(ctx)
	arrived := func(ref string) bool { return i.present[ref] == all[ref] && (fetch.hides(ref) || push.hides(ref)) }
	if err != nil || len(fetch)+len(push) == 0 || refused && !slices.ContainsFunc(all.names(), arrived) {
		return err
	}
	edit := i.hiding(fetch, push, all)
	return i.editSettings(ctx, func(had types.Settings) *types.Settings {
		patch := edit(had)
		if len(*patch.Hidden) == len(*had.Hidden) && len(*patch.HiddenFromFetch) == len(*had.HiddenFromFetch) {
			return nil
		}
		i.changed = true
		return &patch
	})
}

// hiding returns a function that adds to some settings' prefixes those that hide what the rules do.
func (i *importer) hiding(fetch, push hideRules, all refs) func(had types.Settings) types.Settings {
	fromFetch, fromPush := fetch.prefixes(all), push.prefixes(all)
	for _, ref := range all.names() {
		covers := func(prefix string) bool { return strings.HasPrefix(ref, prefix) }
		if !fetch.hides(ref) && slices.ContainsFunc(fromFetch, covers) || !push.hides(ref) && slices.ContainsFunc(fromPush, covers) {
			fmt.Fprintf(i.Progress, "%s: %s is now hidden too, as its name starts with a hidden one\n", i.name, types.EscapeRef(ref))
		}
	}
	return func(had types.Settings) types.Settings {
		hiddenFromFetch := union(*had.HiddenFromFetch, escapeRefs(fromFetch))
		return types.Settings{Hidden: new(union(*had.Hidden, missing(escapeRefs(fromPush), hiddenFromFetch))), HiddenFromFetch: &hiddenFromFetch}
	}
}

func escapeRefs(names []string) (escaped []string) {
	for _, name := range names {
		escaped = append(escaped, types.EscapeRef(name))
	}
	return escaped
}
