# One line in front of the parser

This replaces the gate of [serving an overload](serving-an-overload.md). At three times the capacity a cluster now serves 0.5 to 0.7 of it where it served 0.1 to 0.3, and quiet repositories no longer fail or wait for seconds.
The aims of 0.95 at 1.3 times, 0.9 at three times and 0.8 under TLS were all missed, and so was a quiet p99 of five times calm.

## The problem

The old gate stood behind the parser, at each call to the cluster. A request that waited had a task, a record, timers and buffers, so a line lowered the capacity that had to drain it.
Clients that connect again after a refusal, as Git does, paid for all of that before each refusal too. [The row `flood`](benchmarks-of-sharing.md) served 0.67 to 0.80 of the capacity at 1.3 times, and 0.18 to 0.23 at three times.
Under TLS the excess queued for its handshakes in the loop, where the gate could not see it. And the gate knew nothing of tenants.

## The design

- **A request waits as bytes.** `httploop/door.go` asks the gate before it parses. With room to spare that is one lock, and nobody is identified. Otherwise it finds the repository and the token in the head,
  and looks the token up in the cache of verified ones. Whatever it cannot identify is parsed, and waits at each call as before. So do HTTP/2, SSH and the API, in the same line.
- **A refusal is four system calls:** accept, peek, drop, and a send that goes out with the close. While the gate refuses, the kernel holds connections back until they have bytes, and other tasks do the closing.
- **A handshake waits once its hello is whole,** and takes eight places. Addresses stand for repositories, within one tenant that counts sixteen times. So connections are refused before requests are, and few handshakes are wasted.
- **One number gives both levels of fairness.** A request's rank is what its tenant has lately had for repositories no busier than its own. For the busiest that is the tenant's whole use, and for a quiet one next to nothing.
  One heap then does the work of a tree of queues, and a newcomer can be judged without joining it.
- **A place is given up before any wait for a client,** and is taken from work that waits longer than the backlog explains.

The repositories' own lines, the second bound for begun commands, the `crowded` regime and the loop's queue of handshakes are gone. The detector of overloads is nearly unchanged.

## Options that lost

These were dropped by reasoning, and not built.

| Option | Why not |
|---|---|
| Tenants in turn, with a heap of repositories in each | Without a memory of use, thousands of small tenants are served first come, first served. With one, a tenant that has been busy starves its own quiet repositories until another has caught up |
| Sharing by the name in the request, before the token is known | Anybody could use up a repository's share, or learn that it is busy. Git's first request has no token, so it is answered with 401 and takes no turn |
| Each address as a tenant | A flood from many addresses would get all its handshakes, and then be refused |
| Joining the line as a TLS connection is accepted | The hello has seldom arrived by then, so the place is given up, and the handshake later runs unasked |
| Refusing late, which fills a generator's connections | It would raise the figures, and help no real client |

## How many places

We guessed that one small number would do, as 128 had in a prototype. It does not. These are single runs of three seconds on a quiet 32-core machine, with 16 cores for the servers and the number changed while they ran.
This build had as many reserved places again, so the work in hand was up to twice the number.

| Places | Capacity with reads | Pushes alone | Pushes and a fifth of the reads served at 1.3 times | At 3 times | Quiet p50, p99 at 1.3 times |
|---|---|---|---|---|---|
| 512 | 3,867, 4,130, 4,677 | 8,472 | | | |
| 96 | 3,765 | 9,078 | 3,286, 2,698 | 3,385, 1,950 | 26, 99 ms |
| 48 | 3,341 | 8,250 | 2,951, 2,200 | 2,641, 1,256 | 21, 43 ms |
| 24 | 3,287 | | 2,987, 2,312 | 3,292, 1,589 | 12, 34 ms |

The floods were multiples of 4,664, and the calm p99 was 6.1 ms. So the two targets pull apart. Only 24 places bring the quiet p99 near five times calm, and they cost a quarter of the capacity.
A fixed small number also keeps an overload going under a load that a calm gateway serves, which the tests' model showed at 0.85 of the capacity. We chose the capacity, and kept the old rule that the places shrink only as far as the overload is heavy.

Instead a quiet request that has passed the line runs among the loop's urgent tasks. On three cores of a busy machine, in one pair, the quiet p99 was 70 and 35 ms with that, and 302 and 126 without.

## Wrong guesses

