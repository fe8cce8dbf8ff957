# A fork's links to a damaged pack kept the room that a repair needed

State: fixed.

**Found by** the independent test of the core.

**How it showed.** A repository with one fork took 58% of a disk, and a bit flipped in a pack that they shared. Its [set-aside copy was deleted](aside-copy-blocks-repair.md), which freed nothing, and the repair never ended.

**Cause.** A fork's damage was told to its parent, but not the other way, so the fork kept its links until its own scrub.
The staged packs of recent pushes were links to the same files too. And the pause between two searches for copies to delete was 50 times the last search, a peer's full check included.

**Fix.** Every relative that lists a damaged pack is marked as diverged, so its copy is set aside and gives way too. Its staged packs go, unless a recorded entry needs them. A check that lets a copy go adds nothing to the pause.
From a fork that shares only sound packs, the parent [takes them back](sound-fork-keeps-room-from-repair.md).

**Cost.** Such forks leave the votes on that node at once, and wait for their parent's repair. On a tight disk a peer checks each of them once. A peer that is behind must get those staged packs elsewhere.

**Tests.** `TestAFamilyThatTakesMostOfItsDiskIsRepaired` and `TestDamageToASharedPackIsToldOfTheRelativeToo`.
