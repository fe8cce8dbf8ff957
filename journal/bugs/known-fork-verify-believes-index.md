# `verify` of a fork believes the reachability index of a shared pack

State: open.

An outside tester found it, with `known-fork-verify-believes-index.sh`.

**How it shows.** A pack that a fork shares with its parent lacks a file, and its reachability index does not show that.
`verify` of the fork says that it is sound. `verify` of the parent finds the damage, as 0.7.0's did for the fork. The
damage was made by hand, with right checksums. A flipped bit cannot do that: it takes a bug or a fault of memory while
the files are written.

**Likely cause.** `Check.completePart` gives `reach.CheckCommits` the stored indexes. `VerifyContents` makes fresh ones
only for a repository that shares nothing.

**Fix.** No fix has been tried.

**Test.** `TestAForksVerifyFindsALostFileThatTheReachabilityIndexHides` (`internal/store`) makes such damage. It is
expected to fail.
