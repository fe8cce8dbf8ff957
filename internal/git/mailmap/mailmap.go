// Package mailmap gives people their proper names and addresses, as gitmailmap(5) says.
package mailmap

import (
	"cmp"
	"strings"
)

const (
	// maxLineBytes is how much of a line Git reads at once from a checkout's file. A longer line is left out.
	maxLineBytes = 1024
	// entryBytes is what an entry takes, without its text.
	entryBytes = 128
)

// person has a name and an address, of which either may be empty.
type person struct{ name, email string }

// Map is a parsed .mailmap. The zero value maps nobody.
type Map struct {
	// proper is by the person in a commit, in lower case. A key without a name stands for any name.
	proper    map[person]person
	textBytes int
}

// Parse reads a .mailmap.
func Parse(content []byte) Map {
	m := Map{proper: map[person]person{}, textBytes: len(content)}
	text, _, _ := strings.Cut(string(content), "\x00")
	for line := range strings.Lines(text) {
		proper, rest, found := cutPerson(line)
		if !found || proper.email == "" || line[0] == '#' || len(line) > maxLineBytes {
			continue
		}
		written, _, found := cutPerson(rest)
		if !found {
			written.email, proper.email = proper.email, ""
		}
		key := written.key()
		if earlier := m.proper[key]; key.name == "" {
			proper = person{cmp.Or(proper.name, earlier.name), cmp.Or(proper.email, earlier.email)}
		}
		m.proper[key] = proper
	}
	return m
}

func cutPerson(text string) (p person, rest string, found bool) {
	name, rest, _ := strings.Cut(text, "<")
	email, rest, found := strings.Cut(rest, ">")
	if !found {
		return person{}, "", false
	}
	return person{strings.Trim(name, " \t\r\n"), email}, rest, true
}

func (p person) key() person { return person{lowerASCII(p.name), lowerASCII(p.email)} }

func lowerASCII(text string) string {
	lower := []byte(text)
	for i, c := range lower {
		if 'A' <= c && c <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return string(lower)
}

// Len counts the entries.
func (m Map) Len() int { return len(m.proper) }

// MemoryBytes estimates the memory held.
func (m Map) MemoryBytes() int64 { return int64(2*m.textBytes + entryBytes*len(m.proper)) }

// Lookup returns the proper form of a name and an address, if the map has one.
func (m Map) Lookup(name, email []byte) (properName, properEmail []byte, found bool) {
	key := person{string(name), string(email)}.key()
	proper, found := m.proper[key]
	if !found {
		proper, found = m.proper[person{email: key.email}]
	}
	if !found {
		return nil, nil, false
	}
	return []byte(cmp.Or(proper.name, string(name))), []byte(cmp.Or(proper.email, string(email))), true
}
