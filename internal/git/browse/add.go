package browse

import (
	"bytes"
	"regexp"
	"slices"
	"unicode/utf8"

	"quorate/internal/git"
	"quorate/internal/git/attr"
	"quorate/internal/git/charset"
)

// What Linux lets a checkout hold.
const (
	MaxNameBytes = 255
	// MaxCheckoutPathBytes bounds a path, and the target of a symbolic link.
	MaxCheckoutPathBytes = 4095
)

const (
	// maxMatchSteps bounds the matching of one commit's paths against attributes, to some seconds. A small question has a thousandth.
	maxMatchSteps = 1 << 31
	// parsedAttributes is how many times its size a .gitattributes can take once parsed.
	parsedAttributes = 16
)

// checkDestination refuses a path at which no file can be written.
func checkDestination(text []byte) error {
	p, err := splitPath(text)
	if len(p.bytes()) > MaxCheckoutPathBytes || slices.ContainsFunc(p, func(name []byte) bool { return len(name) > MaxNameBytes }) {
		return invalid("no checkout could hold %.200q: a name may have at most %d bytes, and a path %d",
			text, MaxNameBytes, MaxCheckoutPathBytes)
	}
	return err
}

// adder makes of a commit's changed files what git add would make of them, and refuses what it could not have added.
// It runs after the last change, because Git goes by the .gitattributes files of the work tree as it then is.
type adder struct {
	*reader
	matcher  attr.Matcher
	measurer *measurer
	// way has the .gitattributes of each folder from the root to the one being visited.
	way []attr.File
}

func (r *reader) addChanged(root *node) error {
	a := &adder{reader: r, matcher: attr.Matcher{Steps: maxMatchSteps}, measurer: r.newMeasurer()}
	defer a.measurer.close()
	if r.small {
		a.matcher.Steps /= 1000
	}
	return a.folder(root, "", false)
}

// folder visits an open folder. Lengthened says that a move has made the paths in it longer.
func (a *adder) folder(n *node, prefix string, lengthened bool) error {
	var text []byte
	var err error
	if file := n.children[attr.FileName]; file != nil && file.isFile() {
		text, err = a.contentOf(file)
	}
	if err == nil {
		err = a.hold(parsedAttributes * len(text))
	}
	if err != nil {
		return err
	}
	a.way = append(a.way, attr.Parse(text))
	defer func() { a.way = a.way[:len(a.way)-1]; a.drop(parsedAttributes * len(text)) }()
	for _, name := range n.names() {
		if err := a.entry(n.children[name], prefix, name, lengthened); err != nil {
			return err
		}
	}
	return nil
}

func (a *adder) entry(n *node, prefix, name string, lengthened bool) (err error) {
	room := MaxCheckoutPathBytes - len(prefix) - len(name)
	lengthened = lengthened || n.lengthened
	switch {
	case lengthened && room < 0:
		return errPathTooLong
	case n.children != nil:
		return a.folder(n, prefix+name+"/", lengthened)
	case n.kind == git.Tree && lengthened:
		_, err = a.measurer.measure(n.id, room-1)
	case n.changed && n.mode == git.ModeSymlink:
		err = a.link(n, prefix+name)
	case n.changed && n.isFile():
		err = a.file(n, prefix+name)
	}
	return err
}

func (a *adder) contentOf(n *node) ([]byte, error) {
	if n.content != nil {
		return n.content, nil
	}
	return git.ReadAs(a, n.id, git.Blob)
}

func (a *adder) link(n *node, path string) error {
	target := n.content
	if target == nil {
		stored, err := a.describe(n.object, MaxCheckoutPathBytes)
		if err != nil {
			return err
		}
		target = stored.Data
	}
	if len(target) == 0 || len(target) > MaxCheckoutPathBytes || bytes.Contains(target, []byte{0}) {
		return invalid("%.200q is a symbolic link, whose target needs from 1 to %d bytes and no NUL: for a file, give the mode 100644",
			path, MaxCheckoutPathBytes)
	}
	return nil
}

var expandedID = regexp.MustCompile(`\$Id:[^$\n]*\$`)

func (a *adder) file(n *node, path string) error {
	states, err := a.matcher.Attributes(a.way, path)
	if err != nil && a.small {
		return git.ErrLarge
	} else if err != nil {
		return overLimit("%v", err)
	}
	endings, encoding, ident := endingsOf(states), states["working-tree-encoding"], states["ident"] == attr.Set
	if encoding == attr.Set {
		return invalid("the attribute working-tree-encoding of %.200q needs a value, or Git cannot check it out", path)
	}
	if n.content == nil && endings != alwaysLF && !ident && encoding.Value() == "" { // A stored file need not be read.
		return nil
	}
	given, err := a.contentOf(n)
	if err != nil {
		return err
	}
	if name := encoding.Value(); !canEncode(given, name) {
		return invalid("%.200q is checked out in %.40s, so its content must be text in UTF-8 that has a form in that encoding", path, name)
	}
	content, err := a.withEndings(n, given, endings)
	if ident {
		content = expandedID.ReplaceAllLiteral(content, []byte("$Id$"))
	}
	if err != nil || bytes.Equal(content, given) {
		return err
	}
	n.content = content
	return a.hold(len(content))
}

// canEncode reports whether a checkout can convert a file to an encoding, as far as that is known. The repository has it in UTF-8.
func canEncode(content []byte, encoding string) bool {
	return charset.IsUTF8(encoding) || utf8.Valid(content) && !bytes.Contains(content, []byte{0}) && !charset.Lacks(encoding, content)
}

// endings is what Git does with the line endings of a file that it adds.
type endings int

const (
	asTheyAre endings = iota
	// lfIfText leaves alone a binary file, and one whose last version had CRLF.
	lfIfText
	alwaysLF
)

func endingsOf(states map[string]attr.State) endings {
	for _, text := range []attr.State{states["text"], states["crlf"]} { // The second is the old name.
		switch {
		case text == attr.Unset:
			return asTheyAre
		case text == attr.Set || text.Value() == "input":
			return alwaysLF
		case text.Value() == "auto":
			return lfIfText
		}
	}
	if eol := states["eol"].Value(); eol == "lf" || eol == "crlf" {
		return alwaysLF
	}
	return asTheyAre
}

var crlf = []byte("\r\n")

func (a *adder) withEndings(n *node, content []byte, e endings) ([]byte, error) {
	if e == asTheyAre || !bytes.Contains(content, crlf) || e == lfIfText && !isText(content) {
		return content, nil
	}
	if e == lfIfText {
		last, err := a.describe(n.object, maxParsedBytes)
		if err != nil || bytes.Contains(last.Data, crlf) && isText(last.Data) {
			return content, err
		}
	}
	return bytes.ReplaceAll(content, crlf, []byte("\n")), nil
}

// isText is Git's test for text=auto, which is stricter than the one for diffs.
func isText(content []byte) bool {
	printable, others := 0, 0
	for _, c := range bytes.TrimSuffix(content, []byte{0x1a}) { // DOS ends a file with that.
		switch {
		case c == 0:
			return false
		case c == '\r' || c == '\n':
		case c >= ' ' && c != 0x7f || c == '\b' || c == '\t' || c == '\f' || c == 0x1b:
			printable++
		default:
			others++
		}
	}
	return others <= printable/128 && bytes.Count(content, []byte("\r")) == bytes.Count(content, crlf)
}
