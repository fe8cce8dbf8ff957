package githttp

import (
	"io"
	"net/http"
	"regexp"

	"quorate/internal/auth"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
)

// Before a body of over http.postBuffer, Git sends a probe whose body is a flush packet. Versions 2.46 to 2.53 leave
// a helper's Bearer credential off that probe, and give up if it gets 401.
var probesWithoutBearer = regexp.MustCompile(`^git/2\.(4[6-9]|5[0-3])\.`)

// answersProbe answers the request if it may be such a probe. Nothing is looked up, so the answer
// is the same for every name, and tells its caller nothing. The request that follows has the credential.
func (c *httpConn) answersProbe() bool {
	r := c.r
	if r.ContentLength != int64(len(wire.FlushPacket)) || r.Method != http.MethodPost ||
		r.Header["Authorization"] != nil || !probesWithoutBearer.MatchString(r.UserAgent()) {
		return false
	}
	c.record.Operation, c.record.Repo = request.Other, ""
	if body, err := io.ReadAll(c); err != nil || string(body) != wire.FlushPacket { // No request is that short.
		deny(c.w, c.record, auth.ErrUnauthenticated)
		return true
	}
	c.w.Header()["Content-Type"], c.w.Header()["Cache-Control"] = c.route.answerType, noCache
	return true
}
