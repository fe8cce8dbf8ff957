# One wrong clock in control let a machine that was put back lose a push

State: fixed. Found by the independent test of the core, four times in four, in [the fix for a machine that is put back](core-machine-put-back.md).

**How it showed.** A member of control once started with its clock an hour ahead. Later the leader's machine was paused, a second machine took a push with the third,
the third died, and the second was put back. When the leader resumed, the push was lost.

**Cause.** A starting member raised its term to the time, and was trusted to be above every earlier leader by that. With terms ahead of the clock it added only one,
and followed the paused leader in its old term. The absences of that term counted again.

**Fix.** Nothing rests on the size of a term. Each member says which term it joined in, and takes the lead once so that a later one begins.
A node takes an absence without keepers only if a majority of the members are in its term, and have run since before that began.

| Option | Why not |
|---|---|
| A random step in the term | It passes the script, but not with one more restart of control in between |
| Ask the others for their terms before starting | A member that has no majority yet does not answer, so a cold start could deadlock |
| Only force an election after the start | The old leader serves reads until then, just as the node beside it starts |
| Take the clock out altogether | Tried. The member that returned with the lost history could then win the election, and the other two were stuck for good |

So the time stays in the term, with a random step of up to a million against its reuse. The same test had seen reuse split control's data, in 5 runs of 20. A stuck member now tests the others with a write before it sets its folder aside.
The first draft read the term just before etcd had noted it, and so sometimes skipped the election. It also had a new cluster's members take the lead in turn, which dropped their first writes.

**Tests.** `TestAnAbsenceNeedsAMajorityThatHasRunThroughItsTerm`, and the last case of `TestControlShowsNoAbsenceFromBeforeAnyOfItsMembersStarted`.

**Cost.** A second election at a start of control, and one connection to each member at a node's start.

**Closed since.** A wrong clock beside a machine that is put back can still let the lost history win that election. A leader that commits nothing now stands aside, and then rejoins afresh. `TestALostHistoryWithAFastClockDoesNotStopControl` shows that control recovers by itself.
