# A NUL in a push option kept the post-receive script from starting

State: fixed.

An outside tester found it, with `hooks-nul-option-skips-post-receive.sh`. The push applied, and the script "cannot start".

**Cause.** No variable can hold a NUL, and a failure to start counted as a run.

**Fix.** The option ends at the NUL, as in Git. A failure to start is tried again, unless the script's interpreter is missing.

**Test.** `TestNoPushIsTooLargeOrTooOddForItsRun`.
