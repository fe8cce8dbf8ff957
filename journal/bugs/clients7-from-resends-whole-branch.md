# `from` sent the whole history of a branch that was 256 commits behind

State: fixed. Found by the independent test of clients.

**How it showed.** Bringing a fork's release branch up to date, by 70 KB, was refused for its quota or as over 256 MiB.

**Cause.** The target was asked only about the newest 256 commits of each new value.

**Fix.** It is also asked about each old value, and then about older commits, until it has the oldest of a page. That ends after 64 further pages. The second part covers a new reference, which has no old value.

**Cost.** A read and a round for each further 256 commits.

**Test.** `TestFromBringsOnlyWhatTheTargetLacks`.
