# With several nodes to a machine, one wrong clock trimmed their history

State: fixed. Found by the fifth independent check of the core.

**How it showed.** Three machines have four nodes each, and one machine's clock is 15 days ahead for a while. Its replicas lost their entries and idempotency keys, and were then outvoted on keyed retries.

**Cause.** A node takes the median of its own clock and those of the next four nodes by name, and those are mostly on its own machine.

**Fix.** It asks one node of each of the next four machines.

**Cost.** A machine's first node is asked by every node of four machines, every ten minutes.

**Test.** `TestTheNodesOfOneMachineHaveOneClock`.
