# Nodes that had not all doubled served nothing without control

State: fixed. Found by the second independent test of the core.

**How it showed.** Control died when two of three nodes had heard of a doubling. All three ran, and refused every push until it returned.

**Cause.** Only control taught a doubling. A node refused a process with another count, and told it nothing.

**Fix.** A node gives its count in that refusal, and shows it to a node in the handshake. The process that is behind doubles its own map, as both halves of a group begin with its configuration.

**Cost.** None. A node learns only of one doubling in this way, since a second needs every node up.

**Test.** `TestProcessesThatMissedADoublingLearnOfItWithoutControl`. The simulator does not double its groups.
