# Suspected faults of storage that did not show

State: not reproduced.

**Found by** reading, in the independent tests of storage and of the core.

| Suspicion | Tried | Result |
|---|---|---|
| Frames behind a torn sector of the log return after a later crash | `TestFramesBehindALostSectorNeverReturn` tears flights of up to ten frames, in eight lives in a row | Each start kept exactly the sound prefix |
| A landing during a prune loses objects | 19,755 landings beside 25 prunes, on real processes | None failed, and `verify` passed |
| A replica that skipped entries on a full disk abstains on keyed writes for 30 hours | In a store | Once it had room, only for [a purged repository](purged-short-history-spreads.md) |
| A bad index bit spreads through a completed thin pack | Read | It was [already fixed](packs-index-bit-spreads-to-all-replicas.md) |

The expiry of history was read, which found [one race](overtaken-trim-forgets-short-history.md). It was not run on real processes.
Not tried: packs over 2 GiB, a commit-graph from before a prune, large objects whose base a merge drops, and damage in the log or the database beside other faults.
