# A write that the replicas could not decide held up its repository

State: fixed.

The simulator found it once its load had late messages, in 16 seeds of two million. One write kept its turn for seconds, and a push behind it got `busy` or `no quorum` though no fault was left. Nothing was lost.

**Causes.** There were two.

| The write | Why it kept its turn |
|---|---|
| Named a position, or had a key, for which the replicas lacked the history ([rule 26](../late-writes.md)) | They abstained, and the coordinator asked again for four seconds. In a chain of landings, one such landing failed all the others too |
| Took its objects from a position of a stage or a parent that a reopening had lost | Each replica took that position to be committed, and asked its peers for it for three seconds before it ran the write |

**Fixes.**

- A replica names the pushes that it cannot judge. If too few others are left, or they give no sign for half a second, those pushes give up their turn, and the rest of the chain goes on. They queue again every 200 ms until their own deadline, and are then refused with the reason.
- When the coordinator has to ask a second time about a write with a stage or a parent, it settles that one. If the position is past the committed one, it tells the replicas not to wait. The write then holds its turn for 300 ms at most.

| Option | Why not |
|---|---|
| Refuse the write as soon as a majority has abstained | A replica may be copying the history at that moment, or one that has it may be restarting |
| Have a replica stop waiting once all its peers have said that they lack the position | The one that has published it may be down, while another has only recorded it. The write would be told that its objects are missing |
| Settle the stage or the parent before every such write | Every fork would pay a round trip for a case that needs a reopening |

**Cost.** None for a write that is decided within 100 ms. A write that nobody can judge is run about 20 times, where it used to be run about 45.

**Tests.** The scenarios "a push that no replica can judge holds up no other", the two after it, and "one whose stage a reopening has lost holds up no push", with five mutants.
