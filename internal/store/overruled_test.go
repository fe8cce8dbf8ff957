package store

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
)

// lateWord is later than every entry.
func lateWord() int64 { return 1 << 62 }

func wordIf(given *bool) func() int64 {
	return func() int64 {
		if *given {
			return lateWord()
		}
		return 0
	}
}

// The coordinator's clock is far ahead of those that date the words.
func TestAnEntryIsKeptForAWordThatTheNodeHearsOfAfterIt(t *testing.T) {
	for name, c := range map[string]struct{ published, laterWord bool }{
		"recorded":                   {laterWord: true},
		"recorded after every word":  {},
		"published":                  {published: true, laterWord: true},
		"published after every word": {published: true},
	} {
		t.Run(name, func(t *testing.T) {
			var word atomic.Int64
			word.Store(1)
			peer, client := started(t, Options{})
			n := newNode(t, Options{LastWordMs: word.Load})
			n.copyFrom(peer)
			base := client.Git("rev-parse", "HEAD")
			own := client.Commit("acknowledged", "new", "content")
			if c.published {
				n.runHead(demo, client).commit()
			} else {
				require.NoError(t, n.runHead(demo, client).record())
			}
			n.restart()
			if c.laterWord {
				word.Add(1)
			}
			client.Git("reset", "--hard", base)
			peer.grow(demo, client, 3)
			snapshot := n.importFrom(peer)
			if c.published {
				snapshot.Entries = snapshot.Entries[1:]
			}
			require.NoError(t, n.Install(demo, snapshot))

			kept := n.Quarantine().Overruled()
			if !c.laterWord {
				require.Empty(t, kept)
				return
			}
			require.Len(t, kept, 1)
			require.Contains(t, client.Git("ls-remote", kept[0].Path), own.String())
		})
	}
}

func TestARecordedEntryThatLosesAfterAnOperatorsWordIsKept(t *testing.T) {
	for name, run := range map[string]func(*node, string, *gittest.Repo) proposal{"inline": (*node).runHead, "staged": (*node).stageHead} {
		t.Run(name, func(t *testing.T) {
			trusted := false
			n, client := started(t, Options{LastWordMs: wordIf(&trusted)})
			base := client.Git("rev-parse", "HEAD")
			record := func(message string) string {
				client.Git("reset", "--hard", base)
				tip := client.Commit(message, "new", message)
				require.NoError(t, run(n, demo, client).record())
				return tip.String()
			}
			record("loses in the ordinary way")
			lost := record("acknowledged")
			require.Empty(t, n.glob(disk.QuarantineDir+"/*"))

			trusted = true
			record("rival")
			n.restart()
			require.NoError(t, n.Quarantine().FindOverruled())
			require.NoError(t, n.Quarantine().ExpireRepos(time.Now().Add(time.Hour)))
			kept := n.Quarantine().Overruled()
			require.Len(t, kept, 1)
			require.Equal(t, demo, kept[0].Repo)
			requireFsck(t, kept[0].Path)
			require.Contains(t, client.Git("ls-remote", kept[0].Path), lost+"\trefs/discarded/1/heads/main")
			require.Contains(t, client.Git("ls-remote", kept[0].Path), base+"\trefs/heads/main")

			require.NoError(t, os.RemoveAll(kept[0].Path))
			require.Eventually(t, func() bool { return len(n.Quarantine().Overruled()) == 0 }, time.Minute, time.Millisecond)
		})
	}
}

func TestAPruneOfItsParentLeavesAForksOverruledCopy(t *testing.T) {
	n, client := started(t, Options{LastWordMs: lateWord})
	n.proposeFork().commit()
	now := n.row(demo).State.CloneVT()
	lost := client.Commit("acknowledged", "new", "content")
	require.NoError(t, n.runHead(demoFork, client).record())
	require.NoError(t, n.Drop(n.group(demo)))
	require.NoError(t, n.purge())
	now.Meta.PurgedMs = 5
	require.NoError(t, n.quarantine.PurgeOrphans(t.Context(), func(string) *pb.State { return now }))
	require.NoError(t, n.purge())

	remains := must(n.Remains(demo, now, nil))
	require.False(t, remains.Purging)
	require.Len(t, remains.Quarantined, 1)
	kept := n.Quarantine().Overruled()
	require.Len(t, kept, 1)
	requireFsck(t, kept[0].Path)
	require.Contains(t, client.Git("ls-remote", kept[0].Path), lost.String())
}

func TestARecordedEntryFromBeforeAnOperatorsWordOutlastsAMove(t *testing.T) {
	n, client := started(t, Options{LastWordMs: lateWord})
	lost := client.Commit("acknowledged", "new", "content")
	require.NoError(t, n.runHead(demo, client).record())
	require.NoError(t, n.Drop(n.group(demo)))
	n.restart()
	require.NoError(t, n.Quarantine().FindOverruled())
	kept := n.Quarantine().Overruled()
	require.Len(t, kept, 1)
	requireFsck(t, kept[0].Path)
	require.Contains(t, client.Git("ls-remote", kept[0].Path), lost.String())
}

func TestReferencesThatASnapshotMayLeaveOutAreKeptAfterAnOperatorsWord(t *testing.T) {
	for name, c := range map[string]struct{ trusted, trimmed, long, kept bool }{
		"its history is trimmed":   {trusted: true, trimmed: true, kept: true},
		"nobody has given a word":  {trimmed: true},
		"its history reaches back": {trusted: true},
		"and comes in pages":       {trusted: true, long: true},
	} {
		t.Run(name, func(t *testing.T) {
			peer, client := started(t, Options{})
			n := newNode(t, Options{LastWordMs: wordIf(&c.trusted)})
			n.copyFrom(peer)
			base := client.Git("rev-parse", "HEAD")
			own := client.Commit("acknowledged", "new", "content")
			if c.trimmed {
				n.runHead(demo, client).commit()
			}
			client.Git("reset", "--hard", base)
			peer.grow(demo, client, 3)

			snapshot := n.importFrom(peer)
			if c.long {
				require.NoError(t, n.AddHistory(demo, snapshot.Entries[:1]))
			}
			if c.trimmed || c.long {
				snapshot.Entries = snapshot.Entries[1:]
			}
			require.NoError(t, n.Install(demo, snapshot))
			kept := n.Quarantine().Overruled()
			if !c.kept {
				require.Empty(t, kept)
				return
			}
			require.Len(t, kept, 1)
			requireFsck(t, kept[0].Path)
			require.Contains(t, client.Git("ls-remote", kept[0].Path), own.String()+"\trefs/heads/main")
		})
	}
}

func TestARepositoryThatAnotherHistoryCreatedAgainIsKeptAfterAnOperatorsWord(t *testing.T) {
	n, client := started(t, Options{LastWordMs: lateWord})
	other := n.row(demo).State.CloneVT()
	other.Position, other.Id, other.Digest = other.Position+2, []byte("another history"), nil
	other.Meta.StorageId++
	require.NoError(t, n.Install(demo, &pb.Snapshot{State: other}))
	kept := n.Quarantine().Overruled()
	require.Len(t, kept, 1)
	require.NoError(t, n.purge())
	requireFsck(t, kept[0].Path)
	require.Contains(t, client.Git("ls-remote", kept[0].Path), client.Git("rev-parse", "HEAD"))
}
