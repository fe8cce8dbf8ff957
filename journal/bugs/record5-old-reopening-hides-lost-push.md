# After any reopening, a returning node left its groups without asking their members

State: fixed. Found by the fifth independent check of the core.

**How it showed.** A group is reopened, and is long healthy. A wrong `nodes trust` loses a push that only one node has, and that node is drained while it is down. When it returned, it set the copy aside with no alarm, and `nodes remove` retired it.

**Cause.** A copy of an earlier lineage cannot be compared, and is set aside unasked. At each start a node forgot which reopenings it had heeded, and took every copy of a reopened group for such a one.

**Fix.** A start takes that count from the data folder.

**Cost.** None. A node that was away during a reopening of any group still sets aside what it has of all reopened groups that it has left.

**Test.** `TestAFormerMemberNamesALostPushOfAGroupThatWasOnceReopened`.
