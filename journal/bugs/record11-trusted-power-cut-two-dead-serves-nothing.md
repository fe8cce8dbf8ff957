# After a power cut that two of five machines did not survive, no word made anything serve

State: fixed. Found by the independent test of the fixes to rights. `bbd1f11f` has it too.

**How it showed.** 13 of 20 repositories had a majority. All were refused, as the gateways could not tell who has access, even with `--trust-disks` or `nodes trust`. `/readyz` passed.

**Cause.** Each survivor had a group whose other members were both dead. It waited in that whatever was trusted, and so counted as one that may have been put back.

**Fix.** A trusted node does not count as waiting. `/readyz` fails while a gateway is unsure of rights.

**Cost.** A wrong word can now bring back a right, as it can lose a push, until a node that has the revocation returns.

**Test.** `TestATrustedMajorityConfirmsRightsThoughSomeOfItsGroupsAreLost`.
