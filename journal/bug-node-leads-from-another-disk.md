# A node coordinated a group in which its disk did not vote

State: fixed. Found by the simulator, in 1 seed of 300,000.

**How it showed.** A node's new disk led a group during its refill, which was then abandoned. The other two members had reported the old disk absent, so their acknowledgements did not count at that node.
It kept claiming, they stayed loyal to it, and pushes got `no quorum`.

**Cause.** Who may coordinate went by the node's name, while [recovery had come to go by disks](bug-core-old-disk-late-mount.md). So a member that restarted did not tell such a coordinator either.

**Fix.** Only a node whose disk votes leads. One that cannot offers the group to another member if it led before, or if the others take it for the first candidate.
The first two drafts each lacked one of these, and failed a seed within the first 8,000.

**Tests.** The scenario `formerMemberLeads`, and two mutants.

**Cost.** None measured. A push to a group whose home has a new disk asks one more node.
