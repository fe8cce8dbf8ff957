package store

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/jobs"
	"quorate/internal/base/memory"
	"quorate/internal/git/signing"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// minHistory leaves a margin for clocks that differ.
const minHistory = protocol.KeyLifetime + 6*time.Hour

// Options configures a Store. Only Dir and Groups are required.
type Options struct {
	Dir string
	// Groups is the number of groups that the cluster was made with. Zero opens only a folder that is in use.
	Groups uint32
	// Doublings is how often they have been doubled since.
	Doublings uint32
	Log       *slog.Logger
	// Damaged is told, once, that the disk as a whole is unsound.
	Damaged func(error)
	// OnSpaceRecovered is told, once, that a store which was opened read-only on a full disk should be opened again.
	OnSpaceRecovered func()
	// Unsound is told that maintenance or the scrub found one repository damaged.
	Unsound func(repo string)
	// Purged is told that a repository's destroyed objects have left the store's files.
	Purged func(repo string)
	// Undelivered is told of each state that has events for a webhook, at Open
	// too, and of the state that follows one. It must not block.
	Undelivered func(repo string, state *pb.State)
	// Named, unless nil, is given the Meta of a repository whose names change, even by an entry that is only recorded. It is
	// also given that of each renamed one as the store opens. It must not block.
	Named func(repo string, meta *pb.Meta)
	// Expiring, unless nil, is given each new state of a repository that has or had expire_after, also as the store opens. It must not block.
	Expiring func(repo string, state *pb.State)
	// Changed, unless nil, is called after each write to a repository, and after maintenance has changed its packs. It must not block.
	Changed func(repo string)
	// Jobs runs maintenance. The default is a scheduler that sees no other work.
	Jobs *jobs.Scheduler
	// MemberDown reports whether a node that shares a group with this one is down. The log is kept for it meanwhile.
	MemberDown func() bool
	// Turn returns this node's index among a repository's replicas, and their
	// number. Replicas start heavy maintenance in turns.
	Turn func(repo string) (index, replicas int)
	// Reopened reports whether a group has ever been reopened. A quarantined copy
	// of one of its repositories may then be the only one of the pushes that were lost.
	Reopened func(group uint32) bool
	// Superseded reports whether what the store holds of a group may be from before the group's last reopening.
	Superseded func(group uint32) bool
	// LastWordMs is about when an operator last vouched for the disk of any node, or one was trusted by default, or else zero.
	// It rises with each such word that the node hears of, and must not wait.
	LastWordMs func() int64
	// Signing has the keys that landings name.
	Signing *signing.Ring
	// History is how long entries, and the objects that they name, are kept.
	// The default is 14 days, and the least is 30 hours.
	History time.Duration
	// Clock bounds the time. What lasts for History is dated by the later bound, and expires by the earlier,
	// which is zero while it is unknown. The default is this machine's clock alone.
	Clock func() (earliest, latest time.Time)
	// ScrubEvery is how long the scrub takes to visit every repository. The default is 7 days.
	ScrubEvery time.Duration
	// ReserveBytes is the free space below which pushes are refused. The
	// default is 1 GiB, or a twentieth of a smaller disk.
	ReserveBytes uint64

	// fs takes every sync. Stock Git reads and writes packs, so its files are real ones.
	fs         vfs.FS
	zoneBytes  uint64
	cacheBytes int64
	// scrubRest is how many times the length of a visit the scrub rests, at least.
	scrubRest int
	// still turns background work off.
	still bool
	// readOnly leaves the log and the database as they are. Open sets it on a full disk.
	readOnly bool
	// exportTo, with readOnly, leaves all of the folder as it is, and takes the scratch files.
	exportTo string
}

func (o Options) withDefaults() Options {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.History = max(cmp.Or(o.History, 14*24*time.Hour), minHistory)
	o.ScrubEvery = cmp.Or(o.ScrubEvery, 7*24*time.Hour)
	o.scrubRest = cmp.Or(o.scrubRest, 20)
	o.fs = cmp.Or(o.fs, vfs.Default)
	o.zoneBytes = cmp.Or(o.zoneBytes, 32<<20)
	o.cacheBytes = cmp.Or(o.cacheBytes, memory.Repositories.Bytes())
	if o.Clock == nil {
		o.Clock = func() (_, _ time.Time) { return time.Now(), time.Now() }
	}
	if o.Damaged == nil {
		o.Damaged = func(error) {}
	}
	if o.OnSpaceRecovered == nil {
		o.OnSpaceRecovered = func() {}
	}
	if o.Unsound == nil {
		o.Unsound = func(string) {}
	}
	if o.Purged == nil {
		o.Purged = func(string) {}
	}
	if o.Jobs == nil {
		o.Jobs = jobs.New(jobs.Options{})
	}
	if o.MemberDown == nil {
		o.MemberDown = func() bool { return false }
	}
	if o.Reopened == nil {
		o.Reopened = func(uint32) bool { return false }
	}
	if o.LastWordMs == nil {
		o.LastWordMs = func() int64 { return 0 }
	}
	if o.Superseded == nil {
		o.Superseded = func(uint32) bool { return false }
	}
	if o.Turn == nil {
		o.Turn = func(string) (int, int) { return 0, 1 }
	}
	return o
}

// zeroedBytes is wal.Options.ZeroedBytes. Another file system than the default is a test's, which counts the writes.
func (o Options) zeroedBytes() int64 {
	if o.fs != vfs.Default {
		return 0
	}
	return 1 << 20
}
