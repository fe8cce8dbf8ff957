# A cursor names an entry

## The problem

Readers kept a position, and ignored whatever was not past it. Two things defeat that, and no choice of numbers can mend either:

- [A reset whose clock is behind a restore that nothing remembers](bugs/wrong-clock-lets-positions-fall.md) takes positions down.
- A whole cluster that is put back to a snapshot uses positions again, with no reset. From inside, that looks like a power cut.

The second was only a lead, that `backup --follow` and webhook receivers "stayed wrong". On real processes it was worse. After a put-back and four more pushes, a backup took the new history for the sequel of its own,
and said nothing. The bundles with the lost push, which were its only copy, were then due to expire like any others.

## The design

An id is a position and the first eight bytes of the state's id, which is a chained hash. Nothing new is stored or voted on, and a push does no more work.

| Reader | How it is checked |
|---|---|
| A repository's feed | The entry after the cursor must name it as its parent. So the cursor's own entry may have been trimmed |
| The same, across a switch | The new primary looks the id up in the marks that its copies recorded, and goes on if one of them stopped at that very state |
| The cluster's feed, and webhooks | Each event names the one before. A reader that holds another id asks the repository's feed |
| The cluster's cursor | It names the newest entry that its reader has had, which a gateway looks up once for each session |
| A backup | It asks the repository's feed for the state that it saved last. A 410 with `undone` keeps the old bundles for good |

## Options

### What a parent is

The design that this began from gave each event its entry's parent, and had a receiver list the references whenever that was unknown. That fails at once: a repository's webhook saves its progress in an entry,
so nearly every call's parent would be an entry that the receiver never saw. None of the options below but the last was built.

| Option | Why not, or why |
|---|---|
| Chain by the digest of the references, which silent entries keep | A write to a table changes the digest and has no event. A reader could also test a guess at a hidden reference against it |
| Store the last event's id in the state | Exact and free to read, even after a trim. But it is a change of the voted format, adds to every push, and needs one id for feeds and another for webhooks |
| Have the sender remember its last call | Lost at each failover, and wrong if the webhook was off in between |
| Look back in the history | **Taken.** It costs a read, and only readers pay. If it fails, any later state is still a safe parent |

With 100 stub nodes and 15,000 events a second on three cores of a busy machine, three alternating runs of `BenchmarkFleet` without and with the look back used
11.2 to 12.3 s and 12.6 to 15.4 s of processor time in all, at the same rate and about the same delay. Both sides format the ids. A stub's read is far cheaper than a real node's, so this is a lower bound. Followers ask for no parents.

A receiver's remedy for an unknown parent is the repository's feed, and not a listing. A listing's cursor may name a silent entry, so the next call's parent would be unknown again, and it would list for ever.

### How the cluster's cursor notices a put-back

| Option | Why not, or why |
|---|---|
| 410 if no disk has a mark for the cursor's page | Marks are not synced, so an ordinary crash would give 410 |
| An id for each repository in the cursor | It grows with the fleet. A reader that needs it has the events' ids |
| The newest entry alone | **Taken.** A snapshot undoes the newest writes first. The cursor grew from 55 characters to 114, with a name of eight |

It is looked up only when the session changes, as no session outlasts a put-back, and only while every group answers. The last page's last entry would not do: a page may have only old events, as when a group returns.
It waits for level 13, since a gateway of 0.7.0 would pass it to the node, which knows its sessions by their exact cursors, and would start a new one for each page.

### A planned switch

Refusing every id from before a switch would be simplest, but a caught-up reader got no 410 before. So the exact state that crossed is checked against `Origin`, and earlier ones against the marks.
A copy may span the cursor. At first its event was given all the same, as it seemed only to repeat some changes, and a `reset` always follows. That guess was wrong.
A copy is the difference between two other states, so it also leaves changes out. An independent test saw up to 100 references missing, where the copy had undone a region's lost pushes.
Such a cursor now gets 410. That costs the reader the listing that the `reset` would have, and the marks still say that nothing was undone.

## The backup's false alarm

A save describes the repository, lists its references, and describes it again for the position of that listing. A switch in between left a position of the new timeline in a manifest that described the old one,
and the next run took it for lost. A restore in between, followed by a switch, would do the same. So any reset in between now starts the save again.
Keeping the later description would not do: the references may be older than it, and the next run would skip the repository as unchanged.

## The id of a copy

A follower numbers its copies' entries itself. After a second switch the next primary had another state at that position, and said `undone`.
Giving the event the id of the state that it copied would let the cursor go on anywhere. But a copy of several entries has no such state, and one region may copy a state twice,
so pages would still need ids of their own. Those ids now have an `r`, for regional, and another region answers them with a plain 410.

## A backup that is older than history

Once the entry after a backup's last state is trimmed, the cluster cannot say whether it ever had that state. The backup took that for a yes.

| Option | Why not, or why |
|---|---|
| Take it for a no | Every rare backup would save each repository whole, keep it for good, and keep pruned secrets too |
| Each run leaves a token in control, which a put-back loses | No false alarms. But it must be written after the run's last read, says nothing of a run that was killed, and needs a new table and call |
| Keep every entry's id for ever | A new stored format, which repair and moves must carry |
| **Keep the state if the next does not reach all of it** | Chosen. The chain goes on, so only its bundles are pinned. A prune ends that, as it is an order to destroy what is unreachable |

Only the last was built. Its cost is that deleted branches outlast `--keep` in a backup that runs less often than `history`, which is at least two days.
The first test of reach was a fetch of the old values with the new as haves, which should be empty. It was not, with a filter or without, as a server may send more than it must. It now lists commits.

## Wrong guesses

- **That only readers compared positions.** Both senders of webhooks did too, and dropped a reset that took positions down.
- **That a test of `backup --follow` showed the cursor's check.** Its backup began after the snapshot. By reading, no disk then knows the cursor, and the feed gives all of history again. The backup now begins first, and the test fails without the check.

## What is left

- A webhook's receiver learns of a put-back only at a repository's next call, unless it asks. Nothing in the cluster knows that there is anything to say.
- The cluster's cursor cannot tell if its reader has had no event since the snapshot, or if the machines' snapshots differ in time and the newest entry survived.
