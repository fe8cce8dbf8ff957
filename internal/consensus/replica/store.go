package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Store is a replica's disk. It makes no decision of the protocol. Every
// method may block and is safe for concurrent use, but the replica never has
// two writes to one repository in progress. Nobody changes a message after
// passing or receiving it, so both sides may keep them.
//
// Each write is atomic, and a crash keeps a prefix of the writes in the order
// in which they returned. A durable write is on disk when it returns, with
// all that returned before it began, and has raised the disk's write count.
// A write that returns an error has not happened, though a crash may yet bring a durable one about.
// An error that wraps git.ErrDamaged shows that one repository's data is unsound.
type Store interface {
	// Promise durably sets a group's promise.
	Promise(group uint32, epoch *pb.Epoch) error
	// Record durably sets the recorded entry, with its packs. Its objects stay
	// invisible, and what they rely on is not pruned. Checked has one item a
	// push, nil where the push brings and needs no objects, or where a diverged replica does without them.
	Record(repo string, recorded *pb.Recorded, checked []Checked) error
	// Publish applies the entry that leads to state: its references, rewinds and rows, its
	// objects and the history. It drops the recorded entry, which may be
	// another or none. It need not be durable. For some minutes View.Pack can
	// still return the entry's packs.
	Publish(repo string, state *pb.State, entry *pb.Entry, checked []Checked) error
	// PublishAll is Publish, in one write, for entries in a row that change only references.
	// Their objects come from View.Unpack, each push's on top of the one before.
	// FarBehind says that many more are to come, for which upkeep should wait.
	PublishAll(repo string, steps []Step, farBehind bool) error
	// Install durably replaces the published state, whose objects Peers.Snapshot
	// has brought, and clears the diverged flag. What a diverged replica held is set
	// aside. The recorded entry stays only if the state does. Only a diverged replica's position may fall.
	Install(repo string, snapshot *pb.Snapshot) error
	// InstallAll is Install for what Peers.Small has given, in one write. It fails if the store has a row for any of the repositories.
	InstallAll(repos []string, snapshots []*pb.Snapshot) error
	// InstallFork is InstallAll for one fork, which first takes a relative's objects. It fails unless those are all that the snapshot lacks.
	InstallFork(repo string, snapshot *pb.Snapshot) error
	// MarkDiverged durably sets the diverged flag.
	MarkDiverged(repo string) error
	// Verify checks the published state against its digest, and every object that it reaches, diverged or not.
	Verify(repo string) error
	// ClearDiverged durably clears the diverged flag.
	ClearDiverged(repo string) error
	// SetAside durably keeps the objects of the recorded entry for an operator, outside the repository. A second call adds nothing.
	SetAside(repo string) error
	// KeepOverruled durably keeps all that the replica holds for an operator, before it gives up its history. A second call adds nothing.
	KeepOverruled(repo string) error
	// Sync is an empty durable write.
	Sync() error
	// Drop durably destroys every repository of a group. The promise stays.
	Drop(group uint32) error
	// Superseded reports whether what the store holds of a group may be from before its last reopening. Drop then sets it all aside. It does not block.
	Superseded(group uint32) bool

	// Writable reports whether an entry could be recorded now. It does not block.
	Writable() bool
	// Durable reports whether a crash would keep every write to a repository, or to any if that is "". It does not block.
	Durable(repo string) bool
	// Row returns a repository's row; for a name never used, an empty one.
	Row(repo string) (*pb.Row, error)
	// List returns every repository of a group that has a row, in order of name.
	List(group uint32) ([]*pb.Summary, error)
	// View returns one repository as it is now, whatever is written later.
	View(repo string) (View, error)
}

// Step is an entry with what Store.Publish needs for it.
type Step struct {
	State   *pb.State
	Entry   *pb.Entry
	Checked []Checked
}

