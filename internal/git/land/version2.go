package land

import (
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// mergesAsTextVersion2 is mergesAsText by the second version of the rules, which stored entries may name.
// It misreads some lines, such as one that is too long for Git or has a NUL.
func mergesAsTextVersion2(contents [][]byte, file string) bool {
	a, parts := attributes{macros: map[string]driver{"binary": otherDriver}}, strings.Split(file, "/")
	for depth, content := range contents {
		a.read(string(content), parts[depth:], depth == 0)
	}
	return a.driver != otherDriver
}

// driver is what some attributes say about merging.
type driver int

const (
	unmentioned driver = iota
	textDriver
	otherDriver
)

// attributes works out one file's merge attribute. Wherever it cannot be sure to read a line
// as Git does, it errs toward otherDriver, which refuses the landing.
type attributes struct {
	driver driver
	macros map[string]driver
}

// read takes in a .gitattributes, after those of the folders above. Parts is the file's path from there.
func (a *attributes) read(content string, parts []string, isRoot bool) {
	var lines [][]string
	for line := range strings.Lines(strings.TrimPrefix(content, "\ufeff")) {
		fields := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" \t\r\n", r) })
		if len(fields) > 1 && fields[0][0] != '#' {
			lines = append(lines, fields)
		}
	}
	if isRoot {
		a.defineMacros(lines)
	}
	for _, fields := range lines {
		said := a.driverOf(fields[1:])
		if said == unmentioned || strings.HasPrefix(fields[0], "[attr]") {
			continue
		}
		if matches, sure := matchPattern(fields[0], parts); sure && matches || !sure && said == otherDriver {
			a.driver = said
		}
	}
}

// defineMacros notes the macros that lead to another driver, through as many others as a sane file would use.
func (a *attributes) defineMacros(lines [][]string) {
	const maxNesting = 8
	for round, changed := 0, true; changed; round++ {
		changed = false
		for _, fields := range lines {
			name, defines := strings.CutPrefix(fields[0], "[attr]")
			if defines && a.macros[name] != otherDriver && (round >= maxNesting || a.driverOf(fields[1:]) == otherDriver) {
				a.macros[name], changed = otherDriver, true
			}
		}
	}
}

func (a *attributes) driverOf(settings []string) (said driver) {
	for _, setting := range settings {
		name, _, _ := strings.Cut(setting, "=")
		switch {
		case setting == "merge" || setting == "!merge" || setting == "merge=text":
			said = textDriver
		case name == "merge" || name == "-merge" || a.macros[setting] == otherDriver:
			said = otherDriver
		}
	}
	// Git ignores a whole line that names an invalid attribute.
	if said == textDriver && slices.ContainsFunc(settings, invalidAttribute) {
		return unmentioned
	}
	return said
}

func invalidAttribute(setting string) bool {
	name, _, _ := strings.Cut(setting, "=")
	if strings.HasPrefix(name, "-") || strings.HasPrefix(name, "!") {
		name = name[1:]
	}
	const valid = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._"
	return name == "" || name[0] == '-' || strings.Trim(name, valid) != "" || strings.HasPrefix(name, "builtin_")
}

// maxPatternParts keeps the matching of a path cheap.
const maxPatternParts = 32

// matchPattern matches a path as gitattributes(5) says. Sure is false for the syntax in which Go's patterns differ from Git's.
func matchPattern(pattern string, parts []string) (matches, sure bool) {
	if pattern[0] == '"' {
		unquoted, err := strconv.Unquote(pattern)
		if err != nil || unquoted == "" {
			return false, false
		}
		pattern = unquoted
	}
	if pattern[0] == '!' || strings.HasSuffix(pattern, "/") {
		return false, true // Git ignores the first, and the second matches only folders.
	}
	if !strings.Contains(pattern, "/") {
		parts = parts[len(parts)-1:]
	}
	globs := strings.Split(strings.TrimPrefix(pattern, "/"), "/")
	if len(globs) > maxPatternParts {
		return false, false
	}
	// reached[n] says that the globs so far match the first n parts.
	reached := make([]bool, len(parts)+1)
	reached[0] = true
	for i, glob := range globs {
		next := make([]bool, len(parts)+1)
		for n := range reached {
			switch {
			case glob == "**" && n > 0 && (reached[n-1] || next[n-1]), glob == "**" && reached[n] && i+1 < len(globs):
				next[n] = true
			case n > 0 && reached[n-1]:
				next[n], sure = matchName(glob, parts[n-1])
				if !sure {
					return false, false
				}
			}
		}
		reached = next
	}
	return reached[len(parts)], true
}

func matchName(glob, name string) (matches, sure bool) {
	wide := strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf })
	if wide && strings.ContainsAny(glob, "?[") || strings.Contains(glob, "[:") || strings.Contains(glob, "**") || strings.Contains(glob, `\[`) {
		return false, false
	}
	matches, err := path.Match(strings.ReplaceAll(glob, "[!", "[^"), name)
	return matches, err == nil
}
