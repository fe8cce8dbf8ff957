# With wrong dates, a landing's outcome depended on what a replica had cached

State: fixed from level 8. Found by comparing random histories with `c4598b86`, which has it too.

**How it showed.** A commit repeated the change of one from before its base. A warm replica left it out for that twin, where a cold one did not, or named another. So a sound replica could be outvoted.

**Cause.** If a commit is dated before its parent, the walk for a later merge lists some commits from before the base as brought by it. A landing took any twin that was on the branch's line for one that had come since the base. How far back the line goes depends on the cache.

**Fix.** From version 8 of the rules, that shortcut holds only after the base. Any other twin gets an exact walk.

**Cost.** Nothing was measured.

**Tests.** `TestAWrongDateDoesNotMakeACommitFromBeforeTheBaseATwin`, and `TestTheIndexChangesNoVerdict`, which now draws wrong dates too.
