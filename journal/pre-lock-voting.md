# Voting before the lock

## The problem

Three replicas run the same push, and must end with the same references. Stock Git has a hook for
this, `reference-transaction`. Could Quorate vote through it, and leave the references to Git?

## How Gitaly does it

Read in a mirror of Gitaly's source, `flyisland/gitaly` at `8a647ff1`.

| Part | What it does | Where |
|---|---|---|
| The vote | The SHA-1 of the hook's input: lines of old value, new value and name. It is cast at `prepared`, with the locks held, and again at `committed` | `internal/gitaly/hook/referencetransaction.go` |
| The quorum | The primary and half of the secondaries. With one secondary, the primary alone | `registerTransaction` in `internal/praefect/coordinator.go` |
| The order | None by default. Behind a flag, a vote at `preparing` takes one PostgreSQL lock for the repository, renewed within 20 s | `doc/serialized_writes.md`, `internal/praefect/datastore/lock_manager.go` |

At that commit the hook program returns at once for `preparing` (`cmd/gitaly-hooks/hooks.go`), so
only the writes for which Gitaly casts that vote itself are ordered.

## The experiment

`experiments/pre-lock-hook/main.go` sends each push to three `git receive-pack` processes, whose hooks
call a coordinator. A push passes when two replicas vote alike at `prepared`, and fails after 3 s.
"Ordered" adds one lock for the repository at `preparing`. These are the figures of one run with
Git 2.56.0 and the `files` format, on 8 cores of a shared virtual machine, so times are only sizes.

### At `prepared`, replicas deadlock

Three pushes race on main, and each reaches another replica first. Each holds one lock and needs two.

| | Git's wait for a lock | Winners | Time | The three values of main |
|---|---|---|---|---|
| Not ordered | Unlimited | 0 | 3.5 s, ended by the vote's timeout | Unchanged |
| Not ordered | 100 ms, the default | 1 | 292 ms | Differ |
| Ordered | Unlimited | 1 | 136 ms | Equal |
| Ordered | 100 ms | 1 | 134 ms | Equal |

Git's default turns the deadlock into failures: a replica gives up on the push that goes on to win,
and needs repair. That takes no arranging. In 20 rounds of 8 pushes left to the scheduler:

| | Rounds with no winner | Rounds after which replicas differed | Median round |
|---|---|---|---|
| Not ordered | 1 | 6 | 193 ms |
| Ordered | 0 | 0 | 121 ms |

So `preparing` cures the deadlock, and the repairs that follow from it.

### What the hook cannot see

The hook's input is what the client asked for. Here replica 2 has another value of main beforehand,
so it rejects a push that the others apply. The cells show the start of each vote's hash.

| Push | Replica | `preparing` | `prepared` | `committed` | Main moved |
|---|---|---|---|---|---|
| Either | 0 | `ae89` | `ae89` | `ae89` | Yes |
| `--atomic` | 2 | `ae89` | no call | no call | No |
| Plain | 2 | `ae89` | `ae89` | `ae89` | No |

- At `preparing`, no old value has been read. A wrong replica votes like a right one.
- In a plain push, the rejected update stays in the input. **All three votes are unanimous, and the
  replicas end with different branches.** The coordinator learns nothing.
- A plain push that updates one reference and deletes another is two transactions. The hook ran seven
  times: `preparing`, `aborted`, `prepared`, `committed` for the delete, and three more for the update.
  The first is committed before the coordinator has heard of the second.

### What it costs

A push with no objects took 24 ms on three replicas without the hook, and 39 ms with it (medians of
100, taken in turn). The hook starts nine processes a push. Much of that is spent holding the lock,
and a loser learns that it lost only in its own turn, by running.

## The decision

Quorate keeps the idea of `preparing`, an order fixed before any replica locks anything, and drops the hook.

- Each replica runs the push in its own process, and votes on the value that it **saw** and its
  **verdict**, as well as on the request. A wrong replica then differs, and is marked stale.
- Turns are per reference, so other branches do not queue, and one round answers all the losers.
- A push is one vote and one write, whatever it holds.

The price is that references live in Pebble and not in Git's files, and that checking a push is our code.
