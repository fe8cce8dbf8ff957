# A write can still apply just after its token's revocation has returned

State: open.

The author of [the rule for late writes](../late-writes.md) found three cases by reasoning. [One](late-write-between-regions.md) is fixed, as is half of another. The simulator shows the two that are left, and neither has been shown on real processes.

| Write | State |
|---|---|
| It has had a majority's votes, and is not yet committed when the revocation returns | Open. That takes a stalled disk or a message that is held up, since a commit follows its votes by one fsync |
| It waits in its gateway for a group whose majority is down, or is submitted again after a failover | Fixed. The gateway checks the credential again before each such submission. If its own list of rights is no longer confirmed, as after a pause, it confirms that first |
| It has been sent to a majority of replicas that are paused or cut off, and they read it before they hear of the revocation | Open |

In both open cases the token was good when the gateway sent the write. Its client cannot begin another.

## While a majority is down, no fix is possible

A revocation does not wait for a group whose majority is down, or one lost group would keep an operator from revoking any token. Take a group of X, Y and Z, and two runs.

1. X and Y record a write, its client is told `ok`, and both die before they publish it.
2. Only X records it, and both die.

In each, the token is then revoked, and the revocation returns. X comes back, and Y never does. X and Z hold the same bytes in both runs. In the first they must keep the write, so they do in the second, where it thus commits after the revocation has returned.
The strongest promise that can hold is therefore about writes that no replica has recorded, or about groups whose majority is up.

## What was considered for the rest

None of these has been built.

| Option | Why not |
|---|---|
| Replicas refuse to record a revoked token's entry | One that has not heard records it, and the next coordinator must adopt it. Each such race would also end a term |
| A credential expires some seconds after its check, and a revocation that does without a group waits that long | Gateways' and nodes' clocks may differ by a minute, so it would have to wait for over a minute |
| A node votes only while it holds a lease on the rights, as a gateway does | Pushes would need control or half of all nodes at every replica. Today they need only their own group and one gateway |
| A node that finds that it was paused gives no vote until it has read control | It covers no cut. In a fleet that is short of processors every node looks paused |
| The revocation waits until each node has no vote or recorded entry of that token left | It is the best candidate. It ends the first case unless a node that recorded the entry is down. But a vote whose ballot was given up looks the same as one that will be used, so each needs a `Resolve`, and recorded entries would have to keep their credentials through a restart |
| The same, and a second round that marks the revocation as complete, so that later coordinators may discard such entries | It would close the first case while a majority is up. It changes rule 2, on which every acknowledged push rests |

## Tests

`TestWritesThatOutlastTheirRevocation` shows both open cases, and is expected to fail. The scenario "one that waits for a majority which is down, and never hears of the revocation" and its mutant show the fixed one.
