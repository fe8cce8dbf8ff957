# The first push after a switch could not be undone by its time

State: fixed.

**Found by** the second independent test of regions. `repo restore --time` refused any time between a switch and the repository's next write.

**Cause.** A promotion's reset is made at that write, and history was taken to begin there.

**Fix.** A repository's description has the time of the promotion. A time from then until the reset stands for the reset's state.

**Cost.** None of its own.

**Tests.** `TestPositionsPassThoseOfAFormerPrimaryThatJumpedLater`.
