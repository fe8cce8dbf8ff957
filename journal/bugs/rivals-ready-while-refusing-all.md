# `/readyz?all` succeeded at a region that refused every push

State: fixed.

Found by an outside tester, with the script `rivals-ready-while-refusing-all`.

**How it showed.** Rivals, and a follower that was cut off, answered 200.

**Cause.** It counted only the region's own groups.

**Fix.** It fails whenever the status says that the region refuses clients. Plain `/readyz` does not: a load balancer would then drop every gateway, and with them the greetings and the commands that end the trouble.

**Cost.** None.

**Test.** `TestASwitchThatIsCutOffAndForcedAtBothEndsMakesRivals` in `test/regions`.
