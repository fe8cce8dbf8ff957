# A restart of a dead node's replacement can stall the replacement

State: open. Found by the independent test of the fixes. `fd5f738` has it too.

**How it shows.** A node restarts just as a group that it takes from a dead node enters the joint stage. It then waits for the dead node, that move never ends, and it keeps its place among the moves.
It showed in 5 of 5 runs with two moves at a time, and in 0 of 6 with about 85. Once, a group that was moving from a live member refused pushes and reads until the wait was ended. Nothing is lost.

**Cause.** A learner declares nobody absent, so no absence covers the group when the node comes back as a voter.

**Left to try.** Let a learner declare absences too, or have control abandon a move whose added member waits. Neither was tried.

**Test.** `TestALearnerThatRestartsAsItBecomesAVoterReplacesADeadMember`, expected to fail.
