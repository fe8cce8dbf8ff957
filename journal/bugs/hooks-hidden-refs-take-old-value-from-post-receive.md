# With hidden references, a post-receive script lacked a forced push's old value

State: fixed.

An outside tester found it, with `hooks-hidden-refs-take-old-value-from-post-receive.sh`. `git log OLD..NEW` died with "not our ref".

**Cause.** With `hidden_from_fetch`, only an admin may fetch what no visible reference reaches.

**Fix.** The mirror has the value from before, as the pre-receive call brings it up to date even if there is nothing to check. With an admin's token the server can also fetch it afterwards. With a `write` token, a mirror that is lost between the push and its run still lacks it: the script runs, and the log says so. To serve it to writers would break the promise of that setting.

**Test.** `TestAForcedPushKeepsItsOldValueInARepositoryWithHiddenReferences`.
