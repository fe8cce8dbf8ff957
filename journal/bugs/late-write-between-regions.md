# A write that was held up between regions repeated what its client had undone

State: fixed.

The author of [the rule for late writes](../late-writes.md) found it by reasoning, and the test below showed it on real processes.

**How it showed.** A client pushes a new branch through a follower, and the link holds up that connection. The client creates the branch at the primary, and later deletes it. The first push then arrives, and brings the branch back.

**Cause.** The primary's gateway dated a request by when it reached its own machine, so this one looked new.

**Fix.** It now counts as having arrived when the follower passed it on. The rule for a request that has waited unread does the rest: it names the last entry from before that time. A call to control or a lock that is over two seconds old is refused.

Each gateway's answer to another region shows for how long that process has been running. The follower sees that twice a second in its greetings, and stamps each write with what that clock showed as the write left.

| Option | Why not |
|---|---|
| The follower asks the primary for the position | A third round trip between regions for each push |
| It names the position of its own copy | The copy lags, so a client that deletes a branch and creates it again would be overtaken by its own delete. A follower of some prefixes has no copy of the rest |
| It names the position of the advertisement | Behind a proxy, Git's two requests reach different gateways. A call of the API has no advertisement |
| It sends the time of day, its own or the primary's | A gateway uses its own clock while that is within a minute of the others'. One that is five seconds ahead would refuse every push that follows another within five seconds |
| It takes the primary's clock to be as early as the last answer allows | A slow answer would make the next writes look late. So it takes it to be as late as any answer allows |

**What is left.** The stamp is late by the time that a request takes to reach the primary, so a write counts as of when it would normally have arrived.
It means nothing to a gateway that the follower has not heard from in ten minutes, such as one that has just started behind a load balancer, or to one of release 0.8.0. There the write looks new, as before.

**Cost.** A header of about 30 bytes each way, and no round trip. A push that takes over a second to reach the primary whole, as a large one does, costs the primary a search of the repository's last entries.

**Tests.** `TestAWriteThatIsHeldUpBetweenRegionsUndoesNothing` and `TestARequestNeverLooksOlderThanItIs`.
