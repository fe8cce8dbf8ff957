package fsck

import (
	"bytes"
	"iter"
	"strings"
)

// settings yields the keys and values of a configuration file up to its first
// error. A check that read the file differently from Git could be slipped past,
// so this follows Git's config.c step by step where a library would not.
func settings(data []byte) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		p := configParser{rest: bytes.TrimPrefix(data, []byte("\xef\xbb\xbf"))}
		for section, ok := "", true; ok && !p.ended; {
			switch c := p.next(); {
			case isSpace(c):
			case c == '#' || c == ';':
				p.skipLine()
			case c == '[':
				section, ok = p.section()
			case lower(c) >= 'a' && lower(c) <= 'z':
				var name, value string
				name, value, ok = p.setting(c)
				ok = ok && yield(section+name, beforeNUL(value))
			default:
				return
			}
		}
	}
}

type configParser struct {
	rest  []byte
	ended bool
}

// next returns a newline for CRLF, and at the end.
func (p *configParser) next() byte {
	p.ended = len(p.rest) == 0
	if p.ended {
		return '\n'
	}
	if bytes.HasPrefix(p.rest, []byte("\r\n")) {
		p.rest = p.rest[1:]
	}
	c := p.rest[0]
	p.rest = p.rest[1:]
	return c
}

func (p *configParser) skipLine() { _, p.rest, _ = bytes.Cut(p.rest, []byte("\n")) }

// section reads what follows a bracket, and returns the start of its settings' keys.
func (p *configParser) section() (string, bool) {
	var name []byte
	c := p.next()
	for ; isKeyChar(c) || c == '.'; c = p.next() {
		name = append(name, lower(c))
	}
	if !isSpace(c) {
		return string(name) + ".", c == ']' && len(name) > 0
	}
	for isSpace(c) && c != '\n' {
		c = p.next()
	}
	if c != '"' {
		return "", false
	}
	name = append(name, '.')
	for c = p.next(); c != '"'; c = p.next() {
		if c == '\\' {
			c = p.next()
		}
		if c == '\n' {
			return "", false
		}
		name = append(name, c)
	}
	return string(name) + ".", p.next() == ']'
}

// setting reads the line that starts with c.
func (p *configParser) setting(c byte) (name, value string, ok bool) {
	var key []byte
	for ; isKeyChar(c); c = p.next() {
		key = append(key, lower(c))
	}
	for c == ' ' || c == '\t' {
		c = p.next()
	}
	if c != '=' {
		return string(key), "", c == '\n'
	}
	value, ok = p.value()
	return string(key), value, ok
}

func (p *configParser) value() (string, bool) {
	var value []byte
	quoted, kept := false, 0 // Spaces after the first kept bytes count only if more follows.
	for {
		switch c := p.next(); {
		case c == '\n':
			return string(value[:kept]), !quoted
		case !quoted && isSpace(c):
			if len(value) > 0 {
				value = append(value, c)
			}
			continue
		case !quoted && (c == '#' || c == ';'):
			p.skipLine()
			return string(value[:kept]), true
		case c == '"':
			quoted = !quoted
		case c != '\\':
			value = append(value, c)
		default:
			c = p.next()
			if i := strings.IndexByte(`tbn\"`, c); i >= 0 {
				value = append(value, "\t\b\n\\\""[i])
			} else if c != '\n' {
				return "", false
			}
		}
		kept = len(value)
	}
}

// beforeNUL cuts text where Git's strings end.
func beforeNUL(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

func isSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\r' }

func isKeyChar(c byte) bool {
	return lower(c) >= 'a' && lower(c) <= 'z' || c >= '0' && c <= '9' || c == '-'
}
