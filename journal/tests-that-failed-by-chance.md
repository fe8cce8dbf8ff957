# Tests that failed by chance

The problem: CI refused two submissions in a row for tests that pass on a quiet machine. On CI's machine, any process may get no processor for a second.

## Method

Each package ran on 11 shared cores, under a parent that stopped its descendants with SIGSTOP: all of them, or a random fifth, for up to 1.2 s every few seconds.
Other runs stopped a fifth for about 0.1 s, once to three times a second, which causes false alarms. One run used a build that commits an empty entry after every write.

## What failed

| Test | Cause | Change |
|---|---|---|
| `RacersGetOneWinnerAndCauseNoRepair` | A replica that is stopped pulls the entries that it missed, and a pull counts as a repair. Three of six runs with stalls failed as CI had | The simulator requires that racing causes no pull. On real processes, no replica may be outvoted, be found wrong or take a snapshot |
| `DamageToTheOnlyCopy…` | Four `git` processes had to send their pushes before the nodes noticed a cut | The test posts them itself, and sets the scene again if they came too late |
| `NoAnswerConfirmsAGuess…`, `NoPositionIsUsedAgain…` | After a false alarm during a push, the next coordinator commits an empty entry (rule 11), so positions have gaps | These, and nine other checks that assumed no gap, judge events or order |
| `ReplicasEndCurrentWhichever…` | It sent `nodes trust` with a token, in a state where a gateway may believe none | It shows the cluster's key |
| `AStopEndsThoughAProxy…` | After a stall of a second, the gateway rightly closes an idle connection | An attempt with such a gap is made again |
| `OnlyControlFoundMakesAMap` | A bug that any new cluster could meet: [a late answer closed all its groups](bugs/late-answer-closes-new-cluster.md) | Fixed in the node |
| `CuttingOffTheCoordinator…` | `busy` after 4 s, while the tests' own loads kept round trips at 400 ms | The harness limits the loads. It has not failed since that and the new gate |

`ALargePushBesideTwoStalledDisksIsRefused` took 170 s. A node sometimes ended a ping at its deadline just before the gateway's timer fired, which passed for an answer. It now takes 41 s.

## Sharing the machine

The stages of `.ci/run` go one after another. The mutants ran beside them under `nice`, which does not help where the host caps the whole machine.
A package with clusters waits until the `go` command runs no compiler and no other kind of test. Then one package runs for every eight cores, with one test for each core, and one load for every four cores.
Two packages of 16 tests left most places empty: on average a package has three to eight tests to run.

| Option | Why not |
|---|---|
| One package at a time | Each ends with a tail of long tests, during which the machine is idle |
| A place for each cluster, across all packages | Tests that wait for a place take up `-parallel`, and keep out the subtests of those that have one. With no such limit, scores of subtests meet one cluster at once |

## Wrong guesses

- The simulator's racers first pulled entries too. Its network lets a message overtake another, which a connection never does, so that test keeps them in order.
- SIGSTOP is not quite starvation. `quorate up` does not wait for a stopped process, and that failed three tests, which are unchanged.

## What remains

Stalls of over about four seconds outlast the product's own timeouts, and fail any test that allows no refusal. Traefik's supplied health check allows one second.

`TestAnOverruledPushIsKeptThoughTheTrustedNodesHaveLeft` failed once on a loaded machine, because `nodes trust` rightly refused a disk: a spare node remembered a later write of it. By its log it was still connected to its former peers, so the set-up now restarts the spares after their drain. Restarting them later showed [a bug](bugs/drained-nodes-leave-rights-in-doubt.md).

## A test that filled its own disks

`TestStalledDiskFailsNothing` failed in one whole run of CI, and again when it ran alone. It kept one storm of landings going, with no bound on its bytes, while it cloned that storm's repository nine times.
The repository grew during each clone, so the next took longer: 7, 15, 30, 75, 121, 184, 420, 655 and 1,001 MB. Then two disks of 8 GB had no room for a merge, and `status` rightly said so.
`6adb15dc` grows alike, with 8, 18, 37, 98, 147, 188 and 299 MB in its first seven clones. The images had been enlarged once before, which only put the failure off.

Each of the three stalls now has a storm of its own, with the same traffic, while the other load runs throughout. A reviewer saw that three storms would miss their coordinators in three runs of ten, so the first stall is now always the coordinator's. Capping the packs or the rate would have kept one storm, but taken the large pushes or the saturation out of the test.

## A voter that had only just started

`TestAMachineThatIsPutBackRevivesNoRevokedToken` failed once in CI, and in ten or more of 32 runs side by side. It kills one node of three and restarts another, with control, just after the cluster is made.
The third node had started 130 ms earlier, and had read no other voter's rights, as it first tried after 250 ms. So the gateway rightly found nobody to vouch for its rights.
A node now tries at once, and the test waits until the third has compared its rights, which it had taken for granted. It then passed 24 of 24 side by side.

## A scenario that split a commit

With more than CI's three seeds, the scenario "nor one from before control lost its data" committed two entries at one position, before this release's changes too. The scenario was wrong.
It ended control's loss without giving control or the node the lost row back, which a real node reads together with that end. It now does, and passes 400 seeds.

## A start in the middle of a renewal

`TestRegionsLearnEachOthersNewAuthorities` failed once in CI: a restarted control never listened. The test kept no log. It runs `renew` just after the restart, and `renew` writes a certificate and its key one after the other.
Of 25 starts beside a `renew`, one read half of each pair and exited. An operator's copy to a machine that is restarting does the same, so the product changed: such a start is made again for ten seconds after the last change to the files.

| Option | Why not |
|---|---|
| Keep each process's key, so that any mix fits | A renewal after a theft must replace the keys |
| One file for both | Configurations name two, and etcd reads even one twice |
| Try again where the pair is read | A start reads it in five places, one of them inside etcd |

`TestNoCheckpointIsWrittenFromAHistoryThatControlHasLost` once found control's port in use. A control with no data answers its peers on etcd's port and then hands it over, but did not wait for its server to end.
That cause was found by reading, and was not seen again. It now waits.

## A dead gateway that answered

`TestOtherClientsProxiesWaitOutAPauseOfTheOnlyGateway` failed once. It closes a mock gateway, whose port the kernel had chosen. By Caddy's log that port answered again four seconds later, as another test's server had got it.
Mock gateways now listen on ports that stay reserved until their test ends.
