package reads

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/store"
	"quorate/internal/tools/knownissue"
	"quorate/internal/tools/nodetest"
)

// cachedClone has node A make a clone, and returns the request and the file in which A keeps the answer.
func cachedClone(t *testing.T) (*cluster, Fetch, *os.File) {
	t.Parallel()
	c, files := newCluster(t), make(chan *os.File, 8)
	c.services[c.A].packs.Created = func(file *os.File) { files <- file }
	f := c.fetchOf(cloneOf(c.Commit(100_000)), "a")
	c.Push(nodetest.Main, c.A)
	require.EqualValues(t, 3, c.objectsIn(f))
	require.Len(t, files, 1)
	return c, f, <-files
}

func TestACachedCloneThatIsDamagedIsNotServed(t *testing.T) {
	c, f, file := cachedClone(t)
	one := make([]byte, 1)
	_, err := file.ReadAt(one, 1000)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{one[0] ^ 1}, 1000)
	require.NoError(t, err)

	var served error
	if data, err := c.packIn(c.spool(nodetest.Unlimited), f); err == nil {
		if _, err := c.Work.Try(data, "unpack-objects", "-n"); err != nil {
			served = errors.Join(errors.New("the clone got a pack that Git refuses"), err)
		}
	}
	knownissue.Expect(t, "disks-damaged-cached-clone-is-served", "a pack that Git refuses", served)
}

// A test cannot fill this disk, so its push claims more than any disk has.
func TestANodeDropsItsCachedClonesBeforeItSaysThatItIsFull(t *testing.T) {
	c, _, _ := cachedClone(t)
	pack := c.Work.Pack("main")
	push := nodetest.PushOf(pack)
	push.Pack.Size = 1 << 55
	require.ErrorIs(t, c.A.Store.Stage(t.Context(), nodetest.Repo, push, bytes.NewReader(pack)), store.ErrFull)

	var kept error
	if cached := c.services[c.A].packs.Bytes(); cached > 0 {
		kept = fmt.Errorf("the node refused a push for lack of room, and keeps %d bytes of a clone that has ended", cached)
	}
	knownissue.Expect(t, "known-cached-clones-fill-disks", "a clone that has ended", kept)
}
