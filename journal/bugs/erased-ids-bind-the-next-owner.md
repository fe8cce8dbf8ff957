# What was erased from a repository is refused to the next owner of its name

State: open.

A tester of [the fix that keeps erased ids through a purge](late-purge-forgets-erased.md) named it. `TestTheNextTenantOfANameMayPushWhatTheLastOneErased` (`test/faults`) shows it, and is expected to fail. No fix has been tried.

The ids stay with the name, so that a late push cannot bring a secret back to a repository that was made anew. If the name then goes to another owner, who has the same file, that owner cannot push it.
The list cannot be cleared, though an import or a restore by an admin brings the object back. Ids that a rename inherits can also displace some of a repository's own 1,024.
