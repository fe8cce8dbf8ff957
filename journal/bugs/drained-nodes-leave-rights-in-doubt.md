# After a power cut, drained nodes leave the gateways unsure of rights

State: open. Found by a change to the set-up of a fault test.

**How it showed.** Two of five nodes are drained. Everything restarts but a third node. Even after `nodes trust`, gateways answer that they cannot tell who has access. That lasted for the 90 s that it was watched.

**Cause.** Drained nodes are among the voters on rights, but a restarted node that holds no group does not vouch for its copy until control is verified. The other two are fewer than half.

**Fix.** None was tried. Drained nodes could leave the voters.

**Cost.** None, as nothing was changed.

**Test.** `TestAMajorityServesAfterRestartingBesideDrainedNodes` is expected to fail.
