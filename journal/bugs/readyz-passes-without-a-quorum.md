# `/readyz` passes while groups are closed or wait for a node

State: open. No fix has been tried.

**Found by** reading, beside [the switch to closed groups](backup7-planned-switch-to-closed-groups.md), and then seen on real processes.

**How it shows.** `/readyz?all` should answer 200 only if a push to any repository would find a quorum. It also does while every group is closed, or while restarted nodes wait for a peer and pushes fail with `no quorum`.
A primary's `status` likewise shows a follower whose groups are all closed as a second or two behind, and is healthy. The affected cluster's own `status` names the problem. No data is at risk.

**Cause.** `outage`, in the gateway's server, counts a group as up if most of its nodes answer. Plain `/readyz` and a region's greeting use the same count.

**A fix needs** each group's state without a survey for every probe.

**Test.** `TestAGatewayIsNotReadyWhileItsGroupsWait`, which is expected to fail.
