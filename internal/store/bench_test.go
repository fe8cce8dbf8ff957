package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// madePush is a commit of one file, whose size has a median of 1.3 KB and a mean of 8 KB.
type madePush struct {
	push *pb.Push
	pack []byte
}

func makePush(random *rand.ChaCha8, ref string, parent git.ID) madePush {
	var out bytes.Buffer
	w := pack.NewWriter(&out, git.SHA1, 3)
	add := func(kind git.Kind, data []byte) git.ID {
		id, _ := git.SHA1.Hash(kind, data)
		w.Object(id, kind, data)
		return id
	}
	blob := make([]byte, 16+int(min(1300*math.Exp(1.95*rand.New(random).NormFloat64()), 500_000)))
	_, _ = random.Read(blob)
	text := fmt.Sprintf("tree %s\n", add(git.Tree, add(git.Blob, blob).Append([]byte("100644 file\x00"))))
	if !parent.IsZero() {
		text += fmt.Sprintf("parent %s\n", parent)
	}
	commit := add(git.Commit, []byte(text+"author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n"))
	_, _ = w.Close()
	return madePush{&pb.Push{
		Id: blob[:16:16], Pusher: "someone", Rules: &pb.Rules{Version: 1}, Pack: protocol.InlinePack(out.Bytes()),
		Updates: []*pb.Update{{Ref: ref, Old: parent.Bytes(), New: commit.Bytes()}},
	}, out.Bytes()}
}

// commitEntry does what a replica does for the pushes of one entry.
func commitEntry(s *Store, repo string, pushes []madePush) error {
	var votes []*pb.Voted
	var checks []replica.Checked
	var state *pb.State
	for _, made := range pushes {
		v, err := s.View(repo)
		if err != nil {
			return err
		}
		ref := made.push.Updates[0].Ref
		if old, _ := v.Ref(ref); old == nil {
			_ = v.Refs(ref+"/", func(*pb.Ref) bool { return false })
		}
		check, err := v.Check(made.push, made.pack, nil)
		state = v.Row().State
		v.Close()
		if err != nil {
			return err
		}
		checks = append(checks, check)
		votes = append(votes, &pb.Voted{Push: made.push, Vote: made.push.Pack.GetHash(), Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}})
	}
	entry, state := protocol.NextEntry(state, votes, time.Now().UnixMilli())
	if err := s.Record(repo, &pb.Recorded{Epoch: epoch, Entry: entry}, checks); err != nil {
		return err
	}
	return s.Publish(repo, state, entry, checks)
}

func cpuTime() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage)
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// BenchmarkPush reports the CPU for one small push on one replica, with its
// object checks and whatever maintenance runs meanwhile. Try -benchtime 100000x.
func BenchmarkPush(b *testing.B) {
	for _, shape := range []struct {
		name                     string
		repos, writers, perEntry int
	}{{"one repository", 1, 1, 32}, {"128 repositories", 128, 128, 1}, {"50,000 repositories", 50_000, 128, 1}} {
		b.Run(shape.name, func(b *testing.B) {
			n, random := newNode(b, Options{ScrubEvery: 1000 * time.Hour}), rand.NewChaCha8([32]byte{})
			entries, tips := make([][]madePush, (b.N+shape.perEntry-1)/shape.perEntry), map[int]git.ID{}
			for i := range b.N {
				line, entry := i%(shape.repos*shape.perEntry), i/shape.perEntry
				made := makePush(random, fmt.Sprint("refs/heads/", i%shape.perEntry), tips[line])
				entries[entry], tips[line] = append(entries[entry], made), git.IDOf(made.push.Updates[0].New)
			}
			for repo := range min(shape.repos, b.N) {
				meta := &pb.Meta{Generation: 1, StorageId: 1, Head: main}
				require.NoError(b, n.propose(fmt.Sprint(repo), &pb.Push{}, &pb.Outcome{Meta: meta}, nil).publish())
			}
			n.restart()
			b.ReportAllocs()
			b.ResetTimer()
			began := cpuTime()
			var writers sync.WaitGroup
			for writer := range shape.writers {
				writers.Go(func() {
					for i, pushes := range entries {
						if repo := i % shape.repos; repo%shape.writers == writer {
							if err := commitEntry(n.Store, fmt.Sprint(repo), pushes); err != nil {
								b.Error(err)
								return
							}
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkManyRefs creates and deletes 100,000 tags. Other pushes to the repository wait for each of those two entries.
func BenchmarkManyRefs(b *testing.B) {
	n, made := newNode(b, Options{}), makePush(rand.NewChaCha8([32]byte{}), main, git.ID{})
	n.create(demo, git.SHA1)
	require.NoError(b, commitEntry(n.Store, demo, []madePush{made}))
	creation, deletion, id := &pb.Push{Rules: made.push.Rules}, &pb.Push{Rules: made.push.Rules}, made.push.Updates[0].New
	for i := range 100_000 {
		name := fmt.Sprintf("refs/tags/%06d", i)
		creation.Updates, deletion.Updates = append(creation.Updates, &pb.Update{Ref: name, New: id}), append(deletion.Updates, &pb.Update{Ref: name, Old: id})
	}
	b.ReportAllocs()
	for b.Loop() {
		for _, push := range []*pb.Push{creation, deletion} {
			require.NoError(b, commitEntry(n.Store, demo, []madePush{{push: push}}))
			b.StopTimer()
			require.NoError(b, n.Sync())
			b.StartTimer()
		}
	}
}

// BenchmarkRead is what every read pays before it does its own work.
func BenchmarkRead(b *testing.B) {
	n := newNode(b, Options{})
	n.create(demo, git.SHA1)
	var updates []*pb.Update
	for i := range 30_000 {
		updates = append(updates, &pb.Update{Ref: fmt.Sprint("refs/heads/", i), New: make([]byte, git.SHA1.Size())})
	}
	require.NoError(b, n.update(demo, durably, func(c *change) error { return c.tableChange.SetRefs(updates, nil) }))
	b.Run("a view and one of 30,000 references", func(b *testing.B) {
		for b.Loop() {
			v, _ := n.View(demo)
			_, _ = v.Ref("refs/heads/777")
			v.Close()
		}
	})
	b.Run("a GitDir of 30,000 references", func(b *testing.B) {
		for v := n.view(demo); b.Loop(); {
			dir, err := v.uncheckedGitDir()
			require.NoError(b, errors.Join(err, dir.Close()))
		}
	})
}

// BenchmarkOpen starts a node whose repositories each have one commit.
func BenchmarkOpen(b *testing.B) {
	for _, repos := range []int{5000, 200_000} {
		b.Run(fmt.Sprint(repos, " repositories"), func(b *testing.B) {
			n, made := newNode(b, Options{}), makePush(rand.NewChaCha8([32]byte{}), main, git.ID{})
			for i := range repos {
				meta, name := &pb.Meta{Generation: 1, StorageId: 1, Head: main}, fmt.Sprint(i)
				require.NoError(b, n.propose(name, &pb.Push{}, &pb.Outcome{Meta: meta}, nil).publish())
				p, err := n.check(name, made.push, made.pack)
				require.NoError(b, errors.Join(err, p.publish()))
			}
			n.restart()
			for b.Loop() {
				n.restart()
			}
		})
	}
}
