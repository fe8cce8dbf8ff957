# Refusing at the door

A stalled machine is no longer told `busy`, and an overload's refusals take milliseconds. But on 16 cores an overloaded cluster serves only half of its pushes and a third of its reads, where the aim was 0.9. [A later record](serving-an-overload.md) changes several of these rules.

## The problem

The old gate limited each repository alone, so thousands of calls for different repositories entered together and all waited for seconds.
It also took a stall for a queue: a backlog of 400 ms left a repository one call, and whatever had waited for five seconds of wall time was refused.

We stopped all processes of `TestAGatewayThatWakesFromAPauseFailsNothing` and `TestCuttingOffTheCoordinatorFailsNothing` for 0.5 to 1.6 s after each 0.3 s or so of running.
All seven cases failed, with the gate's `busy`. With the new gate, and two changes to the router's deadlines, all seven passed. Each was one run.

## The design

A crowd that waits for its answers cannot be told from an overload by its wait, as [the earlier record](bugs/overload-ends-in-timeouts.md) found.
It can by its length, which does not depend on the machine's speed. A burst and the end of a stall make a line that shrinks. So an overload is a long line that does not shrink.
Calls are then refused as they arrive, and those in line are served, so refusals are quick. [scheduling.md](../docs/scheduling.md#overload) has the rules.

- A client with under 1,500 connections to a gateway is still never told `busy`, and its excess waits in the client.
- A burst of over 3,000 commands at one gateway is an overload. Without that rule, ten times the capacity took every connection before the line had been watched for long enough, and requests timed out for ten seconds.
- The gate counts calls and not requests. So it covers every transport, and counts no slow client or webhook.
- A refusal follows the token's check, so a stranger can neither use up a repository's share nor learn that it is busy. At ten times the capacity that step was 4% of a gateway's profile, and system calls were 38%.

The change added about 1,000 lines and deleted 550, with their tests.

## Measurements

These are single runs of three seconds on a quiet machine, after two of warm-up. The servers had 16 cores, and the load 1,000 repositories under Zipf's law. Capacity is that of 512 clients.
Beside the load, 200 quiet repositories got 600 commands a second. When calm, their p99 was 8 to 16 ms.

| Calls in an overload | Capacity, pushes/s | Load | Served: pushes, reads | p99 of a refusal, ms | Quiet pushes' p50, p99, ms | Quiet commands that failed |
|---|---|---|---|---|---|---|
| 128 | 5,205 | 1.5 | 0.56, 0.33 | 4 | 11, 23 | 3 |
| 256, kept | 4,339 | 1.5 | 0.61, 0.38 | 38 | 13, 91 | 17 |
| 256 | 5,092 | 1.5 | 0.55, 0.33 | 4 | 12, 22 | 3 |
| 512 | 5,340 | 1.5 | 0.53, 0.30 | 4 | 12, 25 | 6 |
| 512 | 5,137 | 1.5 | 0.54, 0.31 | 5 | 12, 27 | 5 |
| 128 | 5,205 | 3 | 0.47, 0.18 | 74 | 17 | 283 |
| 256 | 4,339 | 3 | 0.61, 0.26 | 80 | 19 | 172 |
| 256 | 5,092 | 3 | 0.50, 0.19 | 8 | 19 | 214 |
| 512 | 5,340 | 3 | 0.48, 0.18 | 5 | 20 | 226 |
| 256, on 4 cores | 1,588 | 10 | 0.08, 0.03 | 65 | | 1,660 |

After each run's last load, the quiet p99 was 7 to 10 ms, and none failed. The quiet repositories that failed were asking for about half of a fair share, or at ten times for more than one.

In the row `overload`, whose crowd has 100 repositories, no quiet command failed. With 16, 32 and 64 calls their p99 was 3.1, 2.9 and 11.9 times calm, and 0.48, 0.44 and 0.39 of the capacity was served. It was not run with 256.

## Wrong guesses, and what is left

We first blamed the bound of 64 calls, and raised it to 256 with a commit that says so. The table shows that the bound is not the limit.
On three cores of a busy machine, 1.5 times the capacity got 0.63 to 1.18 of it in pushes, which hid the loss.

A refusal costs about 40 µs, mostly in the kernel, against 450 for a command. By calculation that allows 0.95 at 1.5 times, 0.8 at three times and 0.1 at ten.
The servers used 10 of 16 cores, so something in a gateway ran one at a time.
It was the gate's lock, under which it asked for the backlog and woke waiters. Both are now outside. These are three alternate runs on a quiet machine, and the table above is from before.

| | Before | After |
|---|---|---|
| Capacity served at 1.5 times: pushes | 0.62, 0.47, 0.58 | 0.78, 0.79, 0.84 |
| Reads | 0.41, 0.24, 0.35 | 0.55, 0.59, 0.63 |
| p99 of a refusal, ms | 50, 8, 4 | 59, 9, 4 |
| Pushes a second served of the peak's 5,000 | 2,571, 1,995, 2,114 | 3,783, 4,115, 4,533 |

The host stole 14% in the second run before. The generator was late in three loads before, and in one after.
Fair shares also move work from hot repositories, whose reads share probes and leases, to cold ones.

While an overloaded gateway serves less than a calm one, an overload that has begun could go on under a load between the two. The peak may be such a load: 512 clients get about as much, yet it is refused in part.

## 100,000 references in one push

Other pushes to the repository waited for 5 to over 10 s on a busy machine. Most of that was not the push's turn. Each advertisement decoded the huge entry, only to find that its changes fit in no message: 3.0 of a node's 4.85 s.
Now it looks at the entry's size first. In eight runs the slowest other push took 0.4, 0.5, 1.6, 2.9, 3.1, 3.3 and 4.6 s, and once 139 pushes were told `busy`.
The one slow run of those that we profiled spent most of its time touching new memory. The push still takes the whole repository's turn.
