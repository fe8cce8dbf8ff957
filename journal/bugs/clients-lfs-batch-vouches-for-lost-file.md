# A batch offered a file that the store had lost

State: fixed.

**Found by** a tester, with `clients-lfs-batch-vouches-for-lost-file`. `git lfs prune --verify-remote` then deleted the last copy.

**Cause.** A batch of downloads believed the row.

**Fix.** It asks the store too, and answers 410 for that file.

**Cost.** One more call to the store for each file of a batch, 16 at a time.

**Test.** `TestOnlyTheOperatorReplacesAStoreThatIsLost`.
