# A refusal takes longer for a deleted object than for an unknown one

State: open.

[The decision on deleted commits](deleted-commits.md) left this. An id that is not stored is refused after one look-up. One that is stored is refused only once nothing is found to reach it.
So whoever has an id, and can time requests, learns that the repository once had it. No content is given.

To walk for unknown ids too would not make the times equal, as the walk stops at the sought commit's generation, which an unknown id lacks. It would also let any reader start a walk of all objects with a made-up id.
A fixed delay would have to outlast the longest walk, which was measured at nine seconds. Neither was built.

`TestARefusalTakesTheSameWorkForADeletedCommit` shows the extra work, and is expected to fail.
