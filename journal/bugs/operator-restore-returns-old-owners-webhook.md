# A restore turned the old owner's webhook on again

State: fixed.

**Found by** a tester of the operator's tools, with `operator-restore-returns-old-owners-webhook`. The backup was from before a transfer, and the webhook then read the new owner's pushes.

**Cause.** A restore fills each empty webhook and `lfs_url` from the backup.

**Fix.** It takes none that was saved under another name than the repository has now, and says so.

**Cost.** That holds after a rename within one owner too.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/servers`.
