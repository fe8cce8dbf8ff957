package regions_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// commitEach makes a branch for each key, and notes the answers.
func commitEach(c *harness.Cluster, answers map[string]string, keys ...string) {
	for _, key := range keys {
		answers[key] = commitWithKey(c, key, key).Is(200).Body
	}
}

// assertRetries checks that the keys of writes that the history has get their first answers, and that the others are new requests.
func assertRetries(t *testing.T, c *harness.Cluster, kept map[string]string, lost ...string) {
	t.Helper()
	for key, first := range kept {
		assert.Equal(t, first, commitWithKey(c, key, key).Body, key)
	}
	work := gittest.New(t, git.SHA1)
	for _, key := range lost {
		require.Empty(t, work.Git("ls-remote", c.Remote(0, "app"), key))
		commitWithKey(c, key, key).Is(200)
		assert.NotEmpty(t, work.Git("ls-remote", c.Remote(0, "app"), key), "the retry of %s is told of a write that is not there", key)
	}
}

func TestAFollowerAheadOfASnapshotEndsWithThePrimarysKeys(t *testing.T) {
	t.Parallel()
	a, b, _ := pairWithApp(t, new(relay.Link))
	kept, lost := map[string]string{}, []string{"lost1", "lost2", "lost3"}
	commitEach(a, kept, "before")
	awaitSameList(t, a, b, "")
	putBack := snapshot(t, a)
	for _, key := range lost {
		commitWithKey(a, key, key).Is(200)
		awaitSameList(t, a, b, "")
	}
	b.Kill("gateway1")
	putBack()
	commitEach(a, kept, "instead")
	b.Up()
	awaitSameList(t, a, b, "")
	assert.Len(t, listedUnsent(t, b)["app"], len(lost))
	promote(t, b)
	assertRetries(t, b, kept, lost...)
}

func TestAFormerPrimaryThatIsPutBackEndsWithItsSuccessorsKeys(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"lost1"}, {"lost1", "lost2", "lost3"}} {
		t.Run(fmt.Sprint(len(lost)), func(t *testing.T) {
			t.Parallel()
			a, b, _ := pairWithApp(t, new(relay.Link))
			kept := map[string]string{}
			commitEach(a, kept, "before")
			putBack := snapshot(t, a)
			commitEach(a, kept, "crossed1", "crossed2")
			promote(t, b)
			b.Kill("gateway1")
			putBack()
			commitEach(a, map[string]string{}, lost...)
			b.Up()
			awaitSameList(t, b, a, "")
			assert.Len(t, listedUnsent(t, a)["app"], len(lost))
			promote(t, a)
			assertRetries(t, a, kept, lost...)
		})
	}
}

func TestKeysOutlastMoreResetsThanAStateRemembers(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	a, b, _ := pairWithApp(t, link)
	kept := map[string]string{}
	for i := range 36 {
		if i%12 < 2 { // The second is at a position that has jumped, in a timeline that the state then forgets.
			commitEach(a, kept, fmt.Sprint("key", i))
		}
		repo, err := a.API.Show(t.Context(), "app")
		require.NoError(t, err)
		_, err = a.API.Replace(t.Context(), "app", types.ReplaceRequest{Force: true, Digest: repo.Replicas[0].Digest, AfterPosition: 1}) // As a restore does.
		require.NoError(t, err)
	}
	assertRetries(t, a, kept)
	late := follow(t, a, link, small...)
	for _, c := range []*harness.Cluster{b, late, a} {
		promote(t, c)
		assertRetries(t, c, kept)
	}
}
