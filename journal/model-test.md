# A seeded model test of the features together

## The problem

Tenants, renames, Git LFS, backups and regions were each tested alone, and `test/features` takes one fixed path through them. Outside testers then found dozens of bugs in 0.8.0 where two of them meet, most with a name that had been used before.

## The design

`test/model` draws steps over eight names and two tenants, and takes them on a region of three nodes and a follower of one, with two gateways each. The model follows the manual.

| Choice | The other option | Why |
|---|---|---|
| One step at a time | Clients at once, and a checker of histories | Each answer then has one right value, and a failure is a short list of steps. `test/faults` has the races |
| New clusters for each seed | One pair for all, with a prefix for each seed | Switches, refills and backups concern a whole cluster. Starting took 14 to 17 s on a crowded machine |
| Every answer to a tenant is searched for the ids of commits that it never had a right to | A list of calls that must be refused | It needs no rule for each holder. It covers events, stages, webhooks, unsent forks and a prefix's backup alike |
| A file of Git LFS has 256 KiB, and all Git objects far less | Predicting bytes | Bytes change with packing. A tenant's bytes divided by that size say how many files it pays for |
| The count has a least and a most | One value | The manual leaves room only among forks, and after a restore or a pull request. A refusal is wrong if the most fits, and a success if the least does not |
| A request is repeated after 503, 504 or `busy` | A set of possible states | Repeating settles an unknown outcome, so a slow machine changes no result. So it does not notice a refusal that passes |

## What it finds in 0.8.0

On 32f0088c, each of the seeds 1 to 6 failed. (The seeds drew no pull requests or dead nodes yet.)

| Seeds | Step | What it found |
|---|---|---|
| 1, 6 | 67, 68 | After a transfer, one owner reads the other's commit in a stage |
| 2 | 37 | `backup --prefix acme/` saves another tenant's fork |
| 3, 5 | 25, 20 | `restore` panics on a saved state with no references |
| 4 | 10 | `restore` at an old address overwrites the renamed repository |

Seven of the ten cases of `TestATransferEndsTheOldOwnersAccessToEveryHolder` fail there: the webhooks, both stages, the store of Git LFS, the prefix's backup, the prefix's follower, and the transfer that was lost.

## What it found while 0.9.0 was being made

All four were in tenants' counts, and are fixed.
After those fixes, 16 seeds of 58 to 100 steps passed, on four crowded cores. A step then took one to two seconds. The thousand seeds that were wanted have not been run.

- A deleted repository went on counting if an interrupted import had left a stage, which was taken for a fork.
- A restore that failed left a stage, and the tenant of its stored name paid for that stage's files.
- A deleted repository counted for the forks of an earlier one of its name. A tester had reported that too.
- An undelete took a tenant past its bytes.

## Wrong guesses

- Three cases of the test of holders first passed on 0.8.0, and so showed nothing. They needed a fetch by id, a listing of the cache by stored names, and a family with no fork left.
- The model had a restore count a pruned file again at once. It is served, but counts only from the next sweep or prune, and only if a reference leads to it.
- The model deleted a repository's only branch, which HEAD points to, and expected 409 for a fork under its parent's own name, which gets 400.

## What it leaves out

SSH, HTTPS, hook scripts, hidden references, expiry, sweeps, rates, reopenings, and restores to a point in time. Pushes are too small to meet the limit on bytes by themselves.
While two regions share a store, `erase` names files of Git LFS and deletes none, so the test does not show that those are gone. It asks the cluster for an erased commit, and does not search the disks.
