# A rename or a delete lost a waiting post-receive run

State: fixed.

An outside tester found it, with `hooks-rename-loses-waiting-post-receive.sh`. A push that waited behind a slow script got none.

**Cause.** The server looked for scripts under the event's name alone, and took a delete for a purge.

**Fix.** It looks under all the repository's names. A run for a deleted repository is put off until an undelete or a purge, so the cluster repeats that call once a minute. An event of a purged repository never runs in a new one of its name.

**Test.** `TestAWaitingRunOutlastsARenameAndADelete`.
