package charset

import (
	"fmt"
	"testing"

	"quorate/internal/dev/knownissue"
)

// The expected character is what the GNU C library gives, and so Git on Debian.
func TestSymbolsOfBig5HKSCSAreConvertedAsGitConvertsThem(t *testing.T) {
	var broken error
	if got, _ := Decode("BIG5-HKSCS", []byte("\xa1\x45")); string(got) != "\u2022" {
		broken = fmt.Errorf("the bullet became %+q", got)
	}
	knownissue.Expect(t, "encodings-differ-from-git", `became "\u2027"`, broken)
}
