# A writer blinded a script by pushing 5,001 branches

State: fixed.

An outside tester found it, with `known-many-branches-blind-hook-scripts.sh`. The script saw no other branch, got no error, and approved a push to a frozen branch. History likewise ended after 1,000 commits.

**Cause.** The script ran in a shallow and partial clone that was made for the push. That had all the references of a kind or none.

**Fix.** Scripts run in [whole mirrors](../hook-mirrors.md), which also has the cost.

**Test.** `TestRandomPushesToALongAndWideHistoryAreSeenAsUnderGit`.
