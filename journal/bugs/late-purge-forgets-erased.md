# A repository that was purged and made anew took an erased secret again

State: fixed.

**Found by** a tester of the fix for late writes, with `late-purge-forgets-erased`.

**How it showed.** A repository with a secret was purged, the secret was erased, and the name was created again for a clean history. A push from an old clone, or one that was held up before it reached a gateway, brought the secret back. It was the same if the erase came before the purge.

**Cause.** The erased ids were in the repository's `Meta`, which a purge and a create began anew. And a purged repository took no write that could name them.

**Fix.** An old clone pushes to a name, so after a purge the ids stay with the repository's last name. The tombstone keeps them, and an `erase` adds to them there. Whatever takes that name inherits them: a new repository, a fork, an import, or one that is renamed to it.

Two things had stood in the way.

- After a transfer the tombstone is under the former owner's name. That name neither inherits the ids nor can add to them, so no owner can bar an object from another's repository.
- A purge was the only end of a mistaken erase. An admin's import or restore still brings the object back, and any other name is free of the list.

**Cost.** A tombstone has up to 1,024 ids. A rename, and a create under an alias, read one or two more rows. Before level 14 nothing is remembered, as before.

**What it leaves.** The earlier names of a renamed repository get no ids. If it is purged and its first name is used again before its last one is, the ids go with the tombstone.

**Tests.** `TestAPurgeKeepsOutWhatWasErased` in `test/faults`, and the simulator's scenario "a push does not bring back what was erased".
