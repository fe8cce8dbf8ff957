package types

import (
	"net/http"
	"strings"
)

// VersionHeader binds a write to the state that its sender saw, so that it does nothing if it is carried out after it was sent again.
// A request with the value AskVersion changes nothing. It gets 428, and that answer's header has the value for the real request.
const (
	VersionHeader = "Quorate-Version"
	AskVersion    = "ask"
)

// EraseHeader on a prune lists the ids of objects that no push may bring again.
const EraseHeader = "Quorate-Erase"

// ControlTopic returns what a call to control is about, or nothing for any other request. The path is under Prefix.
// Those that only add what is never taken back, such as a revocation, need no version.
func ControlTopic(method, path string) string {
	switch {
	case method == http.MethodGet || method == http.MethodHead:
	case strings.HasPrefix(path, "nodes/"):
		return "nodes"
	case path == "control/reopen", path == "control/settings", path == "ssh-keys", path == "tenants", path == "webhooks":
		return path
	}
	return ""
}

// Destroys reports whether a request is a purge or a prune.
func Destroys(method, path string) bool {
	return method == http.MethodPost && (strings.HasSuffix(path, "/-/purge") || strings.HasSuffix(path, "/-/prune"))
}