- **That fairness lowers the capacity,** by refusing the busiest repositories, whose reads are cached. With even traffic the capacity was 4,179, against 3,867 to 4,677.
- **That the rank alone sets quiet repositories apart.** In a flood's first seconds a tenant has had little but first commands, and quiet requests waited 17 ms in line. A repository with few requests now counts four times less.
- **That one allowance, graded by rank, could replace the quiet command's right to wait.** Measured against all who ask, a small flood in one repository made the line 547 long. Measured against those let in, a quiet repository's second command was refused. Both rules stay.
- **That half of the turns may always go to the oldest.** A wide flood's second commands then took those turns, and quiet ones waited 384 ms in the model.
- **That handshakes and requests can be compared.** Requests rank far lower, so every address seemed greedy, and a modest one lost 24 to 48 commands in a flood. Each kind now has its own usual rank.
- **That one task can accept and refuse for all.** Under TLS at three times, 198 and 266 quiet commands failed. We inferred a full accept queue, and moved the closing to other tasks.

## Results

`6adb15dc` and this build took turns on a quiet 32-core machine, with 16 cores for the servers. The load was that of the row `flood`, cut to three seconds after three of warming up. Each cell has three runs, in order.
The new build has the other changes of its release too.

| | `6adb15dc` | With the line |
|---|---|---|
| Capacity, pushes a second | 4,661, 5,079, 5,634 | 4,446, 4,806, 5,389 |
| At 1.3 times: share of pushes | 0.57, 0.63, 0.61 | 0.68, 0.68, 0.66 |
| Share of reads | 0.51, 0.58, 0.54 | 0.57, 0.56, 0.55 |
| Quiet p99, ms, where calm is about 6 | 84, 44, 41 | 47, 39, 29 |
| At 3 times: share of pushes | 0.18, 0.26, 0.09 | 0.52, 0.69, 0.51 |
| Share of reads | 0.10, 0.09, 0.03 | 0.26, 0.37, 0.32 |
| Quiet p99, ms | 1,657, 2,147, 2,808 | 59, 36, 59 |
| Quiet commands that failed | 30, 4, 38 | 0, 0, 0 |

At three times the generators were 9 to 21% idle, and dropped work in five of the six runs. The capacity was 4 to 5% lower in each pair, with 4 to 8% more time in the gateways. We did not find out how much of that is the door, which is 1.6% of a gateway's profile.

**Under TLS the result is mixed.** One pair on 8 cores had capacities of 1,424 and 1,145, and at three times the old build served 0.97 and the new one 0.55. No quiet command failed in either.
The old build refused nothing in those six seconds, so the generators ran out of connections and dropped 52,000 commands unsent. The new one resets at once, and the generators, which try a reset connection three times, were left 5% idle.
On two cores of a busy machine, the old build served 0.03 to 0.36 at three times in four runs, and the new one 0.25 to 0.67 in three. A quiet load of a further 0.15 of the capacity is not in those shares.
There 14 and 27 of its commands failed in two runs of the new build, in which the generators ran seconds late, and none with the old.
A gateway on one core, under a flood of 30 s, served 0.77 where the old one served next to nothing.

On two cores without TLS, 0 to 2 quiet commands failed at three times in five runs, against 1 to 13. A node that was killed at twice the capacity broke no promise, failed no quiet command, and did not lower the share.

## What stands in the way

- **The load shares the machine.** At 1.3 times the generators take nine cores, mostly to connect again. The nodes, which see no refusal, then need about a third more time for the same work, with either build.
  We infer shared cores on the host. Only a generator on another machine can tell.
- **A refusal costs about 21 µs,** of which the system calls are four fifths, against 400 to 500 for a command. That alone leaves 0.9 at three times.
- **Few places make small batches.** With 256 in a heavy overload in place of 96, three pairs on three cores served 5 to 20% more pushes, and the quiet p99 was about twice as long.
- **Some handshakes are wasted.** In one flood under TLS, 1,600 of 25,000 failures were a `busy` after the handshake. A connection's first command could count as begun.
- **Work that waits for a silent node keeps its place for four backlogs.** In a fleet, the first second of a zone's cut had 156 commands told `busy` in one run of two. That may be why, and it was not traced.

## The capacity did not rise

The aim was 1.3 times. A gateway's profile at capacity is flat: system calls 17%, the router and transport 20%, allocation and the collector 11%, parsing 5%, the access log 5%, locks 4% and clocks 4%.
But the servers use only 11 of their 16 cores, with the generator 63% idle, so we tried the loop's pace. These are single runs beside one of 4,446.

| Change | Pushes a second |
|---|---|
| Eight more runners, which start four times as soon | 4,624 |
| Messages wait 0.3 ms for a batch, and not 1.5 | 4,515 |
| 2,048 clients in place of 512, as the first load of a cluster | 3,955 |

None uses the idle cores, and tasks wait for only a millisecond. What the closed loop waits for is the next thing to find.

