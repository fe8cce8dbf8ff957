package advertise

import (
	"fmt"

	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
)

// slowBytes of an advertisement are about 30,000 references, which cost Git most of a second.
const slowBytes = 2 << 20

// SlowPushHint tells a pusher whose advertisement was long how to get a narrow one. It is empty for any other.
//
// Nothing can be left out unasked, as Git makes forced pushes, deletes and mirrors from what it is told.
func SlowPushHint(s *gateway.Session, view *refs.View) string {
	if view == nil || view.State.GetMeta() == nil {
		return ""
	}
	listing := refs.NewListing()
	defer listing.Release()
	listing.AddRefs(view, toldToPusher(view, askedToPush(s)), refs.Unpeeled)
	if listing.Size() < slowBytes {
		return ""
	}
	setting := "--add http.extraHeader 'Quorate-Prefixes: "
	if s.Stateful {
		setting = "remote.origin.receivepack 'git-receive-pack --prefixes="
	}
	return fmt.Sprintf("hint: this push was slow, as Git first read %d MiB of references.\n"+
		"hint: If you push only to the default branch and to branches that begin with NAME/, run:\n"+
		"hint:   git config %srefs/heads/NAME/'", listing.Size()>>20, setting)
}
