// Package attr works out a file's attributes from .gitattributes files, as gitattributes(5) says.
// Replicas vote on what landings make of its answers, so a change to one needs a new protocol.RulesVersion.
package attr

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// FileName is the name of the files that give attributes.
const FileName = ".gitattributes"

const (
	// maxLineBytes is the length from which Git ignores a line.
	maxLineBytes = 2048
	blanks       = " \t\r\n"
)

// State is what an attribute is for one file: one of the constants, or "=" and a value.
type State string

// The states without a value.
const (
	Unspecified State = ""
	Set         State = "set"
	Unset       State = "unset"
)

// Value returns the value that the attribute has been given, or nothing.
func (s State) Value() string {
	_, value, _ := strings.Cut(string(s), "=")
	return value
}

// File is one .gitattributes. The zero value is a folder that has none.
type File struct {
	// rules and macros keep their settings as text, so that they take little more memory than the file.
	rules  []rule
	macros map[string]string
}

type rule struct{ pattern, settings string }

// Parse reads a file, and leaves out the lines that Git ignores.
func Parse(content []byte) File {
	f, text := File{}, strings.TrimPrefix(string(content), "\ufeff")
	for line := range strings.Lines(text) {
		if rest, ended := strings.CutSuffix(line, "\n"); ended {
			line = strings.TrimSuffix(rest, "\r")
		}
		line, _, _ = strings.Cut(line, "\x00")
		if trimmed := strings.TrimLeft(line, blanks); trimmed != "" && trimmed[0] != '#' && len(line) < maxLineBytes {
			f.add(cutPattern(trimmed))
		}
	}
	return f
}

func (f *File) add(pattern, settings string) {
	for _, setting := range fields(settings) {
		if name, _ := parseSetting(setting); !validName(name) {
			return
		}
	}
	macro, isMacro := strings.CutPrefix(pattern, "[attr]")
	switch names := fields(macro); {
	case isMacro && macro != "":
		if f.macros == nil {
			f.macros = map[string]string{}
		}
		if len(names) > 0 {
			f.macros[names[0]] = settings
		}
	case settings != "" && !strings.HasPrefix(pattern, "!") && !strings.HasSuffix(pattern, "/"): // The last matches only folders.
		f.rules = append(f.rules, rule{pattern, settings})
	}
}

// quoted matches a pattern in C's quotes, of whose escapes Git knows fewer than Go does.
var (
	quoted = regexp.MustCompile(`^"(?:[^"\\]|\\[abfnrtv\\"]|\\[0-3][0-7][0-7])*"`)
	escape = regexp.MustCompile(`\\(?:[0-7]{3}|.)`)
)

func cutPattern(line string) (pattern, settings string) {
	if end := len(quoted.FindString(line)); end > 0 {
		pattern = escape.ReplaceAllStringFunc(line[1:end-1], func(text string) string {
			c, _, _, _ := strconv.UnquoteChar(text, '"')
			return string([]byte{byte(c)})
		})
		pattern, _, _ = strings.Cut(pattern, "\x00")
		return pattern, line[end:]
	}
	if end := strings.IndexAny(line, blanks); end >= 0 {
		return line[:end], line[end:]
	}
	return line, ""
}

func fields(text string) []string {
	return strings.FieldsFunc(text, func(c rune) bool { return strings.ContainsRune(blanks, c) })
}

func parseSetting(setting string) (name string, state State) {
	name, _, hasValue := strings.Cut(setting, "=")
	switch {
	case setting[0] == '-':
		return name[1:], Unset
	case setting[0] == '!':
		return name[1:], Unspecified
	case hasValue:
		return name, State(setting[len(name):])
	default:
		return name, Set
	}
}

func validName(name string) bool {
	const valid = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._"
	return name != "" && name[0] != '-' && strings.Trim(name, valid) == "" && !strings.HasPrefix(name, "builtin_")
}

// ErrTooCostly says that a Matcher has used up its steps.
var ErrTooCostly = errors.New("the patterns in .gitattributes take too long to match")

// Matcher finds files' attributes within a budget, as a short pattern can take long to match a long path.
type Matcher struct {
	// Steps is what is left of the budget. A step takes a few nanoseconds.
	Steps int
}

// Attributes returns the attributes of the file at path. Files has the .gitattributes of each folder on the way, from the root down.
func (m *Matcher) Attributes(files []File, path string) (map[string]State, error) {
	states, starts := map[string]State{}, []int{0}
	for i := range len(path) {
		if path[i] == '/' {
			starts = append(starts, i+1)
		}
	}
	// What is said first here stands, so the last line of the deepest file comes first.
	for depth, file := range slices.Backward(files) {
		for _, r := range slices.Backward(file.rules) {
			subject := path[starts[depth]:]
			if !strings.Contains(r.pattern, "/") {
				subject = path[starts[len(starts)-1]:]
			}
			if m.match(strings.TrimPrefix(r.pattern, "/"), subject) {
				m.apply(states, r.settings, files[0].macros)
			}
			if m.Steps < 0 {
				return nil, ErrTooCostly
			}
		}
	}
	return states, nil
}

// apply adds a line's settings, the last first, to those that states does not have yet.
func (m *Matcher) apply(states map[string]State, settings string, macros map[string]string) {
	const stepsPerByte = 16
	m.Steps -= stepsPerByte * len(settings)
	for stack := fields(settings); len(stack) > 0 && m.Steps >= 0; {
		name, state := parseSetting(stack[len(stack)-1])
		stack = stack[:len(stack)-1]
		if _, said := states[name]; said {
			continue
		}
		states[name] = state
		expansion, defined := macros[name]
		if !defined && name == "binary" {
			expansion = "-diff -merge -text"
		}
		if state == Set {
			stack, m.Steps = append(stack, fields(expansion)...), m.Steps-stepsPerByte*len(expansion)
		}
	}
}
