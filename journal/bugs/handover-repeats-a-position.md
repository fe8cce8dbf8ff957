# A handover could give one position to two pushes, and a cursor there was taken

State: fixed. Found by the design of [stored positions](../stored-positions.md), and shown by an independent check in the simulator.

**How it showed.** One member records a push and crashes. The others commit a rival at that position, and are then lost, together with every map that names the group's members. An operator vouches for what is left. The recorded push commits at the rival's position, and the reset follows it. A cursor at that position got no 410, so its reader missed the event, and `restore --position` gave the other push's state. It has not been seen on real processes.

**Cause.** A reopening puts the pushes of a chosen entry into the reset's entry. A handover keeps its lineage, so its coordinator adopts a recorded entry unchanged.

**Fix.** From level 10, if any holder has an entry recorded, the handover's resets say so, and their timelines store it. The position before such a timeline is no longer of the repository's history: a cursor there gets 410, and no page ends there. The reset's own position names the same state.

**What failed, or was set aside.** [This patch](../experiments/handover-replaces-entry.patch) gave the push a new position. It passed 8,000 seeds, until one showed it replacing an entry that had committed, which a missing node may have published. No fix can give the push the right position: its holders have the same bytes whether it was acknowledged there, and must keep that position, or its rival was. So the event keeps the number, and only the cursor is refused. After 33 more resets the state forgets the timeline, and takes that cursor again.

**Cost.** In such a group, every reader that was up to date gets one 410, where it got only the `reset`.

**Test.** The simulator's scenario "a position that a handover may have repeated is no cursor" and its mutant, and `TestACursorThatAHandoverMayHaveGivenToAnotherPushIsGone`.
