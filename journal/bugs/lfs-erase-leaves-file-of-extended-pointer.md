# `erase` did not delete the LFS file of a pointer with `ext-` lines

State: fixed.

The author of `erase` for files named it.

**How it showed.** The command named the file and exited 1. An old clone could also upload it again.

**Cause.** The gateway matches a file by rebuilding its pointer, and cannot guess those lines.

**Fix.** Before the prune, the gateway asks the replicas which of the objects are pointers. The prune remembers the id of each one's plain spelling too. So the file is matched, also by a second run after a crash, and its upload is refused.

Having the command read the pointer was tried first. That failed, as the API serves no object that the references do not reach.

**Cost.** One more question to each replica, for which an `erase` waits up to 5 s. It starts at level 14. If an earlier prune has destroyed the pointer, the file is still only named.

**Test.** `TestEraseDeletesTheFileOfAPointerWithExtensions` in `test/lfs`.
