package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/forks"
	"quorate/internal/tools/knownissue"
)

// A family should keep one copy of its history through the purge of any member.

var laterForks = []string{demo + "~x", demo + "~y", demo + "~z"}

func metaOfFork(parent string) *pb.Meta {
	return &pb.Meta{Generation: 7, StorageId: 7, Head: main, ForkOf: parent}
}

// pushBulk pushes a commit that is worth sharing, as a pack of its own.
func (n *node) pushBulk(repo string, client *gittest.Repo) git.ID {
	tip := client.Commit("bulk", "bulk", noise(2*forks.MinRelinkedBytes))
	n.stageHead(repo, client).commit()
	return tip
}

// finishPurges runs the purges that are due, and then those that forks have inherited from them.
func (n *node) finishPurges() (err error) {
	for range 3 {
		err = n.purge()
	}
	return err
}

// forkAndPurge gives a repository some bulk and the laterForks, and purges it. It returns the tip that those have.
func (n *node) forkAndPurge(parent string, client *gittest.Repo) git.ID {
	tip := n.pushBulk(parent, client)
	for _, fork := range laterForks {
		n.proposeForkWith(fork, metaOfFork(parent)).commit()
	}
	require.Equal(n.t, 1, n.largePacks())
	n.alter(parent, func(m *pb.Meta) { m.StorageId, m.DeletedMs = 0, 1 })
	require.NoError(n.t, n.finishPurges())
	for _, fork := range laterForks {
		require.NoError(n.t, n.forks.Relink(fork))
	}
	return tip
}

// multiplied returns an error unless the node has one copy of the bulk.
func (n *node) multiplied() error {
	if copies := n.largePacks(); copies != 1 {
		return fmt.Errorf("the family keeps %d copies of its history", copies)
	}
	return nil
}

func TestTheForksOfAPurgedParentKeepOneCopy(t *testing.T) {
	t.Run("if they are its only forks", func(t *testing.T) {
		n, client := started(t, Options{})
		n.forkAndPurge(demo, client)
		require.NoError(t, n.multiplied())
	})
	t.Run("beside a fork from when it was small", func(t *testing.T) {
		n, client := started(t, Options{})
		n.proposeFork().commit()
		n.forkAndPurge(demo, client)
		knownissue.Expect(t, "record-old-fork-multiplies-purged-parent", "keeps 3 copies", n.multiplied())
	})
	t.Run("if it was a fork itself", func(t *testing.T) {
		n, client := started(t, Options{})
		n.proposeFork().commit()
		n.forkAndPurge(demoFork, client)
		knownissue.Expect(t, "core-purged-middle-fork-multiplies-history", "keeps 3 copies", n.multiplied())
	})
}

// A refill links each fork to a relative, and copies from a peer whatever the links do not bring.
func TestARefilledForkLinksToItsSiblingThoughItsParentsNameIsUsedAgain(t *testing.T) {
	n, client := started(t, Options{})
	tip := [][]byte{n.forkAndPurge(demo, client).Bytes()}
	refill := func(fork string) error {
		meta := metaOfFork(demo)
		linked, _, err := n.Link(fork, meta, false)
		require.NoError(t, err)
		require.True(t, linked)
		if len(must(n.Holds(fork, meta.StorageId, meta.Format, tip))) == 0 {
			return errors.New("the fork is linked to a repository that has none of its history")
		}
		return nil
	}
	require.NoError(t, refill(demo+"~before"))

	n.alter(demo, func(m *pb.Meta) { m.Generation, m.StorageId, m.DeletedMs = 2, 2, 0 })
	unrelated := gittest.New(t, git.SHA1)
	other := unrelated.Commit("another project", "other", "other")
	n.run(demo, "refs/heads/other", other, unrelated.Pack("HEAD")).commit()
	knownissue.Expect(t, "core-refill-multiplies-orphaned-forks", "none of its history", refill(demo+"~after"))
}
