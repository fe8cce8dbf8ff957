# A second unsent fork overwrote the first

State: fixed.

**Found by** the independent test of switches. Two forced switches each left a state at position 2 of one name. The second replaced the first in `NAME~unsent@2`, or failed for ever for lack of objects. The fork of a deleted repository was also blocked, so the documented fetch failed.

**Cause.** Any fork of that name was taken for unfinished work.

**Fix.** A fork records the digest that it is to keep, and is taken up only for that. Otherwise the next free number is used. It is blocked only if its parent was.

**Cost.** None of its own.

**Tests.** `TestAnUnsentForkIsTakenUpOnlyForItsOwnReferences`, `TestAFormerPrimaryKeepsWhatNeverCrossedAndForgetsItsKeys`.
