# A refusal named whatever step had run out of time

State: fixed. Found by `TestTwoFullDisksAcknowledgeNothingAndSurviveACrash`, three times.

**How it showed.** Beside two full disks, a push was told `busy`, or `no quorum` with no word of the disks.

**Cause.** Four places chose a reason, each from what it had seen: a ballot, the coordinator's queue, the search for a coordinator, and a probe.
Only a ballot knew of the disks, and full nodes cannot elect a coordinator to hold one. The others blamed any recent queue. Each earlier fix had mended one of the four.

**Fix.** The gateway keeps each member's last word on itself, which every probe brings. All four places ask `outage` first.
If the members that are up, answer and can write are no majority, or were none for a call in the last five seconds, the refusal is `no quorum` and names the full disks.

**Cost.** A probe that meets a full disk asks the third replica too.

**Test.** `TestTwoFullDisksAreNamedWhereverAPushRunsOutOfTime`. With its processes stopped at random for up to 1.2 s, the fault test passed 17 runs of 19.
Both failures ran while 1,100 other nodes were starting on the same machine and disk. Pushes were told `busy` after 6 to 8 s, a minute before the crash. We take it that the disks were not full yet, and have not shown that.
