# Scripts did not see their repository's settings

State: fixed.

An outside tester found it, with `public-hook-config-only-included.sh`. `git config --local` read nothing, so a forbidden delete passed, and `core.worktree` was ignored.

**Cause.** The old host's `config` was only included, and Git follows an include for neither.

**Fix.** The server writes the settings out, but for those of storage.

**Test.** `TestScriptsDeployCloneAndMirrorInTheBackground`.
