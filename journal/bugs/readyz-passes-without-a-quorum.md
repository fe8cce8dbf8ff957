# `/readyz` passed while groups were closed or waited for a node

State: fixed.

**Found by** reading, beside [the switch to closed groups](backup7-planned-switch-to-closed-groups.md), and then seen on real processes.

**How it showed.** `/readyz?all` should answer 200 only if a push to any repository would find a quorum. It also did while every group was closed, or while restarted nodes waited for a peer and pushes failed with `no quorum`.
A primary's `status` likewise showed a follower whose groups were all closed as a second or two behind. No data was at risk.

**Cause.** The gateway counted a group as up if most of its nodes answered. Plain `/readyz` and a region's greeting used the same count.

**Fix.** When it is probed or greets a region, the gateway asks each node for its disk, the groups in which it waits, and whether it can write. That needs no control, and no comparison of replicas.
Plain `/readyz` still fails only for half of the groups, and never for full disks or for a node that answers this question late. A node of an earlier release counts as before.

**Not done.** `up` goes on after a second with a warning if such groups remain. It exited 0 then before too, and scripts run it before `control reopen` or `nodes trust`, so waiting would only run out its timeout.
A group whose configuration control has forgotten shows only in `status`, as the gateway cannot tell that from a map that it has yet to receive.

**Cost.** One small call to each node a second, and at most 50 a second in all, from each gateway that is probed or has another region.

**Tests.** `TestAGatewayIsNotReadyWhileItsGroupsWait`, `TestAGatewayIsNotReadyWhileItsGroupsAreClosed`, and `internal/gateway/server/ready_test.go`.
