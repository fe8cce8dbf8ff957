# Whose time a clone takes

**The problem.** A full clone of a tenth of the monorepo had taken 10.5 s, against stock Git's 7.3 and 7.9.

**It is nearly all the client's.** Both servers sent packs of exactly the same size, and `index-pack` alone took 6.2 and 6.6 s on them. So neither the order nor the deltas are at fault.
The difference is the wait for the first byte: 0.65 s against 0.37. A gateway sends nothing until the pack is whole, so that a clone outlives its node, and the node's time adds to the client's.

| Change | Gain at scale 1, on a busy machine |
|---|---|
| Entries are sorted and found by buckets of offsets. CRCs are gathered in one loop, the first pack's numbers need no table, and the pack is hashed in long pieces | 9.0 to 5.4 s of processor time, for the same bytes. They were not timed apart |
| The packs are not hashed first, as each entry and index is checked anyway | 7% of the nodes' profile |
| A clone with more wants than a message holds reads no commit before its pack is begun | Not timed. That step had allocated 210 MB |
| A shallow clone numbers its files in one pass, and gives up sooner on walking without the indexes | 18.4 to 10.2 s until the pack is whole |

**Not built: sending while the pack is made.** Replicas pack differently, so after a failure the gateway would have to know the ids of all that it had sent, and another node leave those out. That is a second protocol, for under a tenth of a clone's time.

## Figures

Seconds for a bare clone, in turn. Stock Git has a bitmap and is read over `file://`, and Quorate over HTTP. Another cluster was being filled on the same 32 cores.

| A tenth of the monorepo | Stock Git | `c4598b86` | Now |
|---|---|---|---|
| Full | 10.3, 8.8, 9.3 | 10.5, 9.7, 10.3 | 10.6, 10.4, 9.0 |
| Blobless | 4.6, 3.9, 3.8 | 5.1, 4.7, 4.1 | 4.5, 4.2, 3.8 |
| Depth 1 | 8.0, 7.6, 7.1 | 5.9, 4.2, 3.9 | 4.5, 5.1, 4.3 |
| Full, with the first two changes | 11.8, 11.5, 11.0 | 11.9, 11.7, 11.2 | 10.7, 11.6, 11.8 |
| Blobless, the same | 5.4, 5.8, 5.3 | 5.7, 5.6, 6.2 | 5.4, 5.9, 5.6 |

The medians are 1.01 to 1.11 of stock Git's, and the gain over `c4598b86` is within the noise. Shallow clones gained nothing at this size.
With Git's own history, on a busy machine, a full clone took 26.7 and 27.5 s against 25.4 and 21.0, and a blobless one 6.7 and 7.2 against 5.9 and 7.6. The packs were whole after 0.7 to 0.9 s.

## Tiny imports are still slow

300 repositories of one commit took 1.9, 2.1 and 3.5 s on a busy machine, against 1.4, 1.2 and 1.9 for `29f95cc`. The client does the same work, and the nodes four to six times as much.
Adopting the stage is 22% of that, and purging it 12%. The rest is spread over twice as many entries. So a cheaper adoption would not close the gap.
A create that carries its own pack, with no stage, should. That changes the API and what replicas vote on, and was not tried.
