# A message that was overtaken hid a holder's last write from the gateway

State: fixed. Found by a scenario of the simulator, once another change had shifted its delays.

**How it showed.** With `--trust-disks`, a disk was put back behind an acknowledged push while its other holder was down. The gateway should have known the disk to be old, and did not, so a rival push committed.

**Cause.** A push's result carried the watermark that the coordinator had heard last, and not the highest. A vote had arrived after the acknowledgement. Real messages can pass each other only on two connections, and this was not seen on real processes.

**Fix.** Within one run of a node, the watermark that is passed on never falls.

**Cost.** None.

**Test.** `TestScenariosOfProgress`, and its mutant.
