package server

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/httploop"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
)

// This file turns away the writes that a gateway finds waiting after a pause, or that were held up between regions, where rule 26 cannot judge them.

// maxUnreadTime is how long such a write may have waited unread. A proxy may hide that its client has given up and sent it again.
const maxUnreadTime = 2 * time.Second

var errUnread = fmt.Errorf("%w: the request waited too long for this gateway to read it, so send it again", admission.ErrBusy)

// lateness returns why a request is too late to be run, or nil. Call it before any wait of the gateway's own.
func (h *endpoints) lateness(w http.ResponseWriter, r *http.Request) error {
	path := r.URL.Path
	if r.Method == http.MethodGet || r.Method == http.MethodHead || strings.HasSuffix(path, gateway.UploadPack) {
		return nil
	}
	if connlimit.HasLeft(r.Context()) { // A follower would pass it on, and the primary cannot see the client.
		return sender.ErrGone
	}
	// The primary dates a write from when its follower passed it on. Control has no history, and a lock is written with other clients' rows.
	passedOn := h.region.HasOthers() && h.region.IsFollower() && !strings.HasPrefix(path, link.Path)
	if !passedOn && types.ControlTopic(r.Method, strings.TrimPrefix(path, types.Prefix)) == "" && !strings.HasSuffix(path, "/info/lfs/locks") {
		return nil
	}
	unread := connlimit.SilentFor(r.Context())
	if sent := request.SentAt(r.Header); !sent.IsZero() && !passedOn { // What is passed on again keeps that time.
		unread = max(unread, time.Since(sent))
	}
	if ticket := httploop.TicketOf(w); ticket != nil {
		unread -= ticket.Waited()
	}
	if unread > maxUnreadTime {
		return errUnread
	}
	return nil
}
