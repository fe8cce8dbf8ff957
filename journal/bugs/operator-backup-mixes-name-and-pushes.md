# A state had the old owner's name and the new owner's push

State: fixed.

**Found by** an outside tester, with `operator-backup-mixes-name-and-pushes`. After a restore, the old owner read that push.

**Cause.** The second look at the repository, after its references were listed, did not compare names.

**Fix.** It does, and so does a look after each page of its files of Git LFS.

**Cost.** One request for each 1,000 files.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/mid-save`.
