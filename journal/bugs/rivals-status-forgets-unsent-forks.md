# `status` forgot the unsent forks when control was rebuilt

State: fixed.

Found by an outside tester, with the script `rivals-status-forgets-unsent-forks`.

**How it showed.** The line `unsent` was gone, though the fork was the only copy.

**Cause.** A missing post on control's board meant that there were none.

**Fix.** A missing post means that nobody has looked, and the status then does. Every listing posts what it found.

**Cost.** One listing of all repositories after control has been rebuilt.

**Test.** `TestTheRescueOfAnUnsentForkGetsAllOfThatVeryFork` in `test/regions`.
