// Package config describes the one TOML file that each process reads.
//
// To add a setting: add its field here, its default to the role's Default
// function, its check to check.go and its row to docs/configuration.md.
package config

import (
	"log/slog"
	"net/netip"
	"time"

	"quorate/internal/protocol/health"
)

// Process is what every role has. Load makes every path absolute.
type Process struct {
	// Name is permanent, unique in the cluster, and the name in the process's certificate.
	Name string `toml:"name"`
	// State is a folder, apart from any data folder, for what the process caches between runs.
	State string `toml:"state"`
	// Metrics is where /metrics and /debug/pprof listen. Empty turns them off.
	Metrics string `toml:"metrics"`
	// MemoryBytes is a node's or gateway's memory budget. Zero takes it from the machine or its cgroup.
	MemoryBytes Size `toml:"memory_bytes"`
	// Controls has the host:port at which each control serves clients.
	Controls []string `toml:"controls"`
	TLS      TLS      `toml:"tls"`
	// Etcd, if set, says that Controls is an etcd that the operator runs, and how to prove oneself to it.
	Etcd    *TLS    `toml:"etcd,omitempty"`
	Log     Log     `toml:"log"`
	Tracing Tracing `toml:"tracing"`
	// Folder is where the file was loaded from.
	Folder string `toml:"-"`
}

// Tracing sends OpenTelemetry traces from a gateway or a node. It is off unless Endpoint is set.
type Tracing struct {
	// Endpoint is the URL at which a collector takes OTLP over gRPC.
	Endpoint string `toml:"endpoint"`
	// Sample is the part of its requests that a gateway traces, of those whose clients have not decided.
	Sample float64 `toml:"sample"`
}

// Health says how much delay in a node is worth acting on. Its fields are those of health.Settings.
type Health struct {
	OverdueAfter  Duration `toml:"overdue_after"`
	DownAfter     Duration `toml:"down_after"`
	NetworkMargin Duration `toml:"network_margin"`
	DiskMargin    Duration `toml:"disk_margin"`
	SteadyAfter   Duration `toml:"steady_after"`
}

// Settings returns h as the monitor takes it.
func (h Health) Settings() health.Settings {
	return health.Settings{
		OverdueAfter: h.OverdueAfter.Duration, DownAfter: h.DownAfter.Duration,
		NetworkMargin: h.NetworkMargin.Duration, DiskMargin: h.DiskMargin.Duration, SteadyAfter: h.SteadyAfter.Duration,
	}
}

func defaultHealth() Health {
	d := health.Defaults()
	return Health{
		OverdueAfter: Duration{d.OverdueAfter}, DownAfter: Duration{d.DownAfter},
		NetworkMargin: Duration{d.NetworkMargin}, DiskMargin: Duration{d.DiskMargin}, SteadyAfter: Duration{d.SteadyAfter},
	}
}

// TLS names the PEM files with which processes prove themselves to each other.
type TLS struct {
	CA   string `toml:"ca"`
	Cert string `toml:"cert"`
	Key  string `toml:"key"`
}

// Log says what goes to standard error.
type Log struct {
	Level slog.Level `toml:"level"`
	// Format is "text" or "json".
	Format string `toml:"format"`
}

// Control configures one member of control.
type Control struct {
	Process
	Data string `toml:"data"`
	// Listen serves nodes and gateways, who dial Advertise.
	Listen    string `toml:"listen"`
	Advertise string `toml:"advertise"`
	// PeerListen serves the other controls, who dial Peers[Name].
	PeerListen string `toml:"peer_listen"`
	// Groups and Replicas are fixed when the cluster is made.
	Groups   uint32 `toml:"groups"`
	Replicas int    `toml:"replicas"`
	// TrustDisks is the first value of the setting that `quorate control set --trust-disks` changes.
	TrustDisks bool `toml:"trust_disks"`
	// InitialNodes is how many nodes the cluster was made with. The first
	// placement waits for them, so that a new cluster need not rebalance.
	InitialNodes int `toml:"initial_nodes"`
	// Peers maps each control's name to its host:port for other controls.
	Peers map[string]string `toml:"peers"`
}

