# An export of a replica that is behind exits 0

State: open.

**Found by** reading the manual, which admits it.

**Cause.** A node that stopped before a push has the same bytes as it would if no push had come. Nothing that reads one folder can tell.

**What was tried.** Nothing in the folder helps, so the choices were to fail every export of one folder, or to take several folders. The first breaks every script and the last resort of one surviving disk, and the second is a new feature.
The command now says to export a majority and take the highest position.

**Test.** `TestExportOfAReplicaThatIsBehindFails`, expected to fail.
