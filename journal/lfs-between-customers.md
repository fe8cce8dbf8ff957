# Keeping customers' LFS files apart

## The problem

A family's folder and a fork's table hold what other customers uploaded, and the admin of a prefix had the operator's calls for both.

## Tables and keys

Only an admin of `*` is now shown a table's reference, may stage one, or is told a key. The contents API resolves a table for nobody.
An `erase` by another admin names the files that were uploaded to its repository, and says only that there are others.

**A folder for each generation was planned, and not built.** A file is served only through a row, its key has 130 random bits, and no customer can now write a row or learn a key. So a new generation reaches nothing in the folder that it shares.
Another layout would have needed a folder in each row, as forks outlive their parent's generation, and 0.8.0 could not have served those files.

## Hidden files

A file is hidden if references under `hidden_from_fetch` lead to it and no visible one does. "Only if a visible reference leads to it" was simpler, but would refuse a file between its upload and its push.
A node walks only the commits that hidden references add, and the visible history only if those name a file. A gateway keeps the answer until the references change. Repositories that hide nothing, and admins, pay nothing.

A fork cannot go by its own references, as its admin may push any pointer.

| Option | Outcome |
|---|---|
| Ask the parent at each download | Not built. The parent may be purged |
| Remove the rows just after the fork is made | Not built. A crash in between leaves them |
| **Before a fork, mark the parent's rows of hidden files as its own** | **Taken,** from level 14. A fork that uploads the file gets a row of its own |

That is a write to the parent, but only when the set of hidden files has changed.

A writer could publish a hidden file by pushing its pointer. [Such a push is now refused](bugs/lfs-writer-publishes-hidden-file.md).

## Still in the way

- Forks that were made before level 14, or before the reference was hidden, have the rows. Their admins can no longer list them.
- In a repository with a long hidden history, the first download after each write walks that again. That was not measured.
