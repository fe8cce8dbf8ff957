# A backup and a follower called themselves up to date beside a group that was down

State: fixed.

**Found by** the independent test of the operator's tools. A push was acknowledged, and its three nodes of seven went down. A restarted `backup --follow` said
"The backup is up to date", and its `as_of` passed the push that it lacked. A follower's lag was wrong in the same way.

**Cause.** The cluster's feed went on without the disks that did not answer, and its pages did not say so. Its readers took any page without `more` for the present,
and dated it by its arrival, so a pause of the reader did not count either.

**Fix.** A page is `incomplete` unless a majority of each group has been heard. An open stream outlasted a stalled disk, and a silent node that is not among the 16 watched.
So a stalled disk now ends its streams, and a session's node closes a connection on which it hears nothing. A disk whose next change cannot be read is not heard either. The readers' time stands still at an incomplete page, and a page is as old as its request.

**Considered.** Reading to every log's end for each page is exact, but costs a call to every node for each page. Heartbeats on each stream were built and undone, as they made an idle fleet cost messages.

**Cost.** An idle follower's lag is 0.5 to 1 s, where it was up to 0.5 s.
A majority that falls silent is noticed up to 15 s late. A session on a node of an earlier release marks no page.

**Test.** The three `TestAPageIsIncomplete…`, `TestLagGrowsWhilePagesAreIncomplete` and `TestAPageIsAsOldAsItsRequest`.
