# Positions fall when a backup of another cluster is restored over a repository

State: open.

**Found by** the independent test of backups and restores. Its script was lost, so the bug was reproduced again from its name.

**How it showed.** A second cluster served for a while, and its backup was restored over the first. Positions went from 36,024,736 to 5, so a webhook's receiver that ignores repeats ignores every push.

**Cause.** Only a create sets a repository's offset.

**Test.** `TestPositionsRiseThroughAFailback`, expected to fail.
