# A read passes an entry that is in flight

This decision stands. It added 286 lines with its tests, and deleted 58.

## The problem

A replica that has recorded an entry cannot tell whether it has been acknowledged. So a read that met one waited for its commit, in a second round to every replica.
By calculation that was 12% of reads at 2,000 pushes a second, and 22% at 5,000. A push to a busy repository waited for three commits in a row: one for its advertisement, one for its turn, and its own.

## The rule

It is Raft's read index. The coordinator lists the entry in flight, and takes it off the list before anybody hears that it has committed. Its node's replica adds that to a probe's answer.
The gateway leaves the entry out if a majority has answered the same probe with its promise still at that epoch.

| Who could have acknowledged the entry | Why they had not | The mutant |
|---|---|---|
| This epoch | It was still listed after the probe was sent | calls a committed entry undecided |
| An earlier one | Only an entry made on a settled state is listed | calls an adopted entry undecided |
| A later one | No majority had promised it | believes a deposed coordinator; takes a former epoch's word |

Every probe now asks the coordinator's node and one other, so the memory of which repositories were in flux went. An older node never gives the word, and its readers wait as before.

## What it gains

It was timed only together with [repeated packs](the-peak.md). At 2,000 pushes a second a push with its reads fell from 45.5 messages to 40.4, and a read's median from 2.8 ms to between 2.3 and 2.5, or 3.7 on a machine that had just started.
A push's p99 did not move: 18.1 ms against 17.7, in one run each. We had guessed that it would fall by a third. In fact the advertisement was only 3 ms of it.

## What went wrong

At first the coordinator's replica also served every piggybacked read, which would have put all of a busy repository's browsing on one node. A mutant that survived showed it:
the scenario with a forked replica no longer read from that replica. Now it serves only lists of changes, and any of those asked serves the rest.
