# Only the member that was away compares

**The problem.** When a link came up, both ends compared every group that they share. A zone's return therefore compared each group four times, and the survivors' two could find nothing.

**The rule.** A member hears of every entry while it hears the coordinator. So it owes a comparison only if its link to the node that it promised has broken, or its links to so many members that they could choose another.
It asks one member. That one says in which groups it owes nothing itself, and only for the rest is a second asked. An earlier release says so of none, and gets the old number of comparisons.
In the simulator a member's return now takes one comparison. It was not timed by itself.

## Wrong guesses

- **"A survivor that stayed linked to the third member has missed nothing."** It has, if the lost member went on coordinating with the third. Hence the test of the promise.
- **"A member was away if it saw both peers down at once."** A paused process finds its connections reset one after the other, and may never see that. So a link counts as broken until its next full comparison.
- **"Compare as soon as one link is back."** The other follows within milliseconds, and would cause a second comparison. A group with a member down waits 250 ms.
- **"One current member is enough after a restart."** That member may lack an entry and not know it, while rule 20 waits for the furthest entry of any. Recovery now has the replica fetch what it still lacks after five seconds.
- The simulator has no heartbeats, and its witnesses first heard of a node through these comparisons. Nine scenarios failed without them. It now sends a greeting of its own.

**What it gives up.** A member whose only broken link was to a node that took the group over meanwhile compares nothing. The repository's next push or read, `status`, or the routine comparison within 45 s finds what it missed.

[catching-up-gently.md](catching-up-gently.md) goes on from here: such a comparison now begins with the recent changes, and the repairs begin slowly.
