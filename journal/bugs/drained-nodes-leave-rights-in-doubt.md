# After a power cut, drained nodes left the gateways unsure of rights

State: fixed.

**Found by** a change to the set-up of a fault test.

**How it showed.** Two of five nodes are drained. Everything restarts but a third node. Even after `nodes trust`, gateways answered that they could not tell who has access. That lasted for the 90 s that it was watched.

**Cause.** Drained nodes are among the voters on rights, but a restarted node that held no group did not vouch for its copy until control was verified, as it might have been emptied. The other two are fewer than half.

**Fix.** A node notes beside its saved map that its copy was complete, and with which disk. With that map and that disk, it counts after a restart.
It has no peers to show that it was not put back, so it counts among the nodes that wait, of which a gateway discounts one. The note is deleted if the map is lost or damaged.

**Rejected.** Dropping drained nodes from the voters. That needs a new level, leaves out other nodes that hold no group, and does not help in the seconds that the list takes to change.

**Cost.** One small file. Such a node is now trusted as a group's member is: the rights outlast any one machine being put back, and not two.

**Tests.** `TestAMajorityServesAfterRestartingBesideDrainedNodes`, and `internal/control/clustermap/nodetables_test.go`.
