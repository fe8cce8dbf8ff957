# Positions are stored, and a reset is an entry

## The problem

The position that a client saw was worked out at each reply, from up to 33 offsets in the repository's `Meta` and from the lineage and floors in the map.
The design review traced 23 bugs to that. They were of three kinds:

- The map or a restore was forgotten, so positions fell: [a missed failback](bugs/positions-fall-when-machine-missed-failback.md), [a lost map](bugs/trust-forgets-reopening.md).
- A state was paired with the map of another moment: [reads](bugs/read-across-reopening-gets-wrong-position.md), [writes](bugs/write-across-reopening-gets-wrong-position.md), [keyed retries](bugs/keyed-retry-old-offset.md).
- Nothing in a repository's history showed a reopening, so webhooks [guessed](bugs/reopening-unsignalled.md) at it.

## The design

A state stores its last 33 timelines, under its seal, and an entry stores its offset. `protocol.Shown` needs only the state, and a push's result carries its position.
A reset begins a timeline. A restore's push carries one. After a reopening or a handover the coordinator puts one in each repository's next entry,
and a probe counts a replica without it as one that has recorded an entry, so reads wait by the code that they had.

The reset has a position of its own, one below that of its entry. So a webhook that ignores repeats takes `lost_through` and then the entry's updates.

## Options

| Choice | Taken | Not taken, and why |
|---|---|---|
| Who carries a reopening's reset | The entry, like its time | A push of its own needs a vote, which a diverged survivor does not give, and a purge would wait behind it |
| When it is made | By a sweep of each term in a reopened group, or by the first read or push | On demand alone, an idle repository's webhook never hears. The sweep costs one listing for each term |
| An entry that the operator chose | Its pushes go into the reset's entry | The lost members may have committed another at its position. The simulator shows two states at one position if it is adopted as it is |
| Cursors from before a reopening | 410 only if their state was lost | 410 for all, as before, has readers list again that lost nothing |
| More resets than a state keeps | A binary search of the entries | Renumbering them, as before, breaks an audit trail on a standby that is restored often |
| Groups that an earlier release reopened | One reset after the upgrade, which stores the old numbering | Reading floors for ever keeps the map in every caller. A silent entry would drop a `lost_through` that a webhook is still owed |

The last has a cost: each repository of such a group shows one `reset` after the upgrade, and its webhooks get one `lost_through`. Their positions go on without a jump.

## Wrong guesses

- **That the map need keep only the last reopening's position.** A survivor may have missed the reset of an earlier handover. If the clock was behind at both, it repeated that jump of 2⁴⁰.
  Multiplying the jump by the count of reopenings failed a test too. The map now lists each reset, and the coordinator replays those that the state lacks. No reader uses that list.
- **That a clock must be a second ahead to be believed,** as floors had to be. Then a correct clock puts positions 13 days ahead if a reopening closely follows a restore. Any clock that is ahead is now believed.
- **That the cluster's feed could drop its 410.** A repository that was lost whole has no history to hold a reset.

## What still rests on a clock

A restore that every survivor missed, or that another cluster made, is outrun only by the clock, so readers now [go by ids](cursors-name-an-entry.md). A handover adopts a recorded entry as it is, since it may have been acknowledged, and so [refuses its position as a cursor](bugs/handover-repeats-a-position.md).

## Known edges

- A keyed retry is told too low a position if the repository has had over 32 resets since the first request.

## Checks

The simulator sends pushes with resets, hands groups over and reopens them, often with a wrong clock. Every committed state and reset must have a position past all earlier ones, lost or not.
No read may show less than a client could have seen, and no repository may owe a reset at the end. Three scenarios and eight mutants were added.
The mutant that left a discarded entry recorded is gone: the reset now takes its place regardless, and another mutant removes that.
`TestPositionsOfEarlierReleasesKeepTheirMeaning` covers the stored offsets and floors, and `TestPositionsThatAReleaseWorkedOutKeepTheirMeaning` a cluster that `29f95cc` restored, reopened and restored again.
On a busy machine, all 5,000 repositories of 1,024 reopened groups had their resets in the cluster's feed about 2 s after the command returned (one run).

The change added about 900 lines of code and deleted about 570, so it did not shrink the code as the review had estimated. The conversions in callers and the webhook's search went.
The reading of old offsets stayed, and the sweep and the search beyond 33 timelines are new.
