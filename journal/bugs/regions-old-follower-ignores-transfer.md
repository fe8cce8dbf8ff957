# A region on 0.7.0 could follow a later primary, and take over from it

State: fixed.

Found by an outside tester, with the script `regions-old-follower-ignores-transfer`.

**How it showed.** It served a transferred repository to its old owner, and after a failback let `git push --mirror` delete the table of LFS files.

**Cause.** A greeting that named no level was let in, as 0.7.0 names none.

**Fix.** A region below level 13 is refused, in greetings and in every other call, with the upgrade step. It is still told of a later term, or it would go on as a second primary.

**Cost.** Regions must all have finished their upgrade to 0.8.0.

**Test.** `TestWhoseGreetingCounts` in `internal/gateway/region`.
