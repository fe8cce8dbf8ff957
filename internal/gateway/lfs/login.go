package lfs

import (
	"net/http"
	"regexp"

	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
)

// A batch's answer has the client repeat its credentials with each transfer. Git LFS before 3.8 adds the headers of http.extraHeader to
// those, so a client that has its token there would send two Authorization headers, and nginx refuses that. Such a client is therefore
// told to send them under another name.

// LoginHeader stands for Authorization in a transfer. Unlike that, a client would take it along on a redirect to another host.
const LoginHeader = "Quorate-Authorization"

// wantsLoginHeader goes with a batch that a follower passes on, as the transfers will come to that follower's gateways.
const wantsLoginHeader = "Quorate-Takes-Authorization"

var repeatsHeaders = regexp.MustCompile(`^git-lfs/(2\.|3\.[0-7]\.)`).MatchString

// TakeLogin gives a request that has no Authorization the credentials of its LoginHeader.
func TakeLogin(header http.Header) {
	if login := header.Get(LoginHeader); login != "" && header.Get("Authorization") == "" {
		header.Set("Authorization", login)
	}
}

// chooseLoginHeader is for the gateway that the client has called. Release 0.8.0 does not know the other name.
func (s *Service) chooseLoginHeader(c *Call) {
	if repeatsHeaders(c.Request.UserAgent()) && s.Level() >= protocol.Level14 && !request.From(c.Ctx).PassedOn() {
		c.Request.Header.Set(wantsLoginHeader, "true")
	}
}

// login returns the header by which a transfer shows the call's credentials, if it has any.
func (c *Call) login() map[string]string {
	name, credentials := "Authorization", c.Request.Header.Get("Authorization")
	if credentials == "" {
		return nil
	} else if c.Request.Header.Get(wantsLoginHeader) != "" {
		name = LoginHeader
	}
	return map[string]string{name: credentials}
}
