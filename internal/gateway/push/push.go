// Package push takes a write from a client to the cluster. receive.go and pack.go read it,
// write.go lists the steps that it then takes, and report.go tells the client how it ended.
package push

import (
	"context"
	"log/slog"

	"quorate/internal/auth"
	"quorate/internal/auth/webhook"
	"quorate/internal/base/admission"
	"quorate/internal/base/cache"
	"quorate/internal/config"
	"quorate/internal/gateway"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/flight"
	"quorate/internal/gateway/race"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git/signing"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging"
)

// Stager hands a group's replicas a large pack, or a push that its webhook may read. A *staging.Client is one.
type Stager interface {
	Stage(ctx context.Context, group *pb.Config, repo string, least uint64, push *pb.Push, pack staging.Spool) (storedBytes uint64, _ error)
	// Upload may return nil, and the pack is then staged once it is whole.
	Upload(group *pb.Config, repo string, push *pb.Push, pack staging.Spool) *staging.Upload
	Hold(ctx context.Context, group *pb.Config, repo string, push *pb.Push, inline []byte) error
}

// Options is what a Service is built on.
type Options struct {
	// PreReceive and PostReceive return the cluster's webhooks, if it has those. They may be nil.
	PreReceive, PostReceive func() *pb.Webhook

	Config     *config.Gateway
	Repos      *gateway.Repos
	Advertiser *advertise.Service
	Stager     Stager
	Map        *protocol.Map
	// Browse asks a replica a question whose answer is small and has no body.
	Browse func(ctx context.Context, repo string, q *pb.Browse) (*pb.Reading, error)
	// Files is nil if the gateway serves no Git LFS.
	Files Files
	// FileBytes, unless nil, is lfs.Service.FileBytes.
	FileBytes func(ctx context.Context, repo string, generation uint64) (uint64, error)
	// Access makes the tokens of pre-receive webhooks.
	Access *auth.Access
	// Signing has the key that landings name.
	Signing *signing.Ring
	// Spool bounds the packs that wait on disk.
	Spool *admission.Budget
	// Rules returns the newest version of the checking rules that every node has.
	Rules func() uint32
	// WatchedFrom is clustermap.Client.WatchedFrom.
	WatchedFrom func(*pb.Meta) int64
	Tenancy     *tenancy.Limits
	Requests    *request.Log
	Log         *slog.Logger
}

// Service applies pushes. It is safe for concurrent use.
type Service struct {
	Options
	Disk     SpoolDisk
	limits   *config.Limits
	webhooks *webhook.Client
	rivals   race.Rivals
	// runs is the reads of history in progress, and newestRuns those that have ended at a repository's newest entry.
	runs       flight.Group[run, []*pb.Entry]
	newestRuns *cache.Cache[run, []*pb.Entry]
}

// New returns a Service.
func New(o Options) *Service {
	hooks := o.Config.Webhooks
	return &Service{Options: o, limits: &o.Config.Limits, webhooks: webhook.New(hooks.Allow, hooks.Timeout.Duration), newestRuns: newRunCache()}
}
