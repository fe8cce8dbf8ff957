# Locks took a tenant past its bytes, and nothing gave the room back

State: fixed.

Found by an outside tester, with the script `tenants-locks-pass-bytes`.

**How it showed.** 400 locks stored 1 MB under a limit of 100 KiB. Releasing them and a prune left 1.5 MB.

**Cause.** A lock asked no room of the tenant, nor did the row of an upload. Each commit of a table has the last as its parent, so a prune freed none.

**Fix.** Each new row asks for 1 KiB more than its contents, and a lock for the room to release the others. A prune first gives the table of locks a commit with no parent.

**Cost.** A full tenant takes no lock. A prune makes one more read, and a write if there were locks. The table of files keeps its history.

**Test.** `TestEveryOperationIsAskedRoomForWhatItAdds` in `test/tenants`.
