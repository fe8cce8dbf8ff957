# With `http.userAgent` set, a push that applied was told that it had not

State: fixed.

**Found by** the independent test of clients. The answer was lost, two nodes died, and Git's second send got `no quorum`.

**Cause.** A gateway knew Git only by HTTP's `User-Agent`, which users replace.

**Fix.** `Session.NoteAgent` also takes the `agent` in the push itself, for JGit too, and at a follower. A connection notes an advertisement whatever its client is called.

**Cost.** None.

**Test.** `TestGitsCopyIsKnownUnderAnyUserAgent`.
