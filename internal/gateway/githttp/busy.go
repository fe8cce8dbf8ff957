package githttp

import (
	"bytes"
	"net/http"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

// Doorman is an httploop.Doorman for Git's requests, in the form in which Git and its libraries write them.
// It decides only on a request's turn. The handler checks everything again, and has any other form wait behind the parser.
type Doorman struct{ Access *auth.Access }

var requestLines = []struct {
	start, end string
	route      *route
}{
	{"GET /", "/info/refs?service=" + gateway.UploadPack + " HTTP/1.1", &openFetch},
	{"POST /", "/" + gateway.UploadPack + " HTTP/1.1", &postFetch},
	{"GET /", "/info/refs?service=" + gateway.ReceivePack + " HTTP/1.1", &openPush},
	{"POST /", "/" + gateway.ReceivePack + " HTTP/1.1", &postPush},
}

func peekRoute(head []byte) (_ *route, path, fields []byte) {
	line, fields, _ := bytes.Cut(head, []byte("\r"))
	for _, form := range requestLines {
		if rest, found := bytes.CutSuffix(line, []byte(form.end)); found {
			if path, found = bytes.CutPrefix(rest, []byte(form.start)); found {
				return form.route, path, fields
			}
		}
	}
	return nil, nil, nil
}

// Waits implements httploop.Doorman.
func (Doorman) Waits(head []byte) bool {
	route, _, _ := peekRoute(head)
	return route != nil
}

// Identify implements httploop.Doorman. It knows only those who may do what they ask. Others must not
// use up a repository's share, or learn that it is busy.
func (d Doorman) Identify(head []byte) (admission.Call, bool) {
	route, path, fields := peekRoute(head)
	if bytes.IndexByte(path, '%') >= 0 {
		return admission.Call{}, false
	}
	var authorization []byte
	for line := range bytes.Lines(fields) {
		switch name, value, _ := bytes.Cut(line, []byte(":")); {
		case isField(name, "Authorization") && authorization == nil:
			authorization = bytes.TrimSpace(value)
		case route.method == http.MethodGet && (isField(name, "Content-Length") || isField(name, "Transfer-Encoding") || isField(name, "Expect")):
			return admission.Call{}, false // If it were refused unparsed, its body would be taken for the next request.
		}
	}
	scope := gateway.ScopeOf(route.service)
	grant, repo := d.Access.Recall(authorization, gateway.RepoOf(string(path)), scope)
	if grant == nil || !grant.Allows(repo, scope) {
		return admission.Call{}, false
	}
	return admission.Call{Repo: repo, Subject: grant.Subject, Push: route.operation.Writes(), Begun: route.operation.Continues()}, true
}

func isField(name []byte, wanted string) bool {
	return len(name) == len(wanted) && bytes.EqualFold(name, []byte(wanted))
}

// TurnedAway implements httploop.Doorman. Such a request gets no record and no line in the access log,
// as an overload's refusals may outnumber the work that is served many times over.
func (Doorman) TurnedAway(c admission.Call) {
	if c.Push {
		request.CountTurnedAway(request.AdvertisePush)
	} else {
		request.CountTurnedAway(request.AdvertiseFetch)
	}
}

// turnsAway does as much for a command's first request that has not met the door, as one of HTTP/2 has not.
func (h *Handler) turnsAway(w http.ResponseWriter, r *http.Request) bool {
	if r.Method != http.MethodGet || !h.Gate.Refusing() {
		return false
	}
	route, name, err := findRoute(r)
	if err != nil {
		return false
	}
	scope := gateway.ScopeOf(route.service)
	token, repo, err := h.Access.Admit(r, name, scope)
	if err != nil || !token.Allows(repo, scope) || !h.Gate.Refuses(admission.Call{Repo: repo, Subject: token.Subject, Push: route.operation.Writes()}) {
		return false
	}
	request.CountTurnedAway(route.operation)
	refuse(w, admission.ErrOverloaded.Error(), http.StatusServiceUnavailable)
	return true
}
