# With control down, a first restore blocked its repository and then failed

State: fixed. Found by the independent test of the fixes.

**How it showed.** Reads got 403 until control was back and the restore was run again.

**Cause.** Control was first needed after the repository had been closed.

**Fix.** The gateway has control note the restore before it closes the repository.

**Cost.** None measured. Such a restore still needs control.

**Test.** `TestAFirstRestoreWithoutControlLeavesTheRepositoryOpen`.
