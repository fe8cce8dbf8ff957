# A new disk could record a rival of a committed entry, which then replaced it

State: fixed.

It was found by reading rule 18 while one round was extended to moving groups, and then shown in the simulator. It has
not been seen on real processes.

**How it showed.** An entry commits on B and C, and neither has published it. C restarts on a new disk, and copies the
repository from B. A, which has not seen the entry, becomes the coordinator and proposes another in one round. B refuses
that, but C's new disk records it. The group is then refilled before anybody has settled the repository. The simulator
reports "two entries committed at position 2": a push that had been acknowledged is gone.

**Cause.** Messages go to nodes, and the coordinator only ignored the answer of a disk that was no member. The record
stayed. Once the disk was a member its entry had the highest epoch, so rule 2 adopted it. That rule relies on a
majority's word behind everything that is recorded anywhere.

**Fix.** A replica records an unvoted entry only if it is its node's one disk in the group. A coordinator also sends
nothing to a disk that it knows to be no member, which covers most cases in which the new disk runs 0.8.0.

The first version of the check also required the replica's map to have the epoch's configuration. A member that had
missed the claim then declined every such entry, and a scenario of rule 20 failed.

**Cost.** One look at the configuration for each unvoted entry.

**Test.** The scenario "a disk that is no member confirms no entry", and its mutant.
