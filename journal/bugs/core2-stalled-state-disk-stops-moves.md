# A node whose state disk hung was called healthy

State: fixed. Found by the second independent test of the core.

**How it showed.** With one node's state folder frozen, `status` was healthy and a doubling was accepted. That node never doubled, and all its groups stopped. A drain could hang too.

**Cause.** A node saves each change of the map before it acts on it, but its reports did not touch that disk.

**Fix.** A node reports only after the state folder's disk has answered a write. Control then takes it for silent, and plans without it. `status` fails for any node that runs and does not report, as one that is cut off from control would stop a doubling too.

**Cost.** One synced byte every three seconds. Such a node is replaced after the grace period, though it still votes.

**Test.** `TestANodeWhoseStateDiskHangsIsNotCalledHealthy`, which needs root.
