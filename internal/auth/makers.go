package auth

// Rights go by names, so a rename changes who is a repository's admin. A customer with create scope over acme/* and admin
// scope over acme/sandbox/* must not move acme/app into the sandbox. It could make itself a token with only the first
// grant, which gains nothing by that rename. So a token remembers where its makers are admins.

import (
	"slices"

	"quorate/internal/protocol"
)

// adminGlobsFor returns the makersAdmin of a token that t makes with a grant.
func (t *Token) adminGlobsFor(grant *Grant) [][]string {
	creates := slices.DeleteFunc(grant.Permissions(), func(p Permission) bool { return !p.Scope.includes(Create) })
	var own []string
	for _, p := range t.Permissions() {
		if p.Scope == Admin {
			own = append(own, p.Repo)
		}
	}
	var kept [][]string
	for _, globs := range append(slices.Clip(t.makersAdmin), own) {
		// A maker gains nothing from a token that can only rename what the maker is an admin of already.
		if len(globs) > 0 && slices.ContainsFunc(creates, func(p Permission) bool { return !matchesAny(globs, p.Repo) }) {
			kept = append(kept, globs)
		}
	}
	return kept
}

// GainsAdmin reports whether a rename would make the token, or one that it descends from, a repository's admin.
func (t *Token) GainsAdmin(from, to string) bool {
	return t.Allows(to, Admin) && !t.Allows(from, Admin) ||
		slices.ContainsFunc(t.makersAdmin, func(globs []string) bool { return matchesAny(globs, to) && !matchesAny(globs, from) })
}

func matchesAny(globs []string, name string) bool {
	return slices.ContainsFunc(globs, func(glob string) bool { return protocol.Glob(glob, name) })
}
