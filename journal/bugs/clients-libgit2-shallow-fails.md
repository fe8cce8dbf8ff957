# Every shallow clone by libgit2 failed

State: fixed.

**Found by** the independent test of clients, with libgit2 1.9.7: `invalid packet line`.

**Cause.** The lines `shallow ID` and `unshallow ID` ended with a newline. The protocol allows one, but stock Git sends none, and libgit2 takes none.

**Fix.** They end with the id.

**Cost.** None.

**Tests.** `TestShallowLinesAreSpelledAsGitSpellsThem`.