// View is a snapshot of one repository, for one goroutine at a time.
type View interface {
	Row() *pb.Row
	// Ref returns a reference's value, or nil.
	Ref(name string) ([]byte, error)
	// Refs calls each in order of name until it returns false.
	// It costs as much as the references that it visits, however many others there are.
	Refs(prefix string, each func(*pb.Ref) bool) error
	// RefsFrom is Refs without the names that sort before from.
	RefsFrom(prefix, from string, each func(*pb.Ref) bool) error
	// Rewinds returns what has been forced off a branch, or nil.
	Rewinds(branch string) (*pb.Rewinds, error)
	// RewindsAfter calls each, in order of name and until it returns false, for those of the branches that sort after one.
	RewindsAfter(branch string, each func(*pb.Rewinds) bool) error
	// Consumed returns a branch's rows for a commit, in any order.
	Consumed(branch string, commit []byte) ([]*pb.Consumed, error)
	// ConsumedFrom calls each, in order and until it returns false, for the rows from a number on.
	ConsumedFrom(number uint64, each func(*pb.Consumed) bool) error
	// LeftOut returns up to limit rows of the commits that were left out of a branch, the newest first.
	LeftOut(branch string, limit int) ([]*pb.Consumed, error)
	// Entries calls each for the published entries past after, in order, until
	// it returns false. It returns ErrTrimmed if the first of them is gone.
	Entries(after uint64, each func(*pb.Entry) bool) error
	// SmallEntries is Entries, but may fail with git.ErrLarge at an entry of over maxBytes.
	SmallEntries(after uint64, maxBytes int, each func(*pb.Entry) bool) error
	// Retention returns the age at which an entry is trimmed.
	Retention() time.Duration
	// MarkForced returns copies of published entries, with Voted.Forced set. It may leave out some at the end, but never the first.
	MarkForced([]*pb.Entry) []*pb.Entry
	// Keyed returns the newest published push with that key and its position, or nil. It may fail with ErrShortHistory.
	Keyed(key string) (*pb.Voted, uint64, error)
	// Pack returns the inline pack of a push in the recorded or a published
	// entry at position, or ErrNoPack.
	Pack(position uint64, push *pb.Push) ([]byte, error)
	// HasDroppedRules reports whether a push names rules that only earlier releases have (rule 24).
	HasDroppedRules(*pb.Push) bool
	// Check takes in a push's objects without making them visible: none, the
	// inline pack, or the staged one (ErrNoPack if that is not here). Each must
	// pass the push's rules, and all that they refer to must be published, in
	// the pack, or in earlier: the accepted push before this one in the run or
	// entry, and so on back. Nil if there is none.
	Check(push *pb.Push, pack []byte, earlier Checked) (Checked, error)
	// Unpack is Check for a push that a majority has accepted, whose inline pack matches its hash. It applies none of the
	// rules again. It still hashes each object, and fails unless all that they refer to is published, in the pack, or in earlier.
	Unpack(push *pb.Push, pack []byte, earlier Checked) (Checked, error)
	// CheckFork is Check for a fork's creation or a replacement. It sees what Peers.Inherit or Peers.Adopt has stored for meta's storage id.
	CheckFork(push *pb.Push, meta *pb.Meta) (Checked, error)
	// Foreign returns what a checked push would find missing if the repository did not store what
	// its pusher may not learn of: the objects of a fork's relatives, and those of hidden references.
	Foreign(Checked) ([][]byte, error)
	// Signal has the checks that follow set a flag whenever they look up an object.
	Signal(lookedUp *atomic.Bool)
	// AllowDeferring has the landings and deletes that follow fail with git.ErrUnindexed, rather than read a long history. The store then indexes that.
	AllowDeferring()
	// Expect says which pushes Check may be given next, in order, so that the view can start on their packs.
	Expect(pushes []*pb.Push, packs [][]byte)
	// Fetch answers a round of a fetch from published objects, or returns git.ErrLarge if even its negotiation is too long.
	Fetch(*pb.Fetch) (*pb.Fetched, error)
	// Browse answers a small question about the published contents, or returns git.ErrLarge.
	Browse(*pb.Browse) (*pb.Browsed, error)
	// SizeBytes returns what the published objects take on the disk.
	SizeBytes() uint64
	// Ancestors returns stored commits at growing distances behind the default branch's tip. It reads no
	// object. For some seconds after a large or forced push they lag: they are those of an earlier tip, or none.
	Ancestors(branch string) (ids [][]byte, lag bool, err error)
	Close()
}

