# With nearly half of the nodes long dead, a power cut waits for an operator

State: open. Found by the independent test of the fixes to rights.

**How it showed.** Two of five nodes had died, and their groups had been moved. After a power cut, or a restart of one node together with a lone control, every request got 503.

**Cause.** It is the price of [a fix](core11-revoked-token-returns-beside-drained-nodes.md), which is kept as that bug was a wrong answer. The restarted node and the dead ones are a majority of the voters, which may have taken a revocation. The three that run hold the same bytes either way.

**Fix.** At first nothing named the wait. Now `status` does, `/readyz` fails, and `nodes trust --waiting` ends it, as does `--trust-disks` or removing the dead nodes. To have no wait, nodes that hold nothing would have to leave the voters by themselves. That was not tried.

**Cost.** That of the other fix.

**Test.** `TestBesideDrainedNodesARestartedOneCountsOnceItHasReadControl` expects the refusal, and checks the way out.
