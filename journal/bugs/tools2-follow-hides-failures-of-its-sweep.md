# --follow printed the failures of its daily run once, and then called itself up to date

State: fixed.

**Found by** the second independent test of the operator's tools. No documented alert fired, and it exited 0.

**Cause.** It retried those repositories in a mode that checked only the sizes of the latest chain.

**Fix.** It checks them again as the daily run does. What still fails shows in each line of progress, in the checkpoint's `failed`, and in the exit code.

**Cost.** A repository whose latest state cannot be mended is read again up to once a minute, or more often if that is quick.

**Test.** `TestFollowing/earlier-damage` and `failed-check`.
