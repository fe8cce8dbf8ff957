# Positions fall after a restore, a reopening and a second restore within 13 days

State: open.

**Found by** working out what [the fix of falling positions](bug-positions-fall-after-restore.md) leaves.

**Cause.** A restore starts at the time in microseconds. A reopening adds 2⁴⁰, which is 12.7 days of that clock. A backup from before the reopening cannot know of it.

**What was tried.** A margin for reopenings only moves the case, as the first restore has the margin too. A faster clock does not fit in a JSON number.

No rule in the restore can fix it. Its start depends only on the backup and the time, so it would have to rise by 2⁴⁰ in the shortest time that two restores and a reopening take.
An exact JSON number has 8,192 such steps: ten years' worth at eleven hours each. Nor can a restore refuse when in doubt, as every restore into a new cluster looks like this one.
A note of each restore in the backup's folder would miss other copies of the backup, and read-only ones.

**Left to try.** A reopening could move a restored repository only to the time of the reopening, in microseconds. A position would then no longer hold its lineage in its upper bits, by which
cursors, stale reads and the feeds detect a reopening, and that no position is used twice would come to depend on control's clock. This was not built.

**Test.** `TestARestoreStartsPastTheReopeningOfAnEarlierRestore`, expected to fail.
