# Terms by ancestry

## The problem

A term was the time of its promotion, and the higher one won. Independent tests of regions left three bugs open:
[a clock that was ahead let an old primary take the lead back](bugs/geo10-fast-clock-lets-old-primary-win.md),
[a switch stopped a cluster that had been split off](bugs/last15-switch-stops-the-separate-cluster.md), and
[a removed follower stopped a live primary](bugs/last16-removed-follower-forgets-after-retirement.md).
The rules were spread over five files that also did I/O, so the simulator reached none of them.

## Options for the order

| Option | Why not, or why |
|---|---|
| A counter, as in Raft | Raft's counter works because a majority votes. Here nobody does, so a region that had two switches and was then lost beats one that was forced once, later |
| For each region, the highest term that it led, as in a version vector | It is bounded by the number of regions. But a region that is put back to a snapshot and promoted again would claim to descend from terms that it has forgotten |
| An id made of the number and the primary | After a snapshot, a clock that is behind gives the same number again, and the new term would pass for the forgotten one |
| **A random id, and the ids of the last 32 ancestors** | Chosen. Three such terms fit in one row of control, which holds 16 KiB. A forgotten ancestor passes for a rival, which costs a command and loses nothing |

Only the last was built. The number stays, raised above every parent's, so repositories, backups and release 0.7.0 need no change.

## Rivals

The first design stopped both rivals always. An old primary that merely returned would then stop the live one, so a greeting now says whether its sender is serving.

- A stop is stored. Otherwise the stopped region would find its rival out of reach after two seconds, and serve.
- An answer is made after its question has been acted on, and so says "stopped" even if its sender was serving a moment ago. The stop therefore records whether it is mutual, and a lost answer changes nothing.
- A gateway that is starting does not know whether another of its region is serving. If it meets a rival that is starting too, it waits two seconds before it stops its region for good.
- A follower passes on that its primary is serving, and that stops a rival which reaches only the follower. At first it only kept such a rival from starting. An independent test then had three healthy regions taking writes for two primaries.
  If any follower of a rival stopped it, one whose primary is lost would stop the live one.
- `promote --over` at a stopped region opens as a forced promotion does, since the rival may hold a lease.
- A stopped region refuses reads too, as it may lack pushes that the other has acknowledged.

## Splits

The first design drew a new id for a cluster at a split. That fails when the two sides each remove the other once and never meet, as neither then knows of a split.
Drawing one at every removal fails too: a primary that had removed some third region, and was lost before that crossed, would ignore its own successor.
So each ancestor names its primary, and a stranger is ignored if its term comes from a removed region's promotion. A member is never ignored, since two members that ignored each other would both serve.

A first sketch had the side that splits tell the other, which would then start. That lets a lost primary return as a second healthy one, so each side decides for itself.

## The upgrade

A gateway of release 0.7.0 drops what it does not know whenever it rewrites the record. So a region below level 13 stores no ancestry, and orders terms by number, as before.
Two terms are compared by ancestry only if both have one. A term whose parent has none takes that parent's number as its root, and descends from every term up to it.
No step happens at finalizing, so regions can finalize in any order. The cost is that a promotion made below level 13 is still ordered by its clock.

An independent test found a hole in that. A region on 0.7.0 took the higher of two rivals' numbers, and passed it on without its ancestry, which deposed the rival that was serving.
So a term without an ancestry replaces one that has one only by its own primary's word.

A greeting now has the sender's level, but 0.7.0 sends none, and neither do earlier releases. An earlier follower is recognised by its first request for a copy.

## What the simulator found

It runs `region/terms` in a model of one gateway for each region, and checks each step against the true ancestry.
Seed 364 showed a number falling. A gateway kept only the last term that it had heard of, and that one did not descend from the stored term, though each step between them did. It now keeps the steps.

Seed 31 broke the rule for followers as soon as it was written: a stranger that had proved only the signing key passed for a follower of its own term, so only one of two serving rivals stopped.

The model has no time, so it does not check the length of a lease, and no second gateway. `test/regions` has both.

## Four gaps that the first version left

Each was found by an independent test, and at first only written into the manual.

### A removed region, and a third that follows it

East removes west, west is forced, and north follows west. If east and west cannot reach each other both took writes, though north reached both.
Promoting north then deposed east, since north is a member and its term descends from east's.

| Option | Why not, or why |
|---|---|
| East absorbs west's term by itself, as `--over` would | West becomes a removed follower at once, and the operator can no longer keep it, or keep both |
| Every removal begins a term | West's promotion is then a plain rival. But a primary that is lost just after any removal returns as its own successor's rival, and west still hears nothing |
| North infers a refusal from east's serving on | An old primary that has only just reconnected says the same, and would interrupt its successor |
| **East says that it bars the term, and north passes that on** | Chosen. West treats it as east's own refusal. Only a bar at first hand is passed on, so none goes round in a circle |

Only the last was built. A bar alone is not enough for north's promotion: it rests on east's serving, so one gateway's restart would have followed north.
So a serving primary also **sidesteps**: it begins a child of its own term, which makes the two true rivals, and all the rules for rivals apply. That resets no position.
Its number is put above the barred term's. Otherwise the operator's `--over` at north, whose term also comes from west's, would be barred again for ever.
A region that refuses the primary causes no sidestep, or two split clusters would outbid each other twice a second.

An east that was down throughout still follows north. It cannot be told from any other primary that was given up for lost.

### Hearsay during the upgrade

A stop is now stored once the wait has lasted two seconds. A first design stored it at once, and lifted it when the other primary spoke, since a restart would otherwise stop a primary
whose rival is already stopped. That needs an order among three kinds of stop, for gateways that have heard different things. The wait does the same with a rule that rivals already had.

### A put-back to before a forced promotion

| Option | Why not, or why |
|---|---|
| The put-back region resumes its term | It has the oldest state of all, so the pushes that its follower had copied would come off their branches |
| The follower promotes itself | Two followers would both do so, and so might one that hears a lagging gateway |
| Record every deposed term as yielded | A change of rights that races a yield is acknowledged because the successor will copy it. A forced successor does not |
| **The former primary yields after the event** | Chosen. The planned switch already survives a put-back, and copies the later pushes back. `Deposed` keeps the rule above true |

It works only from the term's direct parent. Offering an older ancestor was built, and seed 2009 broke "a region follows only a descendant":
a term's list does not say which of the later entries are that ancestor's own. Such regions still refuse clients, and `status` names the command.

### `promote --over` at a refused region

It stored the choice, found that a third region refused it, and returned that as a 503, which after a write to control reads "outcome unknown". It now refuses before it writes, and a refusal that comes later is a 409.
