# A repository that is purged and made anew takes an erased secret again

State: open.

**Found by** a tester of the fix for late writes, with `late-purge-forgets-erased`.

**How it shows.** A repository with a secret is purged, the secret is erased, and the name is created again for a clean history. A push from an old clone, or one that was held up before it reached a gateway, brings the secret back. It is the same if the erase came before the purge.

**Cause.** The erased ids are in the repository's `Meta`, which a purge and a create begin anew. And a purged repository takes no prune that could name them.

**A fix** would keep the ids in the tombstone and hand them to the next repository. Two things must be settled first. Nothing takes an id off the list, so a purge is now the only end of a mistaken erase. And after a transfer the tombstone is under the former owner's name, so the new owner could bar any object from that one's next repository.

**Meanwhile** run `erase` again on the new repository, before anyone pushes to it.

**Test.** `TestAPurgeKeepsOutWhatWasErased`, marked as a known issue.
