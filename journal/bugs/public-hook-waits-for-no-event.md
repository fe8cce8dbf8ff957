# Deleting an absent branch waited 9 s for scripts that never run

State: fixed.

An outside tester found it, with `public-hook-waits-for-no-event.sh`. The pusher was told that the scripts "have yet to start".

**Cause.** The gateway asked for the output of a push that makes no event.

**Fix.** It asks only if the push has changed a reference.

**Test.** `TestNoPushIsTooLargeOrTooOddForItsRun`.
