# A gateway that had missed a doubling needed control

State: fixed. Found by the independent test of the core.

**How it showed.** A gateway was stopped across a doubling, and started while control was down. Half of the repositories were told `no quorum`.

**Cause.** Only control taught a doubling. A node refused a process with another count, and told it nothing.

**Fix.** A node gives its count in that refusal, and shows it to a node in the handshake. The process that is behind doubles its own map, as both halves of a group begin with its configuration.

**Cost.** None. A node learns only of one doubling in this way, since a second needs every node up.

**Test.** `TestProcessesThatMissedADoublingLearnOfItWithoutControl`. The simulator does not double its groups.
