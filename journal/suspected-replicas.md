# A suspected replica, and a forked one

## The problem

A replica that was outvoted or found damaged waited for a snapshot, and only a sound replica gives one. So once all three
had called themselves diverged, the repository never worked again, though its data was whole. Two things did that:

- Git failed on every node during one `verify`. Git exits alike for damage and for a broken installation.
- `refs/x` and `refs/x/y` shared no queue, so both were accepted, in two entries. After a crash each replica ran the second
  entry again, saw the clash, took its own run to be outvoted, and marked itself.

The same trust in one signal let one node with another history overwrite two sound replicas: each heard of a commit that did
not fit its own, marked itself, and took a snapshot from the only node that had not.

## Options

| Option | Why not, or why |
|---|---|
| Tell Git's failures from damage more exactly | Tried twice before (`starved`, and a second command that needs no object). Each time another failure was found. It lowers the odds and leaves the dead end |
| Let a diverged replica give snapshots | It passes real damage on |
| A command with which an operator clears the flag | The repository is down until someone wakes up, and they cannot know more than a check would |
| **The replica checks itself** | Chosen. The state proves the references, and the references prove the objects, so a replica needs nobody to know that its data is whole |

The check runs only if no snapshot has ended within half a second, two at a time on a node. A snapshot is still tried first,
since it also replaces what the check does not read.

A check cannot show that a history is the right one. For that the replica asks the members which entry they have at the last
position that they share. It gives up its own only if a majority names another, and it may then go back to a lower position.

## Applying an entry by its outcome

Clearing the flag is not enough if the run that caused it fails again. A replica that has been found sound applies the entry
by the majority's recorded outcome. It still checks the objects. It does not do so if a reference lacks the expected value, as
the digest would then match nothing, nor for a landing that makes other commits, as the objects would be missing.

## What is left

A snapshot from a peer that has trimmed its history back past the replica's position cannot be linked to the replica's own, and
is taken on that peer's word. Asking for a majority there would keep a long-absent replica from catching up while a third is down.
