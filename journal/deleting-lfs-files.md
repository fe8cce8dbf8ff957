# Deleting the files of Git LFS

## The problem

Nothing deleted a file or freed its quota. The files of forks that expired stayed for good, and an operator had to delete a leaked one by hand.
A file in the store may be the only copy, and a push sends its files before its commits.

## Rows

| Option | Outcome |
|---|---|
| A prune removes the rows that are older than a day and that no pointer names | Not built. A client that is told "I have it" of an old row skips the upload, the prune removes the row, and the push then names a file that nobody serves. The row's age says nothing of that |
| The same, and each "I have it" dates the row again | Not built. A write of the table for each batch, and still a clock |
| **A prune marks the row as dropped.** It is still served, counts against no quota, and is absent to an uploader | **Taken.** The race costs only some quota, which the next prune puts right |
| A sweep removes dropped rows after two weeks | Not needed. The table's history keeps the row anyway, and a write would restart a fork's expiry. So a sweep writes no repository |

A row says which repository paid for it. Otherwise a fork that pruned its parent's files would have got their size as new room.

## Files

A file goes when 15 daily sweeps in a row have found no use for it.

- **Sweeps are counted, and no two dates are compared for the wait.** The plan was two sweeps `history` apart. A gateway does not know the nodes' `history`, and one jump of a clock would have ended the wait. Nor does `history` matter: rows outlast forced pushes, and deleted repositories are read.
- **Deleted forks are read.** The first idea was to pass over any family that has one. A family whose forks expire always has one. So a question can now ask for a deleted repository's contents.
- **The tallies are in the store, one folder for each cluster.** The danger was a restore drill on the same bucket: a restored row has the same key, so the drill's prune would have deleted the real cluster's file.
  An owner's mark on the bucket would have covered that, but not an old primary whose unsent forks have rows that the new one lacks. Every cluster must agree, which covers both with one rule. The price is that a cluster that is gone stops all deleting until its folder is removed.
- **A family that the cluster never had keeps its files.** A new cluster may be halfway through its restore.
- **No job in control.** Its holder writes every second, and this needs one write a day. Two gateways may sweep at once, and a tally counts only once in twelve hours.

## Erase

One census cannot tell a leaked file from one that a push is about to name, so `erase` deletes only what it was asked to. By then the pointer's blob has been pruned.
But a file's key has its id, and the store has its size, so the pointer can be written again and its hash compared with the ids that the operator gave. That needs no state, and works on a second run.
A pointer that is not written as Git LFS writes it, as with CRLF, does not match. Its file is named, as before.

## An import from a URL

The cluster says which files its references lead to and it lacks, and `git-lfs` fetches those from a commit that has only their pointers. A client of our own would have needed credential helpers, SSH logins and each host's quirks.
Listing the pointers in the clone would not have finished a run that died after its references, since the next run fetches nothing.

## Still in the way

This was so in 0.8.0. [Proof for deleting an LFS file](proof-for-deleting-lfs-files.md) has what proved wrong here, and [six faults](bugs/tenants-known-lfs-limits.md) what was mended.

- A restore brings back the dropped files that its backup has, and they count until the next prune.
- A second run of an import looks for files only if the repository has some, or its top `.gitattributes` names LFS, or new commits do. If the first was killed before its first file and only a subfolder uses LFS, the second misses them.
- A family with spare files costs four listings of its forks a day, and each asks every node. That was not measured in a fleet.
- A prune of a repository with over 200,000 pointers drops nothing.

The seven cases of Git LFS 3.8.1's `git-lfs-test-server-api` passed again after these changes.
