# `nodes trust` exits 0 and does nothing for a node that has just started

State: fixed.

**Found by** repeating a test of handovers on a busy machine.

**How it showed.** After `control restore`, the command came within a second of a node's start. It exited 0, but that node went on waiting and the groups stayed closed.

**Cause.** By the logs and the code, it read the reports before the node had made one, then found the node running, and stored a word for no start.

**Fix.** It refuses a node that has no report.

**Cost.** The command may need to be run again. If control still has a report of the node's previous start, the word is for that start, and must be given again too. [A later fix](trust-succeeds-without-a-majority.md) waits for the report.

**Tests.** `TestANodeThatHasNotReportedIsNotTrusted`, and `TestABackupKeepsAndRestoresPushesThatWereLostBeforeAHandover`, which meets this only now and then.
