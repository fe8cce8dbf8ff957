# Steady uploads through one gateway starved those through a farther one

State: fixed.

**Found by** a tester, with `clients-near-gateway-starves-lfs-of-far-one`. A push of one file took from 16 s to over 40 s.

**Cause.** A table's write is a compare-and-swap of several round trips, and the winner began its next at once.

**Fix.** A gateway that has lost for 300 ms asks for a turn on a board in control, and busy ones hold back for up to 2 s. Having every busy gateway rest by itself needs no control, but would slow one that is alone.

**Cost.** A gateway that writes a table steadily reads control about three times a second for it, and at most 64 times that in all.

**Test.** `TestAGatewayThatIsFarFromTheNodesGetsItsTurnBesideABusyOne`.
