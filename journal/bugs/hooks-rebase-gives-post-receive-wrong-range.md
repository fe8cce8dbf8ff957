# After a rebase, a post-receive script got wrong ranges

State: fixed.

An outside tester found it, with `hooks-rebase-gives-post-receive-wrong-range.sh`. `git merge-base OLD NEW` found nothing, and `NEW..OLD` had 302 commits in place of 2.

**Cause.** The script ran in a shallow and partial clone that was made for the push. The old value was fetched later, and the shallow boundary stayed.

**Fix.** Scripts run in [whole mirrors](../hook-mirrors.md), which also has the cost.

**Test.** `TestRandomPushesToALongAndWideHistoryAreSeenAsUnderGit`.
