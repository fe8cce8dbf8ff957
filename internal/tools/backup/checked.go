package backup

// Each JSON file of a backup starts with the SHA-256 of all that follows its second line.

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
)

const (
	// uncheckedLayout is that of the releases which wrote no checksum.
	uncheckedLayout = 1
	// wholeLayout is that of the releases which knew no base and no partial bundle. They would remove bundles that forks need.
	// They refuse a file of a later layout, and each of their runs begins by reading the catalog, which each of ours begins by writing.
	wholeLayout, layout = 2, 3
	// filedLayout is only for a manifest that names a file of Rewinds. The releases that know no such file would drop it, and so must refuse the manifest.
	filedLayout = 4
	// namedLayout is for the manifest of a repository that was renamed. An earlier release would restore it to its first owner.
	namedLayout   = 5
	checksumStart = "{\n  \"checksum\": \""
)

var errDamaged = errors.New("damaged")

// isLoss reports whether a file is damaged, missing or on a failing disk, as opposed to in a bucket that does not answer.
func isLoss(err error) bool {
	pathErr, local := errors.AsType[*fs.PathError](err)
	return local && pathErr.Op == "read" || errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist)
}

// advise says what to do about a loss.
func advise(err error, advice string) error {
	if isLoss(err) {
		return fmt.Errorf("%w; %s", err, advice)
	}
	return err
}

// header is part of each JSON file.
type header struct {
	Layout int `json:"layout"`
}

func (h *header) fileHeader() *header { return h }

func (*header) neededLayout() int { return layout }

type jsonFile interface {
	fileHeader() *header
	neededLayout() int
}

func withChecksum(rest []byte) []byte {
	return fmt.Appendf(nil, "%s%x\",\n%s", checksumStart, sha256.Sum256(rest), rest)
}

func putJSON(f folder, name string, value jsonFile) error {
	value.fileHeader().Layout = value.neededLayout()
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return f.putText(name, withChecksum(append(bytes.TrimPrefix(text, []byte("{\n")), '\n')))
}

func readJSON(f folder, file string, into jsonFile) error {
	text, err := f.readFile(file)
	if err != nil {
		return err
	}
	checked := bytes.HasPrefix(text, []byte(checksumStart))
	if checked {
		if _, rest, _ := bytes.Cut(text, []byte(",\n")); !bytes.Equal(text, withChecksum(rest)) {
			return mismatch(file)
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	if !checked { // A key that is not known is the one sign of damage that such a file can give.
		decoder.DisallowUnknownFields()
	}
	switch err, found := decoder.Decode(into), into.fileHeader(); {
	case checked && (found.Layout < wholeLayout || found.Layout > namedLayout):
		return fmt.Errorf("%s has layout %d, which this version cannot read", file, found.Layout)
	case err != nil:
		return fmt.Errorf("%s is %w: %v", file, errDamaged, err) //nolint:errorlint // An early end of the file is not transient.
	case !checked && found.Layout != uncheckedLayout:
		return fmt.Errorf("%s is %w: it has no checksum", file, errDamaged)
	}
	return nil
}
