package fsck

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Role is a set of the meanings that Git gives to a file because of its name.
type Role uint8

// The roles.
const (
	Modules Role = 1 << iota
	Attributes
)

const (
	// maxSpecialBytes is Git's limit on a .gitattributes.
	maxSpecialBytes        = 100 << 20
	maxAttributesLineBytes = 2047
)

// Blob checks the content of a file that has a role.
func Blob(role Role, data []byte) error {
	if len(data) > maxSpecialBytes {
		return errors.New("gitattributesLarge: a .gitattributes or .gitmodules is larger than 100 MiB")
	}
	if role&Attributes != 0 {
		text, _, _ := bytes.Cut(data, []byte{0})
		for line := range bytes.SplitSeq(text, []byte("\n")) {
			if len(line) > maxAttributesLineBytes {
				return errors.New("gitattributesLineLength: a line is too long for Git")
			}
		}
	}
	if role&Modules != 0 {
		for key, value := range settings(data) {
			if err := submoduleSetting(key, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func submoduleSetting(key, value string) error {
	if len(key) > maxNameBytes { // Each setting repeats its section, so cost would grow as the square.
		return fmt.Errorf("gitmodulesName: a name longer than 4096 bytes, %.100q", key)
	}
	rest, isSubmodule := strings.CutPrefix(beforeNUL(key), "submodule.")
	dot := strings.LastIndexByte(rest, '.')
	if !isSubmodule || dot < 0 {
		return nil
	}
	name, field := rest[:dot], rest[dot+1:]
	switch {
	case name == "" || slices.Contains(strings.FieldsFunc(name, isSlash), ".."):
		return fmt.Errorf("gitmodulesName: disallowed submodule name %.100q", name)
	case field == "url" && !safeURL(value):
		return fmt.Errorf("gitmodulesUrl: disallowed submodule url %.100q", value)
	case field == "path" && strings.HasPrefix(value, "-"):
		return fmt.Errorf("gitmodulesPath: disallowed submodule path %.100q", value)
	case field == "update" && strings.HasPrefix(value, "!"):
		return fmt.Errorf("gitmodulesUpdate: disallowed submodule update setting %.100q", value)
	default:
		return nil
	}
}

func isSlash(r rune) bool { return r == '/' || r == '\\' }

var (
	relativeURL = regexp.MustCompile(`^(\.\.?[/\\]|git://)`)
	// escapingURL climbs out of its superproject's path, and then names a host.
	escapingURL = regexp.MustCompile(`^(\.\.?[/\\])*\.\.[/\\](\.[/\\])*[:/]`)
	curlURL     = regexp.MustCompile(`^(?:https?|ftps?)(::|://)`)
	// hostURL has as groups the host with its port, and the path.
	hostURL   = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://(?:[^/?#@]*@)?([\w.\[\]-][\w.:\[\]-]*)(?:(/[^?#]*)(?:[?#]|$)|[?#]|$)`)
	urlPort   = regexp.MustCompile(`:([^:\]]+)$`)
	badEscape = regexp.MustCompile(`%([^[:xdigit:]]|.[^[:xdigit:]]|.?$)`)
	newline   = regexp.MustCompile(`\n|%0[aA]`)
)

// safeURL refuses what could pass for an option, or mislead a credential helper.
func safeURL(url string) bool {
	switch prefix := curlURL.FindString(url); {
	case relativeURL.MatchString(url):
		return !newline.MatchString(url) && !escapingURL.MatchString(url)
	case strings.HasSuffix(prefix, "::"):
		return normalURL(url[len(prefix):])
	case prefix != "":
		return normalURL(url)
	default:
		return !strings.HasPrefix(url, "-")
	}
}

// normalURL reports whether Git can normalize url, and finds no newline in it.
func normalURL(url string) bool {
	parts := hostURL.FindStringSubmatch(url)
	if parts == nil || badEscape.MatchString(url) || newline.MatchString(url) {
		return false
	}
	if port := urlPort.FindStringSubmatch(parts[1]); port != nil {
		if n, err := strconv.ParseUint(port[1], 10, 16); err != nil || n == 0 {
			return false
		}
	}
	depth := 0
	for segment := range strings.SplitSeq(strings.TrimPrefix(parts[2], "/"), "/") {
		switch strings.ReplaceAll(strings.ToLower(segment), "%2e", ".") {
		case ".":
		case "..":
			depth--
			if depth < 0 {
				return false
			}
		default:
			depth++
		}
	}
	return true
}
