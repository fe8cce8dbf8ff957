# Checking the objects of a push

## The problem

Replicas vote on whether a push is acceptable, and one that disagrees is marked stale. So the verdict
must follow from the pack, the push's rules and which objects are stored. It must not follow from the
installed Git's version, the size of the pack, or how a replica has packed its objects.

## One implementation, for every size

The plan was to check small packs in process and give large ones to `git index-pack --strict`. That
fails in three ways:

- Git's checks change between versions, so replicas in a rolling upgrade could split a vote.
- `index-pack` has no limit on what deltas expand to or on how deep they chain.
- A thin pack's bases may be recent objects, which are in no pack that Git could read.

Each can be patched by scanning the pack before `index-pack` and checking its objects again after. But
that does most of the work twice, so it cannot beat `index-pack` alone. We measured the in-process code on
large packs first, and did not build the patched path.

| Pack, on 8 cores of a shared machine, one run each | `intake.Stage` | `git index-pack --strict` 2.56 |
|---|---|---|
| Git's own history: 406,057 objects, 307 MB | 10.0 s, 26 s of CPU, 91 MB of heap | 21.2 s, 46 s of CPU |
| Four random blobs, 2 GB | 3.6 s, 7.7 s of CPU, 7 MB of heap, 355 MB resident | 15.0 s, 15 s of CPU, 531 MB resident |

The indexes were identical, byte for byte. We had expected Go to be slower; in the profile hashing is the
largest cost, and ours uses the processor's SHA instructions. `experiments/pack-reader/stage.go` repeats the
measurement. A thin push of 1,482 bytes takes 42 µs (`BenchmarkCheckSmallPush`).

A separate process would have kept a large push's memory away from the node. Instead, any buffer or table
over 16 MB lives in a nameless mapped file, and large blobs are hashed as streams. Sizes are added up from
the headers before any delta is applied, so a pack over a limit is refused unexpanded.

## The policy

It is `git fsck --strict`, less the complaints in `fsck.Tolerated`.

| Accepted | Refused |
|---|---|
| Malformed names, e-mail addresses, dates and zones | What Git cannot parse; a commit with no author or committer line |
| Several authors; a NUL in a message | `.git` in any HFS+ or NTFS spelling; `.`, `..` or a slash as a name |
| Zero-padded and unusual modes | Duplicate or unsorted entries; a zero id; a name over 4,096 bytes |
| A tag with no tagger, or an odd name | A `.gitmodules` that is a link, or has a dangerous name, URL, path or update command |
| A `.gitmodules` with a syntax error, judged up to it | A `.gitattributes` too large for Git; a link to the wrong kind of object |
| | An object twice in one pack; a known SHA-1 attack; other content under a stored id |

Unsorted trees do occur in histories written by other tools. We refuse them, as Git does, because
duplicates can hide in them and every comparison of trees relies on the order.

`.gitmodules` is read by a parser that follows Git's `config.c`, not by a library: any difference between
the two readings would be a way past the check.

Seeded tests give about 2,300 packs to the inline path, the staged path and `git index-pack --strict`, and
require one verdict. They pass with Git 2.39 and 2.56. Reading Git's parsers found two cases that those
tests had missed: a tag too short for Git, and an entry's size padded past what Git reads. Either would
have been stored and then broken clones.

## The edge

Every stored object has all that it refers to stored. So only the objects that a pack names and does not
bring are looked up. For a wide tree that would still be a lookup an entry. Two things avoid it: a
delta's entries that its base shares are skipped, and a tree that came whole is compared with the stored
parent's tree at the same path. One change among 2,000 entries takes fewer than 30 lookups either way.

A base that a replica happens to hold may also be in the pack. Resolving from the stored copy would
shorten a chain or hide a cycle on that replica alone, so the check then starts over without it.

## Limits of the limits

- `max_tree_depth` at first counted only the folders that a push changes. `stored-content.md` says how it came to count them all.
- The default for `max_expanded_bytes` is 4 GiB plus 1,000 times the pack's size. A fixed figure
  high enough for a large first push would let a pack of a few kilobytes take minutes.
- Objects that are stored already are compared by content, on one core. Pushing all of Git's history a
  second time took 24 s. That work has since been bounded by `max_expanded_bytes`.
