package auth

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/git"
)

// Writable lists the only references that may be written. Nil allows all, and an empty list allows none.
//
// An entry that ends in * or in a separator, such as refs/tags/v* or refs/heads/bot/, is the start of names.
// Any other is a whole name: it covers that reference and those in its folder, so refs/heads/main is not refs/heads/main-old.
type Writable []string

// UnmarshalJSON reads null as an empty list, since many languages write an empty list so. Only a missing field allows all.
func (w *Writable) UnmarshalJSON(text []byte) error {
	var entries []string
	err := json.Unmarshal(text, &entries)
	*w = append(Writable{}, entries...)
	return err
}

func (w Writable) allowsNone() bool { return w != nil && len(w) == 0 }

// prefixOf returns the start of the names that an entry covers, unless the entry is a whole name.
func prefixOf(entry string) (prefix string, ok bool) {
	prefix, starred := strings.CutSuffix(entry, "*")
	return prefix, starred || strings.TrimRight(entry, "/-_.") != entry
}

// Split returns the whole names that w covers, and the prefixes of all the others.
func (w Writable) Split() (names, prefixes []string) {
	for _, entry := range w {
		prefix, ok := prefixOf(entry)
		if !ok {
			names, prefix = append(names, entry), entry+"/"
		}
		prefixes = append(prefixes, prefix)
	}
	return names, prefixes
}

// maxDescribed keeps a refusal short, as a forge may list thousands.
const maxDescribed = 20

// Check says why ref may not be written, or returns nil.
func (w Writable) Check(ref string) error {
	covers := func(entry string) bool {
		prefix, ok := prefixOf(entry)
		rest, starts := strings.CutPrefix(ref, prefix)
		return starts && (ok || rest == "" || rest[0] == '/')
	}
	if w == nil || slices.ContainsFunc(w, covers) {
		return nil
	}
	described := make([]string, min(len(w), maxDescribed))
	for i, entry := range w[:len(described)] {
		described[i] = entry
		if prefix, ok := prefixOf(entry); ok {
			described[i] = "references that start with " + prefix
		}
	}
	if rest := len(w) - len(described); rest > 0 {
		described = append(described, fmt.Sprintf("%d more", rest))
	}
	return fmt.Errorf("%w: these credentials may write only %s", ErrForbidden, strings.Join(described, " or "))
}

// validate says why w cannot limit that scope, or returns nil.
func (w Writable) validate(scope Scope) error {
	switch {
	case w.allowsNone() && scope.includes(Write):
		return fmt.Errorf("%w: refs is empty, so nothing could be written: list some references, or leave it out to allow all", ErrInvalid)
	case len(w) > 0 && scope != Write:
		return fmt.Errorf("%w: refs limits what is written, so it goes with the write scope only", ErrInvalid)
	}
	for _, entry := range w {
		prefix, _ := prefixOf(entry)
		if !strings.HasPrefix(prefix, "refs/") || strings.HasPrefix(prefix, "refs/land/") || !git.ValidRefName(prefix+"x") {
			return fmt.Errorf("%w: each of refs must be a stored reference's name or its start, such as refs/heads/bot/, and %+q is not",
				ErrInvalid, entry)
		}
	}
	return nil
}
