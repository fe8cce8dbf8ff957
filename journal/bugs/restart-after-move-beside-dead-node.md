# A node that crashes just after its move has ended waits for a long-dead member

State: fixed. Found by the independent test of the fixes, as a sibling of [the stalled replacement](restart-while-joining-beside-dead-node.md).

**How it shows.** One member of a group is dead, and a move replaces another. The new member crashes within about a second of the move's end. The group then refuses pushes and reads until the dead node returns, or an operator vouches for the new one.
It showed in 4 of 11 runs that each killed the new member 20 or 40 times. Nothing is lost.

**Cause.** A node declares a member absent only once both vote in some group, and a move can end before the others have a note of that.

**Fix.** The second stage does not end while an added member owes a note about a member that stays. A crash before that takes the move back to its first stage, as it did already.
So added members now answer the listing in both stages, which removes a case.

**What failed.** We had looked for the cure in the first stage. To let a learner declare absences is unsafe without further cases, [on paper](../notes-of-absence.md), and to begin no move beside a dead member would stop a needed drain.

**Cost.** A move that keeps a dead member takes about a second longer. One that replaces it does not.

**Test.** A scenario of `TestScenariosOfJoining`, and a mutant. 120,000 seeds of each mode passed.
