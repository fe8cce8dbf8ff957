# A long storm of landings outruns the fetches, and slows to under half

State: a limit, in [the guarantees](../../docs/guarantees.md#limits). What put the clones behind, and what kept them there, is fixed. A client that gives up every fetch too soon still never catches up, as with stock Git's server.

**Found by** the benchmark, and suspected again by the independent test of the core, on a machine too busy to judge.

**How it shows.** One run of `4075ac0` for 12 minutes, on a quiet 32-vCPU AMD EPYC virtual machine. Three nodes and two gateways had 16 vCPUs, with `scrub_every = "30s"`.
The cluster was new, and no fault was made. How many rounds the scrub finished was not recorded.

```sh
quorate bench monorepo --land --clone --reads 0 --max-pack 2048 --seed 1 --duration 720s --every 60s
```

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Landings a second | 3,738 | 3,689 | 3,362 | 3,375 | 2,120 | 2,245 | 2,160 | 2,578 | 2,012 | 1,669 | 1,671 | 1,419 |
| Median landing, ms | 184 | 189 | 203 | 197 | 93 | 63 | 58 | 53 | 62 | 88 | 85 | 87 |
| Fetches a second | 6.2 | 7.0 | 6.3 | 6.0 | 0.9 | 0.6 | 0.5 | 0.9 | 0.5 | 0.6 | 0.4 | 0.3 |
| Fetches timed out | 0 | 0 | 0 | 0 | 17 | 18 | 18 | 18 | 18 | 15 | 18 | 18 |

Nothing landed from second 268 to 279, nor in many single seconds later. In the fifth minute 2,383 landings were refused, as their base was over 50,000 commits behind. No other push failed.
1,810,992 commits landed, and the checker found no broken promise. The replicas were at one position in each minute's sample, and the cluster ended healthy. The slowest clone took 236 s.

**Cause.** One subject's jobs went in order of arrival, and the benchmark's fetches and its `git clone` have one token. While pushes fill a node, requests get only their floor,
which can be one core. So a fetch of half a second that went to the clone's node waited for the clone. Within seconds all four fetchers had gone there:
in each of three runs the nodes' metrics showed one node with one job running and three to five waiting, and the other two nodes idle.

The rest follows. A bot waits until its clone has fetched its last change, and the bots have 57,600 files, so landings stop once the clones are that many commits behind.
A fetch is given up after 10 s, and then lacks 37,000 more commits. That is more than one thread can send in 10 s, so every later try fails too.

**Fix.** A subject's share is split equally among its clones of a whole history, its other fetches and its API reads.
Tests: `TestASubjectsFetchesDoNotWaitOutItsClone` and `TestAFetchIsNotInOneLineWithClonesOrTheAPI`.

`0ff81dc` took turns with a trial of the fix, which gave clones a subject of their own. With one subject that is the same schedule, but the fix itself was not timed.
Each run was the command above for 320 s with no warm-up, on the same kind of machine.

| | Commits landed | Fetches that failed | Landings a second in the last 40 s | Slowest clone, s |
|---|---|---|---|---|
| Before | 754,919, 794,804, 929,053 | 75, 43, 34 | 2,335, 0, 0 | 74, 98, 112 |
| The trial | 1,169,798, 1,221,202, 1,224,988 | 0, 0, 0 | 3,557, 3,651, 3,802 | 127, 118, 116 |

In the trial a fetch still took up to 8.5 s, and no run lasted 12 minutes. In the first run before it, the vCPUs waited for the host for 39 s.

**Wrong guesses.** That the cost of a fetch jumps at the budget of `View.WriteRest`, and that abandoned work goes on. On a busy machine, after 126,686 landings:

| Commits behind | 5,000 | 10,000 | 20,000 | 30,000 | 50,000 | 100,000 |
|---|---|---|---|---|---|---|
| The node's processor time, s | 0.6 | 1.5 | 5.7 | 9.7 | 17 | 29 |

Three fetches that were given up after 1, 4 and 9 s cost at most 0.02 s more. No push was running. By reading, the folder for stock Git is finished even if its asker has left.

**A second cause.** In `c4598b86` a fetch of over 5,000 commits paid for the whole repository, and for every pack that was not indexed yet. In a storm that took 4 to 6 s, in which the clone fell as far behind again.
The limit now [follows that cost](../landing-index.md#landings-a-second). After 180,000 landings on the monorepo at scale 1, one cold node of a busy machine sent:

| Commits behind | 1,000 | 4,000 | 10,000 | 20,000 | 30,000 | 100,000 |
|---|---|---|---|---|---|---|
| Seconds, with the limit at 5,000 | 0.3 | 1.1 | 4.1 | | 4.9 | 5.8 |
| With the limit at 25,000 | 0.4 | 0.9 | 2.6 | 4.7 to 5.9 | | |

So a client that waits for 10 s now catches up from over 100,000 commits behind, where it could not from 37,000.

**What is left.** A fetch that is given up leaves nothing for the next, as Git takes a pack whole or not at all, and the next wants a newer tip. Faster fetches would only move that limit.
No server can remove it. The pack must hold all that the want reaches, so its bytes grow with the distance, whatever is cached. The protocol cannot resume one.
The server could only list an older tip than it has, and promise 4 forbids that.
`git fetch` has no time limit of its own, and so gets its pack. `TestACloneThatMissedAFetchCatchesUpWithABusyBranch` shows both by counting steps.
On four cores of a busy machine, a clone was 29,990 commits behind an idle branch. One run each:

| Server | Commits gained by five fetches that were ended after 0.5 s | The next fetch, left to finish |
|---|---|---|
| Git 2.39's `upload-pack`, by `file://` | 0 | 2.9 s |
| Quorate, by HTTP | 0 | 2.4 s |

One subject's short fetches still wait for its far ones. The slowdown that the test of the core saw at 30 landings a second, on aged data with faults, was not run again.

**Cost.** Beside its own subject's fetches, a clone on a full node may take twice as long.