// Node configures a process that holds replicas.
type Node struct {
	Process
	// Data holds only stored data, and may be a mount point.
	Data string `toml:"data"`
	// Listen is the node's one port. Other processes dial Advertise.
	Listen    string `toml:"listen"`
	Advertise string `toml:"advertise"`
	// A group's members are in different zones where there are zones, and on different machines always.
	Zone    string `toml:"zone"`
	Machine string `toml:"machine"`
	// Weight is the node's share of groups, relative to the others'.
	Weight float64 `toml:"weight"`
	// History is how long events, the objects that they name and deleted repositories are kept.
	History Duration `toml:"history"`
	// Webhooks is for post-receive webhooks, which nodes call.
	Webhooks Webhooks `toml:"webhooks"`
	// ScrubEvery is how long the scrub takes to visit every repository.
	ScrubEvery Duration `toml:"scrub_every"`
	// ReserveBytes is the free space below which pushes are refused. Zero lets the store choose.
	ReserveBytes Size   `toml:"reserve_bytes"`
	Health       Health `toml:"health"`
}

// Gateway configures a process that speaks Git and the API.
type Gateway struct {
	Process
	Listen string `toml:"listen"`
	// Zone is that of the nodes from which it prefers to read.
	Zone string `toml:"zone"`
	// BehindProxy allows plain HTTP off loopback, for a proxy that ends TLS.
	BehindProxy bool `toml:"behind_proxy"`
	// TrustedProxies are the networks whose X-Forwarded-For names the client in the log.
	TrustedProxies []netip.Prefix `toml:"trusted_proxies"`
	// TokenKey is the file of the cluster's first token-signing key.
	TokenKey string `toml:"token_key"`
	// Follow is the file that enrols a cluster which was made as a follower.
	Follow string `toml:"follow"`
	HTTPS  HTTPS  `toml:"https"`
	SSH    SSH    `toml:"ssh"`
	Limits Limits `toml:"limits"`
	Stop   Stop   `toml:"stop"`
	// LFSURL is the Git LFS server of repositories that name none. In it, {repo} stands for the name.
	LFSURL string `toml:"lfs_url"`
	// LFSStore is where the cluster itself keeps their files: s3://BUCKET/PATH, or a folder that all gateways share.
	LFSStore string `toml:"lfs_store"`
	// Spool is the folder in which large packs wait. Empty is the state folder.
	Spool    string   `toml:"spool"`
	Health   Health   `toml:"health"`
	Webhooks Webhooks `toml:"webhooks"`
	Forge    Forge    `toml:"forge"`
}

// Proxies returns the trusted proxies. A gateway that is behind a proxy and lists none trusts its own machine.
func (f *Gateway) Proxies() []netip.Prefix {
	if f.BehindProxy && len(f.TrustedProxies) == 0 {
		return []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
	}
	return f.TrustedProxies
}

// Forge has a gateway ask a forge about credentials that are not the cluster's. It is off unless URL is set.
type Forge struct {
	URL string `toml:"url"`
	// SecretFile holds the secret with which the questions are signed.
	SecretFile string   `toml:"secret_file"`
	Timeout    Duration `toml:"timeout"`
	// Cache is how long an answer stands.
	Cache Duration `toml:"cache"`
}

// Stop says how a gateway ends once it is told to.
type Stop struct {
	// Notice is how long it serves on while /readyz fails, if it is behind a proxy or a load balancer has been asking.
	Notice Duration `toml:"notice"`
	// Drain is how long the conversations in progress then get.
	Drain Duration `toml:"drain"`
}

// Webhooks says how a process calls the addresses in repositories' settings.
type Webhooks struct {
	// Allow lists the networks that may be called although they are not public, such as "10.1.0.0/16".
	Allow   []netip.Prefix `toml:"allow"`
	Timeout Duration       `toml:"timeout"`
}

// HTTPS names the PEM files that a gateway shows to clients. Without them it speaks plain HTTP.
type HTTPS struct {
	Cert string `toml:"cert"`
	Key  string `toml:"key"`
}

// SSH is off unless Listen is set.
type SSH struct {
	Listen string `toml:"listen"`
	// HostKey is a file of private keys in OpenSSH's format, the same on every gateway.
	HostKey string `toml:"host_key"`
	// HTTPURL is where an SSH client's Git LFS reaches the cluster. Empty is https:// and the host of the client's remote.
	HTTPURL string `toml:"http_url"`
}

