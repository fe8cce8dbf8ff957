# A refusal takes longer for a deleted object than for an unknown one

State: open.

[The decision on deleted commits](deleted-commits.md) left this. An id that is not stored is refused after one look-up. One that is stored is refused only once nothing is found to reach it.
So whoever has an id, and can time requests, learns that the repository once had it. No content is given.

The times are equal only if one of these holds. None was built.

| Way | Why not |
|---|---|
| A stored id is refused after one look-up too | That needs the set of all reached objects, exact at every position. Each forced push or delete would have to find what it alone reached, so its cost would follow the repository and not the push. A set that lags serves deleted objects, or walks and shows the difference |
| An unknown id is walked for too | The walk may not use the object's kind or generation, which an unknown id lacks. So each refusal walks all objects, for 0.27 s with a bitmap and 9 s without on Git's own history. In a fork, or with `hidden_from_fetch`, the haves get the same test, and nearly every fetch with local commits names unknown ones |
| Every refusal waits a fixed time | It would have to outlast the longest walk, which has no bound, and the haves would make ordinary fetches wait |

To remember refusals would hide only the second request. To refuse every id that is no reference's value would end partial clones and fetches of a commit by id.

`TestARefusalTakesTheSameWorkForADeletedCommit` shows the extra work, and is expected to fail.
