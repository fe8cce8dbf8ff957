# What an operator on call is shown

An adopter could follow the pages on installing and on the API, but not those on failures. A tester who was put on call with the status page looked in vain for
since when, which repositories, fetches, pushes over all gateways, which cluster it was, and the runbook.

## The runbooks

They were 9 sections at the end of the page on installing, and half of the problems that `status` names had none. They are now a page of 18, indexed by the words that `status` prints.
Each says what one sees, what it means, and what each step risks. The page is three times as long, on purpose.

Three were followed on a cluster of three machines' processes: a restarted node that waits, a lost quorum, and a reopening. The last showed a missing step: nothing said that the repositories then have one copy.

## Since when

| Option | Why it was or was not chosen |
|---|---|
| Every gateway surveys the cluster all the time | It would give every problem a true start. But a survey asks every node, and has them compare digests. A fleet would pay that for each gateway, for a page that is rarely open |
| Control dates the problems | It knows only a part of them, and is often what is down |
| The page dates what it sees, and says whether it saw the beginning | Chosen. It is free, but says nothing to someone who opens the page after the alert, which is the usual case |
| Show the two clocks that run anyway | Chosen too. Control times each node's silence, and a gateway can time its own run of failures for two words of memory |

A node's silence leaves out outages of control, so the page says "or longer".

## Which repositories

The first plan was to list the repositories of unavailable groups from their survivors, as is done for closed groups. That lists a whole node for each survey, in an outage, and shows ten arbitrary names of thousands.
It also has nothing to show when every replica is down. The gateways now count the requests that the cluster failed, by repository, so the page names those that people are waiting for. Idle ones are only counted.

## Where the runbook is

The project has no site to link to, and a path on the server is of no use in a browser. So the binary embeds the manual, about 0.4 MB, and a gateway renders a page when asked.
The runbook is then always that of the running release. It is at `/?manual=NAME`, since any path could be a repository's name.

## A slow link

The page asks `/healthz` every second, and disbelieves a page that was asked for before a silence. With a fixed limit of 1.5 s, every probe on a slower link was a silence, so every page was dropped.
A longer fixed limit would only move the edge, and slow the notice of a dead gateway for everyone. The limit now adds twice the recent round trip, and a late probe is still awaited, so that the page learns of a link that has become slow.

## The load balancer

The walk-through keeps HTTPS between HAProxy and the gateways, so that no token crosses the network in the clear. Its commands were run against HAProxy 2.6 with other addresses.
While all three machines' processes restarted in turn, none of 411 pushes over HTTPS and 411 over SSH failed. No test runs that block yet.
