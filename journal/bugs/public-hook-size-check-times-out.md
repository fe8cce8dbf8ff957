# The usual size check timed out on a fast-forward

State: fixed.

An outside tester found it, with `public-hook-size-check-times-out.sh`. `git rev-list --objects OLD..NEW` over 800 commits that another branch had fetched their objects one at a time.

**Cause.** The script ran in a shallow and partial clone that was made for the push.

**Fix.** Scripts run in [whole mirrors](../hook-mirrors.md), which also has the cost.

**Test.** `TestRandomPushesToALongAndWideHistoryAreSeenAsUnderGit`.