// Checked is a push's objects, on top of what they may refer to. Its methods
// work until the view closes; Record and Publish accept it later too. It needs
// no release. Errors are a *git.Rejection, a *git.Missing or a fault of this replica.
type Checked interface {
	// Target describes an object that a reference is to name.
	Target(id []byte) (isCommit bool, peeled []byte, err error)
	// Brings reports whether the push's pack has an object, whether or not that was stored already.
	Brings(id []byte) (bool, error)
	// Reaches reports whether ancestor is the commit tip or one of its ancestors.
	Reaches(tip, ancestor []byte) (bool, error)
	// Land replays on tip the commits of the push that tip does not reach, adds
	// the objects that this makes, and returns the accepted outcome.
	Land(tip []byte, settings *pb.Settings, rewinds *pb.Rewinds, consumed protocol.FindConsumed) (*pb.Outcome, error)
	// Redo is Land for a push that a majority has accepted. It reads no history, and reports whether it has made that outcome's objects.
	Redo(tip []byte, settings *pb.Settings, won *pb.Outcome) (bool, error)
	// Rewind returns for each move its branch's rewinds with the commits that it takes off, or nil if it takes none.
	Rewind(moves []protocol.Move) ([]*pb.Rewinds, error)
	// Shrinks reports whether the push takes far more out of its references' history than it puts in.
	Shrinks() (bool, error)
	// Bytes estimates the memory held.
	Bytes() int
}

// Peers copies what is too large for a message from another node into the
// store. Every method blocks, and gives up if the peer stops answering.
type Peers interface {
	// CopyPack stages here a pack that node has staged.
	CopyPack(node, repo string, push *pb.Push) error
	// CopyObjects stores those objects that node has published, with all that they refer to.
	CopyObjects(node, repo string, storageID uint64, ids [][]byte) error
	// Inherit stores what ids reach for a fork that is about to be created with meta. It takes
	// the objects from a relative in this store, and copies the rest from nodes that have recorded or published the fork.
	Inherit(nodes []string, repo string, meta *pb.Meta, ids [][]byte) error
	// Adopt is Inherit for a push whose objects are in the repository's stage. Meta is that which the push leads to.
	// While it links the stage's packs, it keeps setting working.
	Adopt(nodes []string, repo string, meta *pb.Meta, stage *pb.Staging, ids [][]byte, working *atomic.Bool) error
	// Snapshot returns node's state, if that is sound and not behind mine, with
	// the entries past my position. Its Consumed rows and every object that it reaches are then here,
	// durably. If mine is diverged, objects already here are checked, not trusted.
	Snapshot(node, repo string, mine *pb.Row) (*pb.Snapshot, error)
	// Small returns node's snapshots of the first repos, and of at least one, with all their entries and objects. It stores nothing.
	// A fork's has only its own objects. A snapshot has no state if its repository is large, or if node has no sound copy.
	Small(node string, repos []string) ([]*pb.Snapshot, error)
}

var (
	// ErrTrimmed says that history does not reach back that far.
	ErrTrimmed = errors.New("history does not reach that position")
	// ErrShortHistory says that a key, or what has overtaken a push, may be in an entry which the replica lacks.
	ErrShortHistory = errors.New("the history is too short to show that the push was not sent before")
	// ErrNoPack says that the store does not have a push's pack.
	ErrNoPack = errors.New("pack is not here")
	// ErrRecheck says that Record or Publish found objects pruned since the check.
	ErrRecheck = errors.New("objects changed since the check")
	// ErrMadeRoom says that a snapshot did not fit, and that the store has dropped the objects which it shows to be purged or pruned.
	// The row is then diverged.
	ErrMadeRoom = errors.New("purged or pruned objects were dropped to make room for a snapshot")
)
