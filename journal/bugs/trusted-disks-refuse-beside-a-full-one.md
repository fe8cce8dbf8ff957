# A coordinator whose replica had said that it was catching up did not give way

State: fixed. Found by the simulator, in seeds 1000102862 and 1000223306. It was a regression of the fix that has requests wait for a replica that is catching up.

**How it showed.** The coordinator's disk filled, and within a second its link to one member broke. A push was told `no quorum` after five seconds, though the other two could have served it.

**Cause.** The coordinator's own replica was behind, and had published within the last second, so it said that it was catching up. One such word held back every offer under rule 23 for 4.1 s, and put the push's deadline off to the same moment. So no offer could come in time.
The same went for a replica that did catch up, but slowly, and for a long run that came to a halt.

**Wrong guess.** Both seeds had `--trust-disks`, which had nothing to do with it.

**Fix.** Catching up holds back no offer: an heir takes the group only if a majority can do without that replica. A run holds one back only until half a second after the next question that it leaves unanswered.

**Cost.** Beside a broken link, a long run that looks up no object between two questions may start again under another coordinator.

**Tests.** `TestScenariosOfGivingWay`, whose three scenarios fail without the fix, and two mutants. Both seeds pass.
