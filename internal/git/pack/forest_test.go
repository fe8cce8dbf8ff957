package pack_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

// verifyByWalks has three goroutines verify the store's one pack, and returns how many bytes they were charged for after the headers.
func verifyByWalks(t *testing.T, store *gittest.Store) (spent uint64, _ error) {
	verification, err := store.NewVerification()
	require.NoError(t, err)
	var all errgroup.Group
	var each [3]uint64
	for i := range each {
		all.Go(func() error {
			return verification.Work(&pack.Source{Meter: func(bytes uint64) error { each[i] += bytes; return nil }})
		})
	}
	if err := all.Wait(); err != nil {
		return 0, err
	}
	return each[0] + each[1] + each[2], verification.Finish(&store.Source)
}

func TestAVerificationFindsAnyOneWrongObjectOfAForest(t *testing.T) {
	t.Parallel()
	const count, perTree = 600, 40
	write := func(wrong int) *gittest.Store {
		store := gittest.NewStore(t, git.SHA1)
		idOf := func(n int) git.ID {
			if n == wrong {
				n = count
			}
			return versionID(n)
		}
		store.Open(written(t, count, func(w *pack.Writer) {
			for n := range count {
				if root := n - n%perTree; n == root {
					w.Object(idOf(n), git.Blob, version(n).Data)
				} else { // Each base has two children.
					base := root + (n-root-1)/2
					w.Delta(idOf(n), idOf(base), pack.Diff(version(base).Data, version(n).Data, 100))
				}
			}
		}))
		return store
	}
	spent, err := verifyByWalks(t, write(-1))
	require.NoError(t, err)
	const stepBytes = 1 << 10
	require.Less(t, spent, uint64(count*(2*stepBytes+2*len(version(count).Data))), "each entry is inflated and applied once")
	for _, wrong := range []int{0, 1, 2, 19, 39, 255, 256, 280, count - 1} {
		_, err := verifyByWalks(t, write(wrong))
		require.ErrorIs(t, err, git.ErrDamaged, "object %d", wrong)
	}
}

func TestAVerificationCoversWhatIsTooLargeToWalk(t *testing.T) {
	t.Parallel()
	large := make([]byte, pack.MaxHeapBytes+1)
	chain := [][]byte{large[:100], large, large[:200]}
	for first := range 2 { // The large one is a delta, and then a root.
		for wrong := first; wrong <= len(chain); wrong++ {
			store := gittest.NewStore(t, git.SHA1)
			store.Open(written(t, len(chain)-first, func(w *pack.Writer) {
				var base git.ID
				for i := first; i < len(chain); i++ {
					id := gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: chain[i]})
					if i == wrong {
						id = versionID(0)
					}
					if i == first {
						w.Object(id, git.Blob, chain[i])
					} else {
						var delta pack.DeltaBuilder
						delta.Insert(chain[i])
						w.Delta(id, base, delta.Delta(len(chain[i-1])))
					}
					base = id
				}
			}))
			if _, err := verifyByWalks(t, store); wrong < len(chain) {
				require.ErrorIs(t, err, git.ErrDamaged)
			} else {
				require.NoError(t, err)
			}
		}
	}
}

func TestAVerificationFindsACycleOfDeltas(t *testing.T) {
	t.Parallel()
	store := gittest.NewStore(t, git.SHA1)
	store.Open(written(t, 2, func(w *pack.Writer) {
		for n := range 2 {
			w.Delta(versionID(n), versionID(1-n), pack.Diff(version(1-n).Data, version(n).Data, 100))
		}
	}))
	_, err := verifyByWalks(t, store)
	require.ErrorIs(t, err, git.ErrDamaged)
}
