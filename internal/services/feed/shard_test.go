package feed

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/feedpb"
)

func TestACursorSplitsIntoShardsWhereverItStands(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		withGroup(t, seed, func(c *client) {
			for range 12 {
				c.edit(func() { // Each change has several entries, so pages end within one.
					repo := fmt.Sprint("r", c.IntN(8))
					c.committed[repo] += 1 + c.Uint64N(4)
					for _, d := range c.members[0] {
						d.publish(repo, c.committed[repo], c.Int64N(1000))
					}
				})
			}
			split := func(c *client, index, count uint32) *client {
				return &client{TB: c.TB, fleet: c.fleet, cursor: c.cursor, heard: maps.Clone(c.heard), shard: &feedpb.Shard{Index: index, Count: count}}
			}
			c.read(1 + c.IntN(7))
			for index := range uint32(4) {
				half := split(c, index%2, 2)
				half.read(1 + c.IntN(7))
				quarter := split(half, index, 4)
				quarter.requireAll()
				require.Zero(c, half.repeats+quarter.repeats, "seed %d", seed)

				for _, wrong := range []*client{split(half, (index+1)%4, 4), split(half, index%2, 3), c} {
					_, err := wrong.page(half.cursor, 1)
					require.ErrorIs(c, err, ErrOtherShard)
				}
			}
		})
	}
}

func TestAQuietShardsCursorOutlivesTheOtherShardsChanges(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		if c.shard = (&feedpb.Shard{Count: 2}); InShard(c.shard, "other") {
			c.shard.Index++
		}
		c.read(1)
		before := c.messages.Load()
		for range 20 {
			c.push("other")
			pass(time.Second)
		}
		require.Equal(c, before, c.messages.Load(), "another shard's events cost no message each")
		pass(passGap)
		c.read(1)
		pass(2 * idleTime)
		c.edit(func() {
			for _, d := range c.members[0] {
				d.trimmed = &feedpb.Trimmed{Sequence: d.last()}
			}
		})
		_, err := c.page(c.cursor, 1)
		require.NoError(c, err)
	})
}

func TestAQuietShardReachesTheEndAtOnce(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		if c.shard = (&feedpb.Shard{Count: 2}); InShard(c.shard, "other") {
			c.shard.Index++
		}
		c.read(1)
		c.push("other")
		pass(time.Second)
		reader, began := c.reader(), time.Now()
		reader.Shard = c.shard
		for more := true; more; {
			page, err := reader.ReadTowardEnd(c.Context(), c.cursor)
			require.NoError(c, err)
			c.cursor, more = page.Cursor, page.More
		}
		require.Less(c, time.Since(began), passGap/10, "on the simulated clock")
	})
}

func TestAShardIsAnIndexAndACount(t *testing.T) {
	for _, bad := range []string{"1", "4/4", "0/0", "-1/4", "0/65", "0/4x", "a/b", "0/4/8"} {
		_, err := ParseShard(bad)
		require.Error(t, err, bad)
	}
	shard, err := ParseShard("3/4")
	require.NoError(t, err)
	require.True(t, shard.EqualVT(&feedpb.Shard{Index: 3, Count: 4}))
}
