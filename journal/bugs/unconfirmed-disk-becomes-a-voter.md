# A move made a voter of a disk that control knew to be old

State: fixed. Found by seed 685756 of the simulator, one of two million, and seen on no real process.

**How it showed.** A group had been reopened on one survivor, and was growing again. It ended with two members, one of which had a new disk id. That is no majority, so it needed a second reopening. No answer was wrong.

**Cause.** The learner's disk was put back while control was down, and its peers had not heard its last write, so it kept its id (rule 16). When control returned, the move ended within 12 ms.
The learner compared its start with control's record 0.3 s later, found that it was old, and took a new id. In a group of three, such a move ends with one member lost, perhaps in the place of a sound one.

**Wrong guess.** That it was [the model's fault again](seeds-lose-a-majority-of-disks.md), for letting too many disks fail. But no voter's disk had failed. The cluster had the proof, and acted before it had looked.

**Fix.** An added member holds up its move until it has compared its start with control's record. The answer to the listing already had a flag for a member that is not ready, so earlier coordinators obey it too.

**Cost.** After an outage of control, a move to a node that restarted meanwhile waits for that node's next report.

**What is left.** If only an absent witness knows that the disk is old, the move ends, and the node may lose its id at a later start. Nobody could have known. That is an ordinary loss of one disk, which a group of two does not survive.

**Tests.** The scenario "a learner that only peers have vouched for becomes no voter", and a mutant.
