package sim

import (
	"testing"

	"quorate/internal/tools/knownissue"
)

func TestTrustedDisksServeBesideAFullOne(t *testing.T) {
	_, err := Run(1000102862, nil)
	knownissue.Expect(t, "trusted-disks-refuse-beside-a-full-one", "failed although a quorum was there", err)
}
