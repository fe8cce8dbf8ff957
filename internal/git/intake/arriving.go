package intake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash"
	"io"
	"os"
	"runtime/debug"

	"quorate/internal/base/fanout"
	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// Scan is the first step of Stage, made while the pack arrives. It also hashes the whole blobs,
// so a pack of those is inflated once, and is as good as checked when its last byte has come.
//
// Invariant: a Scan gives no verdict. It counts only if it has passed the whole pack, by the same rules and by limits that
// were never looser than those of the final size. Otherwise Stage scans again as Check does, and says what is wrong.
// So it changes the time that a check takes, and never the result.
type Scan struct {
	job   *job
	rules *pb.Rules
	// size is zero until the entries have passed, and then that of the pack.
	size       int
	sumMatches bool
}

// NewScan returns a Scan that has read nothing. It serves one call of StageScanned, and must be freed.
func NewScan(format git.Format, scratch pack.Scratch, rules *pb.Rules) *Scan {
	j := newJob(context.Background(), nil)
	j.format, j.scratch = format, scratch
	return &Scan{job: j, rules: rules}
}

// Free ends the use of a Scan, which may be nil.
func (s *Scan) Free() {
	if s != nil {
		s.job.free()
	}
}

// Readers returns what fanout.Copy must give the pack to. They never fail. A nil Scan has none.
func (s *Scan) Readers(ctx context.Context) []func(io.Reader) error {
	if s == nil {
		return nil
	}
	s.job.ctx = ctx
	entries := func(data io.Reader) error {
		if size, err := s.readEntries(data); err == nil {
			s.size = size
		}
		return nil
	}
	checksum := func(data io.Reader) error {
		sum := trailedSum{Hash: s.job.format.Checksum()}
		_, err := io.Copy(&sum, data)
		s.sumMatches = err == nil && bytes.Equal(sum.Sum(nil), sum.trailer)
		return nil
	}
	return []func(io.Reader) error{entries, checksum}
}

// readFile reads a pack that has arrived already, if it is worth the threads.
func (s *Scan) readFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() < parallelAboveBytes {
		return err
	}
	return fanout.Copy(ctx, file, s.Readers(ctx)...)
}

// standsFor reports whether the Scan has done all that job.start would for such a pack.
func (s *Scan) standsFor(format git.Format, rules *pb.Rules, size int) bool {
	return s.sumMatches && s.size == size && s.job.format == format && s.rules.EqualVT(rules)
}

var errScanGivesUp = errors.New("the pack is not one that a Scan can pass")

// readEntries is job.scanEntries for a stream, and returns the pack's size.
func (s *Scan) readEntries(data io.Reader) (size int, err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	j, in := s.job, pack.NewIncoming(data)
	defer in.Free()
	j.reset()
	if j.limits, err = limitsOf(s.rules, 0); err != nil {
		return 0, err
	}
	count, err := in.Header(j.format)
	if err != nil || uint64(count) > j.limits.objects {
		return 0, errScanGivesUp
	}
	// The tables grow with the entries that really come, as the count is only the sender's word.
	j.kept = append(j.kept, nil)
	if err := cmp.Or(j.slots.Add(j.scratch, slot{}), j.items.Add(j.scratch, item{}), j.addBlobID()); err != nil {
		return 0, err
	}
	a := arrival{scanner: scanner{job: j}, in: in, blobs: newBlobHasher(j)}
	defer func() { err = cmp.Or(a.blobs.wait(), err) }()
	for range count {
		j.limits.expandedBytes = expandedLimit(s.rules, in.Offset())
		if err := cmp.Or(jobs.Yield(j.ctx), a.next()); err != nil {
			return 0, err
		}
	}
	if len(in.Peek(j.format.Size()+1)) != j.format.Size() {
		return 0, errScanGivesUp
	}
	size = in.Offset() + j.format.Size()
	j.limits.expandedBytes = expandedLimit(s.rules, size)
	return size, cmp.Or(j.slots.Reserve(j.scratch, int(count)+8), j.spread(int(count)+8))
}

// addBlobID makes a place for the id of the next item.
func (j *job) addBlobID() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.blobIDs.Add(j.scratch, git.ID{})
}

// arrival is a scanner of a stream.
type arrival struct {
	scanner
	in    *pack.Incoming
	blobs *blobHasher
	head  deltaHead
}

func (a *arrival) next() error {
	a.offset = a.in.Offset()
	e, err := a.in.Entry(a.format)
	if err != nil {
		return err
	}
	if err := cmp.Or(a.expand(e.Size), a.addBlobID()); err != nil {
		return err
	}
	var content []byte
	if e.Kind == git.Blob {
		if a.keep(0) != nil {
			a.kept[a.items.Len] = nil
		}
		a.blobs.begin(int32(a.items.Len), e.Size)
		err = a.in.InflateTo(a.blobs, e.Size)
	} else if content = a.keep(e.Size); content != nil {
		err = a.in.InflateTo(bytes.NewBuffer(content[:0]), e.Size)
	} else {
		a.head = a.head[:0]
		err = a.in.InflateTo(&a.head, e.Size)
		content = a.head
	}
	next := item{offset: a.offset, whole: e.Kind != git.None, crc: a.in.CRC()}
	if err == nil && !next.whole {
		next.sibling, err = a.delta(e, content)
	}
	return cmp.Or(err, a.items.Add(a.scratch, next))
}

// trailedSum hashes all but the end of what is written to it, which should be that hash.
type trailedSum struct {
	hash.Hash
	trailer []byte
}

func (t *trailedSum) Write(p []byte) (int, error) {
	passed := max(0, len(t.trailer)+len(p)-t.Size())
	old := min(passed, len(t.trailer))
	t.Hash.Write(t.trailer[:old])
	t.Hash.Write(p[:passed-old])
	t.trailer = append(t.trailer[:copy(t.trailer, t.trailer[old:])], p[passed-old:]...)
	return len(p), nil
}
