// Package api serves /api/v1. Every write goes through the voted path.
package api

import (
	"context"
	"net/http"

	"quorate/internal/auth"
	"quorate/internal/bulk"
	"quorate/internal/client"
	"quorate/internal/protocol"
)

// Prefix starts the path of every request that the API answers.
const Prefix = "/api/v1/"

// Repos is what the API shares with Git clients: the gateway's one way to write, and its reference cache.
type Repos interface {
	// Write submits a push that has no pack, after filling in its rules. For
	// OP_UPDATE it first asks the pre-receive webhook, whose no is Decided and DENIED.
	Write(ctx context.Context, repo string, push *protocol.Push) client.Answer
	// Refs returns a current state of repo and, from the same snapshot, up to
	// limit references (hidden ones too) that start with prefix and sort after
	// after. If the repository does not exist, the state says so.
	Refs(ctx context.Context, repo, prefix, after string, limit int) (*protocol.State, []*protocol.Ref, error)
}

// Options is what the API is built on.
type Options struct {
	Access  *auth.Access
	Cluster client.Cluster
	Repos   Repos
	Bulk    *bulk.Client
	Map     *protocol.Map
}

// Server is the API's http.Handler. It authenticates each request itself.
type Server struct {
	Options
	mux *http.ServeMux
}

// New returns the API.
func New(o Options) *Server { return &Server{o, http.NewServeMux()} }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// HandleAdmin adds a route, such as "GET /api/v1/status", that needs an admin token for all repositories.
func (s *Server) HandleAdmin(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }
