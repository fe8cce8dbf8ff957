package config

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"quorate/internal/base/bucket"
	"quorate/internal/base/list"
	"quorate/internal/base/memory"
	"quorate/internal/base/visible"
)

// MaxGroups is the most groups that a cluster may have.
const MaxGroups = 1 << 20

// A name is one label of a host name, because certificates carry it as one.
var processName = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

const nameRule = "must be up to 63 lower-case letters, digits and inner hyphens, starting with a letter"

func (p *Process) check(c *checker) {
	c.require(processName.MatchString(p.Name), "name", nameRule)
	c.path("state", &p.State)
	c.require(p.MemoryBytes == 0 || p.MemoryBytes >= memory.MinBytes, "memory_bytes",
		"must be 0 or at least "+humanize.IBytes(memory.MinBytes))
	if p.Metrics != "" {
		c.listen("metrics", p.Metrics)
	}
	c.require(len(p.Controls) > 0, "controls", "must list the host:port of each control")
	for _, address := range p.Controls {
		c.dial("controls", address)
	}
	c.readable("tls.ca", &p.TLS.CA)
	c.readable("tls.cert", &p.TLS.Cert)
	c.readable("tls.key", &p.TLS.Key)
	if p.Etcd != nil {
		c.readable("etcd.ca", &p.Etcd.CA)
		c.readable("etcd.cert", &p.Etcd.Cert)
		c.readable("etcd.key", &p.Etcd.Key)
	}
	c.require(p.Log.Format == "text" || p.Log.Format == "json", "log.format", `must be "text" or "json"`)
	c.url("tracing.endpoint", p.Tracing.Endpoint)
	c.require(p.Tracing.Sample >= 0 && p.Tracing.Sample <= 1, "tracing.sample", "must be from 0 to 1")
}

func (f *Control) check(c *checker) {
	f.Process.check(c)
	c.data(&f.Data, f.State)
	c.endpoint(f.Listen, &f.Advertise)
	c.listen("peer_listen", f.PeerListen)
	c.require(f.Groups >= 1 && f.Groups <= MaxGroups, "groups", "must be from 1 to 1048576")
	c.require(f.Replicas >= 1 && f.Replicas <= 7, "replicas", "must be from 1 to 7")
	c.require(f.InitialNodes >= 0, "initial_nodes", "must not be negative")
	c.require(f.Etcd != nil || f.Peers[f.Name] != "", "peers", "must list every control, this one too")
	for name, address := range f.Peers {
		c.require(processName.MatchString(name), "peers."+name, nameRule)
		c.dial("peers."+name, address)
	}
}

func (f *Node) check(c *checker) {
	f.Process.check(c)
	c.data(&f.Data, f.State)
	c.endpoint(f.Listen, &f.Advertise)
	c.require(f.Machine != "", "machine", "must be set, so that no two replicas of a repository share a machine")
	c.label("zone", f.Zone)
	c.label("machine", f.Machine)
	c.require(f.Weight > 0 && !math.IsInf(f.Weight, 0), "weight", "must be a positive number")
	c.require(f.Webhooks.Timeout.Duration > 0, "webhooks.timeout", "must be positive")
	c.require(f.History.Duration >= 48*time.Hour, "history", "must be at least 48h, to outlast idempotency keys")
	c.require(f.ScrubEvery.Duration > 0, "scrub_every", "must be positive")
	c.require(f.ReserveBytes >= 0, "reserve_bytes", "must not be negative")
	f.Health.check(c)
}

func (f *Gateway) check(c *checker) {
	f.Process.check(c)
	c.readable("token_key", &f.TokenKey)
	if f.Follow != "" {
		c.readable("follow", &f.Follow)
	}
	c.label("zone", f.Zone)
	host, ok := c.listen("listen", f.Listen)
	if f.HTTPS != (HTTPS{}) {
		c.readable("https.cert", &f.HTTPS.Cert)
		c.readable("https.key", &f.HTTPS.Key)
	} else if ok {
		c.require(Loopback(host) || f.BehindProxy, "listen",
			"tokens would cross the network in the clear: set https.cert and https.key, or behind_proxy = true if a proxy ends TLS")
	}
	if f.SSH.Listen != "" {
		c.listen("ssh.listen", f.SSH.Listen)
		c.readable("ssh.host_key", &f.SSH.HostKey)
	}
	if f.Spool != "" {
		c.path("spool", &f.Spool)
	}
	c.require(f.Webhooks.Timeout.Duration > 0, "webhooks.timeout", "must be positive")
	c.require(f.Stop.Notice.Duration >= 0, "stop.notice", "must not be negative")
	c.require(f.Stop.Drain.Duration >= 0, "stop.drain", "must not be negative")
	c.url("lfs_url", f.LFSURL)
	c.url("ssh.http_url", f.SSH.HTTPURL)
	if bucket.IsURL(f.LFSStore) {
		err := bucket.Valid(f.LFSStore)
		c.require(err == nil, "lfs_store", fmt.Sprint(err))
	} else if f.LFSStore != "" {
		c.path("lfs_store", &f.LFSStore)
	}
	f.Forge.check(c)
	f.Limits.check(c)
	f.Health.check(c)
}

func (f *Forge) check(c *checker) {
	c.require(f.Timeout.Duration > 0, "forge.timeout", "must be positive")
	c.require(f.Cache.Duration >= 0 && f.Cache.Duration <= 10*time.Minute, "forge.cache", "must be from 0s to 10m")
	if f.URL == "" {
		c.require(f.SecretFile == "", "forge.url", "must be set, since forge.secret_file is")
		return
	}
	c.url("forge.url", f.URL)
	if u, err := url.Parse(f.URL); err == nil && u.Scheme == "http" {
		c.require(Loopback(u.Hostname()), "forge.url", "users' passwords would cross the network in the clear: use https://")
	}
	c.readable("forge.secret_file", &f.SecretFile)
}

func (h *Health) check(c *checker) {
	c.require(h.OverdueAfter.Duration > 0, "health.overdue_after", "must be positive")
	c.require(h.DownAfter.Duration >= max(h.OverdueAfter.Duration, 100*time.Millisecond), "health.down_after", "must be at least 100ms, and at least health.overdue_after")
	c.require(h.NetworkMargin.Duration > 0, "health.network_margin", "must be positive")
	c.require(h.DiskMargin.Duration > 0, "health.disk_margin", "must be positive")
	c.require(h.SteadyAfter.Duration > 0, "health.steady_after", "must be positive")
}

func (l *Limits) check(c *checker) {
	c.require(l.MaxPackBytes > 0, "limits.max_pack_bytes", "must be positive")
	c.require(l.MaxUpdates > 0, "limits.max_updates", "must be positive")
	c.require(l.MaxUpdateBytes > 0, "limits.max_update_bytes", "must be positive")
	c.require(l.MaxRefNameBytes > 0 && l.MaxRefNameBytes <= 32768, "limits.max_ref_name_bytes", "must be from 1 to 32768")
	c.require(l.MaxFetchRequestBytes > 0, "limits.max_fetch_request_bytes", "must be positive")
	c.require(l.MaxLFSFileBytes > 0 && l.MaxLFSFileBytes <= bucket.MaxStreamBytes, "limits.max_lfs_file_bytes", "must be from 1 byte to 78 GiB")
	c.require(l.IdleTime.Duration >= time.Second, "limits.idle_time", "must be at least 1s")
	c.require(l.RequestTime.Duration >= time.Second, "limits.request_time", "must be at least 1s")
	c.require(l.GreetingTime.Duration >= time.Second, "limits.greeting_time", "must be at least 1s")
	c.require(l.KeepAliveTime.Duration >= time.Second, "limits.keep_alive_time", "must be at least 1s")
	c.require(l.QueueTime.Duration > 0, "limits.queue_time", "must be positive")
	c.require(l.RaceWait.Duration >= 0, "limits.race_wait", "must not be negative")
	c.require(l.MaxConnections > 0, "limits.max_connections", "must be positive")
	c.require(l.RequestMemoryBytes == 0 || l.RequestMemoryBytes >= 1<<20, "limits.request_memory_bytes", "must be 0 or at least 1 MiB")
	c.require(l.RefCacheBytes >= 0, "limits.ref_cache_bytes", "must not be negative")
	c.require(l.MaxObjectBytes >= 0, "limits.max_object_bytes", "must not be negative")
	c.require(l.MaxExpandedBytes >= 0, "limits.max_expanded_bytes", "must not be negative")
	c.require(l.SpoolBytes >= l.MaxPackBytes, "limits.spool_bytes", "must be at least limits.max_pack_bytes")
}

// Loopback reports whether only this machine can reach host.
func Loopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// ServiceURLRule says what ServiceURL accepts.
const ServiceURLRule = "must be an http:// or https:// URL with no password, query or fragment"

// ServiceURL reports whether text is an address to which paths can be added, and which may be shown to any client.
func ServiceURL(text string) bool {
	const maxBytes = 2048
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.User == nil &&
		!strings.ContainsAny(text, "?# ") && len(text) <= maxBytes && visible.Check(text) == nil
}

func (c *checker) url(key, text string) {
	c.require(text == "" || ServiceURL(text), key, ServiceURLRule)
}

// label checks a name that placement compares with other nodes'.
func (c *checker) label(key, name string) {
	err := visible.Check(name)
	c.require(err == nil, key, fmt.Sprint(err))
}

// path resolves a required path against the folder of the file.
func (c *checker) path(key string, path *string) {
	c.require(*path != "", key, "must be set")
	c.require(!strings.HasPrefix(*path, "~"), key, "starts with ~, which is not expanded: give the whole path, or ./~ for a folder of that name")
	if *path != "" && !filepath.IsAbs(*path) {
		*path = filepath.Join(c.dir, *path)
	}
}

func (c *checker) readable(key string, path *string) {
	c.path(key, path)
	if *path != "" {
		_, err := os.ReadFile(*path)
		c.require(err == nil, key, fmt.Sprint(err))
	}
}

func (c *checker) data(data *string, state string) {
	c.path("data", data)
	inner, err := filepath.Rel(*data, state)
	c.require(*data == "" || err != nil || !filepath.IsLocal(inner), "state", "must be outside the data folder")
}

// endpoint checks an address to listen on and the one that others dial, which defaults to it.
func (c *checker) endpoint(listen string, advertise *string) {
	if _, ok := c.listen("listen", listen); ok {
		*advertise = cmp.Or(*advertise, listen)
		c.dial("advertise", *advertise)
	}
}

func (c *checker) listen(key, address string) (host string, ok bool) {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 64)
	ok = err == nil && number >= 1 && number <= math.MaxUint16
	c.require(ok, key, fmt.Sprintf("%q is not host:port, with a port from 1 to 65535", address))
	return host, ok
}

func (c *checker) dial(key, address string) {
	if host, ok := c.listen(key, address); ok {
		c.require(host != "" && !net.ParseIP(host).IsUnspecified(), key,
			fmt.Sprintf("others cannot dial %q: name this machine's host or address", address))
		c.require(!list.HasSeparator(host), key, fmt.Sprintf("%q looks like a list: give each host:port its own quotes", address))
	}
}
