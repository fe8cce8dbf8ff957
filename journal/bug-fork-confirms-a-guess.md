# A fork's writer can confirm a guess at a hidden file

State: open. Two fixes were tried in code, and both failed.

[The decision on forks](forks.md) left this, and a reading of it listed it as a bug. An object is stored once in a family. A writer pushes a guess without compression,
and a fetch returns it compressed only if a relative had it. And a right guess takes none of the quota, so a second push fits that otherwise would not.

| Tried | What happened |
|---|---|
| Keep a push's own copy of an object that is stored already | Both tests pass, but only until the fork's next repack, which drops what the linked packs have. After a prune the fetch told the guesses apart again. A writer brings a repack about by pushing enough |
| Encode every fetch of a fork, or of a repository with `hidden_from_fetch`, from the contents alone: in process, and with Git's `--no-reuse-object --no-use-bitmap-index` | Small fetches and clones no longer told, after a repack either. The quota still did. A clone of Git's history took 149 s in place of 1.8 s. Without the search for deltas it took 315 s and 3.2 GB |

The second was not kept: it leaves the leak wherever there is a quota, and lets any reader of such a repository spend minutes of a node's time with each request.
The first cannot be completed by keeping the copies through a repack. Git takes an object that a bitmap covers from the bitmap's pack, which is the parent's, and a repair would lose the copies.

What is left to try is large. One way is to keep what is hidden in packs that forks do not link to. It needs a new mark on stored packs, and a repack of a parent
before its first fork and whenever it hides more. It would still leave a repository's own `hidden_from_fetch` open to its writers. The other is the second attempt with a quota
that counts the bytes pushed, a sum that replicas would have to agree on.

`TestAForksWriterCannotConfirmAGuessAtAHiddenFile` and `TestAForksQuotaCannotConfirmAGuessAtAHiddenFile` show the two ways, and are expected to fail. A fix must also hold after a repack, which they do not check.
