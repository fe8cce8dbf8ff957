# Positions fall after a restore, a reopening and a second restore within 13 days

State: open.

**Found by** working out what [the fix of falling positions](bug-positions-fall-after-restore.md) leaves.

**Cause.** A restore starts at the time in microseconds. A reopening adds 2⁴⁰, which is 12.7 days of that clock. A backup from before the reopening cannot know of it.

**What was tried.** A margin for reopenings only moves the case, as the first restore has the margin too. A faster clock does not fit in a JSON number.

**Test.** `TestARestoreStartsPastTheReopeningOfAnEarlierRestore`, expected to fail.
