# A purged repository's push ran the scripts of an older one that took its name

State: fixed.

A tester of the mirrors found it. The hook server was down during the push, the purge and the rename, and the gateway then repeated the call that it had read.

**Cause.** The server passed over only an event from before the first generation of the repository that has the name.

**Fix.** It also passes over one from after its present generation. That does not tell the two apart if the older repository was undeleted or restored after the purged one was made. That has [its own fix](hooks-purged-push-runs-in-undeleted-repository.md).

**Test.** `TestAPurgedRepositorysPushRunsNoScriptInAnother`.