// Limits bounds what a client may ask of a gateway.
type Limits struct {
	MaxPackBytes Size `toml:"max_pack_bytes"`
	// MaxUpdates counts the references in a push or a fork, and MaxUpdateBytes adds up their names.
	MaxUpdates           int  `toml:"max_updates"`
	MaxUpdateBytes       Size `toml:"max_update_bytes"`
	MaxRefNameBytes      int  `toml:"max_ref_name_bytes"`
	MaxFetchRequestBytes Size `toml:"max_fetch_request_bytes"`
	MaxLFSFileBytes      Size `toml:"max_lfs_file_bytes"`
	// IdleTime is how long a client may neither send nor read when it is its turn.
	IdleTime Duration `toml:"idle_time"`
	// RequestTime is how long a request may take, apart from the time that its bytes earn.
	RequestTime Duration `toml:"request_time"`
	// GreetingTime is how long a new client has for its TLS handshake and its headers, or for its first word of SSH.
	GreetingTime Duration `toml:"greeting_time"`
	// KeepAliveTime is how long an HTTP connection stays open between requests.
	KeepAliveTime Duration `toml:"keep_alive_time"`
	// QueueTime is the longest wait for a turn that a new request is let in for.
	QueueTime Duration `toml:"queue_time"`
	// RaceWait is the longest that a fetch waits for its turn because its subject keeps losing a race.
	RaceWait Duration `toml:"race_wait"`
	// These bound all clients together. Zero bytes of memory is a share of the process's budget.
	MaxConnections     int  `toml:"max_connections"`
	RequestMemoryBytes Size `toml:"request_memory_bytes"`
	RefCacheBytes      Size `toml:"ref_cache_bytes"`
	SpoolBytes         Size `toml:"spool_bytes"`
	// These go into each push's protocol.Rules. Zero is the rules' own default.
	MaxObjectBytes   Size   `toml:"max_object_bytes"`
	MaxObjects       uint64 `toml:"max_objects"`
	MaxDeltaDepth    uint32 `toml:"max_delta_depth"`
	MaxExpandedBytes Size   `toml:"max_expanded_bytes"`
	MaxTreeDepth     uint32 `toml:"max_tree_depth"`
}

func defaultProcess() Process {
	return Process{Log: Log{Format: "text"}, Tracing: Tracing{Sample: 0.01}}
}

func defaultWebhooks() Webhooks { return Webhooks{Timeout: Duration{10 * time.Second}} }

// DefaultControl returns the settings that a control's file need not give.
func DefaultControl() *Control {
	return &Control{
		Process: defaultProcess(),
		Listen:  "127.0.0.1:7420", PeerListen: "127.0.0.1:7421",
		Groups: 16384, Replicas: 3,
	}
}

// DefaultNode returns the settings that a node's file need not give.
func DefaultNode() *Node {
	return &Node{
		Process: defaultProcess(), Listen: "127.0.0.1:7440", Weight: 1, Webhooks: defaultWebhooks(), Health: defaultHealth(),
		History: Duration{14 * 24 * time.Hour}, ScrubEvery: Duration{7 * 24 * time.Hour},
	}
}

// DefaultGateway returns the settings that a gateway's file need not give.
func DefaultGateway() *Gateway {
	return &Gateway{
		Process: defaultProcess(),
		Listen:  "127.0.0.1:7400",
		Limits: Limits{
			MaxPackBytes: 8 << 30, MaxUpdates: 250_000, MaxUpdateBytes: 32 << 20, MaxRefNameBytes: 3072, MaxFetchRequestBytes: 64 << 20,
			IdleTime: Duration{10 * time.Minute}, GreetingTime: Duration{30 * time.Second}, KeepAliveTime: Duration{2 * time.Minute},
			MaxLFSFileBytes: 16 << 30, MaxConnections: 16384, RequestTime: Duration{time.Hour},
			SpoolBytes: 64 << 30, QueueTime: Duration{5 * time.Second}, RaceWait: Duration{5 * time.Second},
		},
		Forge:    Forge{Timeout: Duration{5 * time.Second}, Cache: Duration{10 * time.Second}},
		Stop:     Stop{Notice: Duration{10 * time.Second}, Drain: Duration{10 * time.Minute}},
		Webhooks: defaultWebhooks(), Health: defaultHealth(),
	}
}
