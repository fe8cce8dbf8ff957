# One push with Git LFS counted many times, and was cut off

State: fixed.

Found by an outside tester, with the script `public-lfs-push-cut-by-rate`.

**How it showed.** At a rate of 10, a lone push of 40 branches always failed.

**Cause.** Each batch and each listing of locks counted as a command, and Git LFS never repeats the latter.

**Fix.** That of [direct posts](known-rate-passed-by-direct-posts.md): a push or a fetch brings credit for those calls.

**Cost.** The same.

**Test.** `TestEachCommandCountsOnceAgainstTheRate` in `test/tenants`, and `TestACommandThatHasBegunIsNotCutOff` in `internal/gateway/tenancy`.
