// Package handlers serves /api/v1. Every write goes through the voted path.
package handlers

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git/signing"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
	"quorate/internal/services/inspect"
	"quorate/internal/services/tenants"
)

// Repos is what the API shares with Git clients: the gateway's one way to write, and its reference cache.
type Repos interface {
	// Write submits a push with its pack, if it has one, after filling in its rules. If it
	// updates references the pre-receive webhook is asked, whose no is Decided and DENIED.
	Write(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer
	// Limits are those to which Write holds a push.
	Limits() *config.Limits
	// Browse has a current replica answer a question, and counts the answer's memory in held. If it
	// returns a body, the caller must close that. Check may refuse a state before any long work is done for it.
	Browse(ctx context.Context, repo string, q *pb.Browse, held *admission.Reservation, check func(*pb.State) error) (*pb.Reading, io.ReadCloser, error)
	// Transfer returns a pack of commits of one repository for another, and counts its memory in held.
	Transfer(ctx context.Context, wanted gateway.Transfer, held *admission.Reservation) ([]byte, error)
	// Refs returns a current state of repo and, from the same snapshot, up to
	// limit references that start with prefix and sort after
	// after. If the repository does not exist, the state says so.
	Refs(ctx context.Context, repo, prefix, after string, limit int, sight refs.Sight) (*pb.State, []*pb.Ref, error)
	// Head returns a current state of repo and the branch that HEAD points to in it, which has no id if it does not exist.
	Head(ctx context.Context, repo string) (*pb.State, *pb.Ref, error)
}

// Nodes asks single nodes. It is a *inspect.Client.
type Nodes interface {
	ListRepos(ctx context.Context, node string, listing inspect.Listing) (inspect.Page, error)
	Verify(ctx context.Context, node string, repos []inspect.Target) ([]inspect.Verified, error)
	Remains(ctx context.Context, node, repo string, now *pb.State, objects [][]byte) (inspect.Remains, error)
	Rows(ctx context.Context, member *pb.Member, groups []uint32) (map[string]*pb.Row, error)
}

// Options is what the API is built on.
type Options struct {
	Access  *auth.Access
	Cluster router.Cluster
	Repos   Repos
	Inspect Nodes
	Map     *protocol.Map
	Control *clustermap.Client
	// Memory is what the gateway's requests may hold.
	Memory  *admission.Budget
	Feed    *feed.Reader
	Hooks   *feed.ClusterHooks
	Signing *signing.Ring
	Region  *region.Region
	Tenants *tenants.Registry
	Limits  *tenancy.Limits
	// WithholdFiles is lfs.Service.Withhold.
	WithholdFiles func(context.Context, gateway.Route, *pb.State, []byte) (ready bool, _ error)
	// ForgetLocks is lfs.Service.ForgetLocks.
	ForgetLocks func(context.Context, gateway.Route) error
	// PruneFiles is lfs.Service.Prune.
	PruneFiles func(context.Context, gateway.Route) error
	Names      *gateway.Names
	// Survey has a node compare itself with its peers now.
	Survey func(ctx context.Context, node string, survey *pb.Survey) (router.Survey, error)
	// HeardOf returns the watermark that a node last sent, or nil.
	HeardOf func(node string) *pb.Watermark
}

// Server is the API's http.Handler. It authenticates each request itself.
type Server struct {
	Options
	forking forkTurns
	// routes maps a path, as openapi.yaml writes it, and a method to what answers them.
	routes   map[string]map[string]route
	searches nameSearches
}

// route is an endpoint and the scope that it needs: over the repository in its path or, if there is none, over all.
type route struct {
	method, path string
	scope        auth.Scope
	handle       func(*call) error
	takes        inputs
}

// anyToken is the scope of an endpoint that makes its own checks.
const anyToken auth.Scope = ""

const repoPath = "repos/{name}"

// New returns the API.
func New(o Options) *Server {
	s := &Server{Options: o, routes: map[string]map[string]route{}}
	for _, r := range s.operations() {
		if s.routes[r.path] == nil {
			s.routes[r.path] = map[string]route{}
		}
		s.routes[r.path][r.method] = r
	}
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if r.Method == http.MethodHead { // The HTTP server still has the request as it came, and drops the body.
		r = r.Clone(r.Context())
		r.Method = http.MethodGet
	}
	if r.Method != http.MethodGet && !strings.HasPrefix(r.URL.Path, types.Prefix+"repos/") { // No repository is stored in control.
		r = r.WithContext(clustermap.TrackWrites(r.Context()))
	}
	c := &call{Request: r, w: w}
	if err := s.serve(c); err != nil {
		c.discardBody()
		c.fail(err)
	}
}

func (s *Server) serve(c *call) (err error) {
	// Names hold slashes, which ServeMux could not match, and it would redirect bad ones to good ones.
	path, name := strings.TrimPrefix(c.URL.Path, types.Prefix), ""
	rest, ofRepo := strings.CutPrefix(path, "repos/")
	if ofRepo {
		name, _, _ = strings.Cut(rest, "/-/")
		path = repoPath + rest[len(name):]
		c.name = name
		c.token, c.repo, err = s.Access.Admit(c.Request, name, cmp.Or(s.routes[path][c.Method].scope, auth.Read))
	} else {
		c.token, err = authenticate(s.Access, c.Request)
	}
	if err != nil {
		return err
	}
	request.From(c.Context()).Subject = c.token.Subject
	connlimit.Identify(c.Context(), c.token.Holder())
	validName := protocol.ValidRepoName
	if servesStage(path) {
		validName = protocol.ValidStoredName
	}
	if err := validName(c.repo); ofRepo && err != nil {
		return invalid("%v", err)
	}
	if c.token.InspectsPush && c.token.Repo == protocol.StageOf(c.repo) { // The webhook knows the push by its target's name.
		c.repo = c.token.Repo
	}
	request.From(c.Context()).Repo = c.repo
	chosen, err := s.route(c, path)
	if err != nil {
		return err
	}
	address := c.repo
	if ofRepo {
		err = s.follow(c, address, chosen)
	} else {
		err = c.need(auth.Everything, chosen.scope)
	}
	if err != nil {
		return err
	}
	if err := s.admit(c, chosen); err != nil {
		return err
	}
	request.From(c.Context()).Admin = c.administers(chosen)
	c.admitted = rightsCheck{s.Access, chosen.scope, time.Now()}
	if c.Method != http.MethodGet {
		record := request.From(c.Context())
		record.Sender = &sender.Sender{Conn: c.Context(), Recheck: c.recheck, Sent: record.PassedOnAt}
	}
	held := s.memoryFor(c, chosen)
	defer held.Release()
	c.held = &held
	if err := s.receive(c, chosen); err != nil {
		return err
	}
	return s.answer(c, address, chosen)
}

func (s *Server) route(c *call, path string) (route, error) {
	methods, known := s.routes[path]
	if chosen, ok := methods[c.Method]; ok {
		return chosen, nil
	}
	if known {
		allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
		c.w.Header().Set("Allow", strings.Replace(allowed, http.MethodGet, "GET, HEAD", 1))
		return route{}, problem(http.StatusMethodNotAllowed, "this endpoint takes %s", c.w.Header().Get("Allow"))
	}
	return route{}, problem(http.StatusNotFound, "no such endpoint: see %sopenapi.yaml", types.Prefix)
}

// raise is for a request whose body shows that it needs more than its route's scope. A forge's yes covers only the action that it was asked about.
func (s *Server) raise(c *call, scope auth.Scope) error {
	token, repo, err := s.Access.Admit(c.Request, c.name, scope)
	if err != nil {
		return err
	}
	if err := protocol.ValidRepoName(repo); err != nil {
		return invalid("%v", err)
	}
	record := request.From(c.Context())
	if c.token, record.Subject = token, token.Subject; repo != c.route.Address {
		c.take(s.guess(c, repo))
		record.Repo = c.route.Name
	}
	return c.need(c.route.Name, scope)
}

// need refuses a token that lacks scope over target, a name or a glob.
func (c *call) need(target string, scope auth.Scope) error {
	if scope != anyToken && !c.token.Allows(target, scope) {
		return fmt.Errorf("%w: this needs a token with %s scope over %s", auth.ErrForbidden, scope, target)
	}
	return nil
}

func (*Server) getSpecification(c *call) error {
	c.w.Header().Set("Content-Type", "application/yaml")
	_, _ = io.WriteString(c.w, types.Specification)
	return nil
}
