# A library that sends a push twice is told only of the second send

State: open.

**Found by** the work on [refused copies](bug-refused-copy-of-applied-push.md).

**How it shows.** A push applies, and its connection breaks before any of the answer has come. The library sends it again, and the copy gets a plain `no quorum`.
Against a mock that drops the connection, Debian's JGit 4.11 sent its POST twice, and libgit2 once. Against a gateway, JGit's copy came without its token and ended in an error of authentication, so the wrong answer has been seen only with a client made for the test.

**Cause.** Nothing marks a copy. Git's is known by its new connection.

**What failed.** The same rule was tried for JGit. But that makes its first send on a new connection too, so it could never have been told `no quorum`, `busy` or a webhook's refusal.

**Test.** `TestALibrarysCopyOfAPushThatAppliedIsNotPlainlyRefused` is expected to fail.
