# Catching up in spans

## The problem

A replica that returned to a busy repository judged each missed push again, and wrote each entry by itself. With half a core,
after 40 s at 1,000 pushes a second, it needed 29 to 31 s, and [a second fault failed 19,000 pushes](bugs/hot-second-fault-fails-pushes.md).
The targets were 8 s, and a fifth of a live push's processor time.

In a profile of such a replay, 63% was the judging, 10% publishing, 10% folds and 5% receiving. Finding objects in indexes
alone was 21%. Inflating and hashing were 9%.

## What a replica may believe

An entry's id covers its votes, a vote covers its push and outcome, and a push has its pack's SHA-256. So once those match, the
bytes are the ones that a majority has judged. The replica may then skip the rules for objects, the depth of trees, the search
for attacks on SHA-1, the pack's own checksum, name clashes, keys, and fast-forwards. It may not take any id from a peer. It
hashes every object, follows its links, and compares each reference with the value that the push replaced.

Whatever fails one of those checks is run in full, as before. So a span needs no handling of damage of its own, and no
message or stored format has changed. That needed no new level.

## The designs

| Design | Result |
|---|---|
| **Spans:** up to 1,024 updates or 1 MB of packs in one pass and one write | Kept |
| Each entry by itself, unjudged ([patch](experiments/unjudged-entries-one-by-one.patch)) | Current up to 1.8 s later in three runs on a steady host. It shares all but one line with spans |
| A peer's list of objects, with no hashing | A tester's patch. It copies one replica's wrong list |
| A snapshot from 5,000 pushes behind | A tester's patch. It failed 4,062 to 6,103 pushes, and never caught up on a quarter of a core |

## What each change gains

The second-fault scenario, with one change left out of each build. Five clusters ran side by side on 32 virtual AMD EPYC
processors, and changed places between runs. This was before the last two changes of the list below.

| Build | Current after, s | Failed pushes |
|---|---|---|
| All | 16.9; 12.1; 10.6 | 2,396; 0; 0 |
| One entry in each span | 16.9; 13.3; 12.4 | 2,533; 0; 0 |
| Upkeep and folds do not wait | 27.7; 22.5; 19.7 | 15,806; 11,671; 5,162 |
| Decided ballots are run | 16.4; 12.5; 11.1 | 2,022; 0; 0 |
| No spans, so nothing waits for them either | Not before the load ended | 15,544; 15,695; 15,802 |

The final code ran on a host that stole 844, 336 and 301 processor seconds in runs of about 100 s. The first run could not
take the load even in the calm.

| Build | Current after, s | Failed pushes |
|---|---|---|
| Spans | (10.3); 13.3; 14.7 | Void; 0; 2,995 |
| One entry in each span | (9.7); 21.2; 15.7 | Void; 7,313; 2,646 |

On a virtual Xeon that was busy with builds, the final code failed no push in three runs, and was current after 14.7 s in the one that noted it.

`go test ./test -run XXX -bench CatchUp -benchtime 1x` gave this, in the same three runs and in one on the Xeon. Times are
in µs a push. "Settled" includes the maintenance that was put off, and varies with what each node had due.

| Pushes | Live | Missed | Missed over live | Settled |
|---|---|---|---|---|
| Up to 4 KB | 741; 812; 844; 808 | 195; 111; 121; 169 | 0.26; 0.14; 0.14; 0.21 | 0.27; 0.15; 0.45; 0.40 |
| Uneven sizes | 1,008; 938; 906; 902 | 304; 261; 195; 251 | 0.30; 0.28; 0.21; 0.28 | 0.35; 0.37; 0.57; 0.69 |
| Landings | 1,565; 1,484; 1,481; 1,602 | 348; 215; 262; 249 | 0.22; 0.15; 0.18; 0.16 | 0.47; 0.31; 0.44; 0.31 |

A live follower's time includes its votes, messages and syncs. By that measure the old replay was at 0.49 and 0.55, and not at 1.

The steps, with one core for each node on the Xeon, in single runs of small pushes:

1. Spans alone: from 295 µs to 171, or 0.28 of a live push.
2. Upkeep and folds wait, `LoadOften` remembers where the packs have a base, and blobs stay out of the cache: 103 µs, or 0.15.
3. The log's buffer doubles. Its growth by quarters had been 6% of a replay of uneven sizes.
4. Only a pack's leaves are searched for, since what a stored object refers to is stored. Searches in vain had been 7 to 9%.
   The noise hid the gain: the final code took 121 and 126 µs, and 154 and 114 with one entry in each span.
5. Upkeep waits three seconds after the last write, and not one. A completion had started in the middle of a starved replay.
   A page's second source waits for twice the last page's time, as a starved replica can take over 200 ms to read one.

## Wrong guesses

- **That one write for many entries is the gain.** It is a tenth or so. Skipping the judging and holding back upkeep are the gain.
- **That ballots which wait are run in full, and keep the last seconds from closing.** Once a span has carried the replica past a
  ballot, that fails early at `untouchedSince`. Dropping it saves a task and a look at the history, and no time that could be measured.
- **That a write of eight entries shows a replica to be far behind.** A saturated replica lags by that much on the live stream, and
  in a storm a full span has fewer. The replica now says so itself, at 128 entries.
- **That a limit on a span's packs bounds its memory.** A delta of a hundred bytes can have a file of megabytes stored whole.

## What stands in the way

Eight seconds on half a core leaves 83 µs for each of 48,000 pushes, with the live stream's messages on top. The last profile is flat:

| Work | Share |
|---|---|
| Finding and reading bases | 17% |
| Inflating | 13% |
| Receiving pages and live messages | 11% |
| Folds | 8% |
| Publishing | 8% |
| Hashing objects, packs and votes | 8% |
| Caching trees, and storing some whole | 7% |
| Following links | 6% |

Receiving, inflating, hashing and one write cannot be avoided, and are two fifths of it. That is about 0.07 of a live push for
small ones, and 0.13 for uneven sizes, where inflating alone is 0.06. These are left to try:

- Keep a span's trees in one buffer of its own, and cache only the last versions. That should spare most of the lookups and copies.
- Unpack on several cores. A span has one, however large the node.
- Fetch staged packs ahead. Each one ends a span, and is copied and checked by itself.
- Write a span's objects straight into a pack of Git's. Only that would lower the settled figure, which is folds, completions and merges.

The upkeep that follows now [keeps to a share of what the process gets](background-floors.md).
