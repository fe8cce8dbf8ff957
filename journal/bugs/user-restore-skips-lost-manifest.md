# A restore left out a repository whose manifest was lost

State: fixed.

**Found by** the independent test of a newcomer's use. It exited 0 and never named it.

**Cause.** The list of repositories was that of the folders with a manifest.

**Fix.** Each run first writes `@repositories.json`. A restore takes those names and every folder, and each that it cannot read fails by name. The list marks deleted repositories, so removing the folder of one still forgets it.

If the list itself is lost, a restore brings back what is there, and exits 1. It used to say nothing.

**What is left.** A backup from before the checksums never had a list, and its restore only says so. A backup run after the loss of the list has [a record of its own](backup-lost-catalog-hides-lost-folder.md).

**Test.** `TestNothingIsLeftOutInSilence/lost-files` and `forgotten`, and `TestAnErrorIsNoAnswer/lost-catalog`.

**Cost.** Each backup also writes `@repositories.json`, and `restore` exits 1 for a repository whose manifest is missing. Nothing was measured.
