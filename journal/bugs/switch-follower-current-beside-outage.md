# Lag and health were better than the truth

State: fixed.

**Found by** the independent test of switches. With one group of the primary's down, a follower that lacked a push of 30 s before was healthy, and `promote` called it under a second behind.
A follower that was cut off, removed or in a stalled switch was healthy too, or refused nothing by its counts. A primary's gateway that had just started gave a lag of zero, and none saw that a follower's nodes were down.

**Cause.** The feed passed over such groups in silence, and a page was dated by its arrival. The status went by the lag alone, and counted an unknown lag from the gateway's start. What a sweep found was dated by the sweep.

**Fix.** The feed marks a page that lacks a group's word, and the lag then grows. What a sweep finds is as old as the gap before it. A lag that nothing bounds is called unknown, and is `+Inf` in the metric.
A greeting says how many of its region's groups are down. The status names what a region refuses and why, and both regions call a switch unfinished. A follower counts the Git pushes that it passes on, and the page prints a region's name as it is.

**Cost.** A new follower is unhealthy until its first copy is whole, and `QuorateFollowerBehind` fires if that or any comparison takes over two minutes.

**Test.** `TestLagAndHealthAreNeverBetterThanTheTruth`, `TestTheLagIsUnknownUntilWhatTheFirstSweepFoundIsCopied`, `TestAPageIsAsOldAsItsRequest`, `TestARegionThatRefusesClientsIsNotShownAsServing`.
